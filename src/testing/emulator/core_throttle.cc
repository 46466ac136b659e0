#include "testing/emulator/core_throttle.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/event_loop.h"
#include "testing/emulator/pinned_thread.h"

namespace codedlm::testing {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kSleepDuration = std::chrono::microseconds(70);
// A longer time between two clock readings means that the thread did not run.
constexpr Duration kMaxClockReadTime = std::chrono::microseconds(1);
constexpr Duration kSampleDuration = std::chrono::milliseconds(5);
constexpr int kCalibrationStepCount = 3;

// Returns the median fraction of the time in which the calling thread runs.
double MeasureRunningFraction() {
  std::array<Duration, 9> samples{};
  for (Duration& running_time : samples) {
    TimePoint now = Clock::now();
    for (const TimePoint end_time = now + kSampleDuration; now < end_time;) {
      const TimePoint previous_time = std::exchange(now, Clock::now());
      if (now - previous_time < kMaxClockReadTime) running_time += now - previous_time;
    }
  }
  std::ranges::sort(samples);
  return std::chrono::duration<double>(samples[samples.size() / 2]) / kSampleDuration;
}

// Spins in proportion to each sleep, because a system call of another thread can prolong a sleep.
void OccupyCore(const std::stop_token& token, const std::atomic<double>& sleep_fraction) {
  while (!token.stop_requested()) {
    const TimePoint start_time = Clock::now();
    std::this_thread::sleep_for(kSleepDuration);
    const Duration sleep_time = std::min(Clock::now() - start_time, 4 * kSleepDuration);
    while (Clock::now() - start_time < sleep_time / sleep_fraction.load()) {
    }
  }
}

}  // namespace

Result<std::vector<std::jthread>> StartCoreThrottle(double speed_fraction,
                                                    const std::vector<uint32_t>& cores) {
  std::vector<std::jthread> threads;
  for (const uint32_t core : cores) {
    CODEDLM_RETURN_IF_ERROR(PinCallingThread(core));  // The new thread inherits it.
    const auto sleep_fraction = std::make_shared<std::atomic<double>>(speed_fraction);
    threads.emplace_back(
        [sleep_fraction](const std::stop_token& token) { OccupyCore(token, *sleep_fraction); });
    const sched_param parameters{.sched_priority = 1};
    if (pthread_setschedparam(threads.back().native_handle(), SCHED_FIFO, &parameters) != 0) {
      return Status(StatusCode::kPermissionDenied, "cannot use SCHED_FIFO; it needs root");
    }
    // The bound keeps a core that is not idle from getting the other thread's time on top.
    for (int step = 0; step < kCalibrationStepCount; ++step) {
      *sleep_fraction = speed_fraction * std::min(2.2, *sleep_fraction / MeasureRunningFraction());
    }
    spdlog::info("core {}: other threads run {:.1f}% of the time, and the throttle sleeps {:.1f}%",
                 core, 100 * MeasureRunningFraction(), 100 * *sleep_fraction);
  }
  return threads;
}

}  // namespace codedlm::testing
