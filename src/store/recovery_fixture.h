#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>

#include "base/file.h"
#include "store/etcd_client.h"
#include "store/etcd_cluster_fixture.h"
#include "store/etcd_process.h"
#include "store/member_directory.h"

namespace codedlm::store {

class ScriptedTransport final : public Transport {
 public:
  void DeliverState(uint32_t id, const proto::MemberState& state) {
    handler_->OnFrame(id, {.header = state.SerializeAsString()});
  }

  void SetHandler(TransportHandler& handler) override { handler_ = &handler; }
  void SendFrame(uint32_t /*peer_index*/, Frame /*frame*/) override {}
  size_t GetQueuedBytes(uint32_t /*peer_index*/) const override { return 0; }
  void CloseConnection(uint32_t /*peer_index*/) override {}

 private:
  TransportHandler* handler_ = nullptr;
};

// Three voters whose disks, addresses and etcd processes a test can change.
class RecoveryTest : public EtcdClusterTest {
 protected:
  // As SaveKey through coordinator 0, but the marker of `lagging_id` stays below the write, which
  // its log has. Its marker file is unwritable until UnblockMarker.
  void SaveKeyWithLaggingMarker(uint32_t lagging_id, const std::string& key) {
    WaitForAllMarkers();
    const std::filesystem::path path = GetDisk(lagging_id) / "etcd/marker.tmp";
    std::error_code error;  // The path is a file during a write.
    ASSERT_TRUE(RetryUntilSuccess([&] { return std::filesystem::create_directory(path, error); }));
    SaveKey(0, key);
    // etcd can apply an entry before it has synced it, but syncs it before it applies the next.
    for (int index = 0; index < 2; ++index)
      CommitTransaction(GetStore(lagging_id), {.deleted_prefixes = {"absent"}});
    ASSERT_LT(MemberDirectory(GetDisk(lagging_id)).ReadStoredMarker().marker(),
              CommitTransaction(GetStore(0), {}));
  }

  void UnblockMarker(uint32_t id) { std::filesystem::remove(GetDisk(id) / "etcd/marker.tmp"); }

  // Leaves all coordinators stopped. 0 and 1 have "new", 2 lags, and 1's saved disk lacks it too.
  void SaveKeyWithoutCoordinator2() {
    StartCluster(3);
    SaveKeyWithLaggingMarker(2, "old");
    StopCoordinator(1);
    SaveDisk(1);
    StartCoordinator(1);
    ASSERT_TRUE(WaitForAccess(1));
    StopCoordinator(2);
    UnblockMarker(2);
    SaveKey(0, "new");
    StopCoordinator(0);
    StopCoordinator(1);
  }

  // Checks that `id` votes again, by needing it for a quorum.
  void ExpectVotingMember(uint32_t id) {
    ASSERT_TRUE(WaitForAccess(id));
    const uint32_t stopped_id = (id + 1) % 3;
    StopCoordinator(stopped_id);
    SaveKey(id, "vote");
  }

  void StartAll() {
    for (uint32_t id = 0; id < 3; ++id) StartCoordinator(id);
  }

  void StopAll() {
    for (uint32_t id = 0; id < 3; ++id) StopCoordinator(id);
  }

  // Leaves all coordinators stopped, each with a saved disk that has "old" but not "new".
  void SaveKeyAfterBackup() {
    StartCluster(3);
    SaveKeyWithLaggingMarker(0, "old");
    StopAll();
    UnblockMarker(0);
    for (uint32_t id = 0; id < 3; ++id) SaveDisk(id);
    StartAll();
    for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForAccess(id));
    SaveKey(0, "new");
    const Marker marker = std::max(MemberDirectory(GetDisk(0)).ReadStoredMarker().marker(),
                                   MemberDirectory(GetDisk(1)).ReadStoredMarker().marker());
    // The devices learn it within a second.
    RunLoopWithoutStall(std::chrono::milliseconds(1200));
    ASSERT_TRUE(HasDeviceRecord(GetMarkerRevision(marker)));
    // SaveKey guarantees only two markers, and a test uses the third disk as the newer one.
    ASSERT_TRUE(RetryUntilSuccess(
        [&] { return MemberDirectory(GetDisk(2)).ReadStoredMarker().marker() >= marker; }));
    StopAll();
  }

  // Runs the loop for `duration`, counted in timer ticks. The stores' timers are on the same loop,
  // so a slow machine delays them as much. A stall can end the voters' contact, without which they
  // write no record, so it restarts the count.
  void RunLoopWithoutStall(Duration duration) {
    constexpr Duration kTickInterval = std::chrono::milliseconds(50);
    constexpr Duration kStallThreshold = std::chrono::milliseconds(200);
    Duration elapsed{};
    TimePoint tick_time = loop_.GetTime();
    const PeriodicTimer timer(loop_, kTickInterval, [&] {
      const TimePoint previous_time = std::exchange(tick_time, loop_.GetTime());
      elapsed = tick_time - previous_time > kStallThreshold ? Duration{} : elapsed + kTickInterval;
    });
    ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return elapsed >= duration; }));
  }

  void ExpectLossReport() {
    for (uint32_t id = 0; id < 3; ++id) ASSERT_TRUE(WaitForReason(id, "store accept-loss"));
    ExpectNoAccess(0);
  }

  // Waits until coordinator `id` serves or reports a loss, and returns whether it reports one.
  bool WaitForAccessOrLoss(uint32_t id) {
    const auto has_report = [&] {
      return GetStore(id).GetWaitReason().find("was confirmed") != std::string::npos;
    };
    bool is_loss_reported = false;
    EXPECT_TRUE(RetryUntilSuccess([&] {
      // The report ends again if a voter can raise its marker from its log.
      if (has_report()) testing::RunLoopFor(loop_, std::chrono::seconds(3));
      is_loss_reported = has_report();
      return is_loss_reported || ReadPosition(GetStore(id)).IsOk();
    }));
    return is_loss_reported;
  }

  template <typename Matcher>
  void ExpectContents(const Matcher& matcher) {
    for (uint32_t id = 0; id < 3; ++id) EXPECT_THAT(ReadContents(GetStore(id)), matcher) << id;
  }

  // Replaces the disk of the running coordinator 1 by a copy of coordinator 0's.
  void ExpectCloneToRejoin(bool has_owner_file) {
    StartCluster(3);
    SaveKeyWithLaggingMarker(0, "a");
    const std::filesystem::path owner_file = GetDisk(0) / "etcd/owner";
    ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return std::filesystem::exists(owner_file); }));
    StopCoordinator(0);
    UnblockMarker(0);
    SaveDisk(0);
    StartCoordinator(0);
    SaveKey(0, "b");
    const uint64_t original_id = ReadMemberId(0);
    StopCoordinator(1);
    WipeDisk(1);
    std::filesystem::rename(GetDisk(0).string() + ".old", GetDisk(1));
    if (!has_owner_file) std::filesystem::remove(GetDisk(1) / "etcd/owner");
    StartCoordinator(1);
    ExpectContents(::testing::ElementsAre(::testing::Key("a"), ::testing::Key("b")));
    ExpectVotingMember(1);
    EXPECT_EQ(ReadMemberId(0), original_id);
    EXPECT_NE(ReadMemberId(1), original_id);
  }

  // Restarts all coordinators, the first `moved_count` of them with another peer port.
  void RestartWithNewPorts(uint32_t moved_count) {
    StopAll();
    for (uint32_t id = 0; id < moved_count; ++id) {
      const uint16_t port = network_.ReserveEndpoint().port;
      for (Coordinator& node : coordinators_) node.options.coordinators[id].peer_port = port;
    }
    StartAll();
  }

  // Interrupts a move of all voters when the first has a marker of the new epoch, and restores the
  // addresses. Returns that voter's id, with all coordinators stopped. No device learns the epoch.
  uint32_t RollBackUnfinishedMove() {
    StartCluster(3);
    SaveKeyWithLaggingMarker(0, "old");
    const std::vector<EtcdAddress> addresses = coordinators_[0].options.coordinators;
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    RestartWithNewPorts(3);
    UnblockMarker(0);
    uint32_t id = 0;
    EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] {
      id = (id + 1) % 3;
      return GetMarkerEpoch(MemberDirectory(GetDisk(id)).ReadStoredMarker().marker()) == 1;
    }));
    StopAll();
    for (Coordinator& node : coordinators_) node.options.coordinators = addresses;
    online_device_count_ = device_count;
    return id;
  }

  void ExpectStoreToFollowMove(uint32_t moved_count) {
    const std::string key = fmt::format("before move {}", move_count_++);
    SaveKey(0, key);
    const Contents contents = ReadContents(GetStore(0));
    RestartWithNewPorts(moved_count);
    ExpectContents(contents);
  }

  // Only `survivor_id` has the continued store, and all are stopped. The other two voters must
  // accept no write without it, because they discard their data when it returns.
  void ExpectOldDisksToWait(uint32_t survivor_id) {
    for (const uint32_t offset : {1, 2}) StartCoordinator((survivor_id + offset) % 3);
    ExpectNoAccess((survivor_id + 1) % 3);
  }

  void ExpectNoAccess(uint32_t id) {
    testing::RunLoopFor(loop_, std::chrono::seconds(3));  // Longer than a start and an election.
    EXPECT_FALSE(ReadPosition(GetStore(id)).IsOk());
  }

  uint32_t FindLeaderId() {
    uint32_t id = 0;
    EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] {
      id = (id + 1) % 3;
      return coordinators_[id].store && GetStore(id).IsLeader();
    }));
    return id;
  }

  // Returns 0 if coordinator `id` has no running etcd process.
  pid_t FindMemberProcess(uint32_t id) {
    std::ifstream children(fmt::format("/proc/self/task/{}/children", getpid()));
    for (pid_t pid = 0; children >> pid;) {
      std::string arguments;
      std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), arguments);
      if (arguments.find("--name=" + MakeMemberName(id)) != std::string::npos) return pid;
    }
    return 0;
  }

  void SignalMember(uint32_t id, int signal_number) {
    const pid_t pid = FindMemberProcess(id);
    ASSERT_GT(pid, 0);
    ASSERT_EQ(kill(pid, signal_number), 0);
  }

  // Returns 0 while the disk has no data.
  uint64_t ReadMemberId(uint32_t id) { return MemberDirectory(GetDisk(id)).ScanLog({}).member_id; }

  // Gives the disk the files that a version up to 0.3.0 leaves if it has run after version 0.4.0.
  void DowngradeMarker(uint32_t id, uint32_t epoch) {
    const proto::StoredMarker stored = MemberDirectory(GetDisk(id)).ReadStoredMarker();
    const Marker marker = MakeMarker(epoch, stored.marker());
    const auto write_file = [&](const char* name, std::string_view magic, ByteView payload) {
      Bytes bytes = CopyBytes(ViewBytes(magic));
      AppendBytes(bytes, payload);
      ASSERT_TRUE(WriteFileAtomically(GetDisk(id) / name, {bytes, ComputeDigest(bytes)}).IsOk());
    };
    write_file("etcd/marker", "codedlm marker 1", ViewBytes(std::span(&marker, 1)));
    write_file("etcd/station", "codedlm station 1", ViewBytes(stored.station_id()));
    std::filesystem::remove(GetDisk(id) / "etcd/marker.previous");
  }

  // Gives the disk the files of versions up to 0.3.0.
  void WriteLegacyMarker(uint32_t id, uint32_t epoch) {
    DowngradeMarker(id, epoch);
    std::filesystem::remove(GetDisk(id) / "state");
    std::filesystem::remove(GetDisk(id) / "etcd/station");
  }

  // Waits until all three markers have the current revision and name the station. SaveKey
  // guarantees only two markers, which need not include that of the writing coordinator.
  void WaitForAllMarkers() {
    for (uint32_t id = 0; id < 3; ++id) {
      ASSERT_TRUE(WaitForAccess(id));
      const Revision revision = CommitTransaction(GetStore(id), {});
      ASSERT_TRUE(RetryUntilSuccess([&] {
        (void)AwaitResult<Status>(
            [&](auto on_done) { GetStore(id).ProtectRevision(revision, on_done); });
        const proto::StoredMarker marker = MemberDirectory(GetDisk(id)).ReadStoredMarker();
        return GetMarkerRevision(marker.marker()) >= revision && marker.rejects_legacy_markers();
      }));
    }
  }

  // Waits until every online device has a record of the current revision.
  void WaitForDeviceRecords() {
    const Revision revision = CommitTransaction(GetStore(0), {});
    ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return HasDeviceRecord(revision); }));
  }

  // Whether every online device has a record of `revision` or a later one.
  bool HasDeviceRecord(Revision revision) {
    return std::ranges::any_of(device_records_[online_device_count_ - 1], [&](const auto& entry) {
      Marker marker = 0;
      std::memcpy(&marker, entry.second.data() + 8, sizeof(marker));
      return GetMarkerRevision(marker) >= revision;
    });
  }

  // Records the error that ends a watch of coordinator `id`'s later changes.
  void WatchForError(uint32_t id, Status& error) {
    GetStore(id).WatchChanges(CommitTransaction(GetStore(id), {}) + 1,
                              [&error](const auto& changes) { error = changes.GetStatus(); });
  }

  uint32_t move_count_ = 0;
};

}  // namespace codedlm::store
