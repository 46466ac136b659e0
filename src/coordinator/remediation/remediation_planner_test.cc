#include "coordinator/remediation/remediation_planner.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "coordinator/control/state/cache_capacity.h"
#include "model/presets.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr MemoryLimits kBoardLimits{3, 3'520'000'000, 3'820'000'000};

// A station of 14 boards, whose memory holds k = 3 for short requests only.
class RemediationPlannerTest : public ::testing::Test {
 protected:
  RemediationPlannerTest() {
    view_.status = {.coordinators = {3, {.state = CoordinatorState::kReady}},
                    .devices = std::vector<DeviceReport>(11),
                    .slots = std::vector<SlotRecord>(11),
                    .shard_count = 1};
    SetStates(0, 11, DeviceState::kReady);
    Observe(2h);
  }

  void SetStates(uint32_t first_slot, uint32_t end_slot, DeviceState state) {
    for (uint32_t slot = first_slot; slot < end_slot; ++slot) {
      DeviceReport& report = view_.status.devices[slot] = {.state = state};
      if (state != DeviceState::kUnavailable) report.round_trip = 1ms;
      view_.status.slots[slot].is_excluded = state == DeviceState::kExcluded;
    }
  }

  void PassTests(uint32_t first_slot, uint32_t end_slot) {
    for (uint32_t slot = first_slot; slot < end_slot; ++slot)
      view_.status.devices[slot].tested_generation = 0;
  }

  // Commits each k that the planner chooses, and returns the last.
  uint32_t Observe(Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      AdvanceTimers(1s, view_);
      const uint32_t count = ChooseDataShardCount(view_);
      if (count != view_.GetDataShardCount()) GetChanges().push_back({11, 6, 0, count});
    }
    return view_.GetDataShardCount();
  }

  uint32_t GrantProbations() {
    for (uint32_t count = 0;; ++count) {
      Observe(1s);
      const std::optional<uint32_t> slot = ChooseProbationSlot(view_);
      if (!slot) return count;
      view_.status.slots[*slot] = {
          .generation = 1, .reinstatement_count = 1, .is_on_probation = true};
    }
  }

  std::vector<CodeChange>& GetChanges() { return view_.status.maintenance.code_changes; }

  RemediationView view_{*coding::Code::Create(11, 6, 2), 10min, 2min, {3, 4}};
};

TEST_F(RemediationPlannerTest, LowersKAsFarAsTheLiarsRequireAndTheMemoryAllows) {
  std::vector<uint32_t> counts;
  for (uint32_t dead_count = 1; dead_count <= 7; ++dead_count) {
    SetStates(0, dead_count, DeviceState::kUnavailable);
    counts.push_back(Observe(10min));
  }
  EXPECT_THAT(counts, ElementsAre(6, 5, 4, 4, 4, 3, 3));
}

TEST_F(RemediationPlannerTest, WaitsForTheTimeoutAndReturnsAfterSixOfThem) {
  SetStates(0, 4, DeviceState::kUnavailable);
  EXPECT_EQ(Observe(10min - 1s), 6);
  EXPECT_EQ(Observe(1s), 4);
  SetStates(0, 4, DeviceState::kReady);
  EXPECT_EQ(Observe(1h - 1s), 4);
  EXPECT_EQ(Observe(1s), 6);
  EXPECT_EQ(GetChanges().size(), 2);
}

TEST_F(RemediationPlannerTest, BoardsThatFailSecondsApartCauseOneReencoding) {
  for (uint32_t dead_count = 1; dead_count <= 3; ++dead_count) {
    SetStates(0, dead_count, DeviceState::kUnavailable);
    Observe(2s);
  }
  EXPECT_EQ(Observe(10min), 4);
  EXPECT_EQ(GetChanges().size(), 1);
}

TEST_F(RemediationPlannerTest, RebootsAndFlappingBoardsChangeNothing) {
  SetStates(10, 11, DeviceState::kUnavailable);
  for (uint32_t index = 0; index < 30; ++index) {
    SetStates(index % 2 * 4, index % 2 * 4 + 4, DeviceState::kUnavailable);
    Observe(9min);
    SetStates(0, 8, DeviceState::kRebuilding);
  }
  EXPECT_THAT(GetChanges(), IsEmpty());

  SetStates(9, 10, DeviceState::kUnavailable);
  for (uint32_t index = 0; index < 10; ++index) {
    Observe(11min);
    SetStates(9, 10, DeviceState::kReady);
    Observe(59min);
    SetStates(9, 10, DeviceState::kUnavailable);
  }
  EXPECT_EQ(GetChanges().size(), 1);
}

TEST_F(RemediationPlannerTest, KeepsTheShardsIfNoCodeFitsTheSurvivors) {
  SetStates(0, 7, DeviceState::kUnavailable);
  EXPECT_EQ(Observe(1h), 6);
}

TEST_F(RemediationPlannerTest, DevicesThatReturnOneByOneAfterAnOutageKeepTheirCodeAndSlots) {
  view_.status.spares = {std::make_shared<SpareRecord>()};
  SetStates(0, 11, DeviceState::kUnavailable);
  Observe(1h);
  for (uint32_t count = 1; count <= 11; ++count) {
    EXPECT_THAT(ListFailedNodes(view_), IsEmpty()) << "before the return of " << count;
    SetStates(0, count, DeviceState::kReady);
    EXPECT_EQ(Observe(20s), 6) << count << " devices have returned";
  }
}

TEST_F(RemediationPlannerTest, DevicesThatDoNotReturnAfterAnOutageFailBesideAFlappingOne) {
  SetStates(0, 11, DeviceState::kUnavailable);
  Observe(1h);
  for (uint32_t index = 0; index < 5; ++index) {
    SetStates(0, 5, DeviceState::kReady);
    EXPECT_EQ(Observe(1min), 6);
    SetStates(0, 1, DeviceState::kUnavailable);
    Observe(1min);
  }
  EXPECT_EQ(Observe(1s), 3);
}

TEST_F(RemediationPlannerTest, SparesTakeOverIfTheyRestoreAQuorum) {
  SetStates(0, 8, DeviceState::kUnavailable);
  Observe(5min);
  view_.status.spares = {std::make_shared<SpareRecord>()};
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
  view_.status.spares.push_back(std::make_shared<SpareRecord>());
  EXPECT_EQ(ListFailedNodes(view_).size(), 8);
}

TEST_F(RemediationPlannerTest, CountsADeviceOnlyForACodeThatItsMemoryHolds) {
  view_.limits.min_device_bytes = {{5, 3000}, {4, 4000}, {3, 5000}};
  for (DeviceReport& report : view_.status.devices) report.board.memory_bytes = 3500;
  SetStates(0, 3, DeviceState::kUnavailable);
  EXPECT_EQ(Observe(10min), 5);
  for (DeviceReport& report : view_.status.devices) report.board.memory_bytes = 4500;
  view_.status.devices[10].board.memory_bytes = 1;
  EXPECT_EQ(Observe(1s), 4);
}

TEST_F(RemediationPlannerTest, DeviceThatIsTooSmallForTheConfiguredCodeCountsAsAbsent) {
  view_.limits = FindCodeLimits(*model::GetPresetConfig("13b"), view_.code, kBoardLimits);
  for (const uint32_t slot : {9, 10}) view_.status.devices[slot].board.memory_bytes = 1'000'000'000;
  SetStates(0, 2, DeviceState::kUnavailable);
  EXPECT_EQ(Observe(10min), 4);
}

TEST_F(RemediationPlannerTest, SpareReplacesACoordinatorThatStaysWithoutItsStoreOnAReadOnlyDisk) {
  view_.status.coordinators[1].state = CoordinatorState::kRecovering;
  view_.status.coordinators[2].board.has_disk_error = true;
  Observe(1h);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
  view_.status.coordinators[1].board.has_disk_error = true;
  Observe(5min);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{true, 1}));
}

// Eight devices are a quorum at k = 6, so the lower k only gains a margin.
TEST_F(RemediationPlannerTest, MarginOnSmallerBoardsDoesNotShortenTheLongestRequest) {
  const model::ModelConfig config = *model::GetPresetConfig("13b");
  view_.limits = FindCodeLimits(config, view_.code, kBoardLimits);
  const uint64_t device_bytes = view_.limits.min_device_bytes.at(4) + 50'000'000;
  for (DeviceReport& report : view_.status.devices) report.board.memory_bytes = device_bytes;
  SetStates(0, 3, DeviceState::kUnavailable);
  const uint32_t count = Observe(10min);
  const CodeLimits actual_limits =
      FindCodeLimits(config, view_.code, {3, kBoardLimits.coordinator_bytes, device_bytes});
  EXPECT_EQ(count, 5);
  EXPECT_EQ(count, actual_limits.min_lossless_count);
  SetStates(3, 5, DeviceState::kUnavailable);
  EXPECT_EQ(Observe(10min), 4) << "only this k has a quorum";
}

TEST_F(RemediationPlannerTest, DeviceThatChangesItsReportedMemoryRaisesKOnlyAfterAnHour) {
  view_.limits.min_device_bytes = {{6, 2000}, {5, 3000}};
  SetStates(0, 1, DeviceState::kUnavailable);
  Observe(10min);
  for (uint32_t index = 0; index < 21; ++index) {
    view_.status.devices[10].board.memory_bytes = index % 2 == 0 ? 1 : 4000;
    Observe(1min);
  }
  EXPECT_EQ(GetChanges().size(), 1);
}

TEST_F(RemediationPlannerTest, SpareReplacesADeviceThatIsTooSmallForItsShards) {
  view_.limits.min_device_bytes = {{6, 2000}};
  SetStates(7, 8, DeviceState::kRebuilding);
  view_.status.devices[7].board.memory_bytes = 1000;
  Observe(5min - 1s);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
  Observe(1s);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{false, 7}));
  // The spare has not reported its memory yet.
  view_.status.slots[7].generation = 1;
  SetStates(7, 8, DeviceState::kRebuilding);
  Observe(1h);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
}

TEST_F(RemediationPlannerTest, SpareReplacesADeviceThatLoadsNoShardBesideReadyOnes) {
  view_.status.shard_count = 4;
  SetStates(7, 8, DeviceState::kRebuilding);
  for (uint32_t count = 1; count <= 3; ++count) {
    view_.status.devices[7].loaded_shard_count = count;
    Observe(5min);
    EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
  }
  Observe(1s);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{false, 7}));

  view_.status.slots[7].generation = 1;
  SetStates(7, 8, DeviceState::kRebuilding);
  Observe(1h);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty()) << "one slot must not use up all spares";
  SetStates(7, 8, DeviceState::kReady);
  Observe(1s);
  SetStates(7, 8, DeviceState::kRebuilding);
  Observe(5min);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{false, 7}));
}

TEST_F(RemediationPlannerTest, NoSpareReplacesADeviceThatLacksOnlyCacheBlocks) {
  SetStates(7, 8, DeviceState::kRebuilding);
  view_.status.devices[7].loaded_shard_count = view_.status.shard_count;
  Observe(1s);
  Observe(1h);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
}

TEST_F(RemediationPlannerTest, NoSpareReplacesADeviceWhileMostOthersLoadNoShardEither) {
  SetStates(0, 6, DeviceState::kRebuilding);
  Observe(1h);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
}

TEST_F(RemediationPlannerTest, ExpectsARecoveryOnlyIfARemedyRestoresTheQuorumSoon) {
  SetStates(0, 3, DeviceState::kUnavailable);
  Observe(1s);
  EXPECT_FALSE(IsRecoveryExpected(view_)) << "8 devices are a quorum";
  SetStates(0, 4, DeviceState::kUnavailable);
  Observe(1s);
  EXPECT_TRUE(IsRecoveryExpected(view_)) << "a re-encoding is due in 10 minutes";
  view_.refusal_timeout = 1min;
  EXPECT_FALSE(IsRecoveryExpected(view_));
  SetStates(0, 7, DeviceState::kUnavailable);
  Observe(1s);
  view_.refusal_timeout = 2min;
  EXPECT_FALSE(IsRecoveryExpected(view_)) << "no code fits 4 devices";
  view_.status.spares = {std::make_shared<SpareRecord>()};
  EXPECT_TRUE(IsRecoveryExpected(view_));
  Observe(5min);
  EXPECT_FALSE(IsRecoveryExpected(view_)) << "the spare has not taken over";
}

TEST_F(RemediationPlannerTest, CountsNoTimeWhileDrainedOrWithoutAModel) {
  SetStates(0, 4, DeviceState::kUnavailable);
  view_.status.maintenance.is_drained = true;
  Observe(1h);
  view_.status.maintenance.is_drained = false;
  view_.status.shard_count = 0;
  EXPECT_EQ(Observe(1h), 6);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
}

TEST_F(RemediationPlannerTest, GrantsOnlyTheProbationsThatRestoreAMargin) {
  SetStates(0, 4, DeviceState::kExcluded);
  PassTests(0, 4);
  EXPECT_EQ(GrantProbations(), 0);
  SetStates(4, 5, DeviceState::kExcluded);
  PassTests(4, 5);
  EXPECT_EQ(GrantProbations(), 3);
  EXPECT_THAT(GetChanges(), IsEmpty());
  SetStates(10, 11, DeviceState::kUnavailable);
  Observe(3s);
  EXPECT_EQ(GrantProbations(), 1);
}

TEST_F(RemediationPlannerTest, GrantsNoProbationThatTheLargerQuorumWouldCancel) {
  SetStates(0, 5, DeviceState::kExcluded);
  PassTests(0, 2);
  EXPECT_EQ(GrantProbations(), 0);
}

TEST_F(RemediationPlannerTest, SecondExclusionIsFinal) {
  SetStates(0, 6, DeviceState::kExcluded);
  for (uint32_t slot = 0; slot < 6; ++slot) {
    view_.status.slots[slot] = {.generation = 1, .is_excluded = true, .reinstatement_count = 1};
    view_.status.devices[slot].tested_generation = 1;
  }
  EXPECT_EQ(GrantProbations(), 0);
  EXPECT_EQ(Observe(10min), 4);
}

TEST_F(RemediationPlannerTest, SparesPrecedeAReencoding) {
  SetStates(3, 5, DeviceState::kUnavailable);
  SetStates(0, 1, DeviceState::kExcluded);
  view_.status.coordinators[2].state = CoordinatorState::kUnavailable;
  Observe(5min - 1s);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{false, 0}));
  Observe(1s);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{true, 2}, NodeKey{false, 3},
                                                  NodeKey{false, 4}, NodeKey{false, 0}));
  // The spare's admission raises the generation, and its board gets the whole timeout.
  view_.status.slots[3].generation = view_.status.coordinators[2].generation = 1;
  Observe(1s);
  EXPECT_THAT(ListFailedNodes(view_), ElementsAre(NodeKey{false, 4}, NodeKey{false, 0}));
}

TEST_F(RemediationPlannerTest, NoSpareEndsAnExclusionThatTheQuorumNeeds) {
  SetStates(0, 1, DeviceState::kExcluded);
  SetStates(1, 4, DeviceState::kRebuilding);
  Observe(1s);
  EXPECT_THAT(ListFailedNodes(view_), IsEmpty());
}

TEST_F(RemediationPlannerTest, AnyLastingStateCausesNoFurtherChangeAfterTwoHours) {
  SplitMix64 random(1);
  for (int trial = 0; trial < 40; ++trial) {
    view_.status.slots.assign(11, {});
    for (uint32_t slot = 0; slot < 11; ++slot) {
      constexpr std::array kStates = {DeviceState::kReady, DeviceState::kReady,
                                      DeviceState::kUnavailable, DeviceState::kExcluded};
      SetStates(slot, slot + 1, kStates[random.DrawBelow(kStates.size())]);
      if (random.DrawBelow(4) > 0) PassTests(slot, slot + 1);
    }
    Observe(5s);
    GrantProbations();
    const uint32_t count = Observe(61min);
    const size_t change_count = GetChanges().size();
    EXPECT_THAT(count, ::testing::AllOf(::testing::Ge(3), ::testing::Le(6)));
    Observe(61min);
    EXPECT_EQ(GetChanges().size(), change_count) << trial;
  }
}

TEST(CodeLimitsTest, SmallestDeviceThatCountsForACodeLowersItsCapacity) {
  const CodeLimits limits =
      FindCodeLimits(*model::GetPresetConfig("13b"), *coding::Code::Create(11, 6, 2), kBoardLimits);
  for (const auto& [count, plan] : limits.plans) {
    const std::vector<DeviceReport> devices(
        11, {.state = DeviceState::kReady,
             .board = {.memory_bytes = limits.min_device_bytes.at(count) + 1}});
    EXPECT_EQ(FitCapacityToDevices(GetCacheCapacity(plan), devices, 2).block_count, 3) << count;
  }
}

TEST(CodeLimitsTest, SixBoardsOfFourGigabytesHold13b) {
  const CodeLimits limits =
      FindCodeLimits(*model::GetPresetConfig("13b"), *coding::Code::Create(11, 6, 2), kBoardLimits);
  EXPECT_EQ(limits.min_data_shard_count, 4);
  EXPECT_EQ(limits.min_lossless_count, 4);
  EXPECT_GT(limits.min_device_bytes.at(4), limits.min_device_bytes.at(5));
}

}  // namespace
}  // namespace codedlm::coordinator
