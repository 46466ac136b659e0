#include "coordinator/rounds/lag_tracker.h"

#include <algorithm>

namespace codedlm::coordinator {

void LagTracker::StartTracking(coding::SlotMask slots, TimePoint start_time,
                               LagTolerance tolerance) {
  *this = {};
  tracked_slots_ = slots;
  start_time_ = start_time;
  tolerance_ = tolerance;
}

void LagTracker::UpdateProgress(const RoundReplies& replies, TimePoint now) {
  first_reply_time_ = std::min(first_reply_time_, now);
  tracked_slots_ &= replies.GetRequestedSlots();
  const double median = replies.FindMedianProgress(tracked_slots_);
  coding::ForEachSlot(tracked_slots_ & ~completed_slots_, [&](uint32_t index) {
    Slot& slot = slots_[index];
    const double progress = replies.GetProgress(index);
    if (progress < slot.target_progress) return;
    slot.target_progress = progress > 0 ? median : std::min(median, RoundReplies::kReceiptProgress);
    // Devices drift apart as a round goes on.
    const Duration tolerance = progress > 0
                                   ? tolerance_.later_replies + (now - first_reply_time_) / 2
                                   : tolerance_.first_reply;
    slot.deadline = progress < median ? now + tolerance : TimePoint::max();
    if (coding::HasSlot(replies.GetPendingSlots(), index)) return;
    completed_slots_ |= coding::MakeSlotMask(index);
    slot.latency = now - start_time_;
  });
}

TimePoint LagTracker::GetNextDeadline() const {
  TimePoint deadline = TimePoint::max();
  coding::ForEachSlot(tracked_slots_,
                      [&](uint32_t slot) { deadline = std::min(deadline, slots_[slot].deadline); });
  return deadline;
}

coding::SlotMask LagTracker::FindOverdueSlots(TimePoint now) const {
  coding::SlotMask overdue_slots = 0;
  coding::ForEachSlot(tracked_slots_, [&](uint32_t slot) {
    if (slots_[slot].deadline <= now) overdue_slots |= coding::MakeSlotMask(slot);
  });
  return overdue_slots;
}

Duration LagTracker::FindMedianLatency() const {
  std::array<Duration, coding::kMaxDeviceCount> latencies{};
  size_t count = 0;
  coding::ForEachSlot(GetCompletedSlots(),
                      [&](uint32_t slot) { latencies[count++] = GetLatency(slot); });
  std::nth_element(latencies.begin(), latencies.begin() + count / 2, latencies.begin() + count);
  return latencies[count / 2];
}

}  // namespace codedlm::coordinator
