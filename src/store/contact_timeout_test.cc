// A peer's contact times out at each reading of the clock in turn. One real etcd member answers.

#include "store/member_admitter.h"
#include "store/recovery_fixture.h"
#include "store/revision_check.h"

namespace codedlm::store {
namespace {

using std::chrono::milliseconds;

// More than any of the callbacks under test needs.
constexpr uint32_t kMaxClockReadCount = 8;

// Runs no task. Its time changes only by AdvanceTime and ScheduleJump.
class JumpingClockLoop final : public EventLoop {
 public:
  void AdvanceTime(Duration duration) { time_ += duration; }
  // Advances the time by `duration` after `read_count` more calls of GetTime.
  void ScheduleJump(uint32_t read_count, Duration duration) {
    read_count_ = 0;
    jump_index_ = read_count;
    jump_duration_ = duration;
  }
  uint32_t GetReadCount() const { return read_count_; }

  TimePoint GetTime() const override {
    if (read_count_++ == jump_index_) time_ += jump_duration_;
    return time_;
  }
  std::chrono::system_clock::time_point GetCalendarTime() const override { return {}; }
  void PostTask(Task /*task*/) override {}
  void ScheduleTask(Duration /*delay*/, Task /*task*/) override {}
  void RunInBackground(Task /*work*/, Task /*on_done*/) override {}

 private:
  mutable TimePoint time_{std::chrono::hours(1)};
  mutable uint32_t read_count_ = 0;
  uint32_t jump_index_ = 0;
  Duration jump_duration_{};
};

class ContactTimeoutTest : public RecoveryTest {
 protected:
  void SetUp() override {
    StartCluster(1);
    options_ = coordinators_[0].options;
    options_.coordinators.resize(3, {"127.0.0.1", 0, network_.ReserveEndpoint().port});
    for (uint32_t id = 0; id < 3; ++id) clients_.push_back(ConnectMember(0));
    peer_state_.set_has_data(true);
    peer_state_.set_is_running(true);
    peer_state_.set_is_trusted(true);
    peer_state_.set_marker(1);
    exchange_.GetOwnState() = peer_state_;
    exchange_.GetOwnState().set_is_leader(true);
  }

  // Voter 1 has the earlier message, so that only its contact ends at a jump of 200 ms.
  void DeliverStates(uint64_t join_token) {
    clock_.ScheduleJump(0, {});
    proto::MemberState state = peer_state_;
    state.set_join_token(join_token);
    transport_.DeliverState(1, state);
    clock_.AdvanceTime(milliseconds(300));
    transport_.DeliverState(2, peer_state_);
  }

  // Runs the callback of a pending call, in which voter 1 times out after `read_count` readings.
  void RunCallbackWithTimeout(uint32_t read_count) {
    clock_.ScheduleJump(read_count, milliseconds(200));
    ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return clock_.GetReadCount() > 0; }));
  }

  std::vector<EtcdMember> ListMembers() {
    std::vector<EtcdMember> members;
    EXPECT_TRUE(RetryUntilSuccess([&] {
      const auto result = AwaitResult<Result<std::vector<EtcdMember>>>(
          [&](auto on_done) { clients_[0]->ListMembers(on_done); });
      if (result.IsOk()) members = *result;
      return result.IsOk();
    }));
    return members;
  }

  EtcdOptions options_;
  JumpingClockLoop clock_;
  ScriptedTransport transport_;
  MemberExchange exchange_{clock_, transport_, 0, 3, [] {}};
  std::vector<std::unique_ptr<EtcdClient>> clients_;
  proto::MemberState peer_state_;
};

TEST_F(ContactTimeoutTest, RevisionCheckVerifiesTheMember) {
  for (uint32_t read_count = 0; read_count < kMaxClockReadCount; ++read_count) {
    DeliverStates(/*join_token=*/0);
    RevisionCheck check(
        {options_, clock_, clients_, exchange_}, [] {}, [](Marker) { ADD_FAILURE() << "a loss"; });
    check.CheckRevision();
    clock_.ScheduleJump(read_count, milliseconds(200));
    ASSERT_TRUE(RetryUntilSuccess([&] {
      if (clock_.GetReadCount() > 0) check.CheckRevision();
      return check.IsVerified();
    }));
  }
}

TEST_F(ContactTimeoutTest, AdmitterAddsALearner) {
  for (uint32_t read_count = 0; read_count < kMaxClockReadCount; ++read_count) {
    const uint64_t join_token = read_count + 1;
    options_.coordinators[1].peer_port = network_.ReserveEndpoint().port;
    MemberAdmitter admitter({options_, clock_, clients_, exchange_}, [] {});
    DeliverStates(join_token);
    admitter.AdmitMembers();
    RunCallbackWithTimeout(read_count);
    ASSERT_TRUE(RetryUntilSuccess([&] {
      DeliverStates(join_token);
      admitter.AdmitMembers();
      return exchange_.GetOwnState().admission().join_token() == join_token;
    }));
    ASSERT_TRUE(RetryUntilSuccess([&] {
      const std::vector<EtcdMember> members = ListMembers();
      const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
      if (learner == members.end()) return true;
      (void)AwaitResult<Status>(
          [&](auto on_done) { clients_[0]->RemoveMember(learner->id, on_done); });
      return false;
    }));
  }
}

TEST_F(ContactTimeoutTest, VoterThatKeepsAskingToJoinDoesNotBlockTheOther) {
  constexpr uint64_t kHealthyToken = 1;
  options_.coordinators[1].peer_port = network_.ReserveEndpoint().port;
  MemberAdmitter admitter({options_, clock_, clients_, exchange_}, [] {});
  const proto::MemberState& own_state = exchange_.GetOwnState();
  proto::MemberState failing_state;
  failing_state.set_join_token(kHealthyToken + 1);
  proto::MemberState healthy_state;
  healthy_state.set_join_token(kHealthyToken);
  ASSERT_TRUE(RetryUntilSuccess([&] {
    // Voter 1 cannot write its copy, and asks again after each admission.
    if (own_state.admission().join_token() == failing_state.join_token())
      failing_state.set_join_token(failing_state.join_token() + 1);
    transport_.DeliverState(1, failing_state);
    transport_.DeliverState(2, healthy_state);
    admitter.AdmitMembers();
    return own_state.admission().join_token() == kHealthyToken ||
           failing_state.join_token() > kHealthyToken + 2;
  }));
  EXPECT_EQ(own_state.admission().join_token(), kHealthyToken);
}

TEST_F(ContactTimeoutTest, AdmitterKeepsAVoterWhileTheThirdMemberIsUnreachable) {
  std::swap(options_.coordinators[0], options_.coordinators[1]);  // The member is now voter 1's.
  clients_[2] = *EtcdClient::Create(loop_, options_.credentials, {network_.ReserveEndpoint()});
  for (uint32_t read_count = 0; read_count < kMaxClockReadCount; ++read_count) {
    MemberAdmitter admitter({options_, clock_, clients_, exchange_}, [] {});
    DeliverStates(/*join_token=*/1);
    admitter.AdmitMembers();
    RunCallbackWithTimeout(read_count);
    EXPECT_EQ(ListMembers().size(), 1);
  }
}

}  // namespace
}  // namespace codedlm::store
