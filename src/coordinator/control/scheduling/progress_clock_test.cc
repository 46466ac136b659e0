// Refusals of requests that do not advance, through whole request logs in virtual time.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

// One request with a long prompt. Its owner never reports a pause.
class ProgressClockTest : public RequestLogTest {
 protected:
  static constexpr uint32_t kPromptLength = 2000;

  void StartPrompt() {
    options_.refusal_timeout = std::chrono::seconds(20);
    StartStation();
    spec_.prompt.resize(kPromptLength);
    job_ = {.total_token_count = kPromptLength, .has_turn = true};
    ReportProgress(0);
    job_.request_id = SubmitRequest(0, spec_);
  }

  // Every coordinator that has the job reports `job_` for this long.
  void ReportProgress(double duration_s) {
    for (auto& replica : replicas_) {
      replica->generator->is_prefilling = true;
      replica->generator->status.prefilling_jobs = {job_};
    }
    RunFor(duration_s);
  }

  // Computes 50 rows a second.
  void ComputeRows(uint32_t first_position, uint32_t end_position) {
    for (job_.computed_token_count = first_position; job_.computed_token_count < end_position;) {
      job_.computed_token_count += 50;
      job_.pass_row_count += 50;
      ReportProgress(1);
    }
  }

  bool IsRefused() { return (*GetRequest(0, job_.request_id))->state == RequestState::kRefused; }

  RequestSpec spec_ = MakeSpec(10);
  JobProgress job_;
};

TEST_F(ProgressClockTest, StationReportsAPauseFromTheSecondRecomputation) {
  StartPrompt();
  ComputeRows(0, 1000);
  ComputeRows(0, 950);
  EXPECT_EQ(GetLog(1).GetStationStatus().pause_reason, "");
  ComputeRows(0, 950);
  EXPECT_THAT(GetLog(1).GetStationStatus().pause_reason, ::testing::HasSubstr("has advanced"));
  ComputeRows(950, 1050);
  EXPECT_EQ(GetLog(1).GetStationStatus().pause_reason, "");
}

// The same number of recomputed rows, but each 50 are lost again before the next heartbeat.
TEST_F(ProgressClockTest, KnownIssueRowsLostBetweenHeartbeatsCountAsProgress) {
  StartPrompt();
  ComputeRows(0, 1000);
  for (int count = 0; count < 38; ++count) ComputeRows(0, 50);
  ASSERT_FALSE(IsRefused());
  const std::string pause_reason = GetLog(1).GetStationStatus().pause_reason;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(pause_reason, ::testing::HasSubstr("has advanced")),
                          "has advanced");
}

TEST_F(ProgressClockTest, FewRecomputedRowsAfterAPowerCutDoNotHideThePause) {
  StartPrompt();
  ComputeRows(0, 100);  // No checkpoint has this position.
  for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
  for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
  job_.computed_token_count = job_.pass_row_count = 0;
  ReportProgress(1);
  for (int count = 0; count < 3; ++count) {
    job_.computed_token_count = ++job_.pass_row_count;
    ReportProgress(5);
  }
  EXPECT_THAT(GetLog(1).GetStationStatus().pause_reason, ::testing::HasSubstr("has advanced"));
  ComputeRows(3, 1000);
  EXPECT_EQ(GetLog(1).GetStationStatus().pause_reason, "");
}

TEST_F(ProgressClockTest, RequestWithoutItsTurnIsNoPauseOfTheStation) {
  StartPrompt();
  job_.has_turn = false;
  ReportProgress(30);
  EXPECT_EQ(GetLog(1).GetStationStatus().pause_reason, "");
}

TEST_F(ProgressClockTest, CoordinatorWithoutTheStoreDoesNotHideThePauseOfAQueuedRequest) {
  options_.max_jobs_per_owner = 1;
  StartStation();
  const uint32_t leader_id = *store_->GetLeader();
  const uint32_t storeless_id = (leader_id + 1) % 3;
  store_->SetMemberPaused(storeless_id, true);
  RunFor(5);
  SetPauseReason("too few devices are ready");
  GetGenerator(storeless_id).status.pause_reason.clear();
  RunFor(2);
  for (int count = 0; count < 3; ++count) OpenStream(leader_id, SubmitRequest(leader_id, spec_));
  RunFor(2);
  for (const Stream& stream : streams_) EXPECT_EQ(stream.pause_reason, "too few devices are ready");
}

TEST_F(ProgressClockTest, PromptIsRefusedOnlyWhenItStopsAdvancingInItsTurn) {
  StartPrompt();
  ComputeRows(0, 1500);
  job_.has_turn = false;
  ReportProgress(100);
  job_.has_turn = true;
  ReportProgress(19);
  EXPECT_FALSE(IsRefused());
  ReportProgress(2);
  EXPECT_TRUE(IsRefused());
}

TEST_F(ProgressClockTest, StallsAddUpHoweverLongTheRequestWaitsBetweenThem) {
  StartPrompt();
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(IsRefused());
    job_.has_turn = true;
    ReportProgress(8);
    job_.has_turn = false;
    ReportProgress(200);
  }
  EXPECT_TRUE(IsRefused());
}

TEST_F(ProgressClockTest, RequestBehindStalledRequestsIsNotRefused) {
  options_.refusal_timeout = std::chrono::seconds(20);
  options_.max_jobs_per_owner = 1;
  StartStation(1);
  GetGenerator(0).is_prefilling = true;
  std::vector<std::string> ids(4);
  for (std::string& id : ids) {
    id = SubmitRequest(0, spec_);
    OpenStream(0, id);  // An unread request would yield to the last one.
    GetGenerator(0).status.prefilling_jobs.push_back({.request_id = id, .has_turn = true});
  }
  const Stream& queued = OpenStream(0, SubmitRequest(0, spec_));
  for (const auto& [duration_s, expected_count] : {std::pair(38, 1), {4, 2}, {20, 3}}) {
    RunFor(duration_s);
    const auto is_refused = [&](const std::string& id) {
      return (*GetRequest(0, id))->state == RequestState::kRefused;
    };
    EXPECT_EQ(std::ranges::count_if(ids, is_refused), expected_count);
  }
  GetGenerator(0).is_prefilling = false;
  ExpectFullAnswer(queued, spec_);
}

TEST_F(ProgressClockTest, LostCacheMayBeRecomputedThreeTimes) {
  StartPrompt();
  for (int count = 0; count < 4; ++count) ComputeRows(0, 1500);
  EXPECT_FALSE(IsRefused());
  ComputeRows(0, 1500);
  EXPECT_TRUE(IsRefused());
}

TEST_F(ProgressClockTest, PositionsThatReturnFromTheCacheDelayNoRefusal) {
  StartPrompt();
  ComputeRows(0, 1500);
  for (int second = 0; second < 21; ++second) {
    job_.computed_token_count = second % 2 * 1472;
    ReportProgress(1);
  }
  EXPECT_TRUE(IsRefused());
}

TEST_F(ProgressClockTest, StalledTimeSurvivesRestartsOfAllCoordinators) {
  StartPrompt();
  ComputeRows(0, 100);
  for (int count = 0; count < 2; ++count) {
    ReportProgress(12);
    for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
    for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
    ReportProgress(0);
    ASSERT_TRUE(RunUntil([&] { return GetLog(0).CheckStoreAccess().IsOk(); }));
  }
  EXPECT_TRUE(IsRefused());
}

TEST_F(ProgressClockTest, RestartsOfAllCoordinatorsDoNotRenewTheRecomputationLimit) {
  StartPrompt();
  ComputeRows(0, 1500);
  int restart_count = 0;
  for (; restart_count < 20 && !IsRefused(); ++restart_count) {
    for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
    for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
    job_.computed_token_count = job_.pass_row_count = 0;
    ReportProgress(0);
    ASSERT_TRUE(RunUntil([&] { return GetLog(0).CheckStoreAccess().IsOk(); }));
    ComputeRows(0, 900);
  }
  EXPECT_GE(restart_count, 3 * 1500 / 900);
  EXPECT_LE(restart_count, 10);
}

TEST_F(ProgressClockTest, PromptOnAPausedEngineIsRefusedAlthoughAPeerStationIsReady) {
  StartPrompt();
  job_.has_turn = false;
  SetPauseReason("no devices");
  GetGenerator(0).status.max_delegation_token_count = UINT32_MAX;
  ReportProgress(21);
  EXPECT_THAT((*GetRequest(0, job_.request_id))->outcome_reason,
              ::testing::HasSubstr("no devices"));
}

TEST_F(ProgressClockTest, AnswerIsNotRefusedBecauseTheStoreTakesNoWrites) {
  options_.refusal_timeout = std::chrono::seconds(20);
  StartStation();
  const RequestSpec spec = MakeSpec(500);
  const Stream& stream = OpenStream(0, SubmitRequest(0, spec));
  RunFor(1);
  GetStore(0).holds_commits = true;
  RunFor(60);
  GetStore(0).holds_commits = false;
  ExpectFullAnswer(stream, spec);
}

TEST_F(ProgressClockTest, SeparateOutagesDoNotAddUpInAMovingQueue) {
  options_.refusal_timeout = std::chrono::seconds(20);
  options_.max_jobs_per_owner = 1;
  StartStation(1);
  OpenStream(0, SubmitRequest(0, MakeSpec(1000)));
  const Stream& queued = OpenStream(0, SubmitRequest(0, spec_));
  for (int count = 0; count < 3; ++count) {
    SetPauseReason("no devices");
    RunFor(15);
    SetPauseReason("");
    RunFor(1);
  }
  ExpectFullAnswer(queued, spec_);
}

}  // namespace
}  // namespace codedlm::coordinator
