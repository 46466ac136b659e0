#pragma once

#include <algorithm>
#include <cmath>

#include "base/event_loop.h"
#include "coding/share_multiplier.h"

namespace codedlm::device {

// A moving average of the time that this device needs for its steps, as RoundReply reports it.
class SpeedMeter {
 public:
  // `horizon` is in computing time.
  explicit SpeedMeter(Duration horizon) : horizon_(horizon) {}

  // The step counts as `work_factor` times its multiplications.
  void RecordStep(const coding::ShareMultiplier::Step& step, Duration time,
                  double work_factor = 1) {
    if (time < kMinStepTime) return;
    const double work = work_factor * static_cast<double>(step.weight_count) *
                        std::hypot(step.input_row_count, kernels::kMemoryBoundInputCount);
    auto nanoseconds = static_cast<double>(time.count());
    // A preemption says nothing about the next steps.
    if (work_ > 0) nanoseconds = std::min(nanoseconds, 4 * work * GetCost());
    const double decay = 1 / (1 + nanoseconds / static_cast<double>(horizon_.count()));
    nanoseconds_ = nanoseconds_ * decay + nanoseconds;
    work_ = work_ * decay + work;
  }

  // Returns nanoseconds for each unit of work, or 0 before the first step.
  double GetCost() const { return work_ > 0 ? nanoseconds_ / work_ : 0; }

 private:
  static constexpr Duration kMinStepTime = std::chrono::microseconds(10);

  Duration horizon_;
  double nanoseconds_ = 0;
  double work_ = 0;
};

}  // namespace codedlm::device
