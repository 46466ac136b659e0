#pragma once

#include <array>
#include <optional>

#include "base/event_loop.h"
#include "coordinator/rounds/round_replies.h"

namespace codedlm::coordinator {

// For how long a device may be behind the median.
struct LagTolerance {
  Duration first_reply{};
  Duration later_replies{};
};

// Finds the devices of one round that stay behind the others. A device that is behind the median
// has a deadline by which it must reach that median, so by sending a little now and then it
// can stay behind for about two such periods only.
class LagTracker {
 public:
  // `slots` received their requests together, at `start_time`.
  void StartTracking(coding::SlotMask slots, TimePoint start_time, LagTolerance tolerance);
  void StopTracking(coding::SlotMask slots) { tracked_slots_ &= ~slots; }
  // Call after each reply.
  void UpdateProgress(const RoundReplies& replies, TimePoint now);

  TimePoint GetNextDeadline() const;
  coding::SlotMask FindOverdueSlots(TimePoint now) const;

  // Returns the tracked slots that have sent everything, and the time that one of them took.
  coding::SlotMask GetCompletedSlots() const { return completed_slots_ & tracked_slots_; }
  Duration GetLatency(uint32_t slot) const { return slots_[slot].latency; }
  // Requires a completed slot.
  Duration FindMedianLatency() const;

 private:
  struct Slot {
    double target_progress = 0;
    TimePoint deadline = TimePoint::max();
    Duration latency{};
  };

  std::array<Slot, coding::kMaxDeviceCount> slots_;
  coding::SlotMask tracked_slots_ = 0;
  coding::SlotMask completed_slots_ = 0;
  TimePoint start_time_;
  TimePoint first_reply_time_ = TimePoint::max();
  LagTolerance tolerance_;
};

}  // namespace codedlm::coordinator
