#include "base/busy_time.h"

#include <gtest/gtest.h>

#include <ctime>

namespace codedlm {
namespace {

// Returns the busy time of 50 ms of CPU time in polls.
std::chrono::nanoseconds MeasurePolls(bool has_found_work) {
  const std::chrono::nanoseconds start_time = GetBusyTime();
  const std::clock_t end_cpu_time = std::clock() + CLOCKS_PER_SEC / 20;
  for (PollingMeter meter; std::clock() < end_cpu_time;) meter.EndPoll(has_found_work);
  return GetBusyTime() - start_time;
}

TEST(BusyTimeTest, LeavesOutOnlyThePollsThatFoundNoWork) {
  EXPECT_GE(MeasurePolls(true), std::chrono::milliseconds(49));
  EXPECT_LT(MeasurePolls(false), std::chrono::milliseconds(40));
}

}  // namespace
}  // namespace codedlm
