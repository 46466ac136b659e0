// Members that return on an empty, damaged or rolled-back disk, with real etcd processes.

#include <gmock/gmock.h>

#include <fstream>

#include "base/file.h"
#include "store/etcd_client.h"
#include "store/etcd_process.h"
#include "store/member_directory.h"
#include "store/recovery_fixture.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Key;

// The hazard that the supervisor exists for: the same disks, with etcd started unconditionally.
TEST_F(RecoveryTest, UnsupervisedEtcdLosesAnAcknowledgedWriteAfterARollback) {
  SaveKeyWithoutCoordinator2();
  RestoreDisk(1);
  std::deque<EtcdProcess> processes;
  for (const uint32_t id : {1, 2}) {
    EtcdOptions& options = coordinators_[id].options;
    options.executable = *FindExecutable("etcd");
    ASSERT_TRUE(processes.emplace_back(options).StartProcess({}).IsOk());
  }
  const EtcdOptions& options = coordinators_[1].options;
  const auto client = *EtcdClient::Create(loop_, options.credentials,
                                          {{"127.0.0.1", options.coordinators[1].client_port}});
  EXPECT_THAT(ReadContents(*client), ElementsAre(Key("old")));
}

TEST_F(RecoveryTest, VotersKeepTheirDataAtNewAddresses) {
  StartCluster(3);
  for (const uint32_t moved_count : {1, 2, 3}) ExpectStoreToFollowMove(moved_count);
  ExpectVotingMember(0);
}

TEST_F(RecoveryTest, OldDisksFormNoQuorumAfterAnUnfinishedMove) {
  const uint32_t survivor_id = RollBackUnfinishedMove();
  ExpectOldDisksToWait(survivor_id);
  StartCoordinator(survivor_id);
  ExpectContents(ElementsAre(Key("old")));
}

TEST_F(RecoveryTest, UnfinishedMoveOutlastsTheLossOfTheChosenDisk) {
  WipeDisk(RollBackUnfinishedMove());
  StartAll();
  ExpectContents(ElementsAre(Key("old")));
}

TEST_F(RecoveryTest, OldDisksFormNoQuorumAfterAnUnfinishedReplacement) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(0, "old");
  StopAll();
  UnblockMarker(0);
  for (const uint32_t id : {1, 2}) {
    SaveDisk(id);
    WipeDisk(id);
  }
  StartAll();
  ASSERT_TRUE(WaitForReason(1, "copying the store"));
  StopAll();
  for (const uint32_t id : {1, 2}) RestoreDisk(id);
  ExpectOldDisksToWait(0);
  StartCoordinator(0);
  ExpectContents(ElementsAre(Key("old")));
}

TEST_F(RecoveryTest, RolledBackAndLaggingMembersWaitForTheCurrentOne) {
  SaveKeyWithoutCoordinator2();
  RestoreDisk(1);
  StartCoordinator(1);
  StartCoordinator(2);
  ASSERT_TRUE(WaitForReason(1, "waiting for a coordinator that has revision"));
  ExpectNoAccess(2);
  StartCoordinator(0);
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_THAT(ReadContents(GetStore(id)), ElementsAre(Key("new"), Key("old")));
  }
}

TEST_F(RecoveryTest, CurrentAndLaggingMembersRestartOnceTheWitnessesAnswer) {
  SaveKeyWithoutCoordinator2();
  online_device_count_ = 9;
  StartCoordinator(1);
  StartCoordinator(2);
  ASSERT_TRUE(WaitForReason(1, "or for 10 devices"));
  online_device_count_ = 10;
  EXPECT_THAT(ReadContents(GetStore(2)), ElementsAre(Key("new"), Key("old")));
  SaveKey(2, "later");
}

TEST_F(RecoveryTest, TwoWipedMembersAreNotAFirstBootAndCopyTheSurvivor) {
  SaveKeyWithoutCoordinator2();
  online_device_count_ = 0;
  for (const uint32_t id : {1, 2}) {
    WipeDisk(id);
    StartCoordinator(id);
  }
  ASSERT_TRUE(WaitForReason(1, "has no store data"));
  ExpectNoAccess(1);
  StartCoordinator(0);
  // Only the devices can tell whether the survivor is current.
  ASSERT_TRUE(WaitForReason(0, "start 10 devices"));
  ExpectNoAccess(0);
  online_device_count_ = 10;
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_THAT(ReadContents(GetStore(id)), ElementsAre(Key("new"), Key("old")));
  }
  online_device_count_ = 7;
  ExpectVotingMember(2);
}

TEST_F(RecoveryTest, CopiesOfASoleSurvivorIncludeItsLastAppliedWrite) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(0, "old");
  testing::RunLoopFor(loop_, std::chrono::seconds(1));
  // No later entry syncs this write's commit index, but the periodic database commit stores it.
  CommitTransaction(GetStore(0), {.puts = {{"last", ""}}});
  for (const uint32_t id : {1, 2}) {
    StopCoordinator(id);
    WipeDisk(id);
    StartCoordinator(id);
  }
  UnblockMarker(0);
  ASSERT_TRUE(WaitForAccess(1));
  for (uint32_t id = 0; id < 3; ++id)
    EXPECT_EQ(ReadContents(GetStore(id)), ReadContents(GetStore(0)));
}

TEST_F(RecoveryTest, WipedRolledBackDamagedAndDivergentMembersRejoinALiveCluster) {
  StartCluster(3);
  SaveKey(0, "a");
  StopCoordinator(0);
  WipeDisk(0);
  StartCoordinator(0);
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a")));

  StopCoordinator(1);
  SaveDisk(1);
  StartCoordinator(1);
  SaveKey(1, "b");
  StopCoordinator(1);
  RestoreDisk(1);
  StartCoordinator(1);
  EXPECT_THAT(ReadContents(GetStore(1)), ElementsAre(Key("a"), Key("b")));

  StopCoordinator(2);
  for (const auto& entry : std::filesystem::directory_iterator(GetDisk(2) / "etcd/member/wal")) {
    std::fstream(entry.path(), std::ios::in | std::ios::out).seekp(100) << std::string(200, 'x');
  }
  StartCoordinator(2);
  EXPECT_THAT(ReadContents(GetStore(2)), ElementsAre(Key("a"), Key("b")));

  const std::filesystem::path old_data_file = GetDisk(0) / "etcd/old";
  std::ofstream(old_data_file) << "discarded with the member's data";
  GetStore(0).ReportDivergence();
  ASSERT_TRUE(
      testing::RunLoopUntil(loop_, [&] { return !std::filesystem::exists(old_data_file); }));
  EXPECT_THAT(ReadContents(GetStore(0)), ElementsAre(Key("a"), Key("b")));
  ExpectVotingMember(0);
}

TEST_F(RecoveryTest, SecondSwapWhileTheFirstMemberIsALearner) {
  StartCluster(3);
  SaveKeyWithLaggingMarker(0, "a");
  StopCoordinator(1);
  WipeDisk(1);
  StartCoordinator(1);
  // The learner has its log long before it can be promoted.
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return MemberDirectory(GetDisk(1)).HasData(); }));
  StopCoordinator(2);
  UnblockMarker(0);
  WipeDisk(2);
  StartCoordinator(2);
  ExpectContents(ElementsAre(Key("a")));
  ExpectVotingMember(1);
}

TEST_F(RecoveryTest, CloneOfAnotherDiskRejoinsAsANewMember) { ExpectCloneToRejoin(true); }

TEST_F(RecoveryTest, CloneWithoutAnOwnerFileRejoinsAsANewMember) { ExpectCloneToRejoin(false); }

TEST_F(RecoveryTest, LaggingEmptyAndOldDisksServeNothingUntilTheLossIsAccepted) {
  SaveKeyWithoutCoordinator2();
  const auto old_records = device_records_;
  const std::filesystem::path lost_disk = directory_.GetPath() / "lost";
  std::filesystem::rename(GetDisk(0), lost_disk);
  RestoreDisk(1);
  StartCoordinator(1);
  EXPECT_EQ(GetStore(1).AcceptLoss().GetStatus().GetCode(), StatusCode::kUnavailable);
  StartCoordinator(0);
  StartCoordinator(2);
  ExpectLossReport();
  EXPECT_THAT(*GetStore(0).AcceptLoss(), HasSubstr("end at revision 2, but revision 3"));
  ExpectContents(ElementsAre(Key("old")));
  EXPECT_EQ(GetStore(0).AcceptLoss().GetStatus().GetCode(), StatusCode::kConflict);

  // Neither the lost disk nor a device's record of it brings the old history back.
  StopAll();
  device_records_ = old_records;
  WipeDisk(0);
  std::filesystem::rename(lost_disk, GetDisk(0));
  StartAll();
  ExpectContents(ElementsAre(Key("old")));
  ExpectVotingMember(0);
}

TEST_F(RecoveryTest, RunningMemberThatLagsDoesNotBecomeTheSoleSurvivor) {
  SaveKeyWithoutCoordinator2();
  const auto records = std::exchange(device_records_, {});
  StartCoordinator(2);  // Trusts its disk, as a member that was only cut off does.
  testing::RunLoopFor(loop_, std::chrono::seconds(1));
  device_records_ = records;
  for (const uint32_t id : {0, 1}) {
    WipeDisk(id);
    StartCoordinator(id);
  }
  ExpectLossReport();
  ASSERT_TRUE(GetStore(1).AcceptLoss().IsOk());
  ExpectContents(ElementsAre(Key("old")));
}

TEST_F(RecoveryTest, RestoredBackupIsReportedUntilANewerDiskReturns) {
  SaveKeyAfterBackup();
  const std::filesystem::path newer_disk = directory_.GetPath() / "newer";
  std::filesystem::rename(GetDisk(2), newer_disk);
  for (uint32_t id = 0; id < 3; ++id) RestoreDisk(id);
  StartAll();
  ExpectLossReport();
  StopCoordinator(2);
  WipeDisk(2);
  std::filesystem::rename(newer_disk, GetDisk(2));
  StartCoordinator(2);
  ExpectContents(ElementsAre(Key("new"), Key("old")));
}

TEST_F(RecoveryTest, BackupThatStartedWithoutDevicesStopsWhenOneDeviceAnswers) {
  SaveKeyAfterBackup();
  for (uint32_t id = 0; id < 3; ++id) RestoreDisk(id);
  online_device_count_ = 0;
  StartAll();
  // The revision passes the witnessed one, on another history.
  for (const std::string key : {"x", "y"}) SaveKey(0, key);
  online_device_count_ = 1;
  ExpectLossReport();
  ASSERT_TRUE(GetStore(2).AcceptLoss().IsOk());
  ExpectContents(ElementsAre(Key("old"), Key("x"), Key("y")));
}

TEST_F(RecoveryTest, AllMembersWipedStartEmptyOnceTheLossIsAccepted) {
  SaveKeyWithoutCoordinator2();
  for (uint32_t id = 0; id < 3; ++id) WipeDisk(id);
  StartAll();
  ExpectLossReport();
  ASSERT_TRUE(GetStore(1).AcceptLoss().IsOk());
  ExpectContents(ElementsAre());
  SaveKey(0, "a");
  StopAll();
  StartAll();
  ExpectContents(ElementsAre(Key("a")));
}

// Drops the frames from one peer, and those for which `accept_state` returns false. The connections
// stay open.
class FilteringTransport final : public Transport, private TransportHandler {
 public:
  using StateFilter = std::function<bool(uint32_t peer_index, const proto::MemberState&)>;

  explicit FilteringTransport(std::unique_ptr<Transport> transport, StateFilter accept_state = {})
      : transport_(std::move(transport)), accept_state_(std::move(accept_state)) {}
  void SetBlockedPeer(uint32_t peer_index) { blocked_index_ = peer_index; }
  // Repeats the last frame of `peer_index` after every frame, and hides its disconnections, so it
  // is in contact whenever any peer is.
  void KeepPeerInContact(uint32_t peer_index) { repeated_index_ = peer_index; }
  // Passes `state` to the handler at once, whatever the filter.
  void DeliverState(uint32_t peer_index, const proto::MemberState& state) {
    handler_->OnFrame(peer_index, {.header = state.SerializeAsString()});
  }

  void SetHandler(TransportHandler& handler) override {
    handler_ = &handler;
    transport_->SetHandler(*this);
  }
  void SendFrame(uint32_t peer_index, Frame frame) override {
    transport_->SendFrame(peer_index, std::move(frame));
  }
  size_t GetQueuedBytes(uint32_t peer_index) const override {
    return transport_->GetQueuedBytes(peer_index);
  }
  void CloseConnection(uint32_t peer_index) override { transport_->CloseConnection(peer_index); }

 private:
  void OnConnected(const PeerIdentity& peer) override { handler_->OnConnected(peer); }
  void OnFrame(uint32_t peer_index, Frame frame) override {
    proto::MemberState state;
    if (accept_state_ && state.ParseFromString(frame.header) && !accept_state_(peer_index, state))
      return;
    if (peer_index == repeated_index_) repeated_frame_ = frame;
    if (peer_index != blocked_index_) handler_->OnFrame(peer_index, std::move(frame));
    if (repeated_index_ && repeated_frame_) handler_->OnFrame(*repeated_index_, *repeated_frame_);
  }
  void OnDisconnected(uint32_t peer_index) override {
    if (peer_index != repeated_index_) handler_->OnDisconnected(peer_index);
  }

  std::unique_ptr<Transport> transport_;
  StateFilter accept_state_;
  TransportHandler* handler_ = nullptr;
  std::optional<uint32_t> blocked_index_;
  std::optional<uint32_t> repeated_index_;
  std::optional<Frame> repeated_frame_;
};

// The member of voter 2 runs without a coordinator, as it does while that one is paused.
TEST_F(RecoveryTest, RolledBackMemberElectsNoLaggingOneWhileTheCurrentOneStalls) {
  SaveKeyWithoutCoordinator2();
  RestoreDisk(1);
  StartCoordinator(1);
  StartCoordinator(0);
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return FindMemberProcess(0) != 0; }));
  SignalMember(0, SIGSTOP);
  ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return FindMemberProcess(1) != 0; }));
  EtcdOptions options = coordinators_[2].options;
  options.executable = *FindExecutable("etcd");
  EtcdProcess process(options);
  ASSERT_TRUE(process.StartProcess({}).IsOk());
  // Both members run, and the rolled-back one refuses the other's certificate.
  const auto client = ConnectMember(2);
  ASSERT_TRUE(RetryUntilSuccess([&] { return !process.MakeMemberReader()().empty(); }));
  testing::RunLoopFor(loop_, std::chrono::seconds(3));  // Longer than an election.
  EXPECT_FALSE(ReadPosition(*client).IsOk());
  SignalMember(0, SIGCONT);
  EXPECT_THAT(ReadContents(GetStore(1)), ElementsAre(Key("new"), Key("old")));
  EXPECT_THAT(ReadContents(*client), ElementsAre(Key("new"), Key("old")));
}

TEST_F(RecoveryTest, NonVoterContinuesItsWatchWhileAnyVoterIsSilent) {
  ConfigureCluster(4);
  FilteringTransport* filter = nullptr;
  coordinators_[3].wrap_transport = [&](std::unique_ptr<Transport> transport) {
    auto wrapper = std::make_unique<FilteringTransport>(std::move(transport));
    filter = wrapper.get();
    return wrapper;
  };
  StartAll();
  WaitForAllMarkers();
  StartCoordinator(3);
  const Revision first_revision = CommitTransaction(GetStore(3), {}) + 1;
  Revision next_revision = first_revision;
  KeyValueStore::Callback<std::vector<KeyChange>> on_changes;
  on_changes = [&](const Result<std::vector<KeyChange>>& changes) {
    // A watch on a paused member reports no error, unless it is still being opened.
    if (changes.GetStatus().GetCode() == StatusCode::kUnavailable)
      return GetStore(3).WatchChanges(next_revision, on_changes);
    ASSERT_TRUE(changes.IsOk()) << changes.GetStatus().GetMessage();
    for (const KeyChange& change : *changes) EXPECT_EQ(change.revision, next_revision++);
  };
  GetStore(3).WatchChanges(first_revision, on_changes);
  const auto write_and_await_change = [&] {
    const Revision revision = CommitTransaction(GetStore(3), {.puts = {{"a", "a"}}});
    return testing::RunLoopUntil(loop_, [&] { return next_revision > revision; });
  };
  EXPECT_TRUE(write_and_await_change());
  for (uint32_t id = 0; id < 3; ++id) {
    filter->SetBlockedPeer(id);
    SignalMember(id, SIGSTOP);
    EXPECT_TRUE(write_and_await_change()) << "voter " << id;
    SignalMember(id, SIGCONT);
  }
  StopCoordinator(3);
}

TEST_F(RecoveryTest, NonVoterSkipsAVoterWhoseMemberIsUnresponsive) {
  ConfigureCluster(4);
  StartAll();
  WaitForAllMarkers();
  std::map<uint32_t, proto::MemberState> states;
  coordinators_[3].wrap_transport = [&](std::unique_ptr<Transport> transport) {
    return std::make_unique<FilteringTransport>(std::move(transport),
                                                [&](uint32_t id, const proto::MemberState& state) {
                                                  states[id] = state;
                                                  return id != 0;
                                                });
  };
  SignalMember(1, SIGSTOP);
  // An election can fail a read. A failure selects another voter, so each attempt needs a restart.
  bool has_read = false;
  for (int attempt = 0; attempt < 5 && !has_read; ++attempt) {
    ASSERT_TRUE(WaitForAccess(2));
    states.clear();
    StartCoordinator(3);
    EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] {
      return states.contains(1) && states[1].voting_member_id() == 0 && IsServing(states[2]) &&
             states[2].voting_member_id() != 0;
    }));
    has_read = ReadPosition(GetStore(3)).IsOk();
    StopCoordinator(3);
  }
  EXPECT_TRUE(has_read);
}

TEST_F(RecoveryTest, NonVoterMovesItsWatchFromAPausedMemberOfAVoterInContact) {
  ConfigureCluster(4);
  StartAll();
  WaitForAllMarkers();
  bool is_paused = false;
  std::map<uint32_t, proto::MemberState> states;
  // States of voter 0 that arrived while only the members of voters 1 and 2 had a leader.
  int leaderless_state_count = 0;
  const auto accept_state = [&](uint32_t id, const proto::MemberState& state) {
    states[id] = state;
    if (id == 0 && state.voting_member_id() == 0 && states[1].voting_member_id() != 0 &&
        states[2].voting_member_id() != 0) {
      ++leaderless_state_count;
    }
    return id == 0 || is_paused;  // The watch can start only on voter 0.
  };
  coordinators_[3].wrap_transport = [&](std::unique_ptr<Transport> transport) {
    auto filter = std::make_unique<FilteringTransport>(std::move(transport), accept_state);
    filter->KeepPeerInContact(0);  // Otherwise a stall of the loop could move the watch.
    return filter;
  };
  StartCoordinator(3);
  Revision revision = CommitTransaction(GetStore(3), {.puts = {{"a", "a"}}});
  Revision next_revision = revision;
  KeyValueStore::Callback<std::vector<KeyChange>> on_changes;
  on_changes = [&](const Result<std::vector<KeyChange>>& changes) {
    if (changes.IsOk()) {
      next_revision = changes->back().revision + 1;
    } else if (!is_paused) {
      GetStore(3).WatchChanges(next_revision, on_changes);
    }
  };
  GetStore(3).WatchChanges(next_revision, on_changes);
  EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] { return next_revision > revision; }));

  SignalMember(0, SIGSTOP);
  is_paused = true;
  leaderless_state_count = 0;
  EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] { return leaderless_state_count > 0; }));
  revision = CommitTransaction(GetStore(2), {.puts = {{"b", "b"}}});
  EXPECT_TRUE(testing::RunLoopUntil(loop_, [&] { return next_revision > revision; }));
  StopCoordinator(3);
}

TEST_F(RecoveryTest, LaggingVoterRestartsAfterALearnerHasRestarted) {
  ConfigureCluster(3);
  // No leader receives is_learner, so none promotes the learner. The filters outlive this scope.
  const auto blocks_promotion = std::make_shared<bool>(false);
  const auto has_learner = std::make_shared<bool>(false);
  for (const uint32_t id : {0, 1}) {
    coordinators_[id].wrap_transport = [=](std::unique_ptr<Transport> transport) {
      return std::make_unique<FilteringTransport>(
          std::move(transport), [=](uint32_t, const proto::MemberState& state) {
            const bool is_dropped = *blocks_promotion && state.is_learner();
            *has_learner |= is_dropped;
            return !is_dropped;
          });
    };
  }
  StartAll();
  SaveKeyWithLaggingMarker(1, "a");
  WaitForDeviceRecords();
  StopCoordinator(2);
  WipeDisk(2);
  *blocks_promotion = true;
  StartCoordinator(2);
  ASSERT_TRUE(RetryUntilSuccess([&] { return *has_learner; }));
  StopCoordinator(1);
  const pid_t killed_pid = FindMemberProcess(2);
  SignalMember(2, SIGKILL);
  ASSERT_TRUE(RetryUntilSuccess([&] {
    const pid_t pid = FindMemberProcess(2);
    return pid != 0 && pid != killed_pid;
  }));
  *blocks_promotion = false;
  UnblockMarker(1);
  StartCoordinator(1);
  ASSERT_TRUE(WaitForAccess(1));
  ExpectContents(ElementsAre(Key("a")));
  ExpectVotingMember(2);
}

TEST_F(RecoveryTest, NewVoterWritesNoMarkerOfAnEarlierEpochWhileTheSurvivorIsSilent) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
  StopAll();
  // The first learner receives no state of the survivor. The filters outlive this scope.
  struct LearnerStatus {
    uint32_t id = 0;  // 0 until there is a learner.
    int state_count = 0;
    bool is_serving = false;
    bool is_survivor_blocked = true;
  };
  const auto learner = std::make_shared<LearnerStatus>();
  for (uint32_t id = 0; id < 3; ++id) {
    if (id != 0) WipeDisk(id);
    coordinators_[id].wrap_transport = [=](std::unique_ptr<Transport> transport) {
      return std::make_unique<FilteringTransport>(
          std::move(transport), [=](uint32_t sender_id, const proto::MemberState& state) {
            if (learner->id == 0 && state.is_learner()) learner->id = sender_id;
            if (sender_id != 0 && sender_id == learner->id) learner->is_serving |= IsServing(state);
            // The promotion waits until the learner's contact has timed out.
            if (id == 0 && state.is_learner() && ++learner->state_count < 10) return false;
            return sender_id != 0 || id != learner->id || !learner->is_survivor_blocked;
          });
    };
  }
  StartAll();
  ASSERT_TRUE(RetryUntilSuccess([&] { return learner->is_serving; }));
  testing::RunLoopFor(loop_, std::chrono::seconds(2));  // Longer than a marker's update.
  learner->is_survivor_blocked = false;
  Marker marker = 0;
  ASSERT_TRUE(RetryUntilSuccess([&] {
    return (marker = MemberDirectory(GetDisk(learner->id)).ReadStoredMarker().marker()) > 0;
  }));
  EXPECT_GT(GetMarkerEpoch(marker), 0);
}

class LateWaiterTest : public RecoveryTest {
 protected:
  // Coordinator `id` commits a write, and is isolated while voters 1 and 2 continue without
  // it. It protects the write again directly after their states, as for a repeated submission.
  void ExpectLostWriteToStayUnconfirmed(uint32_t id) {
    ConfigureCluster(4);
    for (uint32_t receiver_id = 0; receiver_id < 4; ++receiver_id) {
      coordinators_[receiver_id].wrap_transport = [=, this](std::unique_ptr<Transport> transport) {
        auto filter = std::make_unique<FilteringTransport>(
            std::move(transport), [=, this](uint32_t sender_id, const proto::MemberState& state) {
              if (receiver_id == id) states_[sender_id] = state;
              return isolated_coordinator_id_ != sender_id &&
                     isolated_coordinator_id_ != receiver_id;
            });
        if (receiver_id == id) filter_ = filter.get();
        return filter;
      };
      StartCoordinator(receiver_id);
    }
    ASSERT_NO_FATAL_FAILURE(WaitForAllMarkers());
    for (const uint32_t voter_id : {1, 2}) StopCoordinator(voter_id);
    SaveDisk(1);
    StartCoordinator(1);
    ASSERT_NO_FATAL_FAILURE(SaveKey(id, "lost"));
    const Revision revision = CommitTransaction(GetStore(id), {});
    ASSERT_NO_FATAL_FAILURE(SignalMember(0, SIGSTOP));
    isolated_coordinator_id_ = id;
    StopCoordinator(id == 0 ? 3 : 0);
    StopCoordinator(1);
    RestoreDisk(1);
    // Voters 1 and 2 read the devices as they were before the record of the write arrived.
    device_records_.clear();
    for (const uint32_t voter_id : {1, 2}) StartCoordinator(voter_id);
    ASSERT_NO_FATAL_FAILURE(SaveKey(1, "new"));
    ASSERT_TRUE(testing::RunLoopUntil(
        loop_, [&] { return std::min(states_[1].marker(), states_[2].marker()) >= revision; }));

    GetStore(id).WatchChanges(revision + 1, [](const auto&) {});
    for (const uint32_t voter_id : {1, 2}) {
      // The echo that follows as soon as the links work in both directions.
      states_[voter_id].set_confirmed_markers(static_cast<int>(id), revision);
      filter_->DeliverState(voter_id, states_[voter_id]);
    }
    const auto status = AwaitResult<Status>([&](auto on_done) {
      GetStore(id).ProtectRevision(revision, on_done);
      filter_->DeliverState(1, states_[1]);
    });
    EXPECT_EQ(status.GetCode(), StatusCode::kUnavailable);
    StopCoordinator(id);
  }

 private:
  FilteringTransport* filter_ = nullptr;
  std::map<uint32_t, proto::MemberState> states_;  // The latest, by coordinator id.
};

TEST_F(LateWaiterTest, ForkedVoterConfirmsNoLostWrite) { ExpectLostWriteToStayUnconfirmed(0); }

TEST_F(LateWaiterTest, NonVoterConfirmsNoLostWrite) { ExpectLostWriteToStayUnconfirmed(3); }

}  // namespace
}  // namespace codedlm::store
