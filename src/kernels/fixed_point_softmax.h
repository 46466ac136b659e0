#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/fixed_point.h"

// The softmax of attention and of the sampler (docs/reference/arithmetic.md). All functions are
// thread-safe.

namespace codedlm::kernels {

inline constexpr uint32_t kMaxAttentionWeightSum = 1U << 23;

// One query's context. The spans have equal sizes, of at most 2^17.
struct AttentionRow {
  std::span<int32_t> scores;             // K q; used as scratch memory.
  std::span<const uint8_t> key_steps;    // Step codes from QuantizeHead.
  std::span<const uint8_t> value_steps;  // Step codes from QuantizeHead.
  uint8_t query_step = 0;
  // At least 1. Later elements are masked, whatever they hold; padding to a multiple of 64 avoids
  // scalar loop tails.
  size_t position_count = 0;
};

// Writes the weights p, with the value steps folded in. They sum to at most kMaxAttentionWeightSum,
// and masked ones are 0. The head's output is V^T p times the returned scale. The order of the
// unmasked positions does not affect the result.
Scale ComputeAttentionWeights(const AttentionRow& row, std::span<uint16_t> weights);

int32_t FindMaximum(std::span<const int32_t> values);

// weights[i] = exp((logits[i] - the largest logit) / temperature), in units of 2^-30. `logits` are
// narrow values, and `temperature` is positive, in units of 2^-16.
void ComputeSamplingWeights(std::span<const int32_t> logits, uint32_t temperature,
                            std::span<uint32_t> weights);
// Returns the sum of the weights that are at least `threshold`.
uint64_t SumWeightsAtLeast(std::span<const uint32_t> weights, uint32_t threshold);

}  // namespace codedlm::kernels
