#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/fixed_point.h"

// The softmax of attention and of the sampler (docs/reference/arithmetic.md). All functions are
// thread-safe.

namespace codedlm::kernels {

inline constexpr uint32_t kMaxAttentionWeightSum = 1U << 23;

// Attention logits have base 2, and are in units of 2^-kLogitFractionBits.
inline constexpr int kLogitFractionBits = 10;
// Bounds the magnitude of a result of KeyBiasLogits, and of its sum with a logit.
inline constexpr int32_t kMaxBiasedLogit = 1 << 28;

// Returns the right shift from a score times both step mantissas to a logit, for a key whose step
// code has the exponent 0.
constexpr int GetLogitShift(uint8_t query_step) {
  return 2 * kStepCodeExponentBias - kLogitFractionBits - (query_step >> 3);
}

// One query's softmax within a narrow block (narrow_attention.h).
struct NarrowBlockSummary {
  // WeighNarrowBlock writes these.
  int32_t level;  // The exponentials are in units of 2^(level - 15).
  uint32_t mass;  // Their sum.
  uint16_t max_weight;
  uint8_t value_exponent;
  // ComputeAttentionWeights writes these. A relative weight is rounded by the first shift, which is
  // at most 16, to a byte, and p is that byte shifted by the second.
  uint8_t right_shift;
  uint8_t left_shift;
};

// One query's context, of at most 2^17 positions in all. The first three spans have equal sizes,
// and cover the 8-bit positions.
struct AttentionRow {
  std::span<int32_t> scores;             // K q; used as scratch memory.
  std::span<const uint8_t> key_steps;    // Step codes from QuantizeHead.
  std::span<const uint8_t> value_steps;  // Step codes from QuantizeHead.
  uint8_t query_step = 0;
  // At least 1. Later elements are masked, whatever they hold; padding to a multiple of 64 avoids
  // scalar loop tails.
  size_t position_count = 0;
  std::span<NarrowBlockSummary> narrow_blocks;
  std::span<const int32_t> bias_logits;  // Empty, or from KeyBiasLogits for each score.
};

// Writes the weights p, with the value steps folded in. With those of the narrow blocks they sum to
// at most kMaxAttentionWeightSum, and masked ones are 0. The head's output is V^T p times the
// returned scale. The order of the unmasked positions and of the blocks does not affect the result.
Scale ComputeAttentionWeights(const AttentionRow& row, std::span<uint16_t> weights);

int32_t FindMaximum(std::span<const int32_t> values);

// weights[i] = exp((logits[i] - the largest logit) / temperature), in units of 2^-30. `logits` are
// narrow values, and `temperature` is positive, in units of 2^-16.
void ComputeSamplingWeights(std::span<const int32_t> logits, uint32_t temperature,
                            std::span<uint32_t> weights);
// Returns the sum of the weights that are at least `threshold`.
uint64_t SumWeightsAtLeast(std::span<const uint32_t> weights, uint32_t threshold);

}  // namespace codedlm::kernels
