// The history can be compacted at any moment. These use real etcd processes.

#include "store/content_check.h"
#include "store/content_hash.h"
#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::Key;

class CompactionTest : public RecoveryTest {
 protected:
  // Returns the first batch of a watch, or its error.
  Result<std::vector<KeyChange>> WatchFirstBatch(Revision first_revision) {
    return AwaitResult<Result<std::vector<KeyChange>>>(
        [&](auto on_changes) { GetStore(0).WatchChanges(first_revision, on_changes); });
  }

  Status ReadPastRevision(uint32_t id, Revision revision) {
    const auto client = ConnectMember(id);
    return AwaitResult<Result<RangePage>>(
               [&](auto on_done) { client->ReadRange("", revision, on_done); })
        .GetStatus();
  }

  // Overwrites the only key, and returns the checksum that a mirror then has.
  proto::ContentDigest OverwriteCounter() {
    const KeyChange entry{"counter", "",
                          CommitTransaction(GetStore(0), {.puts = {{"counter", ""}}})};
    proto::ContentDigest digest;
    digest.set_revision(entry.revision);
    digest.set_checksum(HashEntry(HashKey(entry.key), entry));
    return digest;
  }
};

TEST_F(CompactionTest, HistoryIsCompactedWithAndWithoutTheFirstVoter) {
  ConfigureCluster(3);
  for (Coordinator& node : coordinators_) node.options.history_retention = std::chrono::seconds(1);
  StartAll();
  for (const bool is_first_stopped : {false, true}) {
    if (is_first_stopped) StopCoordinator(0);
    const Revision revision = CommitTransaction(GetStore(2), {.puts = {{"a", ""}}});
    CommitTransaction(GetStore(2), {.puts = {{"a", ""}}});
    ASSERT_TRUE(RetryUntilSuccess(
        [&] { return ReadPastRevision(2, revision).GetCode() == StatusCode::kNotFound; }));
  }
}

TEST_F(CompactionTest, MemberKeepsItsHistoryUntilItHasPassedItsComparison) {
  StartCluster(1);
  const proto::ContentDigest digest = OverwriteCounter();
  OverwriteCounter();
  ASSERT_TRUE(RetryUntilSuccess([&] {
    GetStore(0).RecordChecksum(digest.revision(), digest.checksum() + 1);
    return MemberDirectory(GetDisk(0)).ReadStoredMarker().has_content_digest();
  }));
  StopCoordinator(0);
  coordinators_[0].options.history_retention = std::chrono::seconds(1);
  StartCoordinator(0);
  ASSERT_TRUE(WaitForReason(0, "store accept-loss"));
  testing::RunLoopFor(loop_, 5 * coordinators_[0].options.history_retention);
  Status status;
  ASSERT_TRUE(RetryUntilSuccess([&] {
    status = ReadPastRevision(0, digest.revision());
    return status.GetCode() != StatusCode::kUnavailable;
  }));
  EXPECT_TRUE(status.IsOk()) << status.GetMessage();
}

// etcd accepts a watch from the compacted revision, but has already dropped its deletions.
TEST_F(CompactionTest, WatchFromTheCompactedRevisionFails) {
  StartCluster(1);
  SaveKey(0, "a");
  ASSERT_EQ(CommitTransaction(GetStore(0), {{{"b", 0}}, {{"b", ""}}, {"a"}}), 3);
  CompactHistory(0, 3);
  ASSERT_EQ(WatchFirstBatch(3).GetStatus().GetCode(), StatusCode::kNotFound);
  SaveKey(0, "c");
  const Result<std::vector<KeyChange>> changes = WatchFirstBatch(4);
  ASSERT_TRUE(changes.IsOk());
  EXPECT_THAT(*changes, ElementsAre(FieldsAre("c", "c", 4)));
}

TEST_F(CompactionTest, ComparisonThatLosesItsRevisionUsesAPeersLatestChecksum) {
  StartCluster(1);
  std::vector<std::unique_ptr<EtcdClient>> clients;
  clients.push_back(ConnectMember(0));
  for (const bool is_damaged : {false, true}) {
    ScriptedTransport transport;
    MemberExchange exchange(loop_, transport, 0, 3, [] {});
    proto::MemberState& own = exchange.GetOwnState();
    own.set_marker(1);
    *own.mutable_content_digest() = OverwriteCounter();
    proto::MemberState peer = own;
    proto::ContentDigest& digest = *peer.mutable_content_digest() = OverwriteCounter();
    if (is_damaged) digest.set_checksum(digest.checksum() + 1);
    CompactHistory(0, digest.revision());

    transport.DeliverState(1, own);
    const auto deliver_latest_state = [&] { transport.DeliverState(1, peer); };
    const PeriodicTimer peer_timer(loop_, std::chrono::milliseconds(50), deliver_latest_state);
    std::optional<ContentCheck> check;
    const auto status = AwaitResult<Status>([&](auto on_done) {
      check.emplace(MemberContext{coordinators_[0].options, loop_, clients, exchange}, on_done);
      // This follows the check's first look at the states.
      loop_.ScheduleTask(Duration(), deliver_latest_state);
    });
    EXPECT_EQ(status.GetCode(), is_damaged ? StatusCode::kCorruption : StatusCode::kOk);
  }
}

TEST_F(CompactionTest, DatabaseWhoseLastWriteWasACompactedDeletionKeepsItsRevision) {
  StartCluster(1);
  for (const std::string key : {"a", "b"}) SaveKey(0, key);
  ASSERT_EQ(CommitTransaction(GetStore(0), {.deleted_prefixes = {"b"}}), 4);
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return AwaitResult<Status>([&](auto on_done) { GetStore(0).ProtectRevision(4, on_done); })
        .IsOk();
  }));
  CompactHistory(0, 4);
  StopCoordinator(0);
  StartCoordinator(0);
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a")));
  EXPECT_EQ(CommitTransaction(GetStore(0), {}), 4);
}

TEST_F(CompactionTest, CopiesRestartsAndAMoveSucceedDuringContinuousCompaction) {
  StartCluster(3);
  // Each completed write is reported as a mirror would report it, and is then compacted.
  std::vector<std::unique_ptr<EtcdClient>> clients;
  for (uint32_t id = 0; id < 3; ++id) clients.push_back(ConnectMember(id));
  size_t compaction_count = 0;
  bool is_writing = false;
  uint32_t writer_id = 0;
  const CallbackGuard guard;
  const auto on_written = guard.WrapCallback([&](const Result<StorePosition>& position) {
    is_writing = false;
    if (!position.IsOk()) return;
    const KeyChange entry{"counter", "", position->revision};
    for (Coordinator& node : coordinators_) {
      if (node.store)
        node.store->RecordChecksum(entry.revision, HashEntry(HashKey(entry.key), entry));
    }
    clients[writer_id]->CompactHistory(
        entry.revision, [&](const Status& status) { compaction_count += status.IsOk(); });
  });
  const PeriodicTimer writer(loop_, std::chrono::milliseconds(50), [&] {
    if (std::exchange(is_writing, true)) return;
    writer_id = (writer_id + 1) % 3;
    clients[writer_id]->CommitTransaction({.puts = {{"counter", ""}}}, on_written);
  });
  const auto wait_for_all_voters = [&] {
    for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForAccess(id));
    const size_t first_count = compaction_count;
    ASSERT_TRUE(RetryUntilSuccess([&] { return compaction_count >= first_count + 3; }));
  };
  wait_for_all_voters();

  const std::vector<uint64_t> member_ids = {ReadMemberId(0), ReadMemberId(1)};
  StopCoordinator(2);
  WipeDisk(2);
  StartCoordinator(2);
  wait_for_all_voters();
  for (const uint32_t id : {0, 1}) {
    StopCoordinator(id);
    StartCoordinator(id);
    wait_for_all_voters();
    EXPECT_EQ(ReadMemberId(id), member_ids[id]) << "an intact member was replaced";
  }
  // The copies of a survivor receive its database instead of its log.
  RestartWithNewPorts(3);
  wait_for_all_voters();
  ExpectContents(ElementsAre(Key("counter")));
}

}  // namespace
}  // namespace codedlm::store
