#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::Each;
using ::testing::HasSubstr;

class DemotionTest : public RequestLogTest {
 protected:
  // Starts an answer for each coordinator, with a stream on that coordinator.
  void StartAnswers() {
    for (uint32_t id = 0; id < replicas_.size(); ++id) {
      specs_.push_back(MakeSpec(6000));
      request_ids_.push_back(SubmitRequest(id, specs_.back()));
      OpenStream(id, request_ids_.back());
    }
    RunFor(2);
    ASSERT_THAT(CountJobs(), Each(1));
  }

  CoordinatorReport GetReport(uint32_t id) {
    return GetLog((id + 1) % replicas_.size()).GetStationStatus().coordinators[id];
  }

  // Runs for `tick_count` heartbeats, in which each coordinator has one interactive round open at a
  // time, of the given latency. A latency of 0 stands for an idle coordinator.
  void RunRounds(const std::vector<int>& latencies_ms, int tick_count) {
    for (int tick = 0; tick < tick_count; ++tick) {
      for (uint32_t id = 0; id < replicas_.size(); ++id) {
        if (latencies_ms[id] == 0) continue;
        RoundTotals& totals = GetGenerator(id).status.round_totals;
        totals.interactive.open_time = totals.busy_time += std::chrono::milliseconds(100);
        totals.interactive.accepted_count += 100 / latencies_ms[id];
        totals.accepted_bytes = 1000 * totals.interactive.accepted_count;
      }
      RunFor(0.1);
    }
  }

  // Stops the control loops of `ids` for `stall_seconds`, and then runs them for `run_seconds`.
  void StallLoops(const std::vector<uint32_t>& ids, double stall_seconds, double run_seconds) {
    for (const uint32_t id : ids) loops_[id].PauseTasks();
    RunFor(stall_seconds);
    for (const uint32_t id : ids) loops_[id].ResumeTasks();
    RunFor(run_seconds);
  }

  std::vector<RequestSpec> specs_;
  std::vector<std::string> request_ids_;
};

// One of the three is the assigner, and one is the leader.
class DemotionOfEachCoordinatorTest : public DemotionTest,
                                      public ::testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Ids, DemotionOfEachCoordinatorTest, ::testing::Values(0, 1, 2));

TEST_P(DemotionOfEachCoordinatorTest, CoordinatorWithAPausedMemberLosesItsStreamsAndAnswers) {
  const uint32_t id = GetParam();
  StartStation();
  StartAnswers();
  store_->SetMemberPaused(id, true);
  RunFor(2.7);
  EXPECT_THAT(streams_[id].status.GetMessage(), HasSubstr("demoted"));
  EXPECT_THAT(GetReport(id).reason, HasSubstr("demoted, because its replica"));
  EXPECT_EQ(GetReport(id).owned_request_count, 0);
  const PendingReply reply = StartSubmission(id, MakeSpec(1));
  RunFor(0.01);
  ASSERT_TRUE(reply->has_value());
  EXPECT_EQ((*reply)->GetStatus().GetCode(), StatusCode::kUnavailable);

  store_->SetMemberPaused(id, false);
  RunFor(2);
  EXPECT_EQ(GetReport(id).state, CoordinatorState::kImpaired);
  EXPECT_EQ(GetLog(id).GetStationStatus().stream_error, "");
  EXPECT_TRUE(GetRequest(id, request_ids_[id]).IsOk());
  RunFor(6);
  EXPECT_THAT(CountJobs(), Each(1));
  ExpectFullAnswer(OpenStream(id, request_ids_[id]), specs_[id]);
  for (const uint32_t other_id : {(id + 1) % 3, (id + 2) % 3})
    ExpectFullAnswer(streams_[other_id], specs_[other_id]);
}

TEST_P(DemotionOfEachCoordinatorTest, SlowRoundsCostAnswersSlicesStandbysAndLeadership) {
  const uint32_t id = GetParam();
  StartStation();
  StartAnswers();
  std::vector<int> latencies_ms(3, 5);
  RunRounds(latencies_ms, 30);
  latencies_ms[id] = 50;
  RunRounds(latencies_ms, 17);
  EXPECT_THAT(GetReport(id).reason, HasSubstr("demoted, because its rounds"));
  EXPECT_EQ(CountJobs()[id], 0);
  EXPECT_TRUE(GetGenerator(id).lag.is_demoted);
  EXPECT_NE(store_->GetLeader(), id);
  for (uint32_t owner_id = 0; owner_id < 3; ++owner_id) {
    for (const auto& [request_id, standby_id] : GetGenerator(owner_id).standbys)
      EXPECT_NE(standby_id, id);
  }
  ExpectFullAnswer(streams_[id], specs_[id]);
  EXPECT_FALSE(GetGenerator(id).lag.is_demoted);
}

TEST_P(DemotionOfEachCoordinatorTest, SinglePartitionIsNoRelapse) {
  const uint32_t id = GetParam();
  StartStation();
  StartAnswers();
  // The store is lost first, and the heartbeats follow.
  store_->SetMemberPaused(id, true);
  RunFor(3);
  for (const uint32_t peer_id : {(id + 1) % 3, (id + 2) % 3}) network_.BlockLink(id, peer_id);
  RunFor(8);
  network_.HealPartitions();
  RunFor(2);
  store_->SetMemberPaused(id, false);
  RunFor(5);
  EXPECT_EQ(GetReport(id).state, CoordinatorState::kReady);
}

// With TCP's retransmission delays, the two connections of a flapping link are silent for different
// times. Coordinator 0 is the assigner, and counts a majority while only coordinator 2 is overdue.
TEST_F(DemotionTest, KnownIssueFlappingAssignerMovesTheAnswerOfAHealthyOwner) {
  StartStation();
  StartAnswers();
  const std::string id = GetGenerator(2).jobs.begin()->first;
  // etcd commits a transaction once the link returns, but SimulatedStore would drop it.
  GetStore(0).holds_commits = true;
  network_.PartitionNodes(0, 2);
  RunFor(0.2);
  network_.PartitionNodes(0, 1);
  RunFor(0.95);
  network_.HealPartitions();
  ASSERT_TRUE(RunUntil([&] { return GetStore(0).GetWaitReason().empty(); }));
  ASSERT_TRUE(GetGenerator(2).jobs.contains(id));
  GetStore(0).holds_commits = false;
  GetStore(0).RunHeldCalls();
  RunFor(0.2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(GetGenerator(2).jobs.contains(id)), "jobs.contains");
}

TEST_F(DemotionTest, PausedLeaderTransfersItsRoleOnlyIfAFollowerLacksTheStore) {
  StartStation();
  const uint32_t leader_id = *store_->GetLeader();
  const uint32_t follower_id = (leader_id + 1) % 3;
  GetGenerator(leader_id).status.pause_reason = "too few devices are ready";
  RunFor(10);
  EXPECT_EQ(store_->GetLeader(), leader_id);
  network_.BlockLink(leader_id, follower_id);
  RunFor(15);
  EXPECT_EQ(store_->GetLeader(), (leader_id + 2) % 3);
  EXPECT_EQ(GetReport(follower_id).state, CoordinatorState::kReady);
}

// The parameter is the period, in milliseconds, of which the control loop runs for 6%.
class StarvationDemotionTest : public DemotionTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Periods, StarvationDemotionTest, ::testing::Values(100, 300, 1000));

TEST_P(StarvationDemotionTest, StarvedCoordinatorClosesItsStreamsUntilItRunsAgain) {
  const double period_seconds = GetParam() / 1000.0;
  StartStation();
  StartAnswers();
  for (int time_ms = 0; time_ms < std::max(1200, 2 * GetParam()); time_ms += GetParam())
    StallLoops({1}, 0.94 * period_seconds, 0.06 * period_seconds);
  EXPECT_THAT(streams_[1].status.GetMessage(), HasSubstr("demoted, because it has recently run"));
  RunFor(0.7);
  EXPECT_TRUE(GetGenerator(1).lag.is_demoted);
  ExpectFullAnswer(OpenStream(1, request_ids_[1]), specs_[1]);
  for (const uint32_t id : {0, 2}) ExpectFullAnswer(streams_[id], specs_[id]);
}

TEST_P(StarvationDemotionTest, StarvationOfAllCoordinatorsClosesNoStream) {
  const double period_seconds = GetParam() / 1000.0;
  StartStation();
  StartAnswers();
  for (int time_ms = 0; time_ms < 5000; time_ms += GetParam())
    StallLoops({0, 1, 2}, 0.94 * period_seconds, 0.06 * period_seconds);
  for (uint32_t id = 0; id < 3; ++id) ExpectFullAnswer(streams_[id], specs_[id]);
}

TEST_F(DemotionTest, SinglePausesWithShortStallsAfterThemCloseNoStream) {
  StartStation();
  StartAnswers();
  for (const double pause_seconds : {1.0, 5.0, 2.0}) {
    StallLoops({1}, pause_seconds, 0.02);
    for (int count = 0; count < 4; ++count) StallLoops({1}, 0.08, 0.02);
    RunFor(3);
  }
  ExpectFullAnswer(streams_[1], specs_[1]);
}

TEST_F(DemotionTest, SecondDemotionTakesEffectOnlyOnceTheFirstCoordinatorHasRecovered) {
  StartStation();
  StartAnswers();
  const uint32_t leader_id = *store_->GetLeader();
  const uint32_t first_id = (leader_id + 1) % 3;
  const uint32_t second_id = (leader_id + 2) % 3;
  std::vector<int> latencies_ms(3, 5);
  RunRounds(latencies_ms, 30);
  latencies_ms[first_id] = 50;
  RunRounds(latencies_ms, 17);
  latencies_ms[second_id] = 100;
  RunRounds(latencies_ms, 100);
  EXPECT_TRUE(GetGenerator(first_id).lag.is_demoted);
  EXPECT_FALSE(GetGenerator(second_id).lag.is_demoted);
  EXPECT_EQ(GetReport(second_id).state, CoordinatorState::kReady);
  EXPECT_GT(CountJobs()[second_id], 0);

  latencies_ms[first_id] = 5;
  RunRounds(latencies_ms, 50);
  EXPECT_FALSE(GetGenerator(first_id).lag.is_demoted);
  EXPECT_TRUE(GetGenerator(second_id).lag.is_demoted);
  EXPECT_EQ(CountJobs()[second_id], 0);
}

TEST_P(DemotionOfEachCoordinatorTest, AnswersOfTwoCoordinatorsThatLagTogetherMoveOnlyToStandbys) {
  StartStation();
  StartAnswers();
  RunRounds({5, 5, 5}, 30);
  std::map<std::string, std::optional<uint32_t>> standbys;
  for (uint32_t id = 0; id < 3; ++id)
    standbys.insert(GetGenerator(id).standbys.begin(), GetGenerator(id).standbys.end());
  std::vector<int> latencies_ms(3, 50);
  latencies_ms[GetParam()] = 5;
  RunRounds(latencies_ms, 50);
  EXPECT_EQ(std::ranges::count(CountJobs(), 0), 1);
  EXPECT_EQ(CountStarts(), 4);
  EXPECT_EQ(store_->GetLeader(), GetParam());
  for (uint32_t id = 0; id < 3; ++id) {
    for (const std::string& request_id : std::span(GetGenerator(id).started_ids).subspan(1))
      EXPECT_EQ(standbys.at(request_id), id);
  }
}

TEST_F(DemotionTest, LongHoldTimeEndsWhenASecondCoordinatorLags) {
  StartStation();
  StartAnswers();
  RunRounds({5, 5, 5}, 30);
  for (const int hold_tick_count : {50, 110, 50}) {
    RunRounds({5, 5, 50}, 20);
    RunRounds({5, 5, 5}, hold_tick_count);
  }
  ASSERT_TRUE(GetGenerator(2).lag.is_demoted);
  RunRounds({5, 50, 5}, 20);
  EXPECT_EQ(CountJobs()[1], 0);
  EXPECT_EQ(GetReport(2).state, CoordinatorState::kReady);
}

TEST_F(DemotionTest, OwnerThatHasJustTakenOverADeadOnesAnswersIsNotDemoted) {
  StartStation();
  StartAnswers();
  RunRounds({5, 5, 5}, 30);
  KillReplica((*store_->GetLeader() + 1) % 3);
  const uint32_t id = (*store_->GetLeader() + 2) % 3;
  std::vector<int> latencies_ms(3);
  latencies_ms[*store_->GetLeader()] = 5;
  latencies_ms[id] = 25;
  RunRounds(latencies_ms, 45);
  EXPECT_FALSE(GetGenerator(id).lag.is_demoted);
  RunRounds(latencies_ms, 10);
  EXPECT_TRUE(GetGenerator(id).lag.is_demoted);
}

TEST_P(DemotionOfEachCoordinatorTest, LaggingReplicaOfAPausedStationClosesItsStreams) {
  StartStation();
  StartAnswers();
  SetPauseReason("too few devices are ready");
  RunFor(2);
  store_->SetMemberPaused(GetParam(), true);
  RunFor(2.7);
  EXPECT_THAT(streams_[GetParam()].status.GetMessage(), HasSubstr("its replica"));
  EXPECT_TRUE(streams_[(GetParam() + 1) % 3].status.IsOk());
}

TEST_F(DemotionTest, StalledWatchClosesTheStreamsAfterThreeSeconds) {
  StartStation();
  StartAnswers();
  GetStore(2).holds_changes = true;
  RunFor(2.9);
  EXPECT_TRUE(streams_[2].status.IsOk());
  RunFor(0.5);
  EXPECT_THAT(streams_[2].status.GetMessage(), HasSubstr("its replica"));
}

TEST_F(DemotionTest, GeneratorLearnsOnlyOfCommittedBlocks) {
  StartStation();
  const std::string id = SubmitRequest(0, MakeSpec(6000));
  OpenStream(1, id);
  RunFor(2);
  GetStore(0).holds_commits = true;
  RunFor(1.5);
  const size_t committed_count = 3 + streams_[0].tokens.size();
  ASSERT_GT(GetGenerator(0).jobs.at(id).tokens.size(), committed_count + 64);
  EXPECT_EQ(GetGenerator(0).lag.committed_block_indexes.at(id), (committed_count - 1) / 64);
}

// The parameter shifts the end of the outage against the survivor's reads.
class StoreOutageDemotionTest : public DemotionTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Offsets, StoreOutageDemotionTest, ::testing::Range(0, 5));

TEST_P(StoreOutageDemotionTest, PeerThatEndsAnOutageDoesNotDemoteTheSurvivor) {
  StartStation();
  StartAnswers();
  KillReplica(1);
  KillReplica(2);
  RunFor(6 + 0.1 * GetParam());
  StartReplica(1);
  for (int tick = 0; tick < 50; ++tick) {
    RunFor(0.1);
    ASSERT_FALSE(GetGenerator(0).lag.is_demoted) << tick;
  }
}

TEST_F(DemotionTest, SlowdownOfAllCoordinatorsDemotesNone) {
  StartStation();
  StartAnswers();
  RunRounds({2, 2, 2}, 30);
  // Coordinator 2 becomes idle just before, so its last measurement is a fast one.
  RunRounds({100, 100, 0}, 30);
  RunRounds({100, 2, 2}, 5);
  RunRounds({2, 2, 2}, 20);
  EXPECT_EQ(CountStarts(), 3);
}

TEST_F(DemotionTest, OutageOfTheStoreDemotesNobodyAndClosesNoStream) {
  StartStation();
  StartAnswers();
  for (uint32_t id = 0; id < 3; ++id) store_->SetMemberPaused(id, true);
  RunFor(2.2);
  for (uint32_t id = 0; id < 3; ++id) store_->SetMemberPaused(id, false);
  for (uint32_t id = 0; id < 3; ++id) ExpectFullAnswer(streams_[id], specs_[id]);
}

TEST_F(DemotionTest, SecondOfTwoCoordinatorsIsReinstatedWhenTheFirstPauses) {
  StartStation(2);
  StartAnswers();
  RunRounds({5, 50}, 30);
  ASSERT_TRUE(GetGenerator(1).lag.is_demoted);
  GetGenerator(0).status.pause_reason = "no device is ready";
  RunFor(0.4);
  EXPECT_EQ(GetReport(1).state, CoordinatorState::kReady);
  for (uint32_t id = 0; id < 2; ++id) ExpectFullAnswer(streams_[id], specs_[id]);
}

}  // namespace
}  // namespace codedlm::coordinator
