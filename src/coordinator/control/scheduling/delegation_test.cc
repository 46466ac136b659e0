// The choice of owners while paused coordinators have peer stations, in virtual time.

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
