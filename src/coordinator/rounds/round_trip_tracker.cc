#include "coordinator/rounds/round_trip_tracker.h"

#include <algorithm>
#include <utility>

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kWindowReplyCount = 50;
// A restarted coordinator gets answers after a few seconds, and must know its network by then.
constexpr uint64_t kFirstWindowReplyCount = 8;

}  // namespace

void RoundTripTracker::RecordPing(uint64_t sequence, TimePoint time, bool is_busy) {
  sent_sequence_ = sequence;
  if (is_busy) busy_sequence_ = sequence;
  send_times_[sequence % send_times_.size()] = time;
}

void RoundTripTracker::RecordReply(uint32_t slot, uint64_t sequence, TimePoint time) {
  Device& device = devices_[slot];
  if (sequence <= device.answered_sequence || sequence > sent_sequence_ ||
      sent_sequence_ - sequence >= send_times_.size()) {
    return;
  }
  device.answered_sequence = sequence;
  device.window_minimum =
      std::min(device.window_minimum, time - send_times_[sequence % send_times_.size()]);
  if (++device.reply_count % kWindowReplyCount == kFirstWindowReplyCount) {
    const Duration minimum = std::exchange(device.window_minimum, Duration::max());
    const bool was_busy = busy_sequence_ > std::exchange(device.window_sequence, sequence);
    device.minimum = was_busy ? std::min(minimum, device.minimum.value_or(minimum)) : minimum;
  }
}

Duration RoundTripTracker::FindMedian() const {
  std::vector<Duration> minimums;
  for (const Device& device : devices_) {
    if (device.minimum) minimums.push_back(*device.minimum);
  }
  std::ranges::sort(minimums);
  return minimums.empty() ? Duration() : minimums[minimums.size() / 2];
}

}  // namespace codedlm::coordinator
