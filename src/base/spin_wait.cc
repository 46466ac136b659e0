#include "base/spin_wait.h"

#include <algorithm>
#include <thread>

namespace codedlm {
namespace {

using namespace std::chrono_literals;

// A node's own background threads mostly run for less than the first time. A yield that is longer
// than the second one was a pause of the whole process.
constexpr std::chrono::nanoseconds kMinLongYieldTime = 1ms;
constexpr std::chrono::nanoseconds kMaxChargedYieldTime = 4ms;
// Long yields may take a quarter of the time, and 40 ms at once. See journal/lean-owner.md.
constexpr int kTimePerYieldTime = 4;
constexpr std::chrono::nanoseconds kMaxDebtTime = kTimePerYieldTime * 40ms;
constexpr std::chrono::nanoseconds kSuspensionTime = 2s;

}  // namespace

void PollingBackoff::RecordYield(TimePoint start_time, TimePoint end_time) {
  if (end_time - start_time < kMinLongYieldTime) return;
  debt_end_time_ = std::max(debt_end_time_, end_time) +
                   kTimePerYieldTime * std::min(end_time - start_time, kMaxChargedYieldTime);
  if (debt_end_time_ <= end_time + kMaxDebtTime) return;
  resume_time_ = end_time + kSuspensionTime;
  // If the other program still runs then, the first long yield suspends the polling again.
  debt_end_time_ = resume_time_ + kMaxDebtTime;
}

std::chrono::nanoseconds PollingPeriod::EndEmptyPoll() {
  thread_local PollingBackoff backoff;
  const auto now = meter_.EndPoll(/*has_found_work=*/false);
  const std::chrono::nanoseconds length = now - start_time_;
  if (length < next_yield_length_) return length;
  if (backoff.IsSuspended(now)) return std::chrono::nanoseconds::max();
  std::this_thread::yield();
  backoff.RecordYield(now, std::chrono::steady_clock::now());
  next_yield_length_ = length + kYieldInterval;
  return length;
}

}  // namespace codedlm
