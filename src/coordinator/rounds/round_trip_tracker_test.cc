#include "coordinator/rounds/round_trip_tracker.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(RoundTripTrackerTest, OnlyAnIdleWindowRaisesTheMinimum) {
  RoundTripTracker tracker(1);
  uint64_t sequence = 0;
  const auto measure_windows = [&](Duration round_trip, bool is_busy) {
    for (int count = 0; count < 100; ++count) {
      const TimePoint time = TimePoint() + ++sequence * 100ms;
      tracker.RecordPing(sequence, time, is_busy);
      tracker.RecordReply(0, sequence, time + round_trip);
    }
    return tracker.FindMedian();
  };
  EXPECT_EQ(measure_windows(3ms, true), 3ms);
  EXPECT_EQ(measure_windows(1ms, true), 1ms);
  EXPECT_EQ(measure_windows(2ms, true), 1ms);
  EXPECT_EQ(measure_windows(2ms, false), 2ms);
}

}  // namespace
}  // namespace codedlm::coordinator
