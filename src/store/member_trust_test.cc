// Foreign disks, and losses that a restart must not hide, with real etcd processes.

#include <gtest/gtest-spi.h>

#include "base/file.h"
#include "store/content_hash.h"
#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

class MemberTrustTest : public RecoveryTest {
 protected:
  // Leaves the coordinators stopped with the key "own", but coordinator 1 with the disk of another
  // station that has a higher revision. With the same addresses, it has the same etcd ids.
  void InstallForeignDisk(bool has_same_addresses = true) {
    StartCluster(3);
    for (const std::string key : {"x", "y", "z"}) SaveKey(1, key);
    WaitForAllMarkers();
    StopAll();
    SaveDisk(1);
    device_records_.clear();
    for (uint32_t id = 0; id < 3; ++id) {
      WipeDisk(id);
      coordinators_[id].options.station_secret = {1};
    }
    RestartWithNewPorts(has_same_addresses ? 0 : 3);
    SaveKey(0, "own");
    WaitForAllMarkers();
    StopAll();
    RestoreDisk(1);
  }

  // Leaves all coordinators stopped on disks that lack "new", which the devices know.
  void RestoreBackup() {
    StartCluster(3);
    SaveKey(0, "old");
    WaitForAllMarkers();
    StopAll();
    for (uint32_t id = 0; id < 3; ++id) SaveDisk(id);
    StartAll();
    SaveKey(0, "new");
    WaitForDeviceRecords();
    StopAll();
    for (uint32_t id = 0; id < 3; ++id) RestoreDisk(id);
  }

  void ExpectDamagedMarkersToLoseNothing(uint32_t voter_count) {
    ASSERT_NO_FATAL_FAILURE(StartCluster(voter_count));
    ASSERT_NO_FATAL_FAILURE(SaveKey(0, "a"));
    ASSERT_NO_FATAL_FAILURE(WaitForDeviceRecords());
    for (uint32_t id = 0; id < voter_count; ++id) {
      StopCoordinator(id);
      std::ofstream(GetDisk(id) / "etcd/marker", std::ios::app) << 'x';
    }
    for (uint32_t id = 0; id < voter_count; ++id) StartCoordinator(id);
    ASSERT_FALSE(WaitForAccessOrLoss(0));
    EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a")));
  }

  // Restarts the coordinators once each has saved the loss, and expects it again without devices.
  void ExpectLossAfterRestart() {
    for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForReason(id, "store accept-loss"));
    StopAll();
    online_device_count_ = 0;
    StartAll();
    testing::RunLoopFor(loop_, coordinators_[0].options.witness_timeout);
    ExpectLossReport();
  }
};

TEST_F(MemberTrustTest, DiskOfAnotherStationIsReplaced) {
  InstallForeignDisk();
  StartAll();
  ExpectContents(ElementsAre(Key("own")));
}

TEST_F(MemberTrustTest, DiskOfAnotherStationWithALegacyMarkerOfALaterEpochIsReplaced) {
  InstallForeignDisk();
  WriteLegacyMarker(1, /*epoch=*/1);
  StartAll();
  ExpectContents(ElementsAre(Key("own")));
  EXPECT_EQ(GetMarkerEpoch(MemberDirectory(GetDisk(0)).ReadStoredMarker().marker()), 0);
}

TEST_F(MemberTrustTest, LegacyDiskOfAnotherEtcdClusterDoesNotReplaceTwoLegacyDisks) {
  InstallForeignDisk(/*has_same_addresses=*/false);
  for (uint32_t id = 0; id < 3; ++id) WriteLegacyMarker(id, /*epoch=*/id == 1 ? 1 : 0);
  StartAll();
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return GetStore(1).GetWaitReason().find("another etcd cluster") != std::string::npos ||
           ReadPosition(GetStore(1)).IsOk();
  }));
  ExpectNoAccess(1);
  ASSERT_EQ(FindMemberProcess(1), 0);
  StopCoordinator(1);
  WipeDisk(1);
  StartCoordinator(1);
  ExpectContents(ElementsAre(Key("own")));
}

// No marker names a station yet, so the foreign disk's epoch makes the other two obsolete.
TEST_F(MemberTrustTest, LimitForeignDiskReplacesTheStoreAtTheFirstStartAfterAnUpgrade) {
  ASSERT_NO_FATAL_FAILURE(InstallForeignDisk());
  for (uint32_t id = 0; id < 3; ++id)
    ASSERT_NO_FATAL_FAILURE(WriteLegacyMarker(id, /*epoch=*/id == 1 ? 1 : 0));
  StartAll();
  const Contents contents = ReadContents(GetStore(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(contents.contains("own")), "own");
}

TEST_F(MemberTrustTest, FirstBootKeepsTheDiskOfAnotherStationAndNamesIt) {
  StartCluster(1);
  SaveKey(0, "a");
  StopCoordinator(0);
  coordinators_[0].options.station_secret = {1};
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "belongs to another station"));
  StopCoordinator(0);
  coordinators_[0].options.station_secret = {};
  StartCoordinator(0);
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a")));
}

TEST_F(MemberTrustTest, LegacyMarkersAreRewrittenAndTheirMembersStay) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopAll();
  std::vector<uint64_t> member_ids;
  for (uint32_t id = 0; id < 3; ++id) {
    WriteLegacyMarker(id, /*epoch=*/0);
    member_ids.push_back(ReadMemberId(id));
  }
  StartAll();
  WaitForAllMarkers();
  ExpectContents(ElementsAre(Key("a")));
  for (uint32_t id = 0; id < 3; ++id) EXPECT_EQ(ReadMemberId(id), member_ids[id]);
}

TEST_F(MemberTrustTest, TwoLegacyDisksServeWithoutTheThird) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopAll();
  for (const uint32_t id : {0, 1}) {
    WriteLegacyMarker(id, /*epoch=*/0);
    StartCoordinator(id);
  }
  for (const uint32_t id : {0, 1}) EXPECT_THAT(ReadContents(GetStore(id)), ElementsAre(Key("a")));
}

TEST_F(MemberTrustTest, VoterThatMissedADowngradeDoesNotReplaceTheCurrentDisks) {
  StartCluster(3);
  SaveKey(0, "old");
  WaitForAllMarkers();
  StopCoordinator(2);
  SaveKey(0, "new");
  StopAll();
  for (const uint32_t id : {0, 1}) DowngradeMarker(id, /*epoch=*/0);
  StartAll();
  ASSERT_TRUE(WaitForAccess(0)) << GetStore(2).GetWaitReason();
  ExpectContents(ElementsAre(Key("new"), Key("old")));
}

TEST_F(MemberTrustTest, DowngradedDiskOfAnotherStationIsNamedAsSuch) {
  StartCluster(1);
  SaveKey(0, "a");
  StopCoordinator(0);
  DowngradeMarker(0, /*epoch=*/0);
  coordinators_[0].options.station_secret = {1};
  StartCoordinator(0);
  EXPECT_TRUE(WaitForReason(0, "belongs to another station"));
}

TEST_F(MemberTrustTest, OnlyVoterWithADamagedMarkerKeepsItsStore) {
  ExpectDamagedMarkersToLoseNothing(1);
}

TEST_F(MemberTrustTest, ThreeVotersWithDamagedMarkersKeepTheirStore) {
  ExpectDamagedMarkersToLoseNothing(3);
}

TEST_F(MemberTrustTest, ReportedLossOutlastsARestartWithoutDevices) {
  RestoreBackup();
  StartAll();
  ExpectLossAfterRestart();
}

TEST_F(MemberTrustTest, UncheckedStartAndItsForkOutlastRestarts) {
  RestoreBackup();
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StartAll();
  // The revision passes the witnessed one, on another history.
  for (const std::string key : {"x", "y"}) SaveKey(0, key);
  StopAll();
  online_device_count_ = device_count;
  StartAll();
  ExpectLossAfterRestart();
}

// While the devices are silent, the restored disks cannot be told from current ones.
TEST_F(MemberTrustTest, RestoredBackupIsNeverConfirmedByTheDevices) {
  RestoreBackup();
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StartAll();
  for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForAccess(id));
  const PeriodicTimer timer(loop_, std::chrono::milliseconds(1), [&] {
    for (uint32_t id = 0; id < 3; ++id) EXPECT_FALSE(GetStore(id).CheckWitnesses(3, 0).IsOk());
  });
  online_device_count_ = device_count;
  ExpectLossReport();
}

TEST_F(MemberTrustTest, KnownIssueLowerKConfirmsARestoredBackupButExcludedLiarsDoNot) {
  RestoreBackup();
  // Slots 0 and 1 hide their records. The next k - 1 = 7 have missed the write, as a quorum allows.
  online_device_count_ = 9;
  for (uint32_t slot = 0; slot < online_device_count_; ++slot) device_records_.erase(slot);
  StartAll();
  ASSERT_TRUE(WaitForAccess(0));
  EXPECT_THAT(GetStore(0).CheckWitnesses(8, 0b11).GetMessage(), ::testing::HasSubstr("7 of"));
  // Known issue: a backup from a time with k = 1 needs 3 answers, which can all be such devices.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(GetStore(0).CheckWitnesses(3, 0).IsOk()), "CheckWitnesses");
}

TEST_F(MemberTrustTest, KnownIssueRestoredBackupHidesAWriteThatNoDeviceHasLearned) {
  RestoreBackup();
  device_records_.clear();
  StartAll();
  ASSERT_TRUE(WaitForAccess(0));
  const Contents contents = ReadContents(GetStore(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(contents.contains("new")), "new");
}

TEST_F(MemberTrustTest, StartWithoutDevicesIsConfirmedByThoseThatTheStationComputesWith) {
  StartCluster(3);
  WaitForAllMarkers();
  StopAll();
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StartAll();
  ASSERT_TRUE(WaitForAccess(0));
  EXPECT_THAT(GetStore(0).CheckWitnesses(3, 0).GetMessage(), ::testing::HasSubstr("0 of"));
  online_device_count_ = 3;  // With k = 1 and f = 2.
  EXPECT_TRUE(RetryUntilSuccess([&] { return GetStore(0).CheckWitnesses(3, 0).IsOk(); }));
  EXPECT_FALSE(GetStore(0).CheckWitnesses(10, 0).IsOk());
  online_device_count_ = device_count;
  EXPECT_TRUE(RetryUntilSuccess([&] { return GetStore(0).CheckWitnesses(10, 0).IsOk(); }));
}

// Tokens are delivered like these writes, for which nobody calls ProtectRevision.
TEST_F(MemberTrustTest, VisibleWritesOnTwoDisksOutlastARollback) {
  StartCluster(3);
  WaitForAllMarkers();
  for (const uint32_t id : {1, 2}) StopCoordinator(id);
  SaveDisk(1);
  StartCoordinator(1);
  ASSERT_TRUE(WaitForAccess(1));
  // Periodic protection alone would need five minutes for these.
  const TimePoint deadline = loop_.GetTime() + std::chrono::minutes(2);
  KeyChange token{"token", ""};
  for (int index = 0; index < 20; ++index) {
    token.revision = CommitTransaction(GetStore(0), {.puts = {{token.key, ""}}});
    for (const uint32_t id : {0, 1})
      GetStore(id).RecordChecksum(token.revision, HashEntry(HashKey(token.key), token));
    WaitForDeviceRecords();
    ASSERT_LT(loop_.GetTime(), deadline);
  }
  StopAll();
  RestoreDisk(1);
  for (const uint32_t id : {1, 2}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(1, fmt::format("a coordinator that has revision {}", token.revision)));
  StartCoordinator(0);
  ExpectContents(ElementsAre(Key("token")));
}

// Tokens and refusals are delivered like this write, although no device can record them.
TEST_F(MemberTrustTest, LimitUnprotectedWriteOnTwoDisksVanishes) {
  StartCluster(3);
  SaveKey(0, "old");
  WaitForAllMarkers();
  StopCoordinator(1);
  SaveDisk(1);
  StartCoordinator(1);
  ASSERT_TRUE(WaitForAccess(1));
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StopCoordinator(2);
  CommitTransaction(GetStore(0), {.puts = {{"outcome", ""}}});
  StopAll();
  RestoreDisk(1);
  online_device_count_ = device_count;
  for (const uint32_t id : {1, 2}) StartCoordinator(id);
  const Contents contents = ReadContents(GetStore(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(contents.contains("outcome")), "outcome");
}

TEST_F(MemberTrustTest, CheckThatEndedWithoutOneVoterIsNoLossBesideAnEmptyDisk) {
  StartCluster(3);
  SaveKey(0, "a");
  WaitForAllMarkers();
  StopAll();
  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StartAll();
  for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForAccess(id));
  StopCoordinator(0);
  online_device_count_ = device_count;
  SaveKey(1, "b");
  StopAll();
  WipeDisk(2);
  for (const uint32_t id : {0, 2}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(2, "has no store data"));
  ASSERT_TRUE(WaitForReason(0, "to tell whether that is a loss"));
  ExpectNoAccess(0);
  StartCoordinator(1);
  ExpectContents(ElementsAre(Key("a"), Key("b")));
}

TEST_F(MemberTrustTest, TwoRestoredVotersStopWhenADeviceAnswersAndReportTheLossWithTheThird) {
  RestoreBackup();
  online_device_count_ = 0;
  StartAll();
  for (const std::string key : {"x", "y"}) SaveKey(0, key);
  StopCoordinator(2);
  online_device_count_ = 1;
  for (const uint32_t id : {0, 1}) ASSERT_TRUE(WaitForReason(id, "to tell whether that is a loss"));
  ExpectNoAccess(0);
  online_device_count_ = 0;
  StopAll();
  StartAll();
  ExpectLossReport();
}

TEST_F(MemberTrustTest, LateCheckContinuesUntilAReadQuorumHasAnswered) {
  RestoreBackup();
  online_device_count_ = 7;
  for (uint32_t slot = 0; slot < online_device_count_; ++slot) device_records_.erase(slot);
  StartAll();
  for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForAccess(id));
  online_device_count_ = 8;
  for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForReason(id, "store accept-loss"));
}

}  // namespace
}  // namespace codedlm::store
