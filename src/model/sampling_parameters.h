#pragma once

#include <cstdint>

namespace codedlm {

using TokenId = uint32_t;

// Fixed-point sampling parameters, so that every platform and replica reads the same values.
struct SamplingParameters {
  static constexpr uint32_t kOne = 1U << 16;
  static constexpr uint32_t kMaxTemperature = 2 * kOne;

  uint64_t seed = 0;
  uint32_t temperature = kOne;  // In units of 1 / kOne; 0 selects the largest logit.
  uint32_t top_p = kOne;        // In units of 1 / kOne.

  bool operator==(const SamplingParameters&) const = default;
};

}  // namespace codedlm
