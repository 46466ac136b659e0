// The choice of owners, and their limits, while coordinators have peer stations, in virtual time.

#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::ElementsAre;

class DelegationTest : public RequestLogTest {
 protected:
  void SetUp() override {
    options_.refusal_timeout = std::chrono::seconds(20);
    options_.max_jobs_per_owner = 2;
    StartStation();
  }

  void PauseCoordinator(uint32_t id, uint32_t max_delegation_token_count) {
    GetGenerator(id).status.pause_reason = "no devices";
    GetGenerator(id).status.max_delegation_token_count = max_delegation_token_count;
  }

  void ReportJobsAsDelegated(uint32_t id) {
    for (const auto& [request_id, job] : GetGenerator(id).jobs) {
      GetGenerator(id).status.delegated_request_ids.insert(request_id);
    }
  }

  const Stream& StartRequest() { return OpenStream(1, SubmitRequest(1, MakeSpec(1000))); }
};

TEST_F(DelegationTest, DelegatedRequestsLeaveRoomForTheQueue) {
  for (int count = 0; count < 20; ++count) StartRequest();
  EXPECT_THAT(CountJobs(), ElementsAre(2, 2, 2));
  for (const size_t expected : {4, 6}) {
    for (uint32_t id = 0; id < 3; ++id) ReportJobsAsDelegated(id);
    RunFor(0.5);
    EXPECT_THAT(CountJobs(), ::testing::Each(expected));
  }
}

TEST_F(DelegationTest, PausedOwnerExceedsItsLimitOnlyByTheFreeSlotsOfItsPeers) {
  for (uint32_t id = 0; id < 3; ++id) PauseCoordinator(id, 4000);
  RunFor(2);
  for (int count = 0; count < 20; ++count) StartRequest();
  for (uint32_t id = 0; id < 3; ++id) {
    ReportJobsAsDelegated(id);
    GetGenerator(id).status.free_delegation_slot_count = id == 2 ? 100 : id;
  }
  RunFor(1);
  EXPECT_THAT(CountJobs(), ElementsAre(2, 3, 4));
}

TEST_F(DelegationTest, PreemptionSparesDelegatedRequests) {
  for (int count = 0; count < 6; ++count) StartRequest();
  for (uint32_t id = 0; id < 3; ++id) ReportJobsAsDelegated(id);
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  for (int count = 0; count < 6; ++count) StartRequest();
  RunFor(0.5);
  // The newest requests are the delegated ones, which would otherwise be the first victims.
  for (uint32_t id = 0; id < 3; ++id) {
    const std::vector<std::string>& ids = GetGenerator(id).started_ids;
    GetGenerator(id).status.delegated_request_ids = {ids.end() - 2, ids.end()};
  }
  RunFor(0.5);
  OpenStream(1, SubmitRequest(1, MakeSpec(1000, "other user")));
  RunFor(0.5);
  EXPECT_EQ(CountStarts(), 13);
  EXPECT_THAT(CountJobs(), ::testing::Each(4));
}

TEST_F(DelegationTest, DelegatedRequestsMakeNoOwnerFullerForTheBalancer) {
  KillReplica(2);
  RunFor(3);
  for (int count = 0; count < 2; ++count) StartRequest();
  for (uint32_t id = 0; id < 2; ++id) ReportJobsAsDelegated(id);
  RunFor(0.5);
  for (int count = 0; count < 2; ++count) StartRequest();
  for (uint32_t id = 0; id < 2; ++id) GetGenerator(id).row_time = std::chrono::milliseconds(50);
  StartReplica(2);
  RunFor(20);
  EXPECT_THAT(CountJobs(), ElementsAre(2, 2, 0));
}

TEST_F(DelegationTest, NextOwnerAndNextTurnLearnTheStationOfTheLastToken) {
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  RequestSpec spec = MakeSpec(3);
  const std::string id = SubmitRequest(1, spec);
  RunFor(0.5);
  ASSERT_THAT(CountJobs(), ElementsAre(1, 0, 0));
  GetLog(0).OnTokens({{.request_id = id, .token = 7, .station_name = "north"}});
  GetLog(0).OnTokens({{.request_id = id, .answer_index = 1, .token = 8, .station_name = "south"}});
  RunFor(0.5);
  KillReplica(0);
  RunFor(3);
  const uint32_t owner_id = (*GetRequest(1, id))->owner_id.value();
  EXPECT_EQ(GetGenerator(owner_id).jobs.at(id).last_station_name, "south");
  GetLog(owner_id).OnTokens({{.request_id = id,
                              .answer_index = 2,
                              .token = 9,
                              .finish_reason = sampling::FinishReason::kLength,
                              .station_name = "north"}});
  RunFor(0.5);
  EXPECT_THAT((*GetRequest(2, id))->station_names, ElementsAre("south", "north"));
  spec.prompt = {1, 2, 3, 7, 8, 5};
  const std::string next_id = SubmitRequest(1, spec);
  RunFor(0.5);
  EXPECT_THAT(GetGenerator((*GetRequest(1, next_id))->owner_id.value())
                  .jobs.at(next_id)
                  .cached_token_counts,
              ElementsAre(std::pair("north", 5)));
}

TEST_F(DelegationTest, ContinuedAnswerKeepsItsIdAndIsNotComputedAgain) {
  RequestSpec spec = MakeSpec(1000);
  std::vector<TokenId> tokens = ComputeFakeAnswer(spec);
  tokens.resize(300);
  const std::string id(32, 'a');
  spec.continued_answer =
      std::make_shared<ContinuedAnswer>(ContinuedAnswer{id, 77, tokens, {"north"}});
  const SharedRequest request = *AwaitReply(StartSubmission(1, spec));
  EXPECT_EQ(request->id, id);
  EXPECT_EQ(request->created_unix_seconds, 77);
  EXPECT_EQ(request->answer, tokens);
  EXPECT_EQ(SubmitRequest(2, spec), id);
  ExpectFullAnswer(OpenStream(0, id), spec);
  EXPECT_EQ(CountStarts(), 1);
  ++spec.body_digest[0];
  EXPECT_EQ(AwaitReply(StartSubmission(1, spec)).GetStatus().GetCode(), StatusCode::kConflict);
}

TEST_F(DelegationTest, RequestsAvoidAPausedCoordinatorThatHasAPeer) {
  PauseCoordinator(0, 4000);
  RunFor(2);
  for (int count = 0; count < 4; ++count) StartRequest();
  RunFor(1);
  EXPECT_THAT(CountJobs(), ElementsAre(0, 2, 2));
  EXPECT_EQ(GetLog(1).GetStationStatus().coordinators[0].state, CoordinatorState::kPaused);
}

TEST_F(DelegationTest, RequestFollowsThePeerThatCanRunItAndIsRefusedWithoutOne) {
  PauseCoordinator(0, 0);
  PauseCoordinator(1, 500);
  PauseCoordinator(2, 4000);
  RunFor(2);
  EXPECT_EQ(GetLog(0).GetStationStatus().pause_reason, "");
  const Stream& stream = StartRequest();
  RunFor(1);
  EXPECT_THAT(CountJobs(), ElementsAre(0, 0, 1));
  PauseCoordinator(0, 4000);
  PauseCoordinator(2, 0);
  RunFor(1);
  EXPECT_THAT(CountJobs(), ElementsAre(1, 0, 0));
  PauseCoordinator(0, 0);
  RunFor(20);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(DelegationTest, QueuedRequestIsRefusedOnlyAfterThePeersHaveStopped) {
  for (uint32_t id = 0; id < 3; ++id) PauseCoordinator(id, 4000);
  RunFor(2);
  for (int count = 0; count < 6; ++count) StartRequest();
  const Stream& queued = StartRequest();
  RunFor(1);
  for (uint32_t id = 0; id < 3; ++id) {
    ReportJobsAsDelegated(id);
    PauseCoordinator(id, 0);
  }
  RunFor(60);
  EXPECT_FALSE(queued.outcome);
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).status.delegated_request_ids.clear();
  RunFor(21);
  EXPECT_EQ(queued.outcome, RequestState::kRefused);
}

TEST_F(DelegationTest, DrainMovesADelegatedRequestToAnotherDelegatingCoordinator) {
  for (uint32_t id = 0; id < 3; ++id) PauseCoordinator(id, id == 0 ? 4000 : 0);
  RunFor(2);
  StartRequest();
  RunFor(1);
  ReportJobsAsDelegated(0);
  GetLog(0).SetCoordinatorDrained(true);
  RunFor(2);
  EXPECT_THAT(CountJobs(), ElementsAre(1, 0, 0));
  PauseCoordinator(2, 4000);
  RunFor(1);
  EXPECT_THAT(CountJobs(), ElementsAre(0, 0, 1));
}

}  // namespace
}  // namespace codedlm::coordinator
