#pragma once

#include <cstdint>
#include <map>

#include "base/token_id.h"

namespace codedlm::sampling {

// Fixed-point sampling parameters, so that every platform and replica reads the same values. All
// except the seed and the two counts are in units of 1 / kOne.
struct SamplingParameters {
  static constexpr uint32_t kOne = 1U << 16;
  static constexpr uint32_t kMaxTemperature = 2 * kOne;
  static constexpr uint32_t kMaxRepetitionPenalty = 10 * kOne;
  static constexpr int32_t kMaxPenalty = 2 * kOne;  // In magnitude.
  static constexpr int32_t kMaxBias = 100 * kOne;   // In magnitude.
  static constexpr uint32_t kMaxBiasCount = 1024;

  uint64_t seed = 0;
  uint32_t temperature = kOne;  // 0 selects the largest logit.
  uint32_t top_p = kOne;
  uint32_t top_k = 0;  // 0 keeps every token.
  uint32_t min_p = 0;
  uint32_t repetition_penalty = kOne;  // Positive.
  uint32_t repetition_window = 0;      // The last tokens that it counts; 0 counts all.
  int32_t frequency_penalty = 0;
  int32_t presence_penalty = 0;
  std::map<TokenId, int32_t> logit_bias;

  bool operator==(const SamplingParameters&) const = default;
};

}  // namespace codedlm::sampling
