// One voter's damage or failure must not stop the others. These use real etcd processes.

#include <gtest/gtest-spi.h>

#include <atomic>

#include "base/file.h"
#include "store/content_hash.h"
#include "store/etcd_log.h"
#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

// A disk that fails just after each periodic sample of its free space, until another call sees it.
class LateFailureDirectory final : public MemberDirectory {
 public:
  using MemberDirectory::MemberDirectory;

  // MemberMaintenance calls this before each sample.
  void RotateLogFile() const override { is_sampling_ = true; }
  uint64_t GetFreeBytes() const override {
    if (!is_sampling_.exchange(false)) has_failed_ = true;
    return has_failed_ ? 0 : UINT64_MAX;
  }

 private:
  mutable std::atomic<bool> is_sampling_ = true;  // The first sample is in its constructor.
  mutable std::atomic<bool> has_failed_ = false;
};

class MemberSupervisorTest : public RecoveryTest {
 protected:
  // The installed etcd still runs, and only reports `version`.
  void RestartWithEtcdVersion(uint32_t id, const std::string& version) {
    StopCoordinator(id);
    const std::string executable = fmt::format("{}-etcd-{}", GetDisk(id).string(), version);
    const std::string script = fmt::format(
        "#!/bin/sh\n[ \"$1\" = --version ] && exec echo etcd Version: {}\nexec {} \"$@\"\n",
        version, FindExecutable("etcd")->string());
    ASSERT_TRUE(WriteFileAtomically(executable, {ViewBytes(script)}).IsOk());
    std::filesystem::permissions(executable, std::filesystem::perms::owner_all);
    coordinators_[id].options.executable = executable;
    StartCoordinator(id);
  }

  // The key of a write in etcd's database: two big-endian integers around an underscore.
  static std::string EncodeRevisionKey(Revision revision, char write_index) {
    std::string key(17, '\0');
    for (int index = 0; index < 8; ++index)
      key[7 - index] = static_cast<char>(revision >> 8 * index);
    key[8] = '_';
    key[16] = write_index;
    return key;
  }

  // A defragmentation writes the database, which etcd otherwise does every 10 s.
  void FlushDatabase(uint32_t id) {
    ASSERT_TRUE(WaitForAccess(id));
    const auto client = ConnectMember(id);
    ASSERT_TRUE(RetryUntilSuccess([&] {
      return AwaitResult<Status>([&](auto on_done) { client->DefragmentDatabase(on_done); }).IsOk();
    }));
  }

  // Changes the file in place, so that a running member sees it too.
  void OverwriteDatabase(uint32_t id, const std::string& old_bytes, const std::string& new_bytes) {
    const std::filesystem::path path = GetDisk(id) / "etcd/member/snap/db";
    const std::string database(ViewText(*ReadFile(path)));
    const File file = *File::OpenForUpdate(path);
    ASSERT_NE(database.find(old_bytes), std::string::npos);
    for (size_t index = 0; (index = database.find(old_bytes, index)) != std::string::npos; ++index)
      ASSERT_TRUE(file.WriteBytes(index, ViewBytes(new_bytes)).IsOk());
  }

  // Stops the coordinators, and adds `offset` to the revision of their databases' last write.
  void ShiftDatabaseRevision(const std::vector<uint32_t>& ids, Revision offset) {
    const Revision revision = CommitTransaction(GetStore(ids[0]), {});
    for (const uint32_t id : ids) FlushDatabase(id);
    for (const uint32_t id : ids) {
      StopCoordinator(id);
      OverwriteDatabase(id, EncodeRevisionKey(revision, 0),
                        EncodeRevisionKey(revision + offset, 1));
    }
  }

  // Saves "revoked", and gives each voter the checksum that its mirror would report.
  void StartClusterWithChecksums(uint32_t coordinator_count) {
    StartCluster(coordinator_count);
    SaveKey(0, "revoked");
    const KeyChange entry{"revoked", "revoked", 2};
    for (uint32_t id = 0; id < coordinator_count; ++id) {
      ASSERT_TRUE(RetryUntilSuccess([&] {
        GetStore(id).RecordChecksum(entry.revision, HashEntry(HashKey(entry.key), entry));
        return MemberDirectory(GetDisk(id)).ReadStoredMarker().has_content_digest();
      }));
      FlushDatabase(id);
    }
  }

  void WaitForReplacement(uint32_t id, uint64_t member_id) {
    ASSERT_TRUE(RetryUntilSuccess([&] {
      const uint64_t current_id = ReadMemberId(id);
      return current_id != 0 && current_id != member_id;
    }));
    ASSERT_TRUE(WaitForAccess(id));
  }

  void StartClusterWithKeys() {
    StartCluster(3);
    for (const std::string key : {"a", "b"}) SaveKey(0, key);
    WaitForAllMarkers();
  }

  // Leaves all coordinators stopped. The markers of 1 and 2 have "c", but only the log of 2 has it.
  void TruncateLogBeforeLastWrite() {
    StartClusterWithKeys();
    StopCoordinator(0);
    const LogSummary log = ScanLog(MemberDirectory(GetDisk(1)).GetWriteAheadLogDirectory());
    SaveKey(1, "c");
    StopAll();
    const uint64_t file_bytes = std::filesystem::file_size(log.end_file);
    std::filesystem::resize_file(log.end_file, log.end_offset);
    std::filesystem::resize_file(log.end_file, file_bytes);
  }
};

TEST_F(MemberSupervisorTest, FailingMemberStaysWhileTheThirdCannotVote) {
  StartClusterWithKeys();
  const uint32_t leader_id = FindLeaderId();
  const uint32_t failing_id = (leader_id + 1) % 3;
  const uint64_t member_id = ReadMemberId(failing_id);
  const auto restart_member = [&] {
    const pid_t pid = FindMemberProcess(failing_id);
    SignalMember(failing_id, SIGKILL);
    ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] {
      const pid_t current_pid = FindMemberProcess(failing_id);
      return current_pid != 0 && current_pid != pid;
    }));
  };
  restart_member();
  ASSERT_TRUE(WaitForAccess(failing_id));
  SignalMember((leader_id + 2) % 3, SIGSTOP);
  restart_member();
  StopCoordinator((leader_id + 2) % 3);
  for (const std::string key : {"c", "d"}) SaveKey(failing_id, key);
  EXPECT_EQ(ReadMemberId(failing_id), member_id);
}

TEST_F(MemberSupervisorTest, MemberStaysIfItsDiskHasFailedSinceTheLastSample) {
  StartClusterWithKeys();
  StopCoordinator(2);
  const uint64_t member_id = ReadMemberId(2);
  SaveKey(0, "c");
  // etcd exits at its first two starts, after which its data is suspected.
  const std::string executable = GetDisk(2).string() + "-etcd";
  const std::string script = fmt::format(
      "#!/bin/sh\n[ -d \"$0.2\" ] && exec {} \"$@\"\nmkdir \"$0.1\" || mkdir \"$0.2\"\nexit 1\n",
      FindExecutable("etcd")->string());
  ASSERT_TRUE(WriteFileAtomically(executable, {ViewBytes(script)}).IsOk());
  std::filesystem::permissions(executable, std::filesystem::perms::owner_all);
  coordinators_[2].options.executable = executable;
  coordinators_[2].options.reserved_disk_bytes = 1;
  coordinators_[2].directory = std::make_shared<LateFailureDirectory>(GetDisk(2));
  StartCoordinator(2);
  ASSERT_TRUE(WaitForAccess(2));
  EXPECT_EQ(ReadMemberId(2), member_id);
}

TEST_F(MemberSupervisorTest, DatabasesBelowTheirMarkersAreReplacedInTurn) {
  StartClusterWithKeys();
  const std::vector<uint64_t> member_ids = {ReadMemberId(0), ReadMemberId(1), ReadMemberId(2)};
  ShiftDatabaseRevision({0, 1}, -1);
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  for (const uint32_t id : {0, 1}) WaitForReplacement(id, member_ids[id]);
  ExpectContents(ElementsAre(Key("a"), Key("b")));
  EXPECT_EQ(ReadMemberId(2), member_ids[2]);
}

TEST_F(MemberSupervisorTest, DatabaseAheadOfTheOthersServesNothingAndIsReplaced) {
  StartClusterWithKeys();
  const uint64_t member_id = ReadMemberId(0);
  ShiftDatabaseRevision({0}, 1 << 20);
  StopCoordinator(2);
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "but another has revision 3"));
  EXPECT_FALSE(ReadPosition(GetStore(0)).IsOk());
  StartCoordinator(2);
  WaitForReplacement(0, member_id);
  EXPECT_EQ(CommitTransaction(GetStore(0), {}), 3);
}

TEST_F(MemberSupervisorTest, DamagedSurvivorOfAMoveYieldsToTheOtherDisks) {
  StartClusterWithKeys();
  // Coordinator 1 gets no entry without coordinator 0, which therefore has the best log.
  StopCoordinator(2);
  ShiftDatabaseRevision({0}, -1);
  RestartWithNewPorts(3);
  ExpectContents(ElementsAre(Key("a"), Key("b")));
  EXPECT_EQ(CommitTransaction(GetStore(0), {}), 3);
}

TEST_F(MemberSupervisorTest, OnlyDatabaseBelowItsMarkerIsALoss) {
  StartCluster(1);
  for (const std::string key : {"a", "b"}) SaveKey(0, key);
  ShiftDatabaseRevision({0}, -1);
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "end at revision 2, but revision 3"));
  ASSERT_TRUE(GetStore(0).AcceptLoss().IsOk());
  SaveKey(0, "c");
}

TEST_F(MemberSupervisorTest, SurvivorOfAMoveWithOtherContentYieldsToTheOtherDisks) {
  StartClusterWithChecksums(3);
  // Coordinator 1 gets no entry without coordinator 0, which therefore has the best log.
  StopCoordinator(2);
  SaveKey(0, "last");
  StopCoordinator(0);
  OverwriteDatabase(0, "revoked", "revived");
  RestartWithNewPorts(3);
  ExpectContents(ElementsAre(Key("last"), Key("revoked")));
}

TEST_F(MemberSupervisorTest, OnlyDatabaseWithOtherContentIsALoss) {
  StartClusterWithChecksums(1);
  StopCoordinator(0);
  OverwriteDatabase(0, "revoked", "revived");
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  // After a compaction, the comparison cannot be repeated. Here its checksum is removed instead.
  StopCoordinator(0);
  const MemberDirectory disk(GetDisk(0));
  proto::StoredMarker marker = disk.ReadStoredMarker();
  marker.clear_content_digest();
  ASSERT_TRUE(disk.WriteMarker(marker).IsOk());
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  ExpectNoAccess(0);
  const Result<std::string> description = GetStore(0).AcceptLoss();
  ASSERT_TRUE(description.IsOk());
  EXPECT_THAT(*description, ::testing::StartsWith("no disk is known to be intact"));
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("revived")));
}

TEST_F(MemberSupervisorTest, DatabaseThatWasDamagedBeforeAnUpgradeServesNothingAndIsReplaced) {
  StartCluster(3);
  SaveKey(0, "revoked");
  WaitForAllMarkers();
  FlushDatabase(0);
  StopAll();
  for (uint32_t id = 0; id < 3; ++id) WriteLegacyMarker(id, /*epoch=*/0);
  OverwriteDatabase(0, "revoked", "revived");
  const std::vector<uint64_t> member_ids = {ReadMemberId(0), ReadMemberId(1)};
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(0, "content differs from that of coordinator 1"));
  ExpectNoAccess(0);
  StartCoordinator(2);
  WaitForReplacement(0, member_ids[0]);
  ExpectContents(ElementsAre(Key("revoked")));
  EXPECT_EQ(ReadMemberId(1), member_ids[1]);
}

TEST_F(MemberSupervisorTest, DamageAfterTheSavedChecksumIsNotServedWhileAVoterIsDown) {
  StartClusterWithChecksums(3);
  StopCoordinator(2);
  SaveKey(0, "uncovered");
  FlushDatabase(0);
  const uint64_t member_id = ReadMemberId(0);
  for (const uint32_t id : {0, 1}) StopCoordinator(id);
  OverwriteDatabase(0, "uncovered", "corrupted");
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return GetStore(0).GetWaitReason().find("content differs") != std::string::npos ||
           ReadPosition(GetStore(0)).IsOk();
  }));
  ASSERT_FALSE(ReadPosition(GetStore(0)).IsOk());
  StartCoordinator(2);
  WaitForReplacement(0, member_id);
  ExpectContents(ElementsAre(Key("revoked"), Key("uncovered")));
}

TEST_F(MemberSupervisorTest, DamageAfterTheSavedChecksumIsNotServedBesideTwoVoters) {
  StartClusterWithChecksums(3);
  SaveKey(0, "uncovered");
  FlushDatabase(0);
  const uint64_t member_id = ReadMemberId(0);
  StopCoordinator(0);
  OverwriteDatabase(0, "uncovered", "corrupted");
  StartCoordinator(0);
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("revoked"), Key("uncovered")));
  EXPECT_NE(ReadMemberId(0), member_id);
}

TEST_F(MemberSupervisorTest, OnlyVoterAcknowledgesOnlyWhatItsSavedChecksumCovers) {
  StartClusterWithChecksums(1);
  const KeyChange entry{"latest", "latest", 3};
  ASSERT_EQ(CommitTransaction(GetStore(0), {{{entry.key, 0}}, {{entry.key, entry.key}}}),
            entry.revision);
  std::optional<Status> status;
  GetStore(0).ProtectRevision(entry.revision, [&](const Status& result) { status = result; });
  testing::RunLoopFor(loop_, std::chrono::seconds(1));  // Several attempts to advance the marker.
  ASSERT_FALSE(status);
  GetStore(0).RecordChecksum(entry.revision,
                             HashEntry(HashKey("revoked"), {"revoked", "revoked", 2}) +
                                 HashEntry(HashKey(entry.key), entry));
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return status.has_value(); }));
  ASSERT_TRUE(status->IsOk());
  FlushDatabase(0);
  StopCoordinator(0);
  OverwriteDatabase(0, "latest", "hidden");
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  ExpectNoAccess(0);
}

// A marker of format 1 has no checksum, and a single voter has no peer to compare with.
TEST_F(MemberSupervisorTest, LimitOnlyDatabaseServesDamageThatNoChecksumCovers) {
  ASSERT_NO_FATAL_FAILURE(StartClusterWithChecksums(1));
  StopCoordinator(0);
  ASSERT_NO_FATAL_FAILURE(WriteLegacyMarker(0, /*epoch=*/0));
  ASSERT_NO_FATAL_FAILURE(OverwriteDatabase(0, "revoked", "revived"));
  StartCoordinator(0);
  const Contents contents = ReadContents(GetStore(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(contents.contains("revived")), "revived");
}

TEST_F(MemberSupervisorTest, ReportedDivergenceOutlastsARestart) {
  StartClusterWithKeys();
  const uint64_t member_id = ReadMemberId(0);
  StopCoordinator(2);
  ASSERT_TRUE(WaitForAccess(0));
  GetStore(0).ReportDivergence();
  StopCoordinator(0);
  StartCoordinator(0);
  ASSERT_TRUE(WaitForAccess(1));
  ASSERT_TRUE(WaitForReason(0, "is damaged"));
  ExpectNoAccess(0);
  StartCoordinator(2);
  WaitForReplacement(0, member_id);
}

TEST_F(MemberSupervisorTest, VoterWithTheOldestEtcdIsNeitherRemovedNorAdmitted) {
  StartClusterWithKeys();
  const uint64_t member_id = ReadMemberId(0);
  for (uint32_t id = 0; id < 3; ++id) RestartWithEtcdVersion(id, id == 0 ? "3.4.23" : "3.5.16");
  for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForAccess(id));
  GetStore(0).ReportDivergence();
  ASSERT_TRUE(WaitForReason(0, "must be copied again, but its etcd 3.4 cannot join"));
  EXPECT_EQ(ReadMemberId(0), member_id);

  StopCoordinator(0);
  WipeDisk(0);
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "install etcd 3.5 on its board"));
  RestartWithEtcdVersion(0, "3.5.0");
  WaitForReplacement(0, member_id);
}

TEST_F(MemberSupervisorTest, DamagedDatabaseWithACompactedChecksumIsComparedWithAPeers) {
  StartClusterWithChecksums(3);
  const uint64_t member_id = ReadMemberId(0);
  StopCoordinator(0);
  OverwriteDatabase(0, "revoked", "revived");
  SaveKey(1, "later");
  const uint64_t checksum = HashEntry(HashKey("revoked"), {"revoked", "revoked", 2}) +
                            HashEntry(HashKey("later"), {"later", "later", 3});
  const PeriodicTimer mirrors(loop_, std::chrono::milliseconds(50), [&] {
    for (const uint32_t id : {1, 2}) GetStore(id).RecordChecksum(3, checksum);
  });
  CompactHistory(1, 3);
  StartCoordinator(0);
  WaitForReplacement(0, member_id);
  ExpectContents(ElementsAre(Key("later"), Key("revoked")));
}

TEST_F(MemberSupervisorTest, LeaderRereadsItsDataAfterADamagedCopyAndIsReplacedToo) {
  StartClusterWithChecksums(3);
  uint32_t leader_id = 0;
  uint32_t copy_id = 0;
  // After an election, another voter may have admitted the copy.
  ASSERT_TRUE(RetryUntilSuccess([&] {
    const Result<StorePosition> before = ReadPosition(GetStore(0));
    leader_id = FindLeaderId();
    const auto status = AwaitResult<Result<EtcdMemberStatus>>(
        [client = std::shared_ptr(ConnectMember(leader_id))](auto on_done) {
          client->GetMemberStatus(on_done);
        });
    if (!before.IsOk() || !status.IsOk() || !status->is_leader) return false;
    copy_id = (leader_id + 1) % 3;
    StopCoordinator(copy_id);
    WipeDisk(copy_id);
    StartCoordinator(copy_id);
    WaitForAllMarkers();
    const Result<StorePosition> after = ReadPosition(GetStore(copy_id));
    return after.IsOk() && after->term == before->term;
  }));
  const uint64_t member_id = ReadMemberId(leader_id);
  // This copy has come from the leader's log. In an older station it would have the same damage.
  OverwriteDatabase(leader_id, "revoked", "revived");
  GetStore(copy_id).ReportDivergence();
  WaitForReplacement(leader_id, member_id);
  ExpectContents(ElementsAre(Key("revoked")));
}

TEST_F(MemberSupervisorTest, LogThatEndsBeforeItsMarkerDoesNotVote) {
  ASSERT_NO_FATAL_FAILURE(TruncateLogBeforeLastWrite());
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(1, "but had reached index"));
  EXPECT_EQ(FindMemberProcess(1), 0);
  StartCoordinator(2);
  ExpectContents(ElementsAre(Key("a"), Key("b"), Key("c")));
}

// A marker of format 1 has no log index.
TEST_F(MemberSupervisorTest, LimitTruncatedLogVotesAtTheFirstStartAfterAnUpgrade) {
  ASSERT_NO_FATAL_FAILURE(TruncateLogBeforeLastWrite());
  for (const uint32_t id : {0, 1}) {
    ASSERT_NO_FATAL_FAILURE(WriteLegacyMarker(id, /*epoch=*/0));
    StartCoordinator(id);
  }
  bool is_member_started = false;
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] {
    is_member_started = FindMemberProcess(1) != 0;
    return is_member_started ||
           GetStore(1).GetWaitReason().find("write-ahead log") != std::string::npos;
  }));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_member_started), "is_member_started");
}

TEST_F(MemberSupervisorTest, UnwritableMarkerBlocksNoOtherVoter) {
  StartClusterWithKeys();
  const std::filesystem::path marker_path = GetDisk(1) / "etcd/marker";
  std::filesystem::remove(marker_path);
  std::filesystem::create_directories(marker_path / "entry");
  StopCoordinator(2);
  const Revision revision = CommitTransaction(GetStore(0), {.puts = {{"c", ""}}});
  GetStore(0).ProtectRevision(revision, [](const Status&) {});
  ASSERT_TRUE(testing::RunLoopUntil(
      loop_, [&] { return MemberDirectory(GetDisk(0)).ReadStoredMarker().marker() >= revision; }));
  StartCoordinator(2);
  SaveKey(2, "d");
}

TEST_F(MemberSupervisorTest, UnresponsiveMemberRestartsOnlyOnceItsFilesStopGrowing) {
  constexpr auto kStuckTimeout = std::chrono::seconds(5);
  StartClusterWithKeys();
  const uint32_t id = (FindLeaderId() + 1) % 3;
  StopCoordinator(id);
  coordinators_[id].options.stuck_timeout = kStuckTimeout;
  StartCoordinator(id);
  ASSERT_TRUE(WaitForAccess(id));
  const pid_t pid = FindMemberProcess(id);
  const uint64_t member_id = ReadMemberId(id);
  SignalMember(id, SIGSTOP);
  {
    // etcd receives a leader's database into such a file.
    std::ofstream copy(MemberDirectory(GetDisk(id)).GetDataDirectory() / "member/snap" / "tmp1");
    const PeriodicTimer receiver(loop_, std::chrono::milliseconds(50),
                                 [&] { copy << 'x' << std::flush; });
    testing::RunLoopFor(loop_, 2 * kStuckTimeout);
  }
  EXPECT_EQ(FindMemberProcess(id), pid);
  ASSERT_TRUE(WaitForAccess(id));
  EXPECT_EQ(ReadMemberId(id), member_id) << "its log had grown, so it must keep its data";
}

TEST_F(MemberSupervisorTest, LaggingVoterRestartsWhileALearnerIsStarting) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(1, "a");
  WaitForDeviceRecords();
  StopCoordinator(2);
  WipeDisk(2);
  // The learner's etcd starts only after `lock_file` has been deleted.
  const std::filesystem::path executable = directory_.GetPath() / "delayed-etcd";
  const std::filesystem::path lock_file = executable.string() + ".lock";
  std::ofstream(executable) << R"(#!/bin/sh
[ "$1" = --version ] && exec etcd --version
mkdir "$0.started" && touch "$0.lock"
while [ -e "$0.lock" ]; do sleep 0.05; done
exec etcd "$@"
)";
  std::filesystem::permissions(executable, std::filesystem::perms::owner_all);
  coordinators_[2].options.executable = executable;
  StartCoordinator(2);
  ASSERT_TRUE(RetryUntilSuccess([&] { return std::filesystem::exists(lock_file); }));
  StopCoordinator(1);
  UnblockMarker(1);
  StartCoordinator(1);
  std::filesystem::remove(lock_file);
  ASSERT_TRUE(WaitForAccess(1));
  ExpectContents(ElementsAre(Key("a")));
  ExpectVotingMember(2);
}

}  // namespace
}  // namespace codedlm::store
