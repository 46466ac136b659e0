#pragma once

#include <algorithm>
#include <cmath>

#include "base/event_loop.h"
#include "coding/share_multiplier.h"

namespace codedlm::device {

// A moving average of the time that this device needs for one kind of shard, as RoundReply reports
// it.
class SpeedMeter {
 public:
  void RecordStep(const coding::ShareMultiplier::Step& step, Duration time) {
    if (time < kMinStepTime) return;
    const double work = static_cast<double>(step.weight_count) *
                        std::hypot(step.input_row_count, kernels::kMemoryBoundInputCount);
    auto nanoseconds = static_cast<double>(time.count());
    // A preemption says nothing about the next steps.
    if (work_ > 0) nanoseconds = std::min(nanoseconds, 4 * work * GetCost());
    const double decay = 1 / (1 + nanoseconds / static_cast<double>(kHorizon.count()));
    nanoseconds_ = nanoseconds_ * decay + nanoseconds;
    work_ = work_ * decay + work;
  }

  // Returns nanoseconds for each unit of work, or 0 before the first step.
  double GetCost() const { return work_ > 0 ? nanoseconds_ / work_ : 0; }

 private:
  static constexpr Duration kMinStepTime = std::chrono::microseconds(10);
  static constexpr Duration kHorizon = std::chrono::milliseconds(30);  // Of computing time.

  double nanoseconds_ = 0;
  double work_ = 0;
};

}  // namespace codedlm::device
