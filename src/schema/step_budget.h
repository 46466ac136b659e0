#pragma once

#include <cstddef>

namespace codedlm::schema {

// The steps that one search or insertion in a map counts as.
inline constexpr size_t kStepsPerLookup = 10;

// Bounds work and memory without a clock, so that every machine stops at the same point. A step
// stands for 5 to 10 ns, and for at most about 4 bytes that stay allocated.
class StepBudget {
 public:
  explicit StepBudget(size_t max_step_count) : max_step_count_(max_step_count) {}

  // Returns false once the steps exceed the limit.
  bool ChargeSteps(size_t step_count) {
    step_count_ += step_count;
    return !IsExceeded();
  }
  bool IsExceeded() const { return step_count_ > max_step_count_; }
  size_t GetStepCount() const { return step_count_; }
  size_t CountRemainingSteps() const { return IsExceeded() ? 0 : max_step_count_ - step_count_; }

 private:
  size_t max_step_count_;
  size_t step_count_ = 0;
};

}  // namespace codedlm::schema
