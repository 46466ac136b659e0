#pragma once

#include <cstddef>

#include "base/status.h"

namespace codedlm::schema {

// The steps that one search or insertion in a map counts as.
inline constexpr size_t kStepsPerLookup = 10;

// Bounds work and memory without a clock, so that every machine stops at the same point. A step
// stands for 5 to 10 ns, and for at most about 4 bytes that stay allocated.
class StepBudget {
 public:
  static constexpr size_t kMaxStepCount = 20'000'000;

  // Returns false once the steps exceed the limit.
  bool ChargeSteps(size_t step_count) {
    step_count_ += step_count;
    return !IsExceeded();
  }
  bool IsExceeded() const { return step_count_ > kMaxStepCount; }
  size_t CountRemainingSteps() const { return IsExceeded() ? 0 : kMaxStepCount - step_count_; }
  static Status MakeLimitError() {
    return MakeError(StatusCode::kResourceExhausted,
                     "the schema is too complex: it needs more than {} steps", kMaxStepCount);
  }

 private:
  size_t step_count_ = 0;
};

}  // namespace codedlm::schema
