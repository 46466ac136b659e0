#pragma once

#include <algorithm>
#include <cstdint>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {

// Bounds the wait for one disk. A disk that stalls for 4 s, or needs more than 0.3 s for each
// block, is slower than a recomputation, and is suspended for a minute.
class ReadAllowance {
 public:
  void HandleTick(bool is_waiting) {
    if (suspension_ticks_ > 0) {
      --suspension_ticks_;
    } else if (!is_waiting) {
      AddTicks(1);
    } else if (--allowance_ticks_ == 0) {
      allowance_ticks_ = kMaxAllowanceTicks;
      suspension_ticks_ = kSuspensionTicks;
    }
  }
  void RecordBlock() { AddTicks(kBlockTicks); }
  bool IsSuspended() const { return suspension_ticks_ > 0; }

 private:
  static constexpr uint64_t kMaxAllowanceTicks = ConvertToTicks(std::chrono::seconds(4));
  static constexpr uint64_t kBlockTicks = ConvertToTicks(std::chrono::milliseconds(300));
  static constexpr uint64_t kSuspensionTicks = ConvertToTicks(std::chrono::seconds(60));

  void AddTicks(uint64_t tick_count) {
    allowance_ticks_ = std::min(allowance_ticks_ + tick_count, kMaxAllowanceTicks);
  }

  uint64_t allowance_ticks_ = kMaxAllowanceTicks;
  uint64_t suspension_ticks_ = 0;
};

}  // namespace codedlm::coordinator
