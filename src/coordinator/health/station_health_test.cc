#include "coordinator/health/station_health.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;

class StationHealthTest : public ::testing::Test {
 protected:
  void SetDeviceStates(uint32_t first_slot, uint32_t count, DeviceState state) {
    std::fill_n(status_.devices.begin() + first_slot, count, DeviceReport{.state = state});
  }

  StationHealth GetHealth() const { return AssessHealth(status_, *coding::Code::Create(14, 8, 2)); }

  // Each of `expected_reasons` is a code, a colon and a node.
  void ExpectHealth(HealthLevel expected_level, const std::vector<std::string>& expected_reasons) {
    const StationHealth health = GetHealth();
    std::vector<std::string> reasons(health.reasons.size());
    std::ranges::transform(health.reasons, reasons.begin(),
                           [](const auto& reason) { return reason.code + ":" + reason.node; });
    EXPECT_EQ(health.level, expected_level);
    EXPECT_EQ(reasons, expected_reasons);
  }

  const BoardReadings board_{"1.0", 79999, uint64_t{512} << 20, 499999, false, 1000};
  StationStatus status_{.coordinators = {3, {.state = CoordinatorState::kReady, .board = board_}},
                        .devices = {14,
                                    {.state = DeviceState::kReady,
                                     .board = board_,
                                     .round_trip = milliseconds(1),
                                     .silence_time = Duration()}},
                        .shard_count = 17};
};

TEST_F(StationHealthTest, IsOkJustWithinEveryLimit) {
  ExpectHealth(HealthLevel::kOk, {});
  EXPECT_EQ(GetHealth().device_margin, 4);
  EXPECT_EQ(GetHealth().coordinator_margin, 1);
}

TEST_F(StationHealthTest, IsDegradedUntilTheClusterVersionIsRaised) {
  status_.cluster_version = kClusterVersion4;
  ExpectHealth(HealthLevel::kDegraded, {"maintenance:"});
}

TEST_F(StationHealthTest, VoterWithAFullDiskLeavesNoCoordinatorMargin) {
  status_.coordinators[2].board.disk_free_bytes = kFullDiskBytes - 1;
  EXPECT_EQ(GetHealth().coordinator_margin, 0);
}

TEST_F(StationHealthTest, MarginLeavesOneCoordinatorThatIsNotInQuarantine) {
  status_.coordinators[0].is_quarantined = true;
  EXPECT_EQ(GetHealth().coordinator_margin, 1);
  status_.coordinators[1].is_quarantined = true;
  EXPECT_EQ(GetHealth().coordinator_margin, 0);
}

TEST_F(StationHealthTest, MarginFollowsProbationAndALowerK) {
  SetDeviceStates(0, 1, DeviceState::kExcluded);
  SetDeviceStates(1, 1, DeviceState::kProbation);
  EXPECT_EQ(GetHealth().device_margin, 3);
  status_.maintenance.code_changes = {{14, 8, 8, 6}};
  ExpectHealth(HealthLevel::kDegraded,
               {"code_reduced:", "device_excluded:device-0", "device_probation:device-1"});
  EXPECT_EQ(GetHealth().device_margin, 5);
  status_.maintenance.code_changes = {{12, 8, 8, 6}};  // For another configuration.
  EXPECT_EQ(GetHealth().device_margin, 3);
}

TEST_F(StationHealthTest, LowerKLeavesNoCoordinatorMarginWithoutTheStoresReadQuorum) {
  status_.maintenance.code_changes = {{14, 8, 8, 5}};
  SetDeviceStates(0, 4, DeviceState::kUnavailable);
  EXPECT_EQ(GetHealth().coordinator_margin, 1);
  SetDeviceStates(0, 5, DeviceState::kUnavailable);
  EXPECT_EQ(GetHealth().coordinator_margin, 0);
}

TEST_F(StationHealthTest, OnlyTheFirstFExclusionsCostNoMargin) {
  SetDeviceStates(0, 2, DeviceState::kExcluded);
  ExpectHealth(HealthLevel::kDegraded, {"device_excluded:device-0", "device_excluded:device-1"});
  EXPECT_EQ(GetHealth().device_margin, 4);
  SetDeviceStates(0, 6, DeviceState::kExcluded);
  EXPECT_EQ(GetHealth().device_margin, 0);
}

TEST_F(StationHealthTest, RebuildingDeviceCountsOnceItHasAllShards) {
  status_.devices[3] = {DeviceState::kRebuilding, 16};
  ExpectHealth(HealthLevel::kDegraded, {"device_rebuilding:device-3"});
  EXPECT_EQ(GetHealth().device_margin, 3);
  status_.devices[3].loaded_shard_count = 17;
  EXPECT_EQ(GetHealth().device_margin, 4);
}

TEST_F(StationHealthTest, NamesTheVersionOfAnUnsupportedDevice) {
  status_.devices[3].state = DeviceState::kUnavailable;
  status_.devices[3].board.version = "0.4.0";
  ExpectHealth(HealthLevel::kDegraded, {"node_down:device-3"});
  EXPECT_THAT(GetHealth().reasons.at(0).message,
              ::testing::HasSubstr("version 0.4.0; run 'codedlm upgrade'"));
}

TEST_F(StationHealthTest, NamesEachReadingBeyondItsLimit) {
  status_.coordinators[0].board.disk_free_bytes = 0;
  ++*status_.coordinators[1].board.disk_sync_microseconds;
  --*status_.devices[1].board.disk_free_bytes;
  status_.devices[2].board.has_disk_error = true;
  ++*status_.devices[3].board.temperature_millicelsius;
  status_.devices[4].board.link_mbit_per_second = 100;
  status_.devices[5].round_trip = milliseconds(20);
  status_.devices[6].board = {};
  ExpectHealth(HealthLevel::kDegraded,
               {"disk_full:coordinator-0", "disk_slow:coordinator-1", "disk_low:device-1",
                "disk_error:device-2", "temperature_high:device-3", "link_slow:device-4",
                "link_delayed:device-5"});
}

TEST_F(StationHealthTest, NamesFaultyLinksAndSmallBoards) {
  for (DeviceReport& device : status_.devices) device.board.memory_bytes = 4000;
  status_.coordinators[1].board.link_down_count = 2;
  status_.devices[1].board.link_errors_per_million_frames = 999;
  status_.devices[3].board.memory_bytes = 3600;
  status_.devices[4].board.memory_bytes = UINT64_MAX;
  ExpectHealth(HealthLevel::kOk, {});
  ++*status_.coordinators[1].board.link_down_count;
  ++*status_.devices[1].board.link_errors_per_million_frames;
  status_.devices[2].board.has_energy_efficient_ethernet = true;
  --*status_.devices[3].board.memory_bytes;
  ExpectHealth(HealthLevel::kDegraded, {"link_flapping:coordinator-1", "link_errors:device-1",
                                        "link_power_saving:device-2", "memory_low:device-3"});
}

TEST_F(StationHealthTest, DelayOfAllPingsNamesNoDevice) {
  for (DeviceReport& device : status_.devices) device.round_trip = milliseconds(50);
  ExpectHealth(HealthLevel::kOk, {});
}

TEST_F(StationHealthTest, FullStoreIsPausedAfterTheLastAnswer) {
  status_.space_error = "full";
  status_.running_request_count = 1;
  ExpectHealth(HealthLevel::kDegraded, {"refusing_requests:"});
  status_.running_request_count = 0;
  ExpectHealth(HealthLevel::kPaused, {"refusing_requests:"});
}

TEST_F(StationHealthTest, FailedWriteOfAnyCauseRefusesRequests) {
  status_.write_error = "etcdserver: an unknown error";
  ExpectHealth(HealthLevel::kPaused, {"refusing_requests:"});
  EXPECT_THAT(GetHealth().reasons[0].message, ::testing::HasSubstr(status_.write_error));
}

TEST_F(StationHealthTest, DeviceThatCannotWriteIsNoWitness) {
  for (uint32_t slot = 0; slot < 7; ++slot) status_.devices[slot].board.has_disk_error = true;
  EXPECT_EQ(GetHealth().coordinator_margin, 1);
  status_.devices[7].board.has_disk_error = true;
  EXPECT_EQ(GetHealth().coordinator_margin, 0);
  EXPECT_EQ(GetHealth().level, HealthLevel::kDegraded);
  status_.coordinators[2] = {};
  EXPECT_EQ(GetHealth().level, HealthLevel::kPaused);
  EXPECT_EQ(GetHealth().reasons[0].code, "refusing_requests");
}

TEST_F(StationHealthTest, DelegatingStationNeedsAllVotersOrEnoughWitnesses) {
  status_.coordinators[0].state = CoordinatorState::kPaused;
  status_.coordinators[0].reason = "too few devices";
  ExpectHealth(HealthLevel::kDegraded, {"coordinator_impaired:coordinator-0"});
  status_.coordinators[2] = status_.coordinators[1] = status_.coordinators[0];
  ExpectHealth(HealthLevel::kDegraded, {"delegating:"});
  status_.coordinators[2] = {};
  SetDeviceStates(0, 7, DeviceState::kUnavailable);
  EXPECT_EQ(GetHealth().level, HealthLevel::kDegraded);
  EXPECT_EQ(GetHealth().device_margin, -3);
  EXPECT_EQ(GetHealth().coordinator_margin, 0);
  SetDeviceStates(7, 1, DeviceState::kUnavailable);
  EXPECT_EQ(GetHealth().level, HealthLevel::kPaused);
}

TEST_F(StationHealthTest, SurvivorThatWaitsForAQuorumNeedNotReturn) {
  status_.coordinators = {{.state = CoordinatorState::kRecovering}, {}, {}};
  EXPECT_EQ(GetHealth().coordinator_margin, -1);
  status_.coordinators[1] = status_.coordinators[0];  // With an empty disk, it needs the third.
  EXPECT_EQ(GetHealth().coordinator_margin, -1);
  status_.coordinators[2] = status_.coordinators[0];
  EXPECT_EQ(GetHealth().coordinator_margin, 0);
}

TEST_F(StationHealthTest, SharedBoardMayFailOnlyIfItsDeviceMay) {
  const coding::Code code = *coding::Code::Create(14, 8, 2);
  SetDeviceStates(11, 3, DeviceState::kUnavailable);
  EXPECT_EQ(AssessHealth(status_, code, 3).coordinator_margin, 1);
  SetDeviceStates(10, 1, DeviceState::kUnavailable);
  EXPECT_EQ(AssessHealth(status_, code, 3).coordinator_margin, 0);
  EXPECT_EQ(AssessHealth(status_, code, 0).coordinator_margin, 1);
}

}  // namespace
}  // namespace codedlm::coordinator
