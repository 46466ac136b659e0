#pragma once

#include <chrono>

namespace codedlm {

// Measures the time that one thread spends in polls that find nothing. Not thread-safe.
class PollingMeter {
 public:
  PollingMeter() = default;
  PollingMeter(const PollingMeter&) = delete;
  PollingMeter& operator=(const PollingMeter&) = delete;
  ~PollingMeter() { PublishPollingTime(); }

  // Each call ends the poll that began at the previous call or at the construction, and returns
  // the current time.
  std::chrono::steady_clock::time_point EndPoll(bool has_found_work);

 private:
  void PublishPollingTime();

  std::chrono::steady_clock::time_point poll_start_time_ = std::chrono::steady_clock::now();
  std::chrono::nanoseconds unpublished_time_{};
};

// Returns the CPU time of this process, less the polling time of all its PollingMeters.
std::chrono::nanoseconds GetBusyTime();

}  // namespace codedlm
