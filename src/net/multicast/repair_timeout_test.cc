#include "net/multicast/repair_timeout.h"

#include <gtest/gtest.h>

namespace codedlm::net {
namespace {

using namespace std::chrono_literals;

// Returns for how many of 100 frames, each late by `lateness`, a repair is requested.
int CountRepairRequests(RepairTimeout& timeout, Duration lateness, Duration repair_time) {
  int request_count = 0;
  for (uint64_t sequence = 0; sequence < 100; ++sequence) {
    const Duration remaining_time = lateness - timeout.GetTimeout();
    if (remaining_time <= 0s) continue;
    ++request_count;
    const TimePoint now = TimePoint() + 10s * static_cast<int>(sequence);
    timeout.RecordRequest(sequence, std::nullopt, now);
    timeout.RecordCompletion(sequence, now + std::min(repair_time, remaining_time));
    timeout.RecordFirstDatagram(sequence, now + remaining_time);
  }
  return request_count;
}

TEST(RepairTimeoutTest, GrowsUntilLateFramesOnASlowNetworkNeedNoRepair) {
  RepairTimeout timeout;
  EXPECT_LT(CountRepairRequests(timeout, 60ms, 40ms), 20);
}

TEST(RepairTimeoutTest, ShrinksWhenFramesAreLostOrARelayStalls) {
  RepairTimeout timeout;
  EXPECT_EQ(CountRepairRequests(timeout, 1s, 300us), 100);
  EXPECT_LT(timeout.GetTimeout(), 100us);
}

TEST(RepairTimeoutTest, StaysShortOnAFastNetworkHoweverLateARelayIs) {
  for (Duration lateness = 1ms; lateness < 1s; lateness += lateness / 2) {
    RepairTimeout timeout;
    CountRepairRequests(timeout, lateness, 300us);
    EXPECT_LT(timeout.GetTimeout(), 12ms);
  }
}

}  // namespace
}  // namespace codedlm::net
