#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// Finds the shortest round trip in each window of 50 answered pings, of which the first has 8.
// Unlike an average, it shows the delay of a device's link and not its stalls. The pings of a busy
// coordinator also wait for its own work, so a window that has any can only lower the result.
class RoundTripTracker {
 public:
  explicit RoundTripTracker(uint32_t device_count) : devices_(device_count) {}

  // `sequence` starts at 1, and increases by 1 with each call.
  void RecordPing(uint64_t sequence, TimePoint time, bool is_busy);
  // `sequence` is untrusted.
  void RecordReply(uint32_t slot, uint64_t sequence, TimePoint time);
  void ResetSlot(uint32_t slot) { devices_[slot] = {}; }
  // Returns nullopt before the end of the slot's first window.
  std::optional<Duration> GetMinimum(uint32_t slot) const { return devices_[slot].minimum; }
  // Returns the median of the minimums that are known, or zero.
  Duration FindMedian() const;

 private:
  struct Device {
    uint64_t answered_sequence = 0;
    uint64_t reply_count = 0;
    uint64_t window_sequence = 0;  // The last one of the preceding window.
    Duration window_minimum = Duration::max();
    std::optional<Duration> minimum;  // Of the last complete window.
  };

  std::vector<Device> devices_;
  uint64_t sent_sequence_ = 0;
  uint64_t busy_sequence_ = 0;              // Of the last busy ping.
  std::array<TimePoint, 32> send_times_{};  // Indexed by the sequence modulo the size.
};

}  // namespace codedlm::coordinator
