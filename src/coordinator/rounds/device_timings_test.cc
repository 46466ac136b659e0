#include "coordinator/rounds/device_timings.h"

#include <gtest/gtest.h>

#include <cmath>

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kTimeoutTime{1h};

TEST(DeviceTimingsTest, SilentDeviceIsAvoidedAndProbedLater) {
  DeviceTimings timings(4);
  timings.RecordTimeout(2, kTimeoutTime);
  EXPECT_EQ(timings.GetSilentSlots(kTimeoutTime + 100ms), coding::MakeSlotMask(2));
  EXPECT_EQ(timings.GetSilentSlots(kTimeoutTime + 2s), 0);
}

TEST(DeviceTimingsTest, LateReplyEndsTheFirstTimeoutButNotADemotion) {
  DeviceTimings timings(4);
  for (const coding::SlotMask expected_slots : {coding::SlotMask{0}, coding::MakeSlotMask(2)}) {
    timings.RecordTimeout(2, kTimeoutTime);
    timings.RecordReply(2, kTimeoutTime);
    EXPECT_EQ(timings.GetSilentSlots(kTimeoutTime + 10ms), 0);
    EXPECT_EQ(timings.GetDemotedSlots(kTimeoutTime + 10ms), expected_slots);
  }
}

TEST(DeviceTimingsTest, MissedRoundsDemoteOnlyADeviceThatStaysSilent) {
  DeviceTimings timings(4);
  TimePoint time = kTimeoutTime;
  for (int round = 0; round < 2; ++round) {
    for (const uint32_t slot : {1, 2}) timings.RecordMissedRound(slot, time);
    EXPECT_EQ(timings.GetSilentSlots(time), coding::MakeSlotMask(1) | coding::MakeSlotMask(2));
    timings.RecordReply(1, time + timings.GetSilenceLimit() / 2);
    time += 20ms;
    timings.RecordReply(2, time);
  }
  EXPECT_EQ(timings.GetDemotedSlots(time), coding::MakeSlotMask(2));
}

TEST(DeviceTimingsTest, SlowDeviceHasAHighCostButNotOneThatStalledOnce) {
  DeviceTimings timings(4);
  for (int round = 100; round > 0; --round) {
    timings.RecordCompletion(0, 30ms, 10ms, timings.GetCostCorrection(0));
    timings.RecordCompletion(1, round == 1 ? 500ms : 10ms, 10ms, timings.GetCostCorrection(1));
  }
  EXPECT_GT(timings.GetRelativeCost(0), 2);
  EXPECT_LT(timings.GetRelativeCost(1), 1.1);
}

TEST(DeviceTimingsTest, ReportedSpeedsSetTheCostsUntilArrivalsContradictThem) {
  DeviceTimings timings(5);
  const TimePoint time(1s);
  for (uint32_t slot = 0; slot < 3; ++slot) timings.RecordSpeed(slot, 2, 3, time);
  timings.RecordSpeed(3, 4, 6, time);
  timings.RecordSpeed(4, 1e-30, 1e-30, time);
  timings.RecordSpeed(0, NAN, -1, time);
  timings.UpdateReportedCosts(time);
  EXPECT_EQ(timings.GetParityCost(), 1.5);
  EXPECT_EQ(timings.GetRelativeCost(3), 2);
  EXPECT_EQ(timings.GetRelativeCost(4), 0.5);
  for (int round = 0; round < 100; ++round) {
    timings.RecordCompletion(0, 12ms, 10ms, timings.GetCostCorrection(0));
    timings.RecordCompletion(4, 20ms, 10ms, timings.GetCostCorrection(4));
  }
  EXPECT_EQ(timings.GetRelativeCost(0), 1);
  EXPECT_GT(timings.GetRelativeCost(4), 1.5);
  timings.UpdateReportedCosts(time + 2s);
  EXPECT_EQ(timings.GetRelativeCost(3), 1);
}

}  // namespace
}  // namespace codedlm::coordinator
