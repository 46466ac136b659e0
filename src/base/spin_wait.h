#pragma once

#include <chrono>
#include <mutex>
#include <thread>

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

// One thread's polls that find nothing, from its construction on.
class PollingPeriod {
 public:
  // Call after each such poll. Returns the period's length so far.
  std::chrono::nanoseconds EndEmptyPoll() {
    const std::chrono::nanoseconds length = meter_.EndPoll(/*has_found_work=*/false) - start_time_;
    if (length >= next_yield_length_) {
      std::this_thread::yield();
      next_yield_length_ = length + kYieldInterval;
    }
    return length;
  }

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
