#include "base/busy_time.h"

#include <atomic>
#include <ctime>
#include <utility>

namespace codedlm {
namespace {

// An empty poll takes about 1 us. During a longer one the thread was preempted, and used no CPU.
constexpr std::chrono::microseconds kMaxEmptyPollTime{10};
constexpr std::chrono::milliseconds kMaxUnpublishedTime{1};

std::atomic<int64_t> polling_nanoseconds = 0;

}  // namespace

std::chrono::steady_clock::time_point PollingMeter::EndPoll(bool has_found_work) {
  const auto start_time = std::exchange(poll_start_time_, std::chrono::steady_clock::now());
  const std::chrono::nanoseconds poll_time = poll_start_time_ - start_time;
  if (!has_found_work && poll_time <= kMaxEmptyPollTime) unpublished_time_ += poll_time;
  if (unpublished_time_ >= kMaxUnpublishedTime) PublishPollingTime();
  return poll_start_time_;
}

void PollingMeter::PublishPollingTime() {
  if (unpublished_time_.count() == 0) return;
  polling_nanoseconds.fetch_add(std::exchange(unpublished_time_, {}).count(),
                                std::memory_order_relaxed);
}

std::chrono::nanoseconds GetBusyTime() {
  const std::chrono::nanoseconds polling_time(polling_nanoseconds.load(std::memory_order_relaxed));
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  return std::chrono::seconds(cpu_time.tv_sec) + std::chrono::nanoseconds(cpu_time.tv_nsec) -
         polling_time;
}

}  // namespace codedlm
