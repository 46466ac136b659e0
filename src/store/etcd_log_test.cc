#include "store/etcd_log.h"

#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

class EtcdLogTest : public RecoveryTest {
 protected:
  std::filesystem::path GetLogDirectory() {
    return MemberDirectory(GetDisk(0)).GetWriteAheadLogDirectory();
  }

  // Stops the only voter, and returns its last status.
  EtcdMemberStatus StopMemberWithStatus() {
    const auto client = ConnectMember(0);
    Result<EtcdMemberStatus> status = EtcdMemberStatus();
    EXPECT_TRUE(RetryUntilSuccess([&] {
      status = AwaitResult<Result<EtcdMemberStatus>>(
          [&](auto on_done) { client->GetMemberStatus(on_done); });
      return status.IsOk();
    }));
    StopCoordinator(0);
    return *status;
  }
};

TEST_F(EtcdLogTest, ScanContinuesInTheNextFileAndEtcdAcceptsTheCommittedTail) {
  StartCluster(1);
  const LogSummary early_log = ScanLog(GetLogDirectory());
  // etcd starts a new file after 64 MB.
  for (int index = 0; index < 66; ++index)
    CommitTransaction(GetStore(0),
                      {.conditions = {{"a", 1}}, .puts = {{"a", std::string(1'000'000, 'v')}}});
  SaveKey(0, "b");
  const EtcdMemberStatus status = StopMemberWithStatus();
  const LogSummary log = ScanLog(GetLogDirectory());
  EXPECT_TRUE(log.end_file.filename().string().starts_with("0000000000000001-"));
  EXPECT_EQ(log.member_id, status.member_id);
  EXPECT_GE(log.last_index, status.applied_index);
  const LogSummary resumed_log = ScanLog(GetLogDirectory(), early_log);
  EXPECT_EQ(resumed_log.last_index, log.last_index);
  EXPECT_EQ(resumed_log.crc, log.crc);

  // A torn record follows the last valid one.
  std::fstream(log.end_file, std::ios::in | std::ios::out)
          .seekp(static_cast<std::streamoff>(log.end_offset))
      << std::string("\xc8\0\0\0\0\0\0\0", 8) << std::string(100, 'x');
  ASSERT_TRUE(CommitLogTail(GetLogDirectory()).IsOk());
  EXPECT_EQ(ScanLog(GetLogDirectory()).hard_state.commit_index(), log.last_index);
  StartCoordinator(0);
  EXPECT_THAT(ReadContents(GetStore(0)), ::testing::ElementsAre(::testing::Key("b")));
}

TEST_F(EtcdLogTest, ScanEndsAtAFlippedBit) {
  StartCluster(1);
  SaveKey(0, "a");
  const uint64_t intact_index = ScanLog(GetLogDirectory()).last_index;
  SaveKey(0, "damaged");
  StopCoordinator(0);
  const LogSummary log = ScanLog(GetLogDirectory());
  std::fstream file(log.end_file, std::ios::in | std::ios::out);
  std::string records(log.end_offset, '\0');
  file.read(records.data(), std::ssize(records));
  file.seekp(static_cast<std::streamoff>(records.find("damaged"))) << 'e' << std::flush;
  EXPECT_GE(ScanLog(GetLogDirectory()).last_index, intact_index);
  EXPECT_LT(ScanLog(GetLogDirectory()).last_index,
            MemberDirectory(GetDisk(0)).ReadStoredMarker().log_index());
  EXPECT_EQ(CommitLogTail(directory_.GetPath() / "absent").GetCode(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace codedlm::store
