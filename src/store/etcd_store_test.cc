#include "store/etcd_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/file.h"
#include "store/etcd_client.h"
#include "store/etcd_cluster_fixture.h"
#include "store/etcd_process.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::HasSubstr;
using ::testing::Key;
using ::testing::Pair;

// Returns the one child of the main thread of `pid`, or 0.
pid_t FindChild(pid_t pid) {
  pid_t child = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/children", pid)) >> child;
  return child;
}

TEST_F(EtcdClusterTest, TransactionThatCanNeverSucceedIsAnInvalidArgument) {
  StartCluster(1);
  for (const Transaction& transaction : {Transaction{.puts = {{"a", std::string(1'700'000, 'v')}}},
                                         Transaction{.puts = {{"a", std::string(2'200'000, 'v')}}},
                                         Transaction{.puts = {{"a", "1"}, {"a", "2"}}}}) {
    const auto position = AwaitResult<Result<StorePosition>>(
        [&](auto on_done) { GetStore(0).CommitTransaction(transaction, on_done); });
    EXPECT_EQ(position.GetStatus().GetCode(), StatusCode::kInvalidArgument);
  }
  EXPECT_TRUE(GetStore(0).CheckCommits().IsOk());
}

TEST_F(EtcdClusterTest, TransactionsRangesAndWatchesFollowTheContract) {
  StartCluster(1);
  EtcdStore& store = GetStore(0);
  std::vector<KeyChange> changes;
  store.WatchChanges(2, [&](const Result<std::vector<KeyChange>>& batch) {
    ASSERT_TRUE(batch.IsOk());
    changes.insert(changes.end(), batch->begin(), batch->end());
  });
  const std::string binary("\0\xff\n=", 4);
  EXPECT_EQ(CommitTransaction(store, {{{"a/1", 0}}, {{"a/1", binary}, {"a/2", ""}, {"a0", "xy"}}}),
            2);
  EXPECT_EQ(CommitTransaction(store, {{{"a/1", 0}}, {{"b", "exists"}}}), 2);
  EXPECT_EQ(CommitTransaction(store, {{{"a/1", 3}}, {{"b", "stale"}}}), 2);
  EXPECT_THAT(ReadContents(store),
              ElementsAre(Pair("a/1", binary), Pair("a/2", ""), Pair("a0", "xy")));
  EXPECT_EQ(CommitTransaction(store, {{{"a/1", 2}}, {}, {"a/"}}), 3);
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return changes.size() >= 5; }));
  EXPECT_THAT(changes, ElementsAre(FieldsAre("a/1", binary, 2), FieldsAre("a/2", "", 2),
                                   FieldsAre("a0", "xy", 2), FieldsAre("a/1", std::nullopt, 3),
                                   FieldsAre("a/2", std::nullopt, 3)));

  for (int batch = 0; batch < 3; ++batch) {
    Transaction transaction;
    for (size_t index = 0; index < kMaxTransactionOperations; ++index) {
      transaction.conditions.push_back({fmt::format("k{}{:03}", batch, index), 0});
      transaction.puts.push_back({transaction.conditions.back().key, std::string(300, 'v')});
    }
    EXPECT_EQ(CommitTransaction(store, transaction), 4 + batch);
  }
  ASSERT_TRUE(testing::RunLoopUntil(
      loop_, [&] { return changes.size() == 5 + 3 * kMaxTransactionOperations; }));
  const auto read_range = [&](const std::string& first_key, Revision revision) {
    return AwaitResult<Result<RangePage>>(
        [&](auto on_done) { store.ReadRange(first_key, revision, on_done); });
  };
  RangePage page = *read_range("", 0);
  ASSERT_TRUE(page.has_more);
  CommitTransaction(store, {.puts = {{"z", "after the first page"}}});
  size_t entry_count = page.entries.size();
  while (page.has_more) {
    page = *read_range(page.entries.back().key + '\0', page.revision);
    EXPECT_EQ(page.revision, 6);
    entry_count += page.entries.size();
  }
  EXPECT_EQ(entry_count, 1 + 3 * kMaxTransactionOperations);
  EXPECT_EQ(read_range("", 1000).GetStatus().GetCode(), StatusCode::kNotFound);
}

// etcd visits all remaining keys for each page, so the page count multiplies the time of a read.
TEST_F(EtcdClusterTest, PagesOfSmallValuesGrowWithTheRemainingKeyCount) {
  constexpr size_t kKeyCount = 80 * kMaxTransactionOperations;
  StartCluster(1);
  for (size_t index = 0; index < kKeyCount;) {
    Transaction transaction;
    while (transaction.puts.size() < kMaxTransactionOperations)
      transaction.puts.push_back({fmt::format("{:05}", index++), ""});
    CommitTransaction(GetStore(0), transaction);
  }
  // Pages start small, also after a timeout, so this repeats one until it has `min_key_count` keys.
  const auto read_page = [&](size_t first_index, size_t min_key_count) {
    size_t key_count = 0;
    EXPECT_TRUE(RetryUntilSuccess([&] {
      const auto page = AwaitResult<Result<RangePage>>([&](auto on_done) {
        GetStore(0).ReadRange(fmt::format("{:05}", first_index), 0, on_done);
      });
      key_count = page.IsOk() ? page->entries.size() : 0;
      return key_count >= min_key_count;
    }));
    return key_count;
  };
  EXPECT_EQ(read_page(0, 2048), 2048);
  // Few keys could be few large values.
  read_page(kKeyCount - 3000, 1);
  EXPECT_EQ(read_page(kKeyCount - 3000, 256), 256);
  EXPECT_EQ(ReadContents(GetStore(0)).size(), kKeyCount);
}

// As 400 prompts of 120,000 tokens are: more than one response may hold.
TEST_F(EtcdClusterTest, ReadsAndWatchesOver100MegabytesOfLargeValues) {
  constexpr size_t kValueCount = 300;
  const std::string value(360'000, 'v');
  StartCluster(1);
  Transaction small_values;  // These come first, and raise the page's key count to its limit.
  for (size_t index = 0; index < 16 + 64; ++index)
    small_values.puts.push_back({fmt::format("a{:03}", index), ""});
  CommitTransaction(GetStore(0), small_values);
  for (size_t index = 0; index < kValueCount; index += 3) {
    Transaction transaction;
    for (size_t offset = 0; offset < 3; ++offset)
      transaction.puts.push_back({fmt::format("b{:03}", index + offset), value});
    transaction.conditions.push_back({transaction.puts[0].key, 0});
    CommitTransaction(GetStore(0), transaction);
  }
  EXPECT_EQ(ReadContents(GetStore(0)).size(), small_values.puts.size() + kValueCount);

  size_t change_count = 0;
  GetStore(0).WatchChanges(3, [&](const Result<std::vector<KeyChange>>& batch) {
    ASSERT_TRUE(batch.IsOk()) << batch.GetStatus().GetMessage();
    EXPECT_EQ(batch->size() % 3, 0) << "a revision was split";
    change_count += batch->size();
  });
  EXPECT_TRUE(RetryUntilSuccess([&] { return change_count == kValueCount || HasFailure(); }));
}

TEST_F(EtcdClusterTest, RestartsAKilledMemberAndRejectsDeviceCredentials) {
  StartCluster(1);
  SaveKey(0, "a");
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return GetStore(0).IsLeader(); }));
  const pid_t member_pid = FindChild(getpid());
  ASSERT_GT(member_pid, 0);
  kill(member_pid, SIGKILL);
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a")));
  EXPECT_NE(FindChild(getpid()), member_pid);

  const auto device_client =
      *EtcdClient::Create(loop_, network_.IssueCredentials(net::NodeRole::kDevice, {}),
                          {{"127.0.0.1", coordinators_[0].options.coordinators[0].client_port}});
  EXPECT_FALSE(ReadPosition(*device_client).IsOk());
}

TEST_F(EtcdClusterTest, MemberDiesWithItsKilledCoordinator) {
  ConfigureCluster(1);
  EtcdOptions options = coordinators_[0].options;
  options.executable = *FindExecutable("etcd");
  // As a subreaper, this process inherits the orphan and learns how it ended.
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const pid_t coordinator_pid = fork();
  if (coordinator_pid == 0) {
    EtcdProcess process(options);
    if (process.StartProcess({.creates_cluster = true}).IsOk()) pause();
    _exit(1);
  }
  const auto client = *EtcdClient::Create(loop_, options.credentials,
                                          {{"127.0.0.1", options.coordinators[0].client_port}});
  EXPECT_TRUE(RetryUntilSuccess([&] { return ReadPosition(*client).IsOk(); }));
  const pid_t member_pid = FindChild(coordinator_pid);
  kill(coordinator_pid, SIGKILL);
  ASSERT_EQ(waitpid(coordinator_pid, nullptr, 0), coordinator_pid);
  ASSERT_GT(member_pid, 0);
  int wait_status = 0;
  if (!RetryUntilSuccess(
          [&] { return waitpid(member_pid, &wait_status, WNOHANG) == member_pid; })) {
    kill(member_pid, SIGKILL);
  }
  EXPECT_TRUE(WIFSIGNALED(wait_status));
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

TEST_F(EtcdClusterTest, NonVoterContinuesAfterItsServerDies) {
  StartCluster(4);
  EXPECT_FALSE(std::filesystem::exists(GetDisk(3)));
  SaveKey(3, "a");
  StopCoordinator(0);
  SaveKey(3, "b");
  EXPECT_THAT(ReadContents(GetStore(1)), ElementsAre(Key("a"), Key("b")));
}

TEST_F(EtcdClusterTest, LeaderTransfersItsRoleOnlyToARunningMember) {
  StartCluster(3);
  SaveKey(0, "a");
  uint32_t leader_id = 0;
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] {
    leader_id = (leader_id + 1) % 3;
    return GetStore(leader_id).IsLeader();
  }));
  const uint32_t stopped_id = (leader_id + 1) % 3;
  const uint32_t successor_id = (leader_id + 2) % 3;
  StopCoordinator(stopped_id);
  SaveKey(leader_id, "b");
  EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] {
    for (const uint32_t id : {stopped_id, 3U, successor_id})
      GetStore(leader_id).TransferLeadership(id);
    return GetStore(successor_id).IsLeader();
  }));
  SaveKey(leader_id, "c");
  EXPECT_THAT(ReadContents(GetStore(successor_id)), ElementsAre(Key("a"), Key("b"), Key("c")));
}

TEST_F(EtcdClusterTest, ReportsAFullDiskOnlyIfNoMajorityHasSpace) {
  ConfigureCluster(3);
  coordinators_[2].options.reserved_disk_bytes = UINT64_MAX;
  for (uint32_t id = 0; id < 3; ++id) StartCoordinator(id);
  SaveKey(0, "a");
  EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] { return GetStore(2).CheckFreeSpace().IsOk(); }));
  StopCoordinator(1);
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return !GetStore(0).CheckFreeSpace().IsOk(); }));
  EXPECT_EQ(GetStore(0).CheckFreeSpace().GetCode(), StatusCode::kResourceExhausted);
  SaveKey(0, "b");  // Accepted work continues.
}

TEST_F(EtcdClusterTest, RecoversFromAnExceededQuotaAfterCompaction) {
  ConfigureCluster(1);
  EtcdOptions& options = coordinators_[0].options;
  options.database_quota_bytes = 4 << 20;
  StartCoordinator(0);
  SaveKey(0, "kept");
  ASSERT_TRUE(RetryUntilSuccess([&] {
    const auto position = AwaitResult<Result<StorePosition>>([&](auto on_done) {
      GetStore(0).CommitTransaction({.puts = {{"large", std::string(200000, 'v')}}}, on_done);
    });
    return position.GetStatus().GetMessage().find("space exceeded") != std::string::npos;
  }));
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return !GetStore(0).CheckFreeSpace().IsOk(); }));

  CompactHistory(0, ReadPosition(GetStore(0))->revision);
  const auto changes = AwaitResult<Result<std::vector<KeyChange>>>(
      [&](auto on_changes) { GetStore(0).WatchChanges(2, on_changes); });
  EXPECT_EQ(changes.GetStatus().GetCode(), StatusCode::kNotFound);

  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return GetStore(0).CheckFreeSpace().IsOk(); }));
  EXPECT_LT(std::filesystem::file_size(GetDisk(0) / "etcd/member/snap/db"), 2 << 20);
  SaveKey(0, "later");
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("kept"), Key("large"), Key("later")));
}

TEST_F(EtcdClusterTest, SpaceAlarmOfAnAbsentOrRemovedMemberIsCleared) {
  StartCluster(3);
  const auto client = ConnectMember(2);
  const auto status = AwaitResult<Result<EtcdMemberStatus>>(
      [&](auto on_done) { client->GetMemberStatus(on_done); });
  ASSERT_TRUE(status.IsOk());
  StopCoordinator(2);
  for (const uint64_t member_id : {status->member_id, uint64_t{12345}}) {
    ASSERT_TRUE(RetryUntilSuccess([&] {
      const auto reply = CallGateway(
          0, "/v3/maintenance/alarm",
          fmt::format(R"({{"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "{}"}})",
                      member_id));
      return reply.IsOk() && reply->status_code == 200;
    }));
    SaveKey(0, std::to_string(member_id));
  }
}

TEST_F(EtcdClusterTest, ReportsFailedWritesUntilItsOwnProbeSucceeds) {
  StartCluster(3);
  SaveKey(0, "a");
  // Only etcd knows this cause: a space alarm, which the voters may clear before the write.
  Status failure;
  ASSERT_TRUE(RetryUntilSuccess([&] {
    static_cast<void>(
        CallGateway(0, "/v3/maintenance/alarm",
                    R"({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "12345"})"));
    failure = AwaitResult<Result<StorePosition>>([&](auto on_done) {
                GetStore(0).CommitTransaction({.puts = {{"a", "v"}}}, on_done);
              }).GetStatus();
    return failure.GetMessage().find("space exceeded") != std::string::npos;
  }));
  EXPECT_EQ(GetStore(0).CheckCommits().GetMessage(), failure.GetMessage());
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return GetStore(0).CheckCommits().IsOk(); }));

  const uint32_t device_count = std::exchange(online_device_count_, 0);
  StopCoordinator(2);
  const Revision revision = CommitTransaction(GetStore(0), {.puts = {{"b", ""}}});
  ASSERT_FALSE(AwaitResult<Status>([&](auto on_done) {
                 GetStore(0).ProtectRevision(revision, on_done);
               }).IsOk());
  EXPECT_THAT(GetStore(0).CheckProtection().GetMessage(), HasSubstr("enough devices"));
  online_device_count_ = device_count;
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return GetStore(0).CheckProtection().IsOk(); }));
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a"), Key("b")));
}

TEST(EtcdProcessTest, RefusesAnUnsupportedVersion) {
  const TemporaryDirectory directory;
  const auto check_version = [&](const std::string& version) {
    const std::filesystem::path executable = directory.GetPath() / version;
    std::ofstream(executable) << "#!/bin/sh\necho etcd Version: " << version << "\necho Git SHA\n";
    std::filesystem::permissions(executable, std::filesystem::perms::owner_all);
    return ReadEtcdMinorVersion(executable).GetStatus();
  };
  for (const std::string version : {"3.4.23", "3.4.42", "3.5.0", "3.5.16"})
    EXPECT_TRUE(check_version(version).IsOk()) << version;
  for (const std::string version : {"3.3.25", "3.4.3", "3.4.22", "3.6.0", "4.5.0", "unknown"}) {
    EXPECT_THAT(check_version(version).GetMessage(),
                HasSubstr(version + "', but only etcd 3.4 from 3.4.23 and etcd 3.5"));
  }
}

TEST(EtcdProcessTest, NamesAMissingExecutable) {
  EXPECT_THAT(FindExecutable("no-such-etcd").GetStatus().GetMessage(),
              HasSubstr("no-such-etcd is not in PATH"));
}

}  // namespace
}  // namespace codedlm::store
