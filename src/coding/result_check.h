#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/digest.h"
#include "coding/code.h"
#include "coding/field.h"

namespace codedlm::coding {

// 32 random bytes that all coordinators of a station share and that no device may learn.
using StationSecret = Digest;

// The equation sum over j < k of coefficients[j] * (fingerprint of result segment j) == value.
struct FingerprintEquation {
  std::array<FieldElement, kMaxDeviceCount> coefficients{};
  FieldElement value;
};

// The secret test of one round's result. WeightKeys and CacheKeys make these.
class ResultCheck {
 public:
  virtual ~ResultCheck() = default;

  // Returns true for the correct `result`, shaped as RoundShape says, and for any other one with a
  // probability of at most 2 / (2^61 - 1).
  virtual bool IsResultCorrect(std::span<const int32_t> result) const = 0;

  // The next two locate wrong shares, and are called only after a result has failed.

  // Returns a secret linear function of `share`, which is [vector_count][segment_length].
  virtual FieldElement ComputeFingerprint(std::span<const int64_t> share) const = 0;
  // Returns between 1 and k independent equations that the correct result satisfies. With k, each
  // share is checked by itself; with fewer, the collector searches for the rest.
  virtual std::vector<FingerprintEquation> ComputeEquations() const = 0;
};

}  // namespace codedlm::coding
