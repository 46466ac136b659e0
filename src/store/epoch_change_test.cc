// The store continues from one disk, with real etcd processes.

#include <gtest/gtest-spi.h>

#include "store/etcd_log.h"
#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Key;

class EpochChangeTest : public RecoveryTest {
 protected:
  // Commits "last" as tokens are committed: no marker has it, and no entry follows it.
  void CommitUnprotectedKey(uint32_t id) {
    CommitTransaction(GetStore(id), {.conditions = {{"last", 0}}, .puts = {{"last", ""}}});
  }

  // Leaves all coordinators stopped, with "old" in three logs that end at the same entry.
  void StopWithEqualLogs() {
    StartCluster(3);
    SaveKey(0, "old");
    const auto get_log_end = [&](uint32_t id) {
      const LogSummary log = MemberDirectory(GetDisk(id)).ScanLog({});
      return std::pair(log.last_term, log.last_index);
    };
    ASSERT_TRUE(RetryUntilSuccess([&] {
      WaitForAllMarkers();
      StopAll();
      if (get_log_end(0) == get_log_end(1) && get_log_end(0) == get_log_end(2)) return true;
      StartAll();
      return false;
    }));
  }

  void DamageLogHeader(uint32_t id) {
    const MemberDirectory disk(GetDisk(id));
    for (const auto& entry : std::filesystem::directory_iterator(disk.GetWriteAheadLogDirectory()))
      std::fstream(entry.path(), std::ios::in | std::ios::out).seekp(100) << std::string(200, 'x');
  }
};

TEST_F(EpochChangeTest, MoveKeepsTheLastWriteAlthoughTheFirstVoterLags) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopCoordinator(0);
  CommitUnprotectedKey(1);
  RestartWithNewPorts(3);
  ExpectContents(ElementsAre(Key("a"), Key("last")));
}

TEST_F(EpochChangeTest, SoleSurvivorKeepsItsLastWriteAndEndsItsWatch) {
  StartCluster(4);
  SaveKey(0, "a");
  WaitForAllMarkers();
  CommitUnprotectedKey(0);
  Status error;
  WatchForError(3, error);
  for (const uint32_t id : {1, 2}) {
    StopCoordinator(id);
    WipeDisk(id);
  }
  for (const uint32_t id : {1, 2}) StartCoordinator(id);
  ExpectContents(ElementsAre(Key("a"), Key("last")));
  // A mirror resumes its watch after kUnavailable, and must learn of the epoch then.
  if (error.GetCode() == StatusCode::kUnavailable) {
    error = {};
    WatchForError(3, error);
  }
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return !error.IsOk(); }));
  EXPECT_EQ(error.GetCode(), StatusCode::kConflict);
}

TEST_F(EpochChangeTest, SoleSurvivorWithALaggingMarkerContinuesFromItsLog) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(0, "last");
  StopAll();
  UnblockMarker(0);
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  ASSERT_TRUE(WaitForAccess(0)) << GetStore(0).GetWaitReason();
  ExpectContents(ElementsAre(Key("last")));
}

TEST_F(EpochChangeTest, SoleSurvivorWhoseMarkerLagsByAnElectionContinuesFromItsLog) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(0, "first");
  StopAll();
  StartAll();
  ASSERT_TRUE(WaitForAccess(0));
  SaveKey(1, "recorded");
  // The log then proves a revision above the devices' record.
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  const Revision revision = CommitTransaction(GetStore(1), {.puts = {{"last", ""}}});
  ASSERT_TRUE(RetryUntilSuccess([&] {
    GetStore(1).ProtectRevision(revision, [](const Status&) {});
    const LogSummary log = ScanLog(MemberDirectory(GetDisk(0)).GetWriteAheadLogDirectory());
    return log.proven_marker >= revision;
  }));
  StopAll();
  UnblockMarker(0);
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  online_device_count_ = device_count;
  StartAll();
  ASSERT_TRUE(WaitForAccess(0)) << GetStore(0).GetWaitReason();
  ExpectContents(ElementsAre(Key("first"), Key("last"), Key("recorded")));
}

TEST_F(EpochChangeTest, SoleSurvivorWhoseLogProvesOnlyAnEarlierWriteReportsTheLoss) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(0, "kept");
  StopCoordinator(0);
  UnblockMarker(0);
  SaveKey(1, "lost");
  StopAll();
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  ExpectLossReport();
  EXPECT_THAT(GetStore(0).GetWaitReason(), HasSubstr("end at revision 2, but revision 3"));
}

// The survivor's log has the confirmed write, but ends before the entry that names its revision.
TEST_F(EpochChangeTest, LimitSoleSurvivorThatStoppedBeforeTheProtectionReportsALoss) {
  StartCluster(3);
  WaitForAllMarkers();
  Revision revision = 0;
  // The periodic protection can name the revision before the coordinator stops.
  ASSERT_TRUE(RetryUntilSuccess([&] {
    revision = CommitTransaction(GetStore(0), {.puts = {{"last", ""}}});
    // etcd can apply an entry before it has synced it, but syncs it before it applies the next.
    CommitTransaction(GetStore(0), {.deleted_prefixes = {"absent"}});
    StopCoordinator(0);
    if (ScanLog(MemberDirectory(GetDisk(0)).GetWriteAheadLogDirectory()).proven_marker < revision)
      return true;
    StartCoordinator(0);
    return false;
  }));
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return AwaitResult<Status>(
               [&](auto on_done) { GetStore(1).ProtectRevision(revision, on_done); })
        .IsOk();
  }));
  StopAll();
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  const bool is_loss_reported = WaitForAccessOrLoss(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_loss_reported), "is_loss_reported");
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectContents(ElementsAre(Key("last")));
}

// The survivor's log ends as in the test above, but its last transaction has added no revision.
TEST_F(EpochChangeTest, SoleSurvivorWhoseLastTransactionFailedWaitsForANewerDisk) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  ASSERT_NO_FATAL_FAILURE(SaveKey(0, "kept"));
  ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
  const uint32_t id = (FindLeaderId() + 1) % 3;  // Its stop causes no election.
  CommitTransaction(GetStore(id), {.conditions = {{"kept", 0}}, .puts = {{"kept", ""}}});
  CommitTransaction(GetStore(id), {.deleted_prefixes = {"absent"}});
  StopCoordinator(id);
  const uint32_t current_id = (id + 1) % 3;
  ASSERT_NO_FATAL_FAILURE(SaveKey(current_id, "last"));
  StopAll();
  SaveDisk(current_id);
  for (const uint32_t offset : {1, 2}) WipeDisk((id + offset) % 3);
  StartAll();
  ASSERT_TRUE(WaitForAccessOrLoss(id));
  ASSERT_THAT(GetStore(id).GetWaitReason(), HasSubstr("Restore a newer disk"));
  StopCoordinator(current_id);
  RestoreDisk(current_id);
  StartCoordinator(current_id);
  EXPECT_THAT(ReadContents(GetStore(id)), ElementsAre(Key("kept"), Key("last")));
}

TEST_F(EpochChangeTest, TwoVotersMoveWhileTheThirdKeepsItsAddressWithAnEmptyDisk) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopCoordinator(2);
  WipeDisk(2);
  RestartWithNewPorts(2);
  ExpectContents(ElementsAre(Key("a")));
}

TEST_F(EpochChangeTest, VotersThatSwapTheirAddressesAllVoteAgain) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopAll();
  for (Coordinator& node : coordinators_)
    std::swap(node.options.coordinators[1].peer_port, node.options.coordinators[2].peer_port);
  StartAll();
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return std::ranges::all_of(coordinators_, [](const Coordinator& node) {
      return GetMarkerEpoch(MemberDirectory(node.options.directory).ReadStoredMarker().marker()) >
             0;
    });
  }));
  ExpectContents(ElementsAre(Key("a")));
  ExpectVotingMember(2);
}

TEST_F(EpochChangeTest, SoleSurvivorWithoutDevicesWaitsAndKeepsWhatTheOldDisksConfirm) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  for (const uint32_t id : {1, 2}) {
    StopCoordinator(id);
    SaveDisk(id);
    WipeDisk(id);
  }
  for (const uint32_t id : {1, 2}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  StopAll();
  online_device_count_ = device_count;
  for (const uint32_t id : {1, 2}) {
    RestoreDisk(id);
    StartCoordinator(id);
  }
  SaveKey(1, "b");
  StartCoordinator(0);
  ExpectContents(ElementsAre(Key("a"), Key("b")));
}

// Neither the two replaced disks nor any device has learned of the new epoch.
TEST_F(EpochChangeTest, WriteOfReplacedDisksAfterAcceptLossWithoutDevicesIsNotDiscarded) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  for (const uint32_t id : {1, 2}) {
    StopCoordinator(id);
    SaveDisk(id);
    WipeDisk(id);
  }
  for (const uint32_t id : {1, 2}) StartCoordinator(id);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ASSERT_TRUE(RetryUntilSuccess(
      [&] { return GetMarkerEpoch(MemberDirectory(GetDisk(0)).ReadStoredMarker().marker()) > 0; }));
  EXPECT_FALSE(GetStore(0).CheckWitnesses(10, 0).IsOk());
  StopAll();
  online_device_count_ = device_count;
  for (const uint32_t id : {1, 2}) {
    RestoreDisk(id);
    StartCoordinator(id);
  }
  ASSERT_NO_FATAL_FAILURE(SaveKey(1, "confirmed"));
  StartCoordinator(0);
  ASSERT_NO_FATAL_FAILURE(ExpectLossReport());
  // The operator keeps the disks that served last.
  StopAll();
  WipeDisk(0);
  StartAll();
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(1).AcceptLoss().IsOk(); }));
  ExpectContents(ElementsAre(Key("confirmed")));
}

TEST_F(EpochChangeTest, AcceptedLossContinuesWithoutAnUnwritableDisk) {
  ASSERT_NO_FATAL_FAILURE(StopWithEqualLogs());
  for (uint32_t id = 0; id < 3; ++id) SaveDisk(id);
  StartAll();
  SaveKey(0, "new");
  WaitForDeviceRecords();
  StopAll();
  for (uint32_t id = 0; id < 3; ++id) RestoreDisk(id);
  std::filesystem::remove(GetDisk(0) / "etcd/marker.tmp");
  std::filesystem::create_directory(GetDisk(0) / "etcd/marker.tmp");
  coordinators_[0].options.reserved_disk_bytes = UINT64_MAX;
  StartAll();
  ASSERT_TRUE(WaitForReason(1, "was confirmed"));
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(1).AcceptLoss().IsOk(); }));
  EXPECT_THAT(ReadContents(GetStore(1)), ElementsAre(Key("old")));
}

// Each has ranked itself first, because the free space of disk 0 changed while they compared.
TEST_F(EpochChangeTest, OneOfTwoRecoverySourcesContinuesTheEpoch) {
  ASSERT_NO_FATAL_FAILURE(StopWithEqualLogs());
  for (const uint32_t id : {0, 1}) {
    const MemberDirectory disk(GetDisk(id));
    const proto::StoredMarker previous = disk.ReadStoredMarker();
    proto::StoredMarker source;
    source.set_marker(MakeMarker(1, previous.marker()));
    source.set_station_id(previous.station_id());
    source.set_log_index(previous.log_index());
    source.set_needs_new_cluster(true);
    ASSERT_TRUE(disk.WriteEpoch(1).IsOk() && disk.WriteMarker(source).IsOk());
  }
  StartAll();
  ASSERT_TRUE(WaitForAccess(0)) << GetStore(0).GetWaitReason();
  ExpectContents(ElementsAre(Key("old")));
}

TEST_F(EpochChangeTest, IntactDiskReplacesTwoDamagedLogs) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopAll();
  for (const uint32_t id : {0, 1}) DamageLogHeader(id);
  StartAll();
  ExpectContents(ElementsAre(Key("a")));
}

TEST_F(EpochChangeTest, LaggingDiskReplacesTwoDamagedLogsOnceTheLossIsAccepted) {
  SaveKeyWithoutCoordinator2();
  for (const uint32_t id : {0, 1}) DamageLogHeader(id);
  StartAll();
  for (const uint32_t id : {0, 1}) ASSERT_TRUE(WaitForReason(id, "write-ahead log"));
  ExpectNoAccess(2);
  Result<std::string> description = std::string();
  ASSERT_TRUE(RetryUntilSuccess([&] { return (description = GetStore(2).AcceptLoss()).IsOk(); }));
  EXPECT_THAT(*description, HasSubstr("but revision 3 was confirmed"));
  ExpectContents(ElementsAre(Key("old")));
}

}  // namespace
}  // namespace codedlm::store
