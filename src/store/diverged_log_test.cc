// Two voters continue without unprotected writes that the third still has. These use real etcd.

#include <gtest/gtest-spi.h>

#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

struct ForkOptions {
  // The leader before the fork. If it is 2, both histories begin with an election of the same term.
  uint32_t leader_id = 0;
  // These describe the lost history, in this order.
  int empty_write_count = 0;
  int election_count = 0;
  int revision_count = 5;
};

class DivergedLogTest : public RecoveryTest {
 protected:
  // Leaves coordinator 0 stopped, with the highest marker and a history that the others have lost.
  // They run, and have acknowledged "new" instead. The disk that 1 was rolled back to is saved.
  void ForkHistory(const ForkOptions& fork = {}) {
    StartCluster(3);
    for (Coordinator& node : coordinators_) node.options.stuck_timeout = std::chrono::seconds(15);
    SaveKey(0, "old");
    WaitForAllMarkers();
    StopCoordinator(1);
    SaveDisk(1);
    StartCoordinator(1);
    ASSERT_TRUE(WaitForAccess(1));
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(FindLeaderId()).TransferLeadership(fork.leader_id);
      return GetStore(fork.leader_id).IsLeader() && ReadPosition(GetStore(2)).IsOk();
    }));
    WaitForAllMarkers();
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    StopCoordinator(2);
    ExtendLog(fork.empty_write_count);
    for (int index = 0; index < fork.election_count; ++index) {
      const uint32_t successor_id = 1 - FindLeaderId();
      ASSERT_TRUE(RetryUntilSuccess([&] {
        GetStore(1 - successor_id).TransferLeadership(successor_id);
        return GetStore(successor_id).IsLeader() && !GetStore(1 - successor_id).IsLeader();
      }));
    }
    Revision revision = 0;
    for (int index = 0; index < fork.revision_count; ++index) {
      // The condition keeps a retry after a timeout from adding a revision.
      const std::string key = fmt::format("unprotected {}", index);
      revision = CommitTransaction(GetStore(0), {.conditions = {{key, 0}}, .puts = {{key, ""}}});
    }
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(0).ProtectRevision(revision, [](const Status&) {});
      return MemberDirectory(GetDisk(0)).ReadMarker() >= revision &&
             MemberDirectory(GetDisk(1)).ReadMarker() >= revision;
    }));
    StopAll();
    for (const uint32_t id : {0, 1}) {
      const proto::StoredMarker marker = MemberDirectory(GetDisk(id)).ReadStoredMarker();
      EXPECT_EQ(marker.committed_entry().index(), marker.log_index()) << "voter " << id;
    }
    std::filesystem::rename(GetDisk(1), GetForkedDisk());
    RestoreDisk(1);
    SaveDisk(1);
    online_device_count_ = device_count;
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
    SaveKey(1, "new");
  }

  // The disk that coordinator 1 had before its rollback.
  std::filesystem::path GetForkedDisk() { return directory_.GetPath() / "forked"; }

  // Appends log entries that change no revision.
  void ExtendLog(int entry_count) {
    for (int index = 0; index < entry_count; ++index)
      CommitTransaction(GetStore(1), {.deleted_prefixes = {"absent"}});
  }

  // The other two see coordinator 0's marker before they hear from the devices.
  void RestartAfterDivergedVoter() {
    StopAll();
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    for (Coordinator& node : coordinators_) node.options.witness_timeout = std::chrono::hours(1);
    StartAll();
    testing::RunLoopFor(loop_, std::chrono::seconds(1));
    online_device_count_ = device_count;
  }

  // Leaves all coordinators stopped. Both histories have the devices' revision, the acknowledged
  // one has the higher marker, and the disk of coordinator 2 is saved and empty.
  void ForkBelowTheAcknowledgedMarker() {
    ForkHistory({.election_count = 4, .revision_count = 1});
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    const Revision revision = CommitTransaction(GetStore(1), {.puts = {{"new", "new"}}});
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(1).ProtectRevision(revision, [](const Status&) {});
      return MemberDirectory(GetDisk(1)).ReadMarker() >= revision;
    }));
    StopAll();
    online_device_count_ = device_count;
    SaveDisk(2);
    WipeDisk(2);
  }

  // Leaves all coordinators stopped. The marker of coordinator 0 has exactly the devices' revision,
  // and its log ends before the term that they name.
  void ForkAtTheRecordedRevision() {
    ForkHistory({.revision_count = 1});
    const uint64_t forked_index = MemberDirectory(GetDisk(0)).ReadStoredMarker().log_index();
    ExtendLog(static_cast<int>(forked_index));
    StopAll();
    StartPairWithTermAfter(forked_index);
    ASSERT_TRUE(RetryUntilSuccess(
        [&] { return std::min(GetRecordedTermIndex(1), GetRecordedTermIndex(2)) > forked_index; }));
    StopAll();
  }

  // Starts coordinators 1 and 2 with markers whose last term starts after `log_index`. That takes
  // two starts, because each records its revision once, possibly before its marker has the new
  // term.
  void StartPairWithTermAfter(uint64_t log_index) {
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
    for (const uint32_t id : {1, 2}) {
      ASSERT_TRUE(RetryUntilSuccess([&] {
        const proto::StoredMarker marker = MemberDirectory(GetDisk(id)).ReadStoredMarker();
        return !marker.term_starts().empty() &&
               marker.term_starts().rbegin()->first_index() > log_index;
      }));
    }
    StopAll();
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
  }

  // Returns the first index of the term in the devices' record of coordinator `id`; 0 without one.
  uint64_t GetRecordedTermIndex(uint32_t id) {
    const std::string& record = device_records_[0][id];
    uint64_t first_index = 0;
    if (record.size() == 64) std::memcpy(&first_index, record.data() + 16, sizeof(first_index));
    return first_index;
  }

  // Waits until coordinator `id` refuses to accept a loss without the devices.
  void ExpectAcceptLossToNeedDevices(uint32_t id) {
    Status status;
    ASSERT_TRUE(RetryUntilSuccess([&] {
      status = GetStore(id).AcceptLoss().GetStatus();
      return status.IsOk() || status.GetMessage().find("Start 10 devices") != std::string::npos;
    }));
    ASSERT_EQ(status.GetCode(), StatusCode::kUnavailable);
  }

  // Starts voters 0 and 1 without 2, and expects the watch of coordinator `id` to end for good.
  void ExpectReloadAfterFork(uint32_t id) {
    StopAll();
    StartCoordinator(0);
    Status error;
    const auto watch_changes = [&] {
      GetStore(id).WatchChanges(1, [&error](const auto& changes) { error = changes.GetStatus(); });
    };
    watch_changes();
    StartCoordinator(1);
    // A mirror resumes its watch after kUnavailable.
    EXPECT_TRUE(RetryUntilSuccess([&] {
      if (error.GetCode() == StatusCode::kUnavailable) {
        error = {};
        watch_changes();
      }
      return error.GetCode() == StatusCode::kConflict;
    }));
  }

  void ExpectAcknowledgedHistory() {
    for (const uint32_t id : {1, 2, 0})
      ASSERT_TRUE(WaitForAccess(id)) << id << GetStore(id).GetWaitReason();
    ExpectContents(ElementsAre(Key("new"), Key("old")));
  }
};

TEST_F(DivergedLogTest, RestartOfAllVotersWithAShorterLogKeepsTheAcknowledgedHistory) {
  ForkHistory();
  ExtendLog(30);
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ReturningVoterWithALaterTermIsReplaced) {
  ForkHistory({.election_count = 4});
  StartCoordinator(0);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkedVoterReloadsItsMirror) {
  ForkHistory();
  ExpectReloadAfterFork(0);
}

TEST_F(DivergedLogTest, NonVoterReloadsItsMirrorAfterARestartThatCouldFork) {
  StartCluster(4);
  WaitForAllMarkers();
  ExpectReloadAfterFork(3);
}

TEST_F(DivergedLogTest, RestartOfAllVotersWithALaterTermKeepsTheAcknowledgedHistory) {
  ForkHistory({.election_count = 4});
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ReturningVoterWithTheSameTermAndRevisionIsReplaced) {
  ForkHistory({.leader_id = 2, .empty_write_count = 15, .revision_count = 1});
  ExtendLog(30);
  StartCoordinator(0);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, TwoVotersWithAForkInTheSameTermWaitForTheThird) {
  ForkHistory({.leader_id = 2, .empty_write_count = 30, .revision_count = 1});
  StopAll();
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  ExpectNoAccess(0);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, VoterWithElectionsAfterThePeersLastIndexIsReplaced) {
  ForkHistory({.empty_write_count = 60, .election_count = 4});
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkBelowTheDeviceRecordsAndAnEmptyDiskAreReplaced) {
  ForkHistory({.election_count = 4, .revision_count = 1});
  CommitTransaction(GetStore(1), {.puts = {{"new", "new"}}});
  SaveKey(1, "new");
  StopCoordinator(2);
  WipeDisk(2);
  for (const uint32_t id : {0, 2}) StartCoordinator(id);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkAboveTheDeviceRecordsAndAnEmptyDiskPermitAcceptLoss) {
  ForkHistory({.election_count = 4});
  StopAll();
  WipeDisk(2);
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  ExpectNoAccess(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, SecondRollbackWaitsForTheVoterWithTheAcknowledgedHistory) {
  ForkHistory();
  StopAll();
  RestoreDisk(1);
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  ExpectNoAccess(1);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, SecondRollbackAndAForkInTheSameTermKeepTheAcknowledgedHistory) {
  ForkHistory({.leader_id = 2, .revision_count = 1});
  StopAll();
  RestoreDisk(1);
  StartAll();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, TwoDisksOfTheLostHistoryDoNotReplaceTheAcknowledgedOne) {
  ForkHistory();
  StopAll();
  WipeDisk(1);
  std::filesystem::rename(GetForkedDisk(), GetDisk(1));
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  for (const uint32_t id : {0, 1}) ASSERT_TRUE(WaitForReason(id, "contradicts"));
  StartCoordinator(2);
  for (const uint32_t id : {2, 0}) ExpectNoAccess(id);
  // The operator empties the disks that contradict the devices.
  StopAll();
  for (const uint32_t id : {0, 1}) WipeDisk(id);
  StartAll();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, AcceptLossBesideTwoDisksOfTheLostHistoryKeepsTheAcknowledgedOne) {
  ForkHistory({.election_count = 4});
  StopAll();
  WipeDisk(1);
  std::filesystem::rename(GetForkedDisk(), GetDisk(1));
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  for (const uint32_t id : {0, 1}) ASSERT_TRUE(WaitForReason(id, "contradicts"));
  StartCoordinator(2);
  ExpectNoAccess(2);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, AcceptLossDoesNotDiscardTheOnlyDiskWithTheRecordedRevision) {
  ForkHistory({.revision_count = 1});
  CommitTransaction(GetStore(1), {.puts = {{"new", "new"}}});
  SaveKey(1, "new");
  StopAll();
  WipeDisk(1);
  std::filesystem::rename(GetForkedDisk(), GetDisk(1));
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "waiting for a coordinator that has revision"));
  StartCoordinator(2);
  Status status;
  ASSERT_TRUE(RetryUntilSuccess([&] {
    status = GetStore(0).AcceptLoss().GetStatus();
    return status.IsOk() || status.GetMessage().starts_with("only coordinator 2 has");
  }));
  ASSERT_FALSE(status.IsOk());
  StopAll();
  for (const uint32_t id : {0, 1}) WipeDisk(id);
  StartAll();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, TwoDisksOfTheLostHistoryDoNotStartWithoutDevices) {
  ForkHistory();
  StopAll();
  WipeDisk(1);
  std::filesystem::rename(GetForkedDisk(), GetDisk(1));
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StartAll();
  // The first call outlasts witness_timeout.
  for (const uint32_t id : {1, 0}) ExpectNoAccess(id);
  ASSERT_FALSE(HasFailure());
  ASSERT_NO_FATAL_FAILURE(ExpectAcceptLossToNeedDevices(0));
  online_device_count_ = device_count;
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkedSoleSurvivorWaitsForAcceptLoss) {
  ForkHistory({.election_count = 4});
  StopAll();
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  ExpectNoAccess(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectContents(::testing::Contains(Key("old")));
}

TEST_F(DivergedLogTest, AcceptLossBesideAnEmptyDiskKeepsTheHistoryThatTheDevicesName) {
  ForkBelowTheAcknowledgedMarker();
  for (const uint32_t id : {0, 2}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  StartCoordinator(1);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, AcceptLossBetweenTwoForkedDisksNeedsANewReadOfTheDevices) {
  ForkBelowTheAcknowledgedMarker();
  // Coordinator 0 reads the devices as they were before the fork, like a voter in a partition.
  auto records = std::exchange(device_records_, {});
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "waiting for a second voting coordinator"));
  device_records_ = std::move(records);
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  for (const uint32_t id : {1, 2}) StartCoordinator(id);
  for (const uint32_t id : {0, 1, 2}) ASSERT_NO_FATAL_FAILURE(ExpectAcceptLossToNeedDevices(id));
  online_device_count_ = device_count;
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(2).AcceptLoss().IsOk(); }));
  // The forked voter forgets that the devices have refuted it.
  StopCoordinator(0);
  StartCoordinator(0);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, AcceptLossWithoutDevicesKeepsTheDiskThatTheOperatorLeaves) {
  ForkBelowTheAcknowledgedMarker();
  online_device_count_ = 0;
  StartAll();
  ASSERT_NO_FATAL_FAILURE(ExpectAcceptLossToNeedDevices(0));
  StopCoordinator(0);
  WipeDisk(0);
  StartCoordinator(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, SecondRollbackWithoutDevicesWaitsForThem) {
  ForkHistory({.leader_id = 2, .empty_write_count = 30});
  StopAll();
  RestoreDisk(1);
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StartAll();
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return GetStore(0).GetWaitReason().find("Start 10 devices") != std::string::npos ||
           ReadPosition(GetStore(0)).IsOk();
  }));
  // The first call outlasts witness_timeout.
  for (const uint32_t id : {1, 0}) ExpectNoAccess(id);
  online_device_count_ = device_count;
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ShortForkAtTheRecordedRevisionWaitsForTheAcknowledgedHistory) {
  ForkAtTheRecordedRevision();
  RestoreDisk(1);
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(1, "waiting for a coordinator that has revision"));
  for (const uint32_t id : {1, 0}) ExpectNoAccess(id);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, SoleSurvivorWithAShortForkAtTheRecordedRevisionWaitsForAcceptLoss) {
  ForkAtTheRecordedRevision();
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  ExpectNoAccess(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectContents(::testing::Contains(Key("old")));
}

// Its disk looks like that of a short fork.
TEST_F(DivergedLogTest, VoterThatMissedOnlyAnElectionServesWithOnePeer) {
  StartCluster(3);
  WaitForAllMarkers();
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  SaveKey(0, "old");
  StopAll();
  const uint64_t member_id = ReadMemberId(0);
  const uint64_t log_index = MemberDirectory(GetDisk(0)).ReadStoredMarker().log_index();
  online_device_count_ = device_count;
  StartPairWithTermAfter(log_index);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetRecordedTermIndex(1) > log_index; }));
  StopCoordinator(2);
  StartCoordinator(0);
  SaveKey(0, "new");
  EXPECT_EQ(ReadMemberId(0), member_id);
}

TEST_F(DivergedLogTest, RestoredThirdDiskDecidesAForkThatTheDevicesCannot) {
  ForkBelowTheAcknowledgedMarker();
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  StopCoordinator(2);
  RestoreDisk(2);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

}  // namespace
}  // namespace codedlm::store
