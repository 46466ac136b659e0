#include "coordinator/remediation/code_switch_gate.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

// Coordinator 0 serves with 4 devices, and coordinator 2 has switched.
class CodeSwitchGateTest : public ::testing::Test {
 protected:
  CodeSwitchGateTest() {
    status_.maintenance.is_reencoding = true;
    status_.coordinators[0].generator.devices.assign(4, {.state = DeviceState::kReady});
    status_.coordinators[2].state = CoordinatorState::kPaused;
    SetStagedCount(0);
  }

  void SetStagedCount(uint32_t count) {
    status_.coordinators[2].generator.devices.assign(4, {.loaded_shard_count = count});
  }
  bool MaySwitchAfter(Duration elapsed) { return gate_.MaySwitch(status_, time_ += elapsed); }

  StationStatus status_{.coordinators = {3, {.state = CoordinatorState::kReady}},
                        .shard_count = 10};
  TimePoint time_;
  CodeSwitchGate gate_{time_};
};

TEST_F(CodeSwitchGateTest, WaitsUntilEveryReadyDeviceHasStagedItsShards) {
  for (uint32_t count = 1; count < 10; ++count) {
    SetStagedCount(count);
    EXPECT_FALSE(MaySwitchAfter(29s));
  }
  status_.coordinators[2].generator.devices[0].loaded_shard_count = 13;
  EXPECT_FALSE(MaySwitchAfter(1s));
  SetStagedCount(10);
  EXPECT_TRUE(MaySwitchAfter(1s));
}

TEST_F(CodeSwitchGateTest, SwitchesIfTheDevicesStageNothing) {
  EXPECT_FALSE(MaySwitchAfter(29s));
  EXPECT_TRUE(MaySwitchAfter(1s));
}

TEST_F(CodeSwitchGateTest, SwitchesAtOnceWithoutAQuorumOrAsTheFirstMover) {
  status_.coordinators[0].state = CoordinatorState::kPaused;
  EXPECT_TRUE(MaySwitchAfter(0s));
  status_.coordinators[0].state = CoordinatorState::kReady;
  status_.coordinators[2].state = CoordinatorState::kUnavailable;
  EXPECT_FALSE(MaySwitchAfter(10min));
  status_.coordinators[1].state = CoordinatorState::kUnavailable;
  EXPECT_TRUE(MaySwitchAfter(0s));
}

TEST_F(CodeSwitchGateTest, OnlyALongLossOfTheStoreChangesTheFirstMover) {
  for (CoordinatorReport& report : status_.coordinators)
    report.state = CoordinatorState::kRecovering;
  EXPECT_TRUE(IsServingOutdatedCode(status_));
  EXPECT_FALSE(MaySwitchAfter(1s));
  EXPECT_FALSE(MaySwitchAfter(1min));
  // The heartbeats of the others show the store's return later.
  status_.coordinators[0].state = CoordinatorState::kReady;
  EXPECT_FALSE(MaySwitchAfter(1s));
  EXPECT_TRUE(MaySwitchAfter(5s));
}

}  // namespace
}  // namespace codedlm::coordinator
