#include "coordinator/control/state/cache_capacity.h"

#include <gtest/gtest.h>

#include "protocol/device_memory.h"

namespace codedlm::coordinator {
namespace {

// A device needs 2,000 bytes for its shards, and 10 for each block.
const CacheCapacity kPlannedCapacity = [] {
  MemoryPlan plan;
  plan.coordinator_count = 3;
  plan.shard_bytes = 2000;
  plan.first_block.share_bytes = plan.block.share_bytes = 10;
  plan.block_capacity = 1200;
  plan.session_capacity = 50;
  return GetCacheCapacity(plan);
}();

std::vector<DeviceReport> MakeDevicesWithBudgets(const std::vector<uint64_t>& budgets) {
  std::vector<DeviceReport> devices;
  devices.reserve(budgets.size());
  for (const uint64_t bytes : budgets) {
    devices.push_back({.state = DeviceState::kReady,
                       .board = {.memory_bytes = protocol::kDeviceOverheadBytes + bytes}});
  }
  return devices;
}

uint32_t FitBlockCount(const std::vector<uint64_t>& budgets) {
  return FitCapacityToDevices(kPlannedCapacity, MakeDevicesWithBudgets(budgets), 2).block_count;
}

TEST(CacheCapacityTest, FollowsTheSmallestDevice) {
  EXPECT_EQ(FitBlockCount({14'000, 14'000, 14'000, uint64_t{1} << 63}), 1200U);
  EXPECT_EQ(FitBlockCount({14'000, 13'009, 14'000, 14'000}), 1100U);
  const CacheCapacity capacity =
      FitCapacityToDevices(kPlannedCapacity, MakeDevicesWithBudgets({2300, 2300, 2300, 14'000}), 2);
  EXPECT_EQ(capacity.block_count, 30U);
  EXPECT_EQ(capacity.max_request_token_count, 11 * 64 - 1);
  EXPECT_EQ(capacity.session_count, 50U);
}

TEST(CacheCapacityTest, LiarsRemoveAtMostAQuarter) {
  EXPECT_EQ(FitBlockCount({2030, 2030, 14'000, 14'000}), 900U);
  EXPECT_EQ(FitBlockCount({2030, 2030}), 900U);
  EXPECT_EQ(FitBlockCount({0, 2029, 14'000, 14'000}), 1200U);
}

TEST(CacheCapacityTest, IgnoresExcludedAndSilentDevices) {
  std::vector<DeviceReport> devices = MakeDevicesWithBudgets({2030, 2030, 14'000, 14'000});
  devices[0].state = DeviceState::kExcluded;
  devices[1].board = {};
  EXPECT_EQ(FitCapacityToDevices(kPlannedCapacity, devices, 2).block_count, 1200U);
  EXPECT_EQ(FitCapacityToDevices(kPlannedCapacity, {}, 2).block_count, 1200U);
}

}  // namespace
}  // namespace codedlm::coordinator
