#include "base/spin_wait.h"

#include <gtest/gtest.h>

namespace codedlm {
namespace {

using namespace std::chrono_literals;

// Returns the yields of a thread that polls for 10 s, with one yield of `yield_time` per `period`.
int CountYields(std::chrono::nanoseconds yield_time, std::chrono::nanoseconds period) {
  PollingBackoff backoff;
  int yield_count = 0;
  for (PollingBackoff::TimePoint now(1s); now.time_since_epoch() < 11s; now += period) {
    if (backoff.IsSuspended(now)) continue;
    backoff.RecordYield(now, now + yield_time);
    ++yield_count;
  }
  return yield_count;
}

TEST(PollingBackoffTest, PollingContinuesAfterShortOrRareYields) {
  EXPECT_EQ(CountYields(900us, 1ms), 10'000);
  EXPECT_EQ(CountYields(3ms, 20ms), 500);
  EXPECT_EQ(CountYields(400ms, 500ms), 20);
}

TEST(PollingBackoffTest, ABusyProgramGetsOneSliceInTwoSecondsAfterTheFirstFew) {
  EXPECT_EQ(CountYields(3ms, 4ms), 20 + 4);
}

}  // namespace
}  // namespace codedlm
