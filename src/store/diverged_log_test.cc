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
  // Whether device 0 gets the record of its last revision, and is then off.
  bool has_unconfirmed_record = false;
};

class DivergedLogTest : public RecoveryTest {
 protected:
  // Leaves coordinator 0 stopped, with the highest marker and a history that the others have lost.
  // They run, and have acknowledged "new" instead. The disk that 1 was rolled back to is saved.
  void ForkHistory(const ForkOptions& fork = {}) {
    ASSERT_NO_FATAL_FAILURE(StartCluster(3));
    for (Coordinator& node : coordinators_) node.options.stuck_timeout = std::chrono::seconds(15);
    ASSERT_NO_FATAL_FAILURE(SaveKey(0, "old"));
    ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
    StopCoordinator(1);
    SaveDisk(1);
    StartCoordinator(1);
    ASSERT_TRUE(WaitForAccess(1));
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(FindLeaderId()).TransferLeadership(fork.leader_id);
      return GetStore(fork.leader_id).IsLeader() && ReadPosition(GetStore(2)).IsOk();
    }));
    ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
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
    if (fork.has_unconfirmed_record) online_device_count_ = 1;
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(0).ProtectRevision(revision, [](const Status&) {});
      return MemberDirectory(GetDisk(0)).ReadStoredMarker().marker() >= revision &&
             MemberDirectory(GetDisk(1)).ReadStoredMarker().marker() >= revision &&
             (!fork.has_unconfirmed_record || HasDeviceRecord(revision));
    }));
    StopAll();
    if (fork.has_unconfirmed_record) offline_records_ = std::exchange(device_records_[0], {});
    for (const uint32_t id : {0, 1}) {
      const proto::StoredMarker marker = MemberDirectory(GetDisk(id)).ReadStoredMarker();
      EXPECT_EQ(marker.committed_entry().index(), marker.log_index()) << "voter " << id;
    }
    std::filesystem::rename(GetDisk(1), GetForkedDisk());
    RestoreDisk(1);
    SaveDisk(1);
    online_device_count_ = device_count;
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
    ASSERT_NO_FATAL_FAILURE(SaveKey(1, "new"));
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
    ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4, .revision_count = 1}));
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    const Revision revision = CommitTransaction(GetStore(1), {.puts = {{"new", "new"}}});
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(1).ProtectRevision(revision, [](const Status&) {});
      return MemberDirectory(GetDisk(1)).ReadStoredMarker().marker() >= revision;
    }));
    StopAll();
    online_device_count_ = device_count;
    SaveDisk(2);
    WipeDisk(2);
  }

  // Leaves all coordinators stopped. The marker of coordinator 0 has exactly the devices' revision,
  // and its log ends `election_count` elections before the term that they name.
  void ForkAtTheRecordedRevision(int election_count) {
    ASSERT_NO_FATAL_FAILURE(ForkHistory({.revision_count = 1}));
    const uint64_t forked_index = MemberDirectory(GetDisk(0)).ReadStoredMarker().log_index();
    ExtendLog(static_cast<int>(forked_index));
    StopAll();
    ASSERT_NO_FATAL_FAILURE(StartPairWithTermAfter(forked_index, election_count));
    if (election_count == 1) {
      StopAll();
      ASSERT_NO_FATAL_FAILURE(RecordFirstTermAfter(forked_index));
    }
    ASSERT_TRUE(RetryUntilSuccess(
        [&] { return std::min(GetRecordedTermIndex(1), GetRecordedTermIndex(2)) > forked_index; }));
    StopAll();
  }

  // Starts coordinators 1 and 2 until their markers' last term starts after `log_index`, and again
  // if `election_count` is 2. Each start records the revision once, and the first one may do so
  // before the markers have the new term.
  void StartPairWithTermAfter(uint64_t log_index, int election_count) {
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
    for (const uint32_t id : {1, 2}) {
      ASSERT_TRUE(RetryUntilSuccess([&] {
        const proto::StoredMarker marker = MemberDirectory(GetDisk(id)).ReadStoredMarker();
        return !marker.term_starts().empty() &&
               marker.term_starts().rbegin()->first_index() > log_index;
      }));
    }
    if (election_count == 1) return;
    StopAll();
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
  }

  // Gives the devices the records that coordinators 1 and 2 write if their markers already have the
  // first term that starts after `log_index`.
  void RecordFirstTermAfter(uint64_t log_index) {
    const proto::StoredMarker marker = MemberDirectory(GetDisk(1)).ReadStoredMarker();
    const auto start = std::ranges::upper_bound(marker.term_starts(), log_index, {},
                                                &proto::TermStart::first_index);
    ASSERT_NE(start, marker.term_starts().end());
    const auto store_record = [this](uint64_t, const std::string& record) {
      for (auto& [slot, records] : device_records_) records[1] = records[2] = record;
    };
    WitnessClient witnesses(coordinators_[1].options, loop_, store_record, [] {});
    witnesses.WriteMarker(marker.marker(), *start);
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

  std::map<uint32_t, std::string> offline_records_;  // Of device 0, with has_unconfirmed_record.
};

TEST_F(DivergedLogTest, RestartOfAllVotersWithAShorterLogKeepsTheAcknowledgedHistory) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory());
  ExtendLog(30);
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ReturningVoterWithALaterTermIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4}));
  StartCoordinator(0);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkedVoterReloadsItsMirror) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory());
  ExpectReloadAfterFork(0);
}

TEST_F(DivergedLogTest, NonVoterReloadsItsMirrorAfterARestartThatCouldFork) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4));
  ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
  ExpectReloadAfterFork(3);
}

TEST_F(DivergedLogTest, RestartOfAllVotersWithALaterTermKeepsTheAcknowledgedHistory) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4}));
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ReturningVoterWithTheSameTermAndRevisionIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(
      ForkHistory({.leader_id = 2, .empty_write_count = 15, .revision_count = 1}));
  ExtendLog(30);
  StartCoordinator(0);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, TwoVotersWithAForkInTheSameTermWaitForTheThird) {
  ASSERT_NO_FATAL_FAILURE(
      ForkHistory({.leader_id = 2, .empty_write_count = 30, .revision_count = 1}));
  StopAll();
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  ExpectNoAccess(0);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, VoterWithElectionsAfterThePeersLastIndexIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.empty_write_count = 60, .election_count = 4}));
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkBelowTheDeviceRecordsAndAnEmptyDiskAreReplaced) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4, .revision_count = 1}));
  CommitTransaction(GetStore(1), {.puts = {{"new", "new"}}});
  ASSERT_NO_FATAL_FAILURE(SaveKey(1, "new"));
  StopCoordinator(2);
  WipeDisk(2);
  for (const uint32_t id : {0, 2}) StartCoordinator(id);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ForkAboveTheDeviceRecordsAndAnEmptyDiskPermitAcceptLoss) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4}));
  StopAll();
  WipeDisk(2);
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  ExpectNoAccess(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, SecondRollbackWaitsForTheVoterWithTheAcknowledgedHistory) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory());
  StopAll();
  RestoreDisk(1);
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  ExpectNoAccess(1);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, SecondRollbackAndAForkInTheSameTermKeepTheAcknowledgedHistory) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.leader_id = 2, .revision_count = 1}));
  StopAll();
  RestoreDisk(1);
  StartAll();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, TwoDisksOfTheLostHistoryDoNotReplaceTheAcknowledgedOne) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory());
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
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4}));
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
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.revision_count = 1}));
  CommitTransaction(GetStore(1), {.puts = {{"new", "new"}}});
  ASSERT_NO_FATAL_FAILURE(SaveKey(1, "new"));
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
  ASSERT_NO_FATAL_FAILURE(ForkHistory());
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
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.election_count = 4}));
  StopAll();
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  ExpectNoAccess(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectContents(::testing::Contains(Key("old")));
}

TEST_F(DivergedLogTest, AcceptLossBesideAnEmptyDiskKeepsTheHistoryThatTheDevicesName) {
  ASSERT_NO_FATAL_FAILURE(ForkBelowTheAcknowledgedMarker());
  for (const uint32_t id : {0, 2}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  StartCoordinator(1);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, AcceptLossBetweenTwoForkedDisksNeedsANewReadOfTheDevices) {
  ASSERT_NO_FATAL_FAILURE(ForkBelowTheAcknowledgedMarker());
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
  ASSERT_NO_FATAL_FAILURE(ForkBelowTheAcknowledgedMarker());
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
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.leader_id = 2, .empty_write_count = 30}));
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

// A read cannot tell whether n - k + 1 devices had that record, and so whether it confirmed a
// write.
TEST_F(DivergedLogTest, LimitUnconfirmedRecordOfALostHistoryReportsALoss) {
  ASSERT_NO_FATAL_FAILURE(ForkHistory({.has_unconfirmed_record = true}));
  StopAll();
  WipeDisk(0);  // As the replacement of its forked member does.
  device_records_[0] = offline_records_;
  StartAll();
  const bool is_loss_reported = WaitForAccessOrLoss(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_loss_reported), "is_loss_reported");
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(1).AcceptLoss().IsOk(); }));
  ExpectAcknowledgedHistory();
}

// The parameter is the number of elections between the end of the log of coordinator 0 and the
// devices' record.
class MissedElectionTest : public DivergedLogTest, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(ElectionCounts, MissedElectionTest, ::testing::Values(1, 2),
                         ::testing::PrintToStringParamName());

TEST_P(MissedElectionTest, ShortForkAtTheRecordedRevisionWaitsForTheAcknowledgedHistory) {
  ASSERT_NO_FATAL_FAILURE(ForkAtTheRecordedRevision(GetParam()));
  RestoreDisk(1);
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(1, "waiting for a coordinator that has revision"));
  for (const uint32_t id : {1, 0}) ExpectNoAccess(id);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

TEST_P(MissedElectionTest, SoleSurvivorWithAShortForkAtTheRecordedRevisionWaitsForAcceptLoss) {
  ASSERT_NO_FATAL_FAILURE(ForkAtTheRecordedRevision(GetParam()));
  for (const uint32_t id : {1, 2}) WipeDisk(id);
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  ExpectNoAccess(0);
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetStore(0).AcceptLoss().IsOk(); }));
  ExpectContents(::testing::Contains(Key("old")));
}

// Its disk looks like that of a short fork.
TEST_P(MissedElectionTest, VoterThatMissedOnlyAnElectionServesWithOnePeer) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  ASSERT_NO_FATAL_FAILURE(SaveKey(0, "old"));
  StopAll();
  const uint64_t member_id = ReadMemberId(0);
  const uint64_t log_index = MemberDirectory(GetDisk(0)).ReadStoredMarker().log_index();
  online_device_count_ = device_count;
  if (GetParam() == 1) device_records_.clear();  // They have only revisions before "old".
  ASSERT_NO_FATAL_FAILURE(StartPairWithTermAfter(log_index, GetParam()));
  if (GetParam() == 1) {
    // Their own records must not follow the replaced ones.
    ASSERT_TRUE(RetryUntilSuccess(
        [&] { return std::min(GetRecordedTermIndex(1), GetRecordedTermIndex(2)) > 0; }));
    ASSERT_NO_FATAL_FAILURE(RecordFirstTermAfter(log_index));
  }
  ASSERT_TRUE(RetryUntilSuccess([&] { return GetRecordedTermIndex(1) > log_index; }));
  StopCoordinator(2);
  StartCoordinator(0);
  ASSERT_NO_FATAL_FAILURE(SaveKey(0, "new"));
  EXPECT_EQ(ReadMemberId(0), member_id);
}

TEST_F(DivergedLogTest, RestoredThirdDiskDecidesAForkThatTheDevicesCannot) {
  ASSERT_NO_FATAL_FAILURE(ForkBelowTheAcknowledgedMarker());
  StartAll();
  ASSERT_TRUE(WaitForReason(0, "contradicts"));
  StopCoordinator(2);
  RestoreDisk(2);
  StartCoordinator(2);
  ExpectAcknowledgedHistory();
}

}  // namespace
}  // namespace codedlm::store
