#pragma once

#include <chrono>
#include <mutex>

#include "base/busy_time.h"

namespace codedlm {

// Tells the CPU that the thread is in a polling loop.
inline void RelaxCpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#else
  asm volatile("yield");
#endif
}

// Decides when a thread sleeps instead of polling. A yield gives a busy program on the same core a
// whole time slice, even one of idle priority, whereas a sleeping thread preempts it when it wakes.
class PollingBackoff {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  void RecordYield(TimePoint start_time, TimePoint end_time);
  bool IsSuspended(TimePoint now) const { return now < resume_time_; }

 private:
  TimePoint debt_end_time_;  // Until then, long yields have used their share of the time.
  TimePoint resume_time_;
};

// One thread's polls that find nothing, from its construction on.
class PollingPeriod {
 public:
  // Call after each such poll. Returns the period's length so far, or the largest duration if the
  // thread should sleep.
  std::chrono::nanoseconds EndEmptyPoll();

 private:
  // Other threads may share the core. A yield takes longer than a poll, so most polls make none.
  static constexpr std::chrono::microseconds kYieldInterval{4};

  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::nanoseconds next_yield_length_ = kYieldInterval;
  PollingMeter meter_;
};

// Polls `condition` for at most `duration`, and returns whether it holds.
bool SpinUntil(std::chrono::nanoseconds duration, const auto& condition) {
  if (condition()) return true;
  for (PollingPeriod period; period.EndEmptyPoll() < duration;) {
    RelaxCpu();
    if (condition()) return true;
  }
  return false;
}

// Locks a mutex that is held for well under a microsecond, without sleeping in the common case.
inline std::unique_lock<std::mutex> LockWithSpinning(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::defer_lock);
  if (!SpinUntil(std::chrono::microseconds(3), [&] { return lock.try_lock(); })) lock.lock();
  return lock;
}

}  // namespace codedlm
