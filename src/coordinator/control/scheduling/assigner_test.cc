// Ownership, queueing, failover and refusal, through whole request logs in virtual time.

#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

class AssignerTest : public RequestLogTest {
 protected:
  // Submits 25 requests at once, and streams them from `reader_id`.
  void StartBurst(const std::vector<uint32_t>& replica_ids, uint32_t reader_id) {
    std::vector<PendingReply> replies;
    for (size_t index = 0; index < 25; ++index) {
      specs_.push_back(MakeSpec(1500));
      replies.push_back(StartSubmission(replica_ids[index % replica_ids.size()], specs_.back()));
    }
    for (const PendingReply& reply : replies) OpenStream(reader_id, (*AwaitReply(reply))->id);
    RunFor(0.5);
  }

  // The gaps are in virtual time, so they depend on the protocol only.
  void ExpectBurstAnswers(Duration max_gap) {
    for (size_t index = 0; index < specs_.size(); ++index) {
      ExpectFullAnswer(streams_[index], specs_[index]);
      EXPECT_LT(streams_[index].largest_gap / milliseconds(1), max_gap / milliseconds(1));
    }
  }

  std::vector<RequestSpec> specs_;
};

TEST_F(AssignerTest, SplitsABurstEvenlyFromOneReplica) {
  StartStation();
  StartBurst({2}, 0);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(9, 8, 8));
}

TEST_F(AssignerTest, CountsASharedPromptAsWorkOfItsFirstOwner) {
  StartStation();
  RequestSpec spec = MakeSpec(1500);
  spec.prompt.assign(1000, 7);
  std::vector<PendingReply> replies;
  for (size_t index = 0; index < 11; ++index) replies.push_back(StartSubmission(0, spec));
  RunFor(0.5);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(2, 5, 4));
}

TEST_F(AssignerTest, ExpectsOtherUsersToShareOnlyAListedPrefix) {
  StartStation();
  RequestSpec spec = MakeSpec(100);
  spec.prompt.assign(1000, 7);
  const auto place_burst = [&] {
    RunFor(3);
    for (size_t index = 0; index < 11; ++index) {
      spec.user = std::to_string(index);
      StartSubmission(0, spec);
    }
    RunFor(0.5);
    return CountJobs();
  };
  EXPECT_THAT(place_burst(), UnorderedElementsAre(4, 4, 3));
  for (uint32_t id = 0; id < 3; ++id) {
    GetLog(id).SetGeneratorModel(options_.model_digest, {}, BlockNamer({spec.prompt}));
  }
  EXPECT_THAT(place_burst(), UnorderedElementsAre(2, 5, 4));
}

TEST_F(AssignerTest, FollowUpReturnsToItsOwnerUnlessThatHasMoreWork) {
  StartStation();
  std::vector<RequestSpec> specs(3, MakeSpec(100));
  for (uint32_t id = 0; id < specs.size(); ++id) {
    specs[id].prompt.assign(4000, id);
    SubmitRequest(0, specs[id]);
  }
  RunFor(0.5);
  ASSERT_THAT(CountJobs(), ElementsAre(1, 1, 1));
  const TokenId token = replicas_[2]->generator->jobs.begin()->second.tokens.front();
  RunFor(3);
  ASSERT_THAT(CountJobs(), Each(0));

  RequestSpec follow_up = specs[token];
  follow_up.prompt.resize(4200, 9);
  SubmitRequest(0, follow_up);
  RunFor(0.2);
  EXPECT_THAT(CountJobs(), ElementsAre(0, 0, 1));
  SubmitRequest(0, follow_up);
  RunFor(0.2);
  EXPECT_THAT(CountJobs(), ElementsAre(1, 0, 1));
}

TEST_F(AssignerTest, SplitsABurstEvenlyOverSixOwners) {
  StartStation(6);
  StartBurst({0, 1, 2, 3, 4, 5}, 5);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(5, 4, 4, 4, 4, 4));
  KillReplica(0);
  ExpectBurstAnswers(milliseconds(1600));
}

TEST_F(AssignerTest, AddsAnOwnerOnlyWhenTheOthersHaveTheMinimumJobCount) {
  options_.min_jobs_per_owner = 3;
  StartStation();
  const std::vector<std::vector<size_t>> expected_counts = {
      {1, 0, 0}, {2, 0, 0}, {3, 0, 0}, {3, 1, 0}, {3, 2, 0}, {3, 3, 0},
      {3, 3, 1}, {3, 3, 2}, {3, 3, 3}, {4, 3, 3}, {4, 4, 3}};
  for (const std::vector<size_t>& counts : expected_counts) {
    SubmitRequest(1, MakeSpec(2000));
    RunFor(0.2);
    EXPECT_EQ(CountJobs(), counts);
  }
}

TEST_F(AssignerTest, MinimumJobCountNeverExceedsTheMaximumOrQueuesARequest) {
  options_.min_jobs_per_owner = 8;
  options_.max_jobs_per_owner = 2;
  StartStation();
  for (size_t index = 0; index < 5; ++index) SubmitRequest(0, MakeSpec(2000));
  RunFor(0.2);
  EXPECT_THAT(CountJobs(), ElementsAre(2, 2, 1));
}

TEST_F(AssignerTest, OnlyOwnersRequestsMoveEvenlyToTheirIdleStandbys) {
  options_.min_jobs_per_owner = 25;
  StartStation();
  StartBurst({0, 1, 2}, 1);
  EXPECT_THAT(CountJobs(), ElementsAre(25, 0, 0));
  KillReplica(0);
  RunFor(2);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(0, 12, 13));
  ExpectBurstAnswers(milliseconds(1600));
}

class FailoverTest : public AssignerTest, public ::testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(EachOwner, FailoverTest, ::testing::Values(0, 1, 2));

TEST_P(FailoverTest, KilledOwnersRequestsMoveEvenlyToTheirStandbys) {
  const uint32_t owner_id = GetParam();
  StartStation();
  StartBurst({0, 1, 2}, (owner_id + 1) % 3);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(9, 8, 8));
  const auto standbys = GetGenerator(owner_id).standbys;
  EXPECT_EQ(standbys.size(), GetGenerator(owner_id).jobs.size());
  KillReplica(owner_id);
  RunFor(2);
  EXPECT_THAT(CountJobs(), UnorderedElementsAre(0, 12, 13));
  for (const auto& [id, standby_id] : standbys)
    EXPECT_TRUE(GetGenerator(*standby_id).jobs.contains(id));

  StartReplica(owner_id);
  RunFor(3);
  const auto& later_standbys = GetGenerator((owner_id + 1) % 3).standbys;
  EXPECT_GE(std::count_if(later_standbys.begin(), later_standbys.end(),
                          [&](const auto& entry) { return entry.second == owner_id; }),
            5);
  ExpectBurstAnswers(milliseconds(1600));
}

TEST_P(FailoverTest, PausedOwnerIsFencedAndTakesNothingUntilItIsStable) {
  const uint32_t owner_id = GetParam();
  StartStation();
  StartBurst({0}, (owner_id + 1) % 3);
  const size_t moved_count = GetGenerator(owner_id).jobs.size();
  loops_[owner_id].PauseTasks();
  RunFor(4);
  loops_[owner_id].ResumeTasks();
  RunFor(2);
  EXPECT_EQ(GetGenerator(owner_id).jobs.size(), 0);
  EXPECT_EQ(CountStarts(), 25 + moved_count);
  ExpectBurstAnswers(milliseconds(1600));
  EXPECT_EQ(CountStarts(), 25 + moved_count + 25 / 3);
}

TEST_P(FailoverTest, IsolatedOwnerLosesItsRequestsAndDropsItsSubscribers) {
  const uint32_t owner_id = GetParam();
  StartStation();
  StartBurst({0}, (owner_id + 1) % 3);
  const Stream& isolated = OpenStream(owner_id, GetGenerator(owner_id).started_ids[0]);
  IsolateReplica(owner_id);
  RunFor(1.7);
  EXPECT_THAT(isolated.status.GetMessage(), HasSubstr("store is unavailable"));
  ExpectBurstAnswers(milliseconds(2000));
  EXPECT_EQ(isolated.status.GetCode(), StatusCode::kUnavailable);
  EXPECT_FALSE(isolated.outcome);
}

TEST_P(FailoverTest, OwnerWithoutDevicesHandsOver) {
  StartStation();
  StartBurst({0}, 0);
  GetGenerator(GetParam()).status.pause_reason = "no devices";
  ExpectBurstAnswers(milliseconds(1600));
}

TEST_P(FailoverTest, OwnerWhoseMirrorStallsHandsOver) {
  StartStation();
  StartBurst({0}, (GetParam() + 1) % 3);
  GetStore(GetParam()).holds_changes = true;
  ExpectBurstAnswers(milliseconds(4500));
}

TEST_F(AssignerTest, FormerOwnersLateCommitIsRejected) {
  StartStation();
  const std::string id = SubmitRequest(1, MakeSpec(1000));
  RunFor(1);
  GetStore(0).holds_commits = true;
  RunFor(0.2);
  GetGenerator(1).is_prefilling = GetGenerator(2).is_prefilling = true;
  loops_[0].PauseTasks();
  RunFor(2);
  const RequestRecord before = **GetRequest(1, id);
  ASSERT_NE(before.owner_id, 0);
  GetStore(0).RunHeldCalls();
  RunFor(1);
  EXPECT_EQ((*GetRequest(1, id))->answer, before.answer);
}

TEST_F(AssignerTest, BrokenLinkBetweenFollowersMovesNothing) {
  StartStation();
  StartBurst({0}, 0);
  const uint32_t leader_id = *store_->GetLeader();
  network_.PartitionNodes((leader_id + 1) % 3, (leader_id + 2) % 3);
  ExpectBurstAnswers(milliseconds(500));
  EXPECT_EQ(CountStarts(), 25);
}

TEST_F(AssignerTest, AssignerMovesNothingFromAPeerThatTheThirdCoordinatorHears) {
  StartStation();
  StartBurst({0, 1, 2}, 1);
  RunFor(1);
  const size_t start_count = CountStarts();
  network_.ResetConnections(0, 1);
  RunFor(2);
  EXPECT_EQ(CountStarts(), start_count);
}

TEST_F(AssignerTest, StandbyCanRunItsRequestIfTheCapacitiesDiffer) {
  StartStation();
  KillReplica(2);
  options_.capacity.max_request_token_count = 5000;
  StartReplica(2);
  RunFor(5);
  for (int count = 0; count < 3; ++count) OpenStream(0, SubmitRequest(0, MakeSpec(4000)));
  std::set<std::string> long_ids;
  for (int count = 0; count < 8; ++count) long_ids.insert(SubmitRequest(0, MakeSpec(6000)));
  RunFor(0.5);
  size_t checked_count = 0;
  for (const uint32_t owner_id : {0, 1}) {
    for (const auto& [id, standby_id] : GetGenerator(owner_id).standbys) {
      if (!long_ids.contains(id)) continue;
      EXPECT_EQ(standby_id, 1 - owner_id);
      ++checked_count;
    }
  }
  EXPECT_EQ(checked_count, long_ids.size());
}

TEST_F(AssignerTest, FinishesEveryAnswerUnderDiskStallsAndCompactions) {
  store_options_.stall_fraction = 0.02;
  store_options_.compaction_fraction = 0.2;
  StartStation();
  StartBurst({0, 1, 2}, 1);
  ExpectBurstAnswers(seconds(60));
  for (uint32_t id = 0; id < 3; ++id) EXPECT_EQ(GetStore(id).divergence_count, 0);
}

TEST_F(AssignerTest, QueueIsBoundedPerUserAndInTotal) {
  options_.max_jobs_per_owner = 1;
  options_.max_queued_requests = 6;
  options_.max_queued_requests_per_user = 4;
  StartStation();
  const auto count_accepted = [&](const std::string& user) {
    std::vector<PendingReply> replies(20);
    for (PendingReply& reply : replies) reply = StartSubmission(1, MakeSpec(1000, user));
    return std::count_if(replies.begin(), replies.end(), [&](const PendingReply& reply) {
      const Status status = AwaitReply(reply).GetStatus();
      EXPECT_TRUE(status.IsOk() || status.GetCode() == StatusCode::kResourceExhausted);
      return status.IsOk();
    });
  };
  EXPECT_EQ(count_accepted("first"), 3 + 4);
  EXPECT_EQ(count_accepted("second"), 2);
  RunFor(1);
  EXPECT_THAT(CountJobs(), Each(1));
  EXPECT_EQ(GetLog(2).GetStationStatus().queued_request_count, 6);
}

TEST_F(AssignerTest, UsersTakeTurnsAndQueuedRequestsAreNeverRefused) {
  options_.max_jobs_per_owner = 1;
  options_.refusal_timeout = seconds(1);
  StartStation(1);
  std::map<std::string, std::string> users;
  for (const std::string user : {"a", "a", "a", "a", "b", "b", "c"}) {
    users[SubmitRequest(0, MakeSpec(200, user))] = user;
  }
  RunFor(20);
  std::string order;
  for (const std::string& id : GetGenerator(0).started_ids) order += users[id];
  EXPECT_EQ(order, "abcabaa");
  EXPECT_EQ(GetLog(0).GetStationStatus().counters.completed_requests, 7);
}

TEST_F(AssignerTest, FailoverTakesFullOwnersBeyondTheirLimitAndQueuesNoAnswer) {
  StartStation();
  for (size_t index = 0; index < 100; ++index) {
    specs_.push_back(MakeSpec(2000));
    OpenStream(0, SubmitRequest(0, specs_.back()));
  }
  KillReplica(2);
  RunFor(2);
  EXPECT_THAT(CountJobs(), ElementsAre(48, 48, 0));
  // The coordinator that returns takes running answers, because the station's limit is reached.
  StartReplica(2);
  RunFor(6);
  EXPECT_GT(GetGenerator(2).jobs.size(), 4);
  EXPECT_EQ(GetLog(0).GetStationStatus().queued_request_count, 4);
  specs_.resize(96);
  ExpectBurstAnswers(milliseconds(1600));
}

TEST_F(AssignerTest, PausedRequestsResumeOrAreRefusedAfterTheTimeout) {
  options_.refusal_timeout = seconds(10);
  options_.max_jobs_per_owner = 1;
  StartStation();
  for (int index = 0; index < 4; ++index) OpenStream(1, SubmitRequest(0, MakeSpec(1000)));
  SetPauseReason("7 devices answer");
  RunFor(8);
  for (const Stream& stream : streams_) EXPECT_EQ(stream.pause_reason, "7 devices answer");
  SetPauseReason("");
  RunFor(1);
  for (const Stream& stream : streams_) EXPECT_EQ(stream.pause_reason, "");
  EXPECT_EQ(CountStarts(), 3);

  SetPauseReason("7 devices answer");
  RunFor(8);
  EXPECT_FALSE(streams_[0].outcome);
  KillReplica(0);  // A new assigner does not restart the timeout.
  RunFor(4);
  for (const Stream& stream : streams_) EXPECT_EQ(stream.outcome, RequestState::kRefused);
  EXPECT_THAT((*GetRequest(2, GetGenerator(2).started_ids[0]))->outcome_reason,
              HasSubstr("7 devices answer"));
  EXPECT_THAT(CountJobs(), Each(0));
}

TEST_F(AssignerTest, PausedOwnersRequestWaitsInTheQueueWhileTheOthersAreFull) {
  options_.refusal_timeout = seconds(5);
  options_.max_jobs_per_owner = 1;
  StartStation();
  const RequestSpec spec = MakeSpec(10);
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  for (int index = 0; index < 3; ++index) OpenStream(1, SubmitRequest(0, spec));
  RunFor(2);
  GetGenerator(2).status.pause_reason = "no devices";
  RunFor(20);
  EXPECT_THAT(CountJobs(), ElementsAre(1, 1, 0));
  for (const Stream& stream : streams_) ASSERT_FALSE(stream.outcome);
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = false;
  for (const Stream& stream : streams_) ExpectFullAnswer(stream, spec);
}

TEST_F(AssignerTest, RequestThatPausesEachOwnerInTurnIsRefused) {
  options_.refusal_timeout = seconds(10);
  StartStation();
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  const Stream& stream = OpenStream(0, SubmitRequest(0, MakeSpec(10)));
  for (int step = 0; step < 300 && !stream.outcome; ++step) {
    for (uint32_t id = 0; id < 3; ++id) {
      GetGenerator(id).status.pause_reason = GetGenerator(id).jobs.empty() ? "" : "too many liars";
    }
    RunFor(0.2);
  }
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(AssignerTest, PausedOwnerKeepsARequestThatRunsAtAPeerStation) {
  options_.refusal_timeout = seconds(5);
  StartStation();
  const std::string id = SubmitRequest(0, MakeSpec(1000));
  const Stream& stream = OpenStream(1, id);
  RunFor(1);
  GetGenerator(0).status.delegated_request_ids = {id};
  GetGenerator(0).status.pause_reason = "no devices";
  RunFor(30);
  EXPECT_EQ(CountStarts(), 1);
  EXPECT_EQ(stream.pause_reason, "");
  EXPECT_FALSE(stream.outcome);
}

TEST_F(AssignerTest, OverloadKeepsEveryOwnerFullAndServesALateUserFirst) {
  options_.max_queued_requests = 200;
  StartStation();
  std::vector<PendingReply> replies(250);
  for (size_t index = 0; index < replies.size(); ++index) {
    specs_.push_back(MakeSpec(100 + index % 50));
    replies[index] = StartSubmission(index % 3, specs_.back());
  }
  for (const PendingReply& reply : replies) OpenStream(0, (*AwaitReply(reply))->id);
  const Stream& late = OpenStream(0, SubmitRequest(1, MakeSpec(10, "late")));
  // An owner's slot is empty only from the end of one answer until the next one is assigned.
  size_t sample_count = 0;
  size_t job_count = 0;
  for (; GetLog(0).GetStationStatus().queued_request_count > 0; ++sample_count) {
    for (const size_t count : CountJobs()) job_count += count;
    RunFor(0.01);
  }
  EXPECT_GT(job_count, 0.95 * sample_count * 3 * options_.max_jobs_per_owner);
  EXPECT_EQ(late.outcome, RequestState::kLengthReached);
  ExpectBurstAnswers(seconds(60));
}

TEST_F(AssignerTest, LongPrefillAndStoreOutageAreNotRefused) {
  options_.refusal_timeout = seconds(5);
  options_.store_timeout = seconds(60);
  StartStation();
  GetGenerator(0).is_prefilling = true;
  const RequestSpec spec = MakeSpec(300);
  const Stream& stream = OpenStream(1, SubmitRequest(0, spec));
  RunFor(30);
  GetGenerator(0).is_prefilling = false;
  for (const uint32_t id : {0, 1}) store_->SetMemberPaused(id, true);
  RunFor(30);
  EXPECT_THAT(stream.pause_reason, HasSubstr("store is unavailable"));
  for (const uint32_t id : {0, 1}) store_->SetMemberPaused(id, false);
  ExpectFullAnswer(stream, spec);
}

TEST_F(AssignerTest, StoreOutageWithDefaultTimeoutsBreaksTheStreamButRefusesNothing) {
  options_.refusal_timeout = seconds(5);
  StartStation();
  const RequestSpec spec = MakeSpec(300);
  const std::string id = SubmitRequest(0, spec);
  const Stream& stream = OpenStream(1, id);
  IsolateReplica(0);
  IsolateReplica(1);
  RunFor(30);
  EXPECT_EQ(stream.status.GetCode(), StatusCode::kUnavailable);
  EXPECT_FALSE(stream.outcome);
  network_.HealPartitions();
  ASSERT_TRUE(RunUntil([&] { return GetRequest(1, id).IsOk(); }));
  ExpectFullAnswer(OpenStream(1, id), spec);
}

TEST_F(AssignerTest, RequestIsNeverContinuedOnAnotherModel) {
  options_.refusal_timeout = seconds(10);
  StartStation();
  const std::string id = SubmitRequest(0, MakeSpec(1000));
  RunFor(1);
  options_.model_digest[0] = 1;
  for (uint32_t replica = 0; replica < 3; ++replica) KillReplica(replica);
  for (uint32_t replica = 0; replica < 3; ++replica) StartReplica(replica);
  RunFor(20);
  EXPECT_EQ(CountStarts(), 0);
  EXPECT_THAT((*GetRequest(1, id))->outcome_reason, HasSubstr("model"));
}

TEST_F(AssignerTest, CoordinatorWithAnotherModelIsReportedAndAcceptsNoRequest) {
  StartStation();
  KillReplica(0);
  options_.model_digest[0] = 0xab;
  StartReplica(0);
  RunFor(5);
  for (uint32_t id = 0; id < 3; ++id) {
    const StationStatus status = GetLog(id).GetStationStatus();
    EXPECT_EQ(status.coordinators[0].state, CoordinatorState::kOtherModel);
    EXPECT_THAT(status.coordinators[0].reason, HasSubstr("has model ab00"));
    EXPECT_EQ(status.coordinators[1].state, CoordinatorState::kReady);
  }
  EXPECT_THAT(AwaitReply(StartSubmission(0, MakeSpec(5))).GetStatus().GetMessage(),
              HasSubstr("the station serves model 0000"));

  // With one coordinator for each model, the devices keep theirs.
  KillReplica(2);
  GetGenerator(0).status.pause_reason = "no devices";
  RunFor(5);
  EXPECT_EQ(GetLog(0).GetStationStatus().coordinators[0].state, CoordinatorState::kOtherModel);
  const RequestSpec spec = MakeSpec(5);
  ExpectFullAnswer(OpenStream(1, SubmitRequest(1, spec)), spec);
}

}  // namespace
}  // namespace codedlm::coordinator
