#include "coordinator/control/log/station_status.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

// Such a coordinator misses a model change, after which no device has the shards of its model.
TEST(StationStatusTest, CoordinatorWithoutTheStoreDescribesTheDevicesOnlyIfNoOtherCan) {
  std::vector<CoordinatorView> views(2);
  views[0].report.state = CoordinatorState::kRecovering;
  views[0].report.generator.shard_count = 17;
  views[0].report.generator.devices = {{.state = DeviceState::kRebuilding}};
  const auto build_status = [&] {
    return BuildStationStatus({.coordinator_count = 2, .device_count = 1}, StationState(), views);
  };
  EXPECT_EQ(build_status().devices[0].state, DeviceState::kRebuilding);

  views[1].report.state = CoordinatorState::kReady;
  views[1].report.generator.shard_count = 9;
  views[1].report.generator.devices = {{.state = DeviceState::kReady}};
  EXPECT_EQ(build_status().devices[0].state, DeviceState::kReady);
  EXPECT_EQ(build_status().shard_count, 9);
}

}  // namespace
}  // namespace codedlm::coordinator
