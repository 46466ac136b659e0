// Unread requests, preemption, memory limits and progress, through whole logs in virtual time.

#include <gmock/gmock.h>

#include <numeric>

#include "coordinator/control/log/log_fixture.h"
#include "coordinator/control/state/store_schema.h"
#include "protocol/device_memory.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;
using Phase = RequestProgress::Phase;

class QueueingTest : public RequestLogTest {
 protected:
  std::vector<std::string> SubmitBatch(size_t request_count, const RequestSpec& spec) {
    std::vector<std::string> ids(request_count);
    for (std::string& id : ids) id = SubmitRequest(0, spec);
    return ids;
  }

  void StreamBatch(size_t request_count, const RequestSpec& spec) {
    for (size_t index = 0; index < request_count; ++index) OpenStream(1, SubmitRequest(0, spec));
  }

  // Does not count as a read.
  ListedRequest FindListedRequest(const std::string& id) {
    const std::vector<ListedRequest> requests = GetLog(1).ListRequests();
    return *std::ranges::find(requests, id, [](const auto& listed) { return listed.request->id; });
  }
  RequestState GetState(const std::string& id) { return FindListedRequest(id).request->state; }

  size_t CountAllJobs() {
    const std::vector<size_t> counts = CountJobs();
    return std::accumulate(counts.begin(), counts.end(), size_t{0});
  }

  void RestartStation() {
    for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
    for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
  }
};

TEST_F(QueueingTest, BackgroundRequestsGiveTheirRoomToAnyNumberOfOthers) {
  options_.max_jobs_per_owner = 3;
  options_.max_queued_requests_per_user = 16;
  StartStation();
  RequestSpec background = MakeSpec(2000);
  background.is_background = true;
  StreamBatch(9 + 8, background);
  EXPECT_EQ(AwaitReply(StartSubmission(0, background)).GetStatus().GetCode(),
            StatusCode::kResourceExhausted);
  const RequestSpec spec = MakeSpec(300);  // Of the same user.
  std::vector<std::string> ids;
  for (int count = 0; count < 6; ++count) {
    RunFor(0.1);
    OpenStream(1, ids.emplace_back(SubmitRequest(0, spec)));
  }
  RunFor(0.5);
  for (const std::string& id : ids) EXPECT_EQ(GetState(id), RequestState::kRunning);
  EXPECT_THAT(CountJobs(), Each(3));
  for (size_t index = 0; index < streams_.size(); ++index)
    ExpectFullAnswer(streams_[index], index < 17 ? background : spec);
}

TEST_F(QueueingTest, UnreadRequestsYieldAndFinishWhenTheStationIsIdle) {
  options_.max_jobs_per_owner = 2;
  StartStation();
  const RequestSpec unread_spec = MakeSpec(2000);
  const std::vector<std::string> ids = SubmitBatch(9, unread_spec);
  RunFor(11);
  EXPECT_THAT(CountJobs(), Each(2));
  EXPECT_EQ(GetLog(2).GetStationStatus().unread_request_count, 9);

  const RequestSpec spec = MakeSpec(300);
  const Stream& stream = OpenStream(2, SubmitRequest(2, spec));
  RunFor(0.2);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(1, 0, 0));
  ExpectFullAnswer(stream, spec);
  RunFor(40);
  for (const std::string& id : ids) {
    EXPECT_EQ(FindListedRequest(id).request->answer, ComputeFakeAnswer(unread_spec));
  }
}

TEST_F(QueueingTest, UnreadRequestResumesWhenAnyReplicaStreamsOrPollsIt) {
  StartStation();
  const RequestSpec spec = MakeSpec(3000);
  const std::vector<std::string> ids = SubmitBatch(2, spec);
  OpenStream(0, SubmitRequest(0, MakeSpec(8000)));
  RunFor(9);
  EXPECT_EQ(CountAllJobs(), 3);
  RunFor(2);
  EXPECT_EQ(CountAllJobs(), 1);

  const Stream& stream = OpenStream(2, ids[0]);
  ASSERT_TRUE(GetRequest(1, ids[1]).IsOk());
  RunFor(0.4);
  EXPECT_EQ(CountAllJobs(), 3);
  RunFor(12);
  EXPECT_EQ(GetState(ids[1]), RequestState::kQueued);
  ExpectFullAnswer(stream, spec);
}

TEST_F(QueueingTest, UnreadRequestKeepsRunningDuringItsDelay) {
  StartStation();
  RequestSpec spec = MakeSpec(8000);
  spec.unread_delay_seconds = 15;
  const std::string id = SubmitRequest(0, spec);
  OpenStream(1, SubmitRequest(1, MakeSpec(8000)));
  RunFor(24);
  EXPECT_EQ(GetState(id), RequestState::kRunning);
  RunFor(2);
  EXPECT_EQ(GetState(id), RequestState::kQueued);
}

TEST_F(QueueingTest, UnreadRequestIsRefusedIfTheStationIsNeverIdle) {
  options_.max_unread_time = seconds(30);
  StartStation();
  const std::string id = SubmitRequest(0, MakeSpec(3000));
  OpenStream(0, SubmitRequest(0, MakeSpec(8000)));
  RunFor(29);
  EXPECT_EQ(GetState(id), RequestState::kQueued);
  RunFor(2);
  EXPECT_EQ(GetState(id), RequestState::kRefused);
  EXPECT_THAT(FindListedRequest(id).request->outcome_reason, HasSubstr("no client has read it"));
}

TEST_F(QueueingTest, UnreadRequestYieldsItsRoomInAFullQueue) {
  options_.max_jobs_per_owner = 1;
  options_.max_queued_requests = 2;
  StartStation();
  const std::vector<std::string> ids = SubmitBatch(5, MakeSpec(8000));
  EXPECT_FALSE(AwaitReply(StartSubmission(0, MakeSpec(5, "other"))).IsOk());
  RunFor(11);
  const RequestSpec spec = MakeSpec(50, "other");
  ExpectFullAnswer(OpenStream(1, SubmitRequest(1, spec)), spec);
  EXPECT_EQ(GetState(ids[4]), RequestState::kRefused);
  EXPECT_EQ(GetLog(0).GetStationStatus().counters.refused_requests, 1);
}

TEST_F(QueueingTest, RequestIsCancelledOnceItsConnectionIsKnownToBeLost) {
  StartStation();
  RequestSpec spec = MakeSpec(8000);
  spec.is_bound_to_connection = true;
  const std::string id = SubmitRequest(2, spec);
  OpenStream(2, id);
  loops_[2].PauseTasks();
  RunFor(15);
  loops_[2].ResumeTasks();
  RunFor(15);
  EXPECT_EQ(GetState(id), RequestState::kRunning);
  RestartStation();
  RunFor(15);
  EXPECT_EQ(GetState(id), RequestState::kCancelled);
}

TEST_F(QueueingTest, ConnectionResetRightAfterAPauseCancelsNoRequest) {
  StartStation();
  RequestSpec spec = MakeSpec(100000);
  spec.is_bound_to_connection = true;
  const std::string id = SubmitRequest(2, spec);
  OpenStream(2, id);
  for (int delay_ms = 1; delay_ms < 100; delay_ms += 10) {
    loops_[2].PauseTasks();
    RunFor(13);
    loops_[2].ResumeTasks();
    RunFor(delay_ms / 1000.0);
    network_.ResetConnections(0, 2);
    RunFor(2);
    ASSERT_EQ(GetState(id), RequestState::kRunning) << delay_ms;
  }
}

TEST_F(QueueingTest, QueueLimitCountsRequestsThatWaitForMemoryOrForADrain) {
  options_.capacity = {.block_count = 3 * 40, .max_request_token_count = 40 * 64};
  options_.max_queued_requests = 5;
  StartStation();
  const auto count_accepted = [&] {
    int count = 0;
    while (count < 200 && AwaitReply(StartSubmission(0, MakeSpec(30 * 64))).IsOk()) ++count;
    return count;
  };
  EXPECT_EQ(count_accepted(), 3 + 5);
  EXPECT_EQ(GetLog(0).GetStationStatus().queued_request_count, 5);
  ASSERT_TRUE(RunUntil([&] { return GetLog(0).GetStationStatus().active_request_counts.empty(); }));
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).UpdateMaintenanceRecord([](auto& record) { record.is_drained = true; },
                                                  on_done);
              }).IsOk());
  EXPECT_EQ(count_accepted(), 5);
}

TEST_F(QueueingTest, RevocationCancelsTheRequestsOfThatUserOnly) {
  options_.max_jobs_per_owner = 2;
  StartStation();
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).CommitCommand({}, MakeKeyAddition(1), on_done);
              }).IsOk());
  const std::string other_id = SubmitRequest(0, MakeSpec(8000, "other"));
  const std::vector<std::string> ids = SubmitBatch(80, MakeSpec(8000));
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(1).RevokeApiKey("user", {}, on_done);
              }).IsOk());
  for (const std::string& id : ids) EXPECT_EQ(GetState(id), RequestState::kCancelled);
  // A submission that had passed the check of its key.
  EXPECT_EQ(AwaitReply(StartSubmission(2, MakeSpec(8000))).GetStatus().GetCode(),
            StatusCode::kPermissionDenied);
  // A coordinator of version 0.3.0 commits such a submission.
  const std::string late_id(32, 'a');
  const RequestRecord late{
      .id = late_id, .spec = MakeSpec(8000), .model_digest = options_.model_digest};
  GetStore(2).CommitTransaction({.puts = {EncodeSpec(late)}}, [](const auto&) {});
  RunFor(0.5);
  EXPECT_THAT(FindListedRequest(late_id).request->outcome_reason, HasSubstr("revoked"));
  EXPECT_EQ(GetState(other_id), RequestState::kRunning);
  EXPECT_EQ(CountAllJobs(), 1);
}

TEST_F(QueueingTest, QuestionPreemptsOneAnswerOfABatch) {
  options_.max_jobs_per_owner = 2;
  StartStation();
  const RequestSpec batch_spec = MakeSpec(1000, "batch");
  StreamBatch(10, batch_spec);
  RunFor(1);
  const RequestSpec spec = MakeSpec(100);
  const Stream& stream = OpenStream(2, SubmitRequest(2, spec));
  RunFor(0.5);
  EXPECT_THAT(CountJobs(), Each(2));
  ExpectFullAnswer(stream, spec);
  EXPECT_LT(stream.largest_gap, milliseconds(300));
  // The interrupted answer precedes the rest of the batch.
  RunFor(0.5);
  EXPECT_EQ(streams_[5].progress.phase, Phase::kNone);
  EXPECT_EQ(streams_[6].progress.queue_position, 1);
  EXPECT_EQ(CountStarts(), 8);
  for (size_t index = 0; index < 10; ++index) ExpectFullAnswer(streams_[index], batch_spec);
}

TEST_F(QueueingTest, SecondBatchPreemptsOnlyAFewAnswers) {
  options_.max_jobs_per_owner = 8;
  StartStation();
  StreamBatch(24, MakeSpec(3000, "first"));
  StreamBatch(24, MakeSpec(3000, "second"));
  RunFor(5);
  EXPECT_EQ(CountStarts(), 24 + 4);
}

TEST_F(QueueingTest, QuestionPreemptsABatchThatHasAllTheMemory) {
  options_.capacity = {.block_count = 3 * 40, .max_request_token_count = 40 * 64};
  StartStation();
  StreamBatch(20, MakeSpec(10 * 64, "batch"));
  RunFor(0.2);
  EXPECT_THAT(CountJobs(), Each(4));
  const Stream& stream = OpenStream(2, SubmitRequest(2, MakeSpec(25 * 64)));
  RunFor(0.3);
  EXPECT_FALSE(stream.tokens.empty());
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(2, 4, 4));
}

TEST_F(QueueingTest, RequestThatNoLongerFitsIsRefusedAndBlocksNoOther) {
  StartStation();
  const std::string large_id = SubmitRequest(0, MakeSpec(5000));
  const RequestSpec spec = MakeSpec(500);
  const std::string id = SubmitRequest(0, spec);
  RunFor(1);
  options_.capacity = {.block_count = 3 * 10, .max_request_token_count = 703};
  RestartStation();
  RunFor(5);
  EXPECT_EQ(GetState(large_id), RequestState::kRefused);
  EXPECT_THAT(FindListedRequest(large_id).request->outcome_reason,
              HasSubstr("5003 tokens, but the station's memory now allows one request 703"));
  ExpectFullAnswer(OpenStream(1, id), spec);
}

TEST_F(QueueingTest, CapacityStaysLowWhileSmallBoardsReboot) {
  MemoryPlan plan{.coordinator_count = 3, .block_capacity = 3000, .session_capacity = 30};
  plan.first_block.share_bytes = plan.block.share_bytes = 10;
  options_.capacity = GetCacheCapacity(plan);
  StartStation();
  const auto report_devices = [&](const DeviceReport& report) {
    for (uint32_t id = 0; id < 3; ++id)
      GetGenerator(id).status.devices.assign(kTestDeviceCount, report);
    RunFor(1);
  };
  EXPECT_TRUE(GetLog(0).CheckCapacity(options_.model_digest, 704).IsOk());
  report_devices({.state = DeviceState::kReady,
                  .board = {.memory_bytes = protocol::kDeviceOverheadBytes + 300}});
  report_devices({.state = DeviceState::kUnavailable});
  EXPECT_TRUE(GetLog(0).CheckCapacity(options_.model_digest, 703).IsOk());
  EXPECT_FALSE(GetLog(0).CheckCapacity(options_.model_digest, 704).IsOk());
}

TEST_F(QueueingTest, AcknowledgedRequestsRunAfterSmallBoardsFirstReportTheirMemory) {
  MemoryPlan plan{.coordinator_count = 3, .block_capacity = 3000, .session_capacity = 30};
  plan.first_block.share_bytes = plan.block.share_bytes = 10;
  options_.capacity = GetCacheCapacity(plan);
  options_.max_jobs_per_owner = 1;
  StartStation();
  // Each takes 20 blocks. The boards hold 30, of which a new request may take 10.
  const RequestSpec spec = MakeSpec(20 * 64);
  std::vector<std::string> ids(5);
  for (std::string& id : ids) OpenStream(0, id = SubmitRequest(0, spec));
  const std::string oversized_id = SubmitRequest(0, MakeSpec(31 * 64));
  for (uint32_t id = 0; id < 3; ++id) {
    GetGenerator(id).status.devices.assign(
        kTestDeviceCount, {.state = DeviceState::kReady,
                           .board = {.memory_bytes = protocol::kDeviceOverheadBytes + 300}});
  }
  RunFor(1);
  EXPECT_FALSE(GetLog(0).CheckCapacity(options_.model_digest, 20 * 64).IsOk());
  EXPECT_EQ(GetState(oversized_id), RequestState::kRefused);
  for (size_t index = 0; index < 3; ++index) ExpectFullAnswer(streams_[index], spec);
  RunFor(1);
  EXPECT_EQ(CountAllJobs(), 1);
  for (size_t index = 3; index < 5; ++index) ExpectFullAnswer(streams_[index], spec);
}

TEST_F(QueueingTest, RequestWaitsForTheOnlyCoordinatorThatItFitsUntilTheTimeout) {
  options_.refusal_timeout = seconds(10);
  StartStation();
  const std::string id = SubmitRequest(0, MakeSpec(8000));
  options_.capacity.max_request_token_count = 703;
  for (const uint32_t replica : {0, 1}) {
    KillReplica(replica);
    StartReplica(replica);
    RunFor(5);
  }
  EXPECT_THAT(CountJobs(), ElementsAre(0, 0, 1));
  const Stream& stream = OpenStream(1, id);
  KillReplica(2);
  RunFor(5);
  EXPECT_THAT(stream.pause_reason, HasSubstr("memory"));
  RunFor(10);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(QueueingTest, EveryReplicaReportsTheQueuePositionInTheOrderOfService) {
  options_.max_jobs_per_owner = 1;
  StartStation();
  for (const std::string user : {"a", "b", "c"}) SubmitRequest(0, MakeSpec(300, user));
  std::vector<std::string> ids;
  for (const std::string user : {"a", "a", "b", "d"})
    ids.push_back(SubmitRequest(0, MakeSpec(300, user)));
  for (uint32_t replica = 0; replica < 3; ++replica) {
    for (const std::string& id : ids) OpenStream(replica, id);
  }
  RunFor(0.2);
  for (size_t index = 0; index < streams_.size(); ++index) {
    const uint32_t position = std::array{2U, 4U, 3U, 1U}[index % 4];
    EXPECT_EQ(streams_[index].progress, (RequestProgress{Phase::kQueued, position}));
  }
}

TEST_F(QueueingTest, AnotherReplicaReportsThePromptAndTheRecomputation) {
  StartStation();
  FakeGenerator& owner = GetGenerator(0);
  owner.is_prefilling = true;
  const std::string id = SubmitRequest(1, MakeSpec(1000));
  const Stream& stream = OpenStream(2, id);
  owner.status.prefilling_jobs = {{id, 2, 3}};
  RunFor(0.5);
  EXPECT_EQ(stream.progress, (RequestProgress{Phase::kPrompt, 0, 2, 3}));
  owner.is_prefilling = false;
  RunFor(0.5);
  EXPECT_EQ(stream.progress.phase, Phase::kNone);
  owner.is_prefilling = true;
  const auto token_count = static_cast<uint32_t>(owner.jobs.at(id).tokens.size());
  owner.status.prefilling_jobs = {{id, 5, token_count}};
  RunFor(0.5);
  EXPECT_EQ(stream.progress, (RequestProgress{Phase::kRecomputing, 0, 5, token_count}));
}

TEST_F(QueueingTest, StartedAnswerRestartsBeforeAnOlderPrompt) {
  StartStation(1);
  GetGenerator(0).is_prefilling = true;
  const std::string older_id = SubmitRequest(0, MakeSpec(1000));
  const std::string started_id = SubmitRequest(0, MakeSpec(1000));
  RunFor(0.2);
  GetGenerator(0).jobs.erase(older_id);
  GetGenerator(0).is_prefilling = false;
  RunFor(1);
  KillReplica(0);
  StartReplica(0);
  RunFor(3);
  const FakeGenerator& generator = GetGenerator(0);
  EXPECT_THAT(generator.started_ids, ElementsAre(started_id, older_id));
  EXPECT_LT(generator.jobs.at(older_id).submission_order,
            generator.jobs.at(started_id).submission_order);
}

}  // namespace
}  // namespace codedlm::coordinator
