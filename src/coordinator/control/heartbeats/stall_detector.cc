#include "coordinator/control/heartbeats/stall_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/backoff.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kProbePeriod = milliseconds(10);
constexpr Duration kWindow = milliseconds(1200);
// A shorter window suffices if it has this many stalls, so that a single pause does not.
constexpr Duration kShortWindow = milliseconds(500);
constexpr int kShortWindowStallCount = 4;
constexpr double kMinRunningFraction = 0.25;
// A CPU quota stalls only a busy process, which looks healthy once its requests have moved. So the
// hold time doubles whenever the stalls return within kHoldBackoffResetTime of a recovery.
constexpr Duration kMinHoldTime = seconds(3);
constexpr Duration kMaxHoldTime = seconds(300);
constexpr Duration kHoldBackoffResetTime = seconds(60);

}  // namespace

StallDetector::StallDetector(EventLoop& loop)
    : loop_(loop), start_time_(loop.GetTime()), timer_(loop, kProbePeriod, [this] {
        run_times_.push_back(loop_.GetTime());
        CheckWindow();
      }) {}

bool StallDetector::IsStalling(Duration window, int min_stall_count) const {
  const auto first = std::ranges::lower_bound(run_times_, loop_.GetTime() - window);
  int stall_count = 0;
  for (auto run = first; run != run_times_.end(); ++run) {
    if (run != run_times_.begin() && *run - run[-1] > kProbePeriod / kMinRunningFraction)
      ++stall_count;
  }
  return stall_count >= min_stall_count &&
         (run_times_.end() - first) * kProbePeriod < kMinRunningFraction * window;
}

void StallDetector::CheckWindow() {
  const TimePoint time = loop_.GetTime();
  while (!run_times_.empty() && time - run_times_.front() > kWindow) run_times_.pop_front();
  if (time - start_time_ < kWindow) return;
  if (!IsStalling(kWindow, 0) && !IsStalling(kShortWindow, kShortWindowStallCount)) return;
  if (time >= recovery_time_) {
    if (time - recovery_time_ >= kHoldBackoffResetTime) hold_time_ = {};
    hold_time_ = IncreaseBackoff(hold_time_, kMinHoldTime, kMaxHoldTime);
  }
  recovery_time_ = time + hold_time_;
}

std::string StallDetector::DescribeImpairment() {
  CheckWindow();
  if (loop_.GetTime() >= recovery_time_) return {};
  return fmt::format("the coordinator has recently run less than {:g}% of the time",
                     100 * kMinRunningFraction);
}

}  // namespace codedlm::coordinator
