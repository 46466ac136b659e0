#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"

namespace codedlm {

// How long a coordinator may be silent before the others work without it.
inline constexpr Duration kCoordinatorSilenceTimeout = std::chrono::seconds(1);

// A peer is alive from each message until `timeout` of silence, or until its connection closes.
class LivenessDetector {
 public:
  LivenessDetector(uint32_t peer_count, Duration timeout)
      : timeout_(timeout), message_times_(peer_count) {}

  void RecordMessage(uint32_t peer_index, TimePoint time) { message_times_[peer_index] = time; }
  void RecordDisconnection(uint32_t peer_index) { message_times_[peer_index].reset(); }
  bool IsAlive(uint32_t peer_index, TimePoint time) const {
    const std::optional<TimePoint>& message_time = message_times_[peer_index];
    return message_time && time - *message_time < timeout_;
  }

 private:
  Duration timeout_;
  std::vector<std::optional<TimePoint>> message_times_;
};

}  // namespace codedlm
