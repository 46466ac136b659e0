// One voter's damage or failure must not stop the others. These use real etcd processes.

#include "base/file.h"
#include "store/etcd_log.h"
#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

class MemberSupervisorTest : public RecoveryTest {
 protected:
  // The key of a write in etcd's database: two big-endian integers around an underscore.
  static std::string EncodeRevisionKey(Revision revision, char write_index) {
    std::string key(17, '\0');
    for (int index = 0; index < 8; ++index)
      key[7 - index] = static_cast<char>(revision >> 8 * index);
    key[8] = '_';
    key[16] = write_index;
    return key;
  }

  // Stops the coordinators, and adds `offset` to the revision of their databases' last write.
  void ShiftDatabaseRevision(const std::vector<uint32_t>& ids, Revision offset) {
    Revision revision = 0;
    for (const uint32_t id : ids) {
      revision = CommitTransaction(GetStore(id), {});
      // A defragmentation writes the database, which etcd otherwise does every 10 s.
      const auto client = ConnectMember(id);
      ASSERT_TRUE(RetryUntilSuccess([&] {
        return AwaitResult<Status>([&](auto on_done) { client->DefragmentDatabase(on_done); })
            .IsOk();
      }));
    }
    for (const uint32_t id : ids) {
      StopCoordinator(id);
      const std::filesystem::path path = GetDisk(id) / "etcd/member/snap/db";
      std::string database(ViewText(*ReadFile(path)));
      const std::string key = EncodeRevisionKey(revision, 0);
      ASSERT_NE(database.find(key), std::string::npos);
      for (size_t index = 0; (index = database.find(key, index)) != std::string::npos;)
        database.replace(index, key.size(), EncodeRevisionKey(revision + offset, 1));
      ASSERT_TRUE(WriteFileAtomically(path, {ViewBytes(database)}).IsOk());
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

TEST_F(MemberSupervisorTest, LeaderRereadsItsDataAfterADamagedCopyAndIsReplacedToo) {
  StartClusterWithKeys();
  const uint32_t copy_id = (FindLeaderId() + 1) % 3;
  StopCoordinator(copy_id);
  WipeDisk(copy_id);
  StartCoordinator(copy_id);
  ASSERT_TRUE(WaitForAccess(copy_id));
  // An election may have changed which voter has admitted the copy.
  std::array<Status, 3> errors;
  for (uint32_t id = 0; id < 3; ++id) WatchForError(id, errors[id]);
  const std::vector<uint64_t> member_ids = {ReadMemberId(0), ReadMemberId(1), ReadMemberId(2)};
  GetStore(copy_id).ReportDivergence();
  uint32_t source_id = 0;
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] {
    source_id = (source_id + 1) % 3;
    return errors[source_id].GetCode() == StatusCode::kNotFound;
  }));
  GetStore(source_id).ReportDivergence();  // As a mirror does if its reload fails a checksum.
  for (const uint32_t id : {copy_id, source_id}) WaitForReplacement(id, member_ids[id]);
  ExpectContents(ElementsAre(Key("a"), Key("b")));
  StopAll();
}

TEST_F(MemberSupervisorTest, LogThatEndsBeforeItsMarkerDoesNotVote) {
  StartClusterWithKeys();
  StopCoordinator(0);
  const LogSummary log = ScanLog(MemberDirectory(GetDisk(1)).GetWriteAheadLogDirectory());
  SaveKey(1, "c");
  StopAll();
  const uint64_t file_bytes = std::filesystem::file_size(log.end_file);
  std::filesystem::resize_file(log.end_file, log.end_offset);
  std::filesystem::resize_file(log.end_file, file_bytes);
  for (const uint32_t id : {0, 1}) StartCoordinator(id);
  ASSERT_TRUE(WaitForReason(1, "but had reached index"));
  EXPECT_EQ(FindMemberProcess(1), 0);
  StartCoordinator(2);
  ExpectContents(ElementsAre(Key("a"), Key("b"), Key("c")));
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
      loop_, [&] { return MemberDirectory(GetDisk(0)).ReadMarker() >= revision; }));
  StartCoordinator(2);
  SaveKey(2, "d");
}

TEST_F(MemberSupervisorTest, UnresponsiveMemberIsReplacedOnlyOnceItsFilesStopGrowing) {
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
    std::ofstream copy(MemberDirectory(GetDisk(id)).GetSnapshotDirectory() / "tmp1");
    const PeriodicTimer receiver(loop_, std::chrono::milliseconds(50),
                                 [&] { copy << 'x' << std::flush; });
    testing::RunLoopFor(loop_, 2 * kStuckTimeout);
  }
  EXPECT_EQ(FindMemberProcess(id), pid);
  WaitForReplacement(id, member_id);
}

}  // namespace
}  // namespace codedlm::store
