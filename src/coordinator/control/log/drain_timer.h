#pragma once

#include <optional>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// Measures how long a drain has lasted.
class DrainTimer {
 public:
  explicit DrainTimer(Duration timeout) : timeout_(timeout) {}

  // Call periodically. Returns true once for each `timeout` in which `is_drained` was true.
  bool CheckExpiry(bool is_drained, TimePoint time) {
    const bool has_expired = is_drained && start_time_ && time - *start_time_ >= timeout_;
    if (!is_drained || !start_time_ || has_expired) start_time_ = time;
    return has_expired;
  }

  void RestartTimeout() { start_time_.reset(); }

 private:
  Duration timeout_;
  std::optional<TimePoint> start_time_;
};

}  // namespace codedlm::coordinator
