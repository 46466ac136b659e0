// Moves of running answers, through whole request logs in virtual time. The gaps and completion
// times depend on the protocol only.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::AllOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::Le;

class OwnerBalancerTest : public RequestLogTest {
 protected:
  void StartAnswers(size_t request_count, uint32_t token_count, uint32_t reader_id = 1) {
    spec_ = MakeSpec(token_count);
    std::vector<PendingReply> replies(request_count);
    for (PendingReply& reply : replies) reply = StartSubmission(reader_id, spec_);
    for (const PendingReply& reply : replies) OpenStream(reader_id, (*AwaitReply(reply))->id);
    RunFor(0.5);
  }

  void SetRowTime(Duration row_time) {
    for (uint32_t id = 0; id < replicas_.size(); ++id) GetGenerator(id).row_time = row_time;
  }

  // Lets coordinator `id` run for 6% of each `period`.
  void ThrottleReplica(uint32_t id, Duration period, Duration duration) {
    for (; duration > Duration::zero(); duration -= period) {
      loops_[id].PauseTasks();
      scheduler_.RunFor(period * 94 / 100);
      loops_[id].ResumeTasks();
      scheduler_.RunFor(period * 6 / 100);
    }
  }

  void ExpectAnswers(Duration max_gap) {
    for (const Stream& stream : streams_) {
      ExpectFullAnswer(stream, spec_);
      EXPECT_LT(stream.largest_gap / milliseconds(1), max_gap / milliseconds(1));
    }
  }

  RequestSpec spec_;
};

TEST_F(OwnerBalancerTest, CoordinatorThatReturnsTakesAnswersOfWhichItIsTheStandby) {
  StartStation();
  KillReplica(0);
  RunFor(3);
  StartAnswers(24, 3000);
  StartReplica(0);
  std::set<std::string> prepared_ids;
  for (int step = 0; step < 200; ++step) {
    RunFor(0.05);
    for (const uint32_t owner_id : {1, 2}) {
      for (const auto& [id, standby_id] : GetGenerator(owner_id).standbys) {
        if (standby_id == 0) prepared_ids.insert(id);
      }
    }
  }
  EXPECT_THAT(CountJobs(), Each(8));
  EXPECT_THAT(GetGenerator(0).started_ids, ::testing::IsSubsetOf(prepared_ids));
  ExpectAnswers(milliseconds(500));
  EXPECT_EQ(CountStarts(), 24 + 8);
}

TEST_F(OwnerBalancerTest, AnswerWhoseStandbyHasJustChangedFailsOverToThePreviousOne) {
  StartStation();
  KillReplica(0);
  RunFor(3);
  StartAnswers(24, 3000);
  StartReplica(0);
  const auto is_on_zero = [](const auto& entry) { return entry.second == 0; };
  for (int step = 0; std::ranges::none_of(GetGenerator(2).standbys, is_on_zero); ++step) {
    ASSERT_LT(step, 200);
    RunFor(0.05);
  }
  ThrottleReplica(2, milliseconds(100), milliseconds(1400));
  EXPECT_EQ(GetGenerator(1).started_ids.size(), 24);
}

TEST_F(OwnerBalancerTest, AnswerStaysWhileItsStandbyIsStale) {
  StartStation();
  KillReplica(0);
  RunFor(3);
  StartAnswers(4, 3000);
  for (const uint32_t id : {1, 2}) {
    FakeGenerator& owner = GetGenerator(id);
    owner.status.stale_standby_request_ids.insert(owner.started_ids.begin(),
                                                  owner.started_ids.end());
  }
  StartReplica(0);
  RunFor(10);
  EXPECT_THAT(CountJobs(), ElementsAre(0, 2, 2));
  GetGenerator(2).status.stale_standby_request_ids.clear();
  RunFor(3);
  EXPECT_THAT(CountJobs(), ElementsAre(1, 2, 1));
}

TEST_F(OwnerBalancerTest, CoordinatorThatKeepsFailingSoonGetsNoAnswerBack) {
  StartStation();
  StartAnswers(24, 8000);
  std::vector<size_t> job_counts;
  for (int cycle = 0; cycle < 6; ++cycle) {
    GetGenerator(2).status.pause_reason = "no devices";
    RunFor(2);
    GetGenerator(2).status.pause_reason.clear();
    RunFor(10);
    job_counts.push_back(GetGenerator(2).jobs.size());
  }
  EXPECT_THAT(job_counts, ElementsAre(8, Ge(1), 0, 0, 0, 0));
}

TEST_F(OwnerBalancerTest, SlowOwnerKeepsALoadInProportionToItsSpeed) {
  StartStation();
  SetRowTime(milliseconds(5));
  GetGenerator(2).row_time *= 3;
  StartAnswers(24, 8000);
  RunFor(20);
  EXPECT_THAT(GetGenerator(2).jobs.size(), AllOf(Ge(3), Le(5)));
  const size_t start_count = CountStarts();
  const std::vector<std::string> slow_started_ids = GetGenerator(2).started_ids;
  RunFor(120);
  EXPECT_EQ(GetGenerator(2).started_ids, slow_started_ids);
  EXPECT_LE(CountStarts(), start_count + 120 / 10);

  SetRowTime(milliseconds(5));
  RunFor(20);
  EXPECT_THAT(CountJobs(), Each(AllOf(Ge(7), Le(9))));
}

TEST_F(OwnerBalancerTest, AnswersStayWhilePromptsAreComputed) {
  StartStation();
  KillReplica(2);
  RunFor(3);
  StartAnswers(12, 20'000);
  GetGenerator(0).status.prefilling_jobs = {{"prompt", 0, 500, 0, /*has_turn=*/true}};
  StartReplica(2);
  RunFor(20);
  EXPECT_THAT(CountJobs(), ElementsAre(6, 6, 0));
  GetGenerator(0).status.prefilling_jobs = {};
  RunFor(20);
  EXPECT_THAT(CountJobs(), ElementsAre(4, 4, 4));
}

TEST_F(OwnerBalancerTest, RecomputationsAndPausedBackgroundRequestsDoNotStopTheMoves) {
  StartStation();
  KillReplica(2);
  RunFor(3);
  StartAnswers(12, 20'000);
  const std::string recomputed_id = GetGenerator(0).started_ids.front();
  RequestSpec background_spec = MakeSpec(10);
  background_spec.is_background = true;
  for (const uint32_t id : {0, 1}) GetGenerator(id).is_prefilling = true;
  const std::string paused_id = SubmitRequest(0, background_spec);
  OpenStream(0, paused_id);
  for (const uint32_t id : {0, 1}) {
    GetGenerator(id).blocked_request_ids = {paused_id};
    GetGenerator(id).is_prefilling = false;
  }
  GetGenerator(0).status.prefilling_jobs = {{paused_id, 0, 3},
                                            {recomputed_id, 0, 500, 0, /*has_turn=*/true}};
  StartReplica(2);
  RunFor(20);
  EXPECT_EQ(CountJobs()[2], 4);
}

// journal/bugs/recomputations-are-not-balanced.md
TEST_F(OwnerBalancerTest, KnownIssueWaitingRecomputationsDoNotMoveToAnIdleOwner) {
  StartStation();
  KillReplica(2);
  RunFor(3);
  StartAnswers(12, 20'000);
  // An engine reports the standby of each session that is not decoding as stale.
  for (const uint32_t id : {0, 1}) {
    FakeGenerator& generator = GetGenerator(id);
    generator.is_prefilling = true;
    for (const auto& [request_id, job] : generator.jobs)
      generator.status.stale_standby_request_ids.insert(request_id);
  }
  StartReplica(2);
  RunFor(40);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(CountJobs()[2], 0), "CountJobs");
  for (const uint32_t id : {0, 1}) {
    GetGenerator(id).is_prefilling = false;
    GetGenerator(id).status.stale_standby_request_ids.clear();
  }
  RunFor(20);
  EXPECT_EQ(CountJobs()[2], 4);
}

TEST_F(OwnerBalancerTest, EvenLoadsMoveNothing) {
  StartStation();
  SetRowTime(milliseconds(10));
  GetGenerator(1).row_time = milliseconds(11);
  StartAnswers(24, 400);
  ExpectAnswers(milliseconds(500));
  EXPECT_LE(CountStarts(), 24 + 2);
}

TEST_F(OwnerBalancerTest, OwnersTakeTurnsWithTheOddAnswer) {
  StartStation();
  SetRowTime(milliseconds(35));
  const TimePoint start_time = scheduler_.GetTime();
  StartAnswers(25, 400);
  ExpectAnswers(milliseconds(1500));
  std::vector<Duration> times;
  times.reserve(streams_.size());
  for (const Stream& stream : streams_) times.push_back(stream.last_token_time - start_time);
  // Without moves, the nine answers of one owner take 9/8 of the time of the others.
  EXPECT_LT(std::ranges::max(times), std::ranges::min(times) * 107 / 100);
  EXPECT_LE(CountStarts(), 25 + 5);
}

class ThrottleTest : public OwnerBalancerTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(PeriodsInMilliseconds, ThrottleTest,
                         ::testing::Values(50, 100, 500, 1000));

TEST_P(ThrottleTest, CoordinatorThatRarelyRunsLosesItsRequestsUntilItRecovers) {
  const Duration period = milliseconds(GetParam());
  StartStation();
  StartAnswers(24, 6000);
  ThrottleReplica(0, period, seconds(2));
  EXPECT_THAT(CountJobs(), ElementsAre(::testing::_, 12, 12));
  const CoordinatorReport report = GetLog(1).GetStationStatus().coordinators[0];
  EXPECT_EQ(report.state, CoordinatorState::kImpaired);
  EXPECT_THAT(report.reason, HasSubstr("25% of the time"));
  ThrottleReplica(0, period, seconds(20));
  EXPECT_EQ(CountStarts(), 24 + 8);

  RunFor(12);
  EXPECT_EQ(GetLog(1).GetStationStatus().coordinators[0].state, CoordinatorState::kReady);
  EXPECT_THAT(CountJobs(), Each(8));
  ExpectAnswers(seconds(2));
}

TEST_F(OwnerBalancerTest, StallsDoNotHideTheImpairmentReasonOfTheEngine) {
  StartStation();
  ThrottleReplica(0, milliseconds(100), seconds(3));
  const auto get_reason = [&] { return GetLog(1).GetStationStatus().coordinators[0].reason; };
  EXPECT_THAT(get_reason(), HasSubstr("25% of the time"));
  GetGenerator(0).status.impairment_reason = "its memory was damaged";
  ThrottleReplica(0, milliseconds(100), seconds(2));
  EXPECT_EQ(get_reason(), "its memory was damaged");
}

TEST_F(OwnerBalancerTest, LeaderWithRepeatedStallsLosesItsRoleAndRequestsWithin800Milliseconds) {
  StartStation();
  StartAnswers(24, 2000);
  RunFor(1);
  const uint32_t leader_id = *store_->GetLeader();
  ThrottleReplica(leader_id, milliseconds(100), milliseconds(800));
  EXPECT_EQ(CountStarts(), 24 + 8);
  EXPECT_NE(store_->GetLeader(), leader_id);
}

TEST_F(OwnerBalancerTest, SinglePausesAndShortStallsMoveNothing) {
  StartStation();
  StartAnswers(24, 6000);
  const uint32_t leader_id = *store_->GetLeader();
  // The length of each pause and of the run after it, in milliseconds, and their count.
  for (const auto& [pause_time, run_time, count] :
       {std::tuple(750, 0, 1), {200, 15, 3}, {60, 40, 30}}) {
    RunFor(1.5);
    for (int index = 0; index < count; ++index) {
      loops_[leader_id].PauseTasks();
      scheduler_.RunFor(milliseconds(pause_time));
      loops_[leader_id].ResumeTasks();
      scheduler_.RunFor(milliseconds(run_time));
    }
  }
  RunFor(1.5);
  EXPECT_EQ(CountStarts(), 24);
  EXPECT_EQ(store_->GetLeader(), leader_id);
}

TEST_F(OwnerBalancerTest, CoordinatorThatStallsWheneverItHasWorkIsTriedLessAndLessOften) {
  StartStation();
  StartAnswers(24, 8000);
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).row_time = milliseconds(10);
  size_t busy_period_count = 0;
  for (const TimePoint end = scheduler_.GetTime() + seconds(240); scheduler_.GetTime() < end;) {
    RunFor(0.1);
    busy_period_count += GetGenerator(0).jobs.empty() ? 0 : 1;
    while (!GetGenerator(0).jobs.empty()) ThrottleReplica(0, milliseconds(100), milliseconds(100));
  }
  EXPECT_THAT(busy_period_count, AllOf(Ge(3), Le(6)));
}

TEST_F(OwnerBalancerTest, ImpairedCoordinatorsServeIfNoOtherIsReady) {
  StartStation();
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).status.impairment_reason = "damage";
  RunFor(2);
  EXPECT_EQ(GetLog(0).GetStationStatus().pause_reason, "");
  StartAnswers(6, 1000);
  RunFor(3);
  EXPECT_EQ(CountStarts(), 6);
  GetGenerator(2).status.impairment_reason.clear();
  RunFor(2);
  EXPECT_THAT(CountJobs(), ElementsAre(0, 0, 6));
  ExpectAnswers(milliseconds(500));
}

}  // namespace
}  // namespace codedlm::coordinator
