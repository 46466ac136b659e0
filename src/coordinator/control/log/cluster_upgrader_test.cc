#include <gmock/gmock.h>

#include "base/base64.h"
#include "coordinator/control/log/upgrade_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

using FreshStationTest = RequestLogTest;

constexpr Digest kNewModelDigest = {7};

auto MakeInstallationCall(RequestLog& log) {
  return [&log](RequestLog::StatusCallback on_done) {
    log.CommitCommand({"model", "install", log.GetRevision()},
                      MakeModelInstallation(kNewModelDigest), std::move(on_done));
  };
}

TEST_F(FreshStationTest, StartsAtTheNewestVersionWhileOneCoordinatorHasNeverRun) {
  options_.save_snapshot = [](const std::string&) { return Status(StatusCode::kUnavailable, ""); };
  store_.emplace(scheduler_, network_, store_options_);
  replicas_.resize(3);
  for (uint32_t id = 0; id < 3; ++id) loops_.emplace_back(scheduler_, id);
  for (uint32_t id = 0; id < 2; ++id) StartReplica(id);
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).UpdateNodeRecord(
                    {true, 0}, [](NodeRecord& record) { record.device_count = 4; }, on_done);
              }).IsOk());
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kMaxClusterVersion);
}

TEST_F(FreshStationTest, InstallationBeforeTheFirstClusterVersionWaitsForIt) {
  store_.emplace(scheduler_, network_, store_options_);
  replicas_.resize(3);
  for (uint32_t id = 0; id < 3; ++id) loops_.emplace_back(scheduler_, id);
  for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
  EXPECT_EQ(AwaitResult<Status>(MakeInstallationCall(GetLog(0))).GetCode(),
            StatusCode::kUnavailable);
  ASSERT_TRUE(RunUntil([&] { return GetLog(0).GetMaintenanceRecord().has_value(); }));
  ASSERT_EQ(GetLog(0).GetClusterVersion(), kClusterVersion4);  // The loaded store is empty.
  const auto status = AwaitResult<Status>(MakeInstallationCall(GetLog(0)));
  ASSERT_TRUE(status.IsOk()) << status.GetMessage();
  EXPECT_EQ(GetLog(0).GetMaintenanceRecord()->next_model_digest, kNewModelDigest);
}

using ClusterUpgraderTest = UpgradeFixture;

TEST_F(ClusterUpgraderTest, VersionIsRaisedOnlyAfterTheLastCoordinatorIsUpgraded) {
  UpgradeCoordinators({0, 1});
  RunFor(200);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kClusterVersion5);
  UpgradeCoordinators({2});
  for (uint32_t id = 0; id < 3; ++id) EXPECT_EQ(GetLog(id).GetClusterVersion(), kMaxClusterVersion);
}

TEST_F(ClusterUpgraderTest, SilentCoordinatorHoldsBackTheVersionForMaxAbsenceTime) {
  UpgradeCoordinators({0, 1});
  RunFor(200);
  StopLegacyCoordinator(2);
  RunFor(115);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kClusterVersion5);
  RunFor(10);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kMaxClusterVersion);
}

TEST_F(ClusterUpgraderTest, CoordinatorThatWasNeverHeardHoldsBackTheVersionForMaxAbsenceTime) {
  legacy_[2]->is_silent = true;
  UpgradeCoordinators({0, 1});
  RunFor(110);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kClusterVersion5);
  RunFor(10);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kMaxClusterVersion);
}

TEST_F(ClusterUpgraderTest, UpgradedMinorityNeverRaisesTheVersion) {
  UpgradeCoordinators({0});
  legacy_[1]->is_silent = legacy_[2]->is_silent = true;
  RunFor(200);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kClusterVersion5);
}

TEST_F(ClusterUpgraderTest, RaiseWaitsForASnapshotOfEverythingButTheRequests) {
  std::vector<store::Transaction::Put> puts;
  for (uint32_t slot = 1; slot < 20; ++slot) puts.push_back(EncodeSlot(slot, /*generation=*/1));
  puts.push_back(EncodeApiKey({.user = "user"}));
  CommitPuts(puts);
  snapshot_status_ = {StatusCode::kResourceExhausted, "the disk is full"};
  UpgradeCoordinators({0, 1, 2});
  const RequestSpec spec = MakeSpec(5);
  const std::string id = SubmitRequest(0, spec, "key");
  ExpectFullAnswer(OpenStream(0, id), spec);
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kClusterVersion5);

  snapshot_status_ = {};
  ASSERT_TRUE(RunUntil([&] { return GetLog(0).GetClusterVersion() == kMaxClusterVersion; }));
  ASSERT_FALSE(snapshots_.empty());
  for (const store::Transaction::Put& put : puts) {
    EXPECT_THAT(snapshots_[0], HasSubstr(EncodeBase64(put.key)));
    EXPECT_THAT(snapshots_[0], HasSubstr(EncodeBase64(put.value)));
  }
  EXPECT_THAT(snapshots_[0], Not(HasSubstr(EncodeBase64(MakeSpecKey(id)))));
}

TEST_F(ClusterUpgraderTest, AnyCoordinatorCompletesAnInterruptedMigration) {
  CommitPuts(
      {EncodeClusterVersion({.version = kClusterVersion5, .target_version = kMaxClusterVersion})});
  StopLegacyCoordinator(0);
  UpgradeCoordinators({2});
  EXPECT_EQ(GetLog(2).GetClusterVersion(), kMaxClusterVersion);
}

TEST_F(ClusterUpgraderTest, WriteThatWasPlannedBeforeTheRaiseIsPlannedAgain) {
  UpgradeCoordinators({0, 1});
  GetStore(1).holds_commits = true;
  GetLog(1).PutRegistryEntry({.name = "entry", .serial = 1}, [](const Status&) {});
  ASSERT_TRUE(RunUntil([&] { return GetStore(1).commit_count > 0; }));
  CommitPuts(
      {EncodeClusterVersion({.version = kClusterVersion5, .target_version = kMaxClusterVersion})});
  GetStore(1).holds_changes = true;
  GetStore(1).RunHeldCalls();
  RunFor(1);
  EXPECT_FALSE(GetLog(0).GetRegistryEntries().contains("entry"));
}

TEST_F(ClusterUpgraderTest, StoreOfANewerVersionIsRefusedAndNotRepaired) {
  CommitPuts({EncodeClusterVersion(
                  {.version = kClusterVersion5, .target_version = kMaxClusterVersion + 1}),
              {"api_key/user", "a value of that version"}});
  UpgradeCoordinators({0});
  RunFor(10);
  EXPECT_THAT(GetLog(0).CheckStoreAccess().GetMessage(), HasSubstr("upgrade this coordinator"));
  EXPECT_EQ(GetStore(0).divergence_count, 0);
}

TEST_F(ClusterUpgraderTest, SubmissionWaitsForItsClusterVersion) {
  UpgradeCoordinators({0, 1});
  RequestSpec spec = MakeSpec(5);
  const std::string id = SubmitRequest(0, spec, "key");
  spec.min_cluster_version = kMaxClusterVersion;
  EXPECT_EQ(SubmitRequest(0, spec, "key"), id);
  const PendingReply reply = StartSubmission(0, spec);
  RunFor(200);
  EXPECT_FALSE(reply->has_value());
  EXPECT_EQ(GetLog(1).ListRequests().size(), 1);
  EXPECT_EQ(GetLog(0).GetStationStatus().open_answer_count, 0);
  UpgradeCoordinators({2});
  ExpectFullAnswer(OpenStream(2, (*AwaitReply(reply))->id), spec);
}

TEST_F(ClusterUpgraderTest, SubmissionFailsAfterMaxUpgradeWait) {
  options_.max_upgrade_wait = std::chrono::seconds(30);
  UpgradeCoordinators({0});
  RequestSpec spec = MakeSpec(5);
  spec.min_cluster_version = kMaxClusterVersion;
  const Status status = AwaitReply(StartSubmission(0, spec)).GetStatus();
  EXPECT_EQ(status.GetCode(), StatusCode::kUnavailable);
  EXPECT_THAT(status.GetMessage(), HasSubstr("until all its coordinators are upgraded"));
}

}  // namespace
}  // namespace codedlm::coordinator
