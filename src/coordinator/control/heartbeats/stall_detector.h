#pragma once

#include <deque>
#include <string>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// Detects that this process runs only a small part of the time, from how late a short timer fires.
// Such a process still sends heartbeats, so its peers cannot tell from their absence.
class StallDetector {
 public:
  explicit StallDetector(EventLoop& loop);

  // Returns why the process is impaired; empty if it is not.
  std::string DescribeImpairment();

 private:
  bool IsStalling(Duration window, int min_stall_count) const;
  void CheckWindow();

  EventLoop& loop_;
  const TimePoint start_time_;
  std::deque<TimePoint> run_times_;  // Of the timer, within the window.
  TimePoint recovery_time_;
  Duration hold_time_{};  // From the last detection until the recovery.
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator
