#include "coordinator/control/log/request_log.h"

#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"
#include "coordinator/control/state/store_schema.h"

namespace codedlm::coordinator {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST_F(RequestLogTest, StreamsAnAnswerOnEveryReplica) {
  StartStation();
  RequestSpec spec = MakeSpec(3 * kTokensPerRecord + 1);
  spec.api_options = std::string("\0\xff", 2);
  const std::string id = SubmitRequest(0, spec);
  const Stream& whole = OpenStream(1, id);
  RunFor(2);
  const Stream& late = OpenStream(2, id);
  ExpectFullAnswer(whole, spec);
  RunFor(1);
  EXPECT_EQ(late.tokens, whole.tokens);
  const SharedRequest request = *GetRequest(2, id);
  EXPECT_EQ(request->spec.api_options, spec.api_options);
  EXPECT_EQ(request->cached_prompt_token_count, 2);
  // One commit per interval, not per token.
  EXPECT_LT(store_->GetRevision(), spec.parameters.max_token_count / 4);
}

TEST_F(RequestLogTest, CommitsLessOftenOnlyUnderASustainedLoad) {
  StartStation(1);
  GetGenerator(0).row_time = std::chrono::milliseconds(10);
  for (int index = 0; index < 10; ++index) OpenStream(0, SubmitRequest(0, MakeSpec(2000)));
  const auto count_commits = [&](double duration_seconds) {
    const store::Revision first_revision = store_->GetRevision();
    RunFor(duration_seconds);
    return store_->GetRevision() - first_revision;
  };
  EXPECT_GT(count_commits(50), 450);
  RunFor(30);
  EXPECT_NEAR(count_commits(50), 50, 1);
}

TEST_F(RequestLogTest, ExhaustedCommitBudgetDoesNotDelayTheLastOfManyTokenRecords) {
  StartStation(1);
  for (int index = 0; index < 10; ++index) OpenStream(0, SubmitRequest(0, MakeSpec(10000)));
  RunFor(75);
  RequestSpec spec = MakeSpec(1000);
  spec.parameters.top_logprob_count = 0;
  const std::string id = SubmitRequest(0, spec);
  const Stream& stream = OpenStream(0, id);
  RunFor(1);
  ASSERT_TRUE(RunUntil([&] { return !GetGenerator(0).jobs.contains(id); }));
  ASSERT_LT(stream.tokens.size(), 900) << "the budget must have delayed the earlier tokens";
  RunFor(0.2);
  EXPECT_EQ(stream.outcome, RequestState::kLengthReached);
}

TEST_F(RequestLogTest, WorksWithOneCoordinator) {
  StartStation(1);
  const RequestSpec spec = MakeSpec(20);
  ExpectFullAnswer(OpenStream(0, SubmitRequest(0, spec)), spec);
}

TEST_F(RequestLogTest, ProtectsAnOutcomeAtOnce) {
  StartStation(1);
  const RequestSpec spec = MakeSpec(20);
  const std::string id = SubmitRequest(0, spec);
  const store::Revision submission_revision = GetStore(0).protected_revision;
  ExpectFullAnswer(OpenStream(0, id), spec);
  EXPECT_GT(GetStore(0).protected_revision, submission_revision);
}

TEST_F(RequestLogTest, AcknowledgesOnlyAfterTheCommitAndItsProtection) {
  StartStation();
  GetStore(0).holds_commits = GetStore(0).holds_protection = true;
  const RequestSpec spec = MakeSpec(20);
  const PendingReply reply = StartSubmission(0, spec);
  RunFor(1);
  EXPECT_FALSE(reply->has_value());
  GetStore(0).RunHeldCalls();
  RunFor(1);
  EXPECT_FALSE(reply->has_value());
  GetStore(0).RunHeldCalls();
  const std::string id = (*AwaitReply(reply))->id;
  KillReplica(0);
  ExpectFullAnswer(OpenStream(1, id), spec);
}

TEST_F(RequestLogTest, FailedProtectionIsResourceExhaustionOnlyWithoutEnoughWritableDevices) {
  options_.data_shard_count = 2;
  StartStation(1);
  const auto submit_request = [&] {
    RunFor(1);
    return AwaitReply(StartSubmission(0, MakeSpec(5))).GetStatus().GetCode();
  };
  std::vector<DeviceReport>& devices = replicas_[0]->generator->status.devices;
  GetStore(0).protection_status = {StatusCode::kUnavailable, "the write is not confirmed"};
  devices[0].silence_time = devices[1].silence_time = Duration();
  devices[0].board.has_disk_error = true;
  EXPECT_EQ(submit_request(), StatusCode::kUnavailable);
  devices[1].board.has_disk_error = true;
  EXPECT_EQ(submit_request(), StatusCode::kResourceExhausted);
  EXPECT_EQ(GetLog(0).GetStationStatus().counters.accepted_requests, 0);
  GetStore(0).protection_status = {};
  EXPECT_EQ(submit_request(), StatusCode::kOk);
}

TEST_F(RequestLogTest, NeverAcknowledgesWithoutAMajority) {
  StartStation();
  IsolateReplica(1);
  EXPECT_EQ(AwaitReply(StartSubmission(1, MakeSpec(5))).GetStatus().GetCode(),
            StatusCode::kUnavailable);
  EXPECT_FALSE(GetLog(1).CheckStoreAccess().IsOk());
}

TEST_F(RequestLogTest, CutOffReplicaFailsItsWaitingCallsEarlyAndThenRecovers) {
  StartStation();
  IsolateReplica(1);
  std::vector<StatusCode> codes;
  GetLog(1).SubmitRequest(MakeSpec(5), "", {}, [&](const Result<SharedRequest>& request) {
    codes.push_back(request.GetStatus().GetCode());
  });
  GetLog(1).SynchronizeMirror([&](const Status& status) { codes.push_back(status.GetCode()); });
  RunFor(1.7);
  EXPECT_EQ(codes, std::vector(2, StatusCode::kUnavailable));
  network_.HealPartitions();
  RunFor(5);
  const RequestSpec spec = MakeSpec(6);
  ExpectFullAnswer(OpenStream(1, SubmitRequest(1, spec)), spec);
}

TEST_F(RequestLogTest, StreamSurvivesAPauseOfItsOwnReplica) {
  StartStation();
  const RequestSpec spec = MakeSpec(1000);
  const Stream& stream = OpenStream(1, SubmitRequest(0, spec));
  RunFor(0.5);
  loops_[1].PauseTasks();
  RunFor(5);
  loops_[1].ResumeTasks();
  ExpectFullAnswer(stream, spec);
}

TEST_F(RequestLogTest, StreamsOnlyCommittedTokensWhileGenerationContinues) {
  StartStation(1);
  const RequestSpec spec = MakeSpec(1000);
  const Stream& stream = OpenStream(0, SubmitRequest(0, spec));
  RunFor(0.5);
  GetStore(0).holds_commits = true;
  RunFor(0.1);
  const size_t streamed_count = stream.tokens.size();
  RunFor(12);
  EXPECT_EQ(stream.tokens.size(), streamed_count);
  EXPECT_THAT(GetGenerator(0).jobs, IsEmpty());
  // The held transactions are late duplicates of each other.
  GetStore(0).holds_commits = false;
  GetStore(0).RunHeldCalls();
  ExpectFullAnswer(stream, spec);
}

TEST_F(RequestLogTest, JobKeepsItsStandbyUntilItsLastTokenIsCommitted) {
  StartStation();
  const std::string id = SubmitRequest(1, MakeSpec(50));
  RunFor(0.3);
  GetStore(0).holds_commits = true;
  RunFor(1);
  EXPECT_TRUE(GetGenerator(0).standbys.contains(id));
  GetStore(0).holds_commits = false;
  RunFor(3);
  EXPECT_FALSE(GetGenerator(0).standbys.contains(id));
}

TEST_F(RequestLogTest, LaggingReplicaFindsAnAcknowledgedRequest) {
  StartStation();
  GetStore(2).holds_changes = true;
  const std::string id = SubmitRequest(0, MakeSpec(5));
  std::optional<Status> status;
  GetLog(2).GetRequest(id,
                       [&](const Result<SharedRequest>& result) { status = result.GetStatus(); });
  RunFor(1);
  EXPECT_FALSE(status);
  GetStore(2).holds_changes = false;
  GetStore(2).RunHeldCalls();
  ASSERT_TRUE(RunUntil([&] { return status.has_value(); }));
  EXPECT_TRUE(status->IsOk());
  EXPECT_EQ(GetRequest(2, "unknown").GetStatus().GetCode(), StatusCode::kNotFound);
}

TEST_F(RequestLogTest, IdempotencyKeyNamesOneRequestPerUser) {
  StartStation();
  RequestSpec spec = MakeSpec(5);
  RequestSpec other_seed = MakeSpec(5);
  const PendingReply first = StartSubmission(0, spec, "key");
  const PendingReply second = StartSubmission(1, other_seed, "key");
  const PendingReply third = StartSubmission(1, spec, "key");
  const SharedRequest request = *AwaitReply(first);
  EXPECT_EQ((*AwaitReply(second))->spec.parameters.sampling.seed,
            request->spec.parameters.sampling.seed);
  EXPECT_EQ((*AwaitReply(third))->id, request->id);
  spec.body_digest[0] = 1;
  EXPECT_EQ(AwaitReply(StartSubmission(2, spec, "key")).GetStatus().GetCode(),
            StatusCode::kConflict);
  EXPECT_NE(SubmitRequest(2, MakeSpec(5, "other"), "key"), request->id);
}

TEST_F(RequestLogTest, StopsAtAStopTokenOrAStopText) {
  StartStation();
  RequestSpec by_token = MakeSpec(5);
  by_token.parameters.stop_token_ids = {ComputeFakeAnswer(by_token).back()};
  RequestSpec by_text = MakeSpec(50);
  by_text.parameters.stop_strings = {
      std::string(GetFakeCodec().GetTokenBytes(ComputeFakeAnswer(by_text)[6]))};
  const Stream& token_stream = OpenStream(0, SubmitRequest(0, by_token));
  const Stream& text_stream = OpenStream(0, SubmitRequest(0, by_text));
  RunFor(2);
  EXPECT_EQ(token_stream.outcome, RequestState::kStopped);
  EXPECT_EQ(token_stream.tokens.size(), 5);
  EXPECT_EQ(text_stream.outcome, RequestState::kStopped);
  EXPECT_EQ(text_stream.tokens.size(), 7);
  EXPECT_THAT(CountJobs(), Each(0));
}

TEST_F(RequestLogTest, CancellationEndsTheAnswerAndKeepsAnEarlierOutcome) {
  StartStation();
  const auto cancel = [&](const std::string& id) {
    return AwaitResult<Result<SharedRequest>>(
        [&](auto on_done) { GetLog(2).CancelRequest(id, {}, on_done); });
  };
  const std::string long_id = SubmitRequest(0, MakeSpec(1000));
  const std::string short_id = SubmitRequest(0, MakeSpec(3));
  const Stream& stream = OpenStream(1, long_id);
  RunFor(1);
  const std::vector<TokenId> answer = (*cancel(long_id))->answer;
  RunFor(1);
  EXPECT_EQ(stream.outcome, RequestState::kCancelled);
  EXPECT_EQ(stream.tokens, answer);
  EXPECT_EQ((*GetRequest(0, long_id))->answer, answer);
  EXPECT_THAT(CountJobs(), Each(0));
  EXPECT_EQ((*cancel(short_id))->state, RequestState::kLengthReached);
  EXPECT_EQ(cancel("unknown").GetStatus().GetCode(), StatusCode::kNotFound);
}

TEST_F(RequestLogTest, FullDiskRejectsNewRequestsAndFinishesAcceptedOnes) {
  StartStation();
  const RequestSpec spec = MakeSpec(100);
  const std::string id = SubmitRequest(0, spec, "key");
  store_->SetFull(true);
  EXPECT_EQ(AwaitReply(StartSubmission(0, MakeSpec(5))).GetStatus().GetCode(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(SubmitRequest(1, spec, "key"), id);
  ExpectFullAnswer(OpenStream(2, id), spec);
}

TEST_F(RequestLogTest, DeletesTheOldestFinishedRequestsByCountAndThenByAge) {
  options_.max_retained_requests = 2;
  options_.retention_period = std::chrono::seconds(100);
  StartStation();
  std::vector<std::string> ids;
  for (int index = 0; index < 5; ++index) {
    ids.push_back(SubmitRequest(0, MakeSpec(kTokensPerRecord + 1)));
    RunFor(2);
    GetLog(0).RecordDelivery(ids.back());
  }
  EXPECT_TRUE(GetRequest(1, ids[0]).IsOk());
  RunFor(65);
  EXPECT_EQ(GetRequest(1, ids[2]).GetStatus().GetCode(), StatusCode::kNotFound);
  EXPECT_TRUE(GetRequest(1, ids[3]).IsOk());
  RunFor(40);
  EXPECT_EQ(store_->CountKeys(), 1) << "only the cluster version remains";
  EXPECT_EQ(GetLog(2).GetStationStatus().retained_request_count, 0);
}

TEST_F(RequestLogTest, DeletesFinishedRequestsBySize) {
  options_.max_retained_bytes = 100000;
  StartStation();
  for (int index = 0; index < 5; ++index) {
    RequestSpec spec = MakeSpec(1);
    spec.prompt.resize(8000);
    const std::string id = SubmitRequest(0, spec);
    RunFor(0.5);
    GetLog(0).RecordDelivery(id);
  }
  RunFor(65);
  EXPECT_EQ(GetLog(1).GetStationStatus().retained_request_count, 3);
}

TEST_F(RequestLogTest, ExclusionSurvivesARestartUntilTheDeviceIsReplaced) {
  StartStation();
  GetLog(1).OnAccusation({.slot = 2, .evidence_file_name = "first"});
  RunFor(1);
  GetLog(2).OnAccusation({.slot = 2, .evidence_file_name = "second"});
  RunFor(1);
  for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
  for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
  RunFor(8);
  EXPECT_EQ(GetGenerator(0).slots[2], (SlotRecord{0, true}));
  const StationStatus status = GetLog(0).GetStationStatus();
  EXPECT_EQ(status.devices[2].state, DeviceState::kExcluded);
  ASSERT_EQ(status.exclusions.size(), 1);
  EXPECT_EQ(status.exclusions[0].coordinator_id, 1);
  EXPECT_EQ(status.exclusions[0].accusation.evidence_file_name, "first");

  GetLog(0).OnReplacementConnected(2, 1);
  GetLog(0).OnReplacementConnected(2, 3);
  GetLog(1).OnReplacementConnected(2, 2);
  GetLog(1).OnAccusation({.slot = 2, .generation = 1});
  RunFor(1);
  EXPECT_EQ(GetGenerator(2).slots[2], (SlotRecord{3, false}));
}

TEST_F(RequestLogTest, OnlyOneAdmissionGetsAGenerationAndItSurvivesARestart) {
  StartStation();
  std::multiset<StatusCode> codes;
  const auto on_done = [&](const Status& status) { codes.insert(status.GetCode()); };
  GetLog(0).AddAdmissions({{.node_id = 2, .generation = 1, .board_serial = "a"}}, on_done);
  GetLog(1).AddAdmissions({{.node_id = 2, .generation = 1, .board_serial = "b"}}, on_done);
  RunFor(2);
  EXPECT_EQ(codes, (std::multiset{StatusCode::kOk, StatusCode::kConflict}));
  GetLog(0).OnAccusation({.slot = 2, .generation = 1});
  GetLog(2).AddAdmissions({{false, 2, 2, AdmissionRecord::Action::kReinstatement}}, on_done);
  RunFor(2);
  for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
  for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
  RunFor(8);
  EXPECT_EQ(GetLog(1).GetAdmissions().size(), 2);
  const SlotRecord slot = GetGenerator(1).slots[2];
  EXPECT_EQ(slot, (SlotRecord{2, false, 1}));
  EXPECT_EQ(slot.ResolveGeneration(0), 0);
  EXPECT_EQ(slot.ResolveGeneration(1), 2);
}

TEST_F(RequestLogTest, ConcurrentApprovalsConflictOnlyIfTheyHaveTheSameKey) {
  StartStation();
  uint32_t generation = 0;
  for (const uint32_t replica_id : {0, 1}) {
    for (const bool is_coordinator : {false, true}) {
      for (const bool has_same_key : {false, true}) {
        std::multiset<StatusCode> codes;
        const auto on_done = [&](const Status& status) { codes.insert(status.GetCode()); };
        const std::string key = std::to_string(++generation);
        GetLog(0).AddAdmissions({{.node_id = 1, .generation = generation, .key_fingerprint = key}},
                                on_done);
        GetLog(replica_id)
            .AddAdmissions({{.is_coordinator = is_coordinator,
                             .node_id = 2,
                             .generation = generation,
                             .key_fingerprint = has_same_key ? key : "other-" + key}},
                           on_done);
        GetLog(0).OnReplacementConnected(0, generation);
        RunFor(2);
        const StatusCode expected = has_same_key ? StatusCode::kConflict : StatusCode::kOk;
        EXPECT_EQ(codes, (std::multiset{StatusCode::kOk, expected})) << generation;
        EXPECT_EQ(GetGenerator(2).slots[0], (SlotRecord{generation, false}));
      }
    }
  }
}

TEST_F(RequestLogTest, ApprovalRevokesOtherKeysOfItsGenerationAlsoAfterAReinstatement) {
  StartStation();
  for (const AdmissionRecord& admission :
       {AdmissionRecord{.node_id = 2, .generation = 1, .key_fingerprint = "approved"},
        AdmissionRecord{false, 2, 2, AdmissionRecord::Action::kReinstatement}}) {
    GetLog(0).AddAdmissions({admission}, [](const Status&) {});
    RunFor(2);
    const SlotRecord slot = GetGenerator(1).slots[2];
    ASSERT_EQ(slot.generation, admission.generation);
    EXPECT_FALSE(slot.IsRevoked(1, "approved"));
    EXPECT_TRUE(slot.IsRevoked(1, "other"));
    EXPECT_TRUE(slot.IsRevoked(0, "approved"));
    EXPECT_FALSE(slot.IsRevoked(2, "other"));
  }
  GetLog(0).OnReplacementConnected(2, 2);
  RunFor(2);
  EXPECT_FALSE(GetGenerator(1).slots[2].IsRevoked(2, "other"));
  EXPECT_TRUE(GetGenerator(1).slots[2].IsRevoked(1, "approved"));
}

TEST_F(RequestLogTest, AdmissionsOfOneBoardAreStoredTogetherOrNotAtAll) {
  StartStation();
  std::vector<StatusCode> codes;
  const auto on_done = [&](const Status& status) { codes.push_back(status.GetCode()); };
  GetLog(0).AddAdmissions({{.node_id = 2, .generation = 1, .board_serial = "a"}}, on_done);
  RunFor(2);
  for (const uint32_t device_generation : {1, 2}) {
    EXPECT_EQ(GetLog(0).GetAdmissions().size(), 1);
    GetLog(1).AddAdmissions(
        {{.is_coordinator = true, .node_id = 2, .generation = 1, .board_serial = "b"},
         {.node_id = 2, .generation = device_generation, .board_serial = "b"}},
        on_done);
    RunFor(2);
  }
  EXPECT_EQ(codes, (std::vector{StatusCode::kOk, StatusCode::kConflict, StatusCode::kOk}));
  EXPECT_EQ(GetLog(0).GetAdmissions().size(), 3);
  EXPECT_EQ(GetGenerator(0).slots[2].generation, 2);
}

TEST_F(RequestLogTest, ReplacementGetsANewGenerationIfAReinstatementHasItsNumber) {
  StartStation();
  GetLog(0).OnAccusation({.slot = 2, .generation = 0});
  GetLog(0).AddAdmissions({{false, 2, 1, AdmissionRecord::Action::kReinstatement}}, [](Status) {});
  RunFor(2);
  GetLog(0).OnAccusation({.slot = 2, .generation = 1});
  RunFor(2);
  ASSERT_EQ(GetGenerator(1).slots[2], (SlotRecord{1, true, 1}));
  for (uint32_t id = 0; id < 3; ++id) {  // Each coordinator reports the same certificate.
    GetLog(id).OnReplacementConnected(2, 1);
    RunFor(2);
  }
  const SlotRecord slot = GetGenerator(1).slots[2];
  EXPECT_EQ(slot, (SlotRecord{2, false, 1}));
  EXPECT_EQ(slot.ResolveGeneration(1), slot.generation);
  EXPECT_LT(slot.ResolveGeneration(0), slot.generation);
}

TEST_F(RequestLogTest, ApiKeysAreReplicatedAndRevocable) {
  StartStation();
  const auto add_key = [&](uint8_t byte) {
    return AwaitResult<Status>(
        [&](auto on_done) { GetLog(0).CommitCommand({}, MakeKeyAddition(byte), on_done); });
  };
  const auto revoke_key = [&](const std::string& user) {
    return AwaitResult<Status>([&](auto on_done) { GetLog(1).RevokeApiKey(user, {}, on_done); });
  };
  EXPECT_TRUE(add_key(1).IsOk());
  EXPECT_EQ(add_key(2).GetCode(), StatusCode::kConflict);
  EXPECT_EQ(revoke_key("other").GetCode(), StatusCode::kNotFound);
  EXPECT_TRUE(revoke_key("user").IsOk());
  EXPECT_TRUE(
      AwaitResult<Status>([&](auto on_done) { GetLog(2).SynchronizeMirror(on_done); }).IsOk());
  EXPECT_TRUE(GetLog(2).FindApiKey({1})->is_revoked);
  EXPECT_TRUE(add_key(2).IsOk());
  EXPECT_FALSE(GetLog(0).FindApiKey({1}));
  EXPECT_FALSE(GetLog(0).FindApiKey({2})->is_revoked);
}

TEST_F(RequestLogTest, AnyReplicaReportsTheWholeStation) {
  StartStation();
  GetGenerator(1).status.devices[0] = {.state = DeviceState::kRebuilding, .missing_block_count = 7};
  GetGenerator(1).status.devices[1].state = DeviceState::kUnavailable;
  GetGenerator(1).status.pause_reason = "no devices";
  GetGenerator(1).status.counters.wrong_shares = 9;
  KillReplica(2);
  RunFor(4);
  const StationStatus status = GetLog(0).GetStationStatus();
  EXPECT_EQ(status.devices[0].state, DeviceState::kRebuilding);
  EXPECT_EQ(status.devices[0].missing_block_count, 7);
  EXPECT_EQ(status.devices[1].state, DeviceState::kReady);
  EXPECT_EQ(status.coordinators[1].state, CoordinatorState::kPaused);
  EXPECT_EQ(status.coordinators[1].generator.counters.wrong_shares, 9);
  EXPECT_EQ(status.coordinators[2].state, CoordinatorState::kUnavailable);
  EXPECT_TRUE(status.coordinators[*store_->GetLeader()].is_leader);
  EXPECT_EQ(status.pause_reason, "");
}

TEST_F(RequestLogTest, ReplicaWithADamagedValueOrAMissingKeyAsksForRepair) {
  StartStation();
  GetStore(1).alter_changes = [](std::vector<store::KeyChange>& changes) {
    changes[0].value->back() ^= 1;
  };
  const RequestSpec spec = MakeSpec(100);
  const std::string id = SubmitRequest(0, spec);
  RunFor(0.5);
  GetStore(1).alter_changes = nullptr;
  EXPECT_EQ(GetStore(1).divergence_count, 1);
  ExpectFullAnswer(OpenStream(1, id), spec);

  GetStore(2).alter_changes = [](std::vector<store::KeyChange>& changes) {
    std::erase_if(changes,
                  [](const store::KeyChange& change) { return change.key.ends_with("outcome"); });
  };
  const std::string second_id = SubmitRequest(0, MakeSpec(5));
  RunFor(5);
  EXPECT_TRUE((*GetRequest(2, second_id))->IsFinished());
  EXPECT_THAT((std::vector{GetStore(0).divergence_count, GetStore(1).divergence_count,
                           GetStore(2).divergence_count}),
              ElementsAre(0, 1, 1));
}

TEST_F(RequestLogTest, BitFlipInAQueuedRunningOrFinishedRequestIsRepairedFromTheStore) {
  options_.max_jobs_per_owner = 1;
  StartStation(1);
  const auto flip_bit = [](const TokenId& token) { const_cast<TokenId&>(token) ^= 4; };
  const RequestSpec spec = MakeSpec(300);
  const std::string running_id = SubmitRequest(0, spec);
  const std::string queued_id = SubmitRequest(0, spec);
  RunFor(2);
  flip_bit((*GetRequest(0, running_id))->answer[0]);
  const Stream& stream = OpenStream(0, running_id);
  flip_bit((*GetRequest(0, queued_id))->spec.prompt[0]);
  ExpectFullAnswer(stream, spec);
  RunFor(1);
  EXPECT_EQ(GetGenerator(0).jobs.at(queued_id).tokens[0], spec.prompt[0]);
  flip_bit((*GetRequest(0, running_id))->answer[0]);
  EXPECT_EQ((*GetRequest(0, running_id))->answer, stream.tokens);
  EXPECT_EQ(options_.damage->GetCounts()[static_cast<size_t>(DamageKind::kLogMirror)], 3);
  EXPECT_EQ(GetStore(0).divergence_count, 0);
}

TEST_F(RequestLogTest, LoadOfManyPagesSurvivesCompactionsAndConcurrentChanges) {
  store_options_.page_entry_count = 1;
  store_options_.compaction_fraction = 0.1;
  options_.retention_period = std::chrono::seconds(3);
  StartStation();
  KillReplica(2);
  RunFor(3);
  const RequestSpec spec = MakeSpec(1000);
  std::vector<std::string> ids(30);
  for (std::string& id : ids) id = SubmitRequest(0, spec);
  const PeriodicTimer submitter(loops_[0], std::chrono::milliseconds(50),
                                [&] { StartSubmission(0, MakeSpec(1)); });
  RunFor(4);
  StartReplica(2);
  RunFor(3);
  EXPECT_TRUE(GetLog(2).CheckStoreAccess().IsOk());
  for (const std::string& id : ids) OpenStream(2, id);
  for (const Stream& stream : streams_) ExpectFullAnswer(stream, spec);
  EXPECT_EQ(GetStore(2).divergence_count, 0);
}

TEST_F(RequestLogTest, LoadRepeatsAStalledPageReadAndIgnoresItsLateReply) {
  store_options_.page_entry_count = 1;
  StartStation();
  const RequestSpec spec = MakeSpec(500);
  const std::string id = SubmitRequest(0, spec);
  for (const int page_number : {1, 2}) {
    KillReplica(2);
    StartReplica(2);
    GetStore(2).held_page_number = page_number;
    RunFor(1.5);
    ASSERT_TRUE(GetLog(2).CheckStoreAccess().IsOk());
    GetStore(2).RunHeldCalls();
    RunFor(0.1);
  }
  ExpectFullAnswer(OpenStream(2, id), spec);
  EXPECT_EQ(GetStore(2).divergence_count, 0);
}

TEST_F(RequestLogTest, LoadAfterALostWatchReadsRangesConcurrentlyAndMissesNoChange) {
  store_options_.page_entry_count = 1;
  StartStation();
  for (int index = 0; index < 200; ++index) SubmitRequest(0, MakeSpec(1), std::to_string(index));
  const RequestSpec spec = MakeSpec(100);
  for (int index = 0; index < 20; ++index) OpenStream(2, SubmitRequest(0, spec));
  GetStore(2).compacts_next_changes = true;
  // Each of the 1,000 keys takes about 3 ms.
  RunFor(1.8);
  for (const Stream& stream : streams_) EXPECT_EQ(stream.tokens, ComputeFakeAnswer(spec));
  RunFor(2);
  EXPECT_GT(GetStore(2).page_count, 1000);
  EXPECT_EQ(GetLog(2).ListRequests().size(), 220);
  EXPECT_EQ(GetStore(2).divergence_count, 0);
}

TEST_F(RequestLogTest, ReplicaWithACompactedWatchStaysAvailableAndReadsAheadOfTheNextWatch) {
  store_options_.page_entry_count = 1;
  StartStation();
  for (int index = 0; index < 10; ++index) SubmitRequest(0, MakeSpec(1));
  const RequestSpec spec = MakeSpec(120);
  const Stream& stream = OpenStream(2, SubmitRequest(0, spec));
  RunFor(0.2);
  InterceptedStore& store = GetStore(2);
  store.page_count = 0;
  store.compacts_next_changes = true;
  ASSERT_TRUE(RunUntil([&] { return store.page_count > 0; }));
  store.holds_changes = true;
  for (int index = 0; index < 100; ++index) {
    StartSubmission(0, MakeSpec(1));
    RunFor(0.002);
  }
  EXPECT_GT(store.page_count, 16);
  EXPECT_TRUE(GetLog(2).CheckStoreAccess().IsOk());
  store.holds_changes = false;
  store.RunHeldCalls();
  ExpectFullAnswer(stream, spec);
}

TEST_F(RequestLogTest, NamesAnUnknownFormatVersionAndKeepsTheData) {
  StartStation();
  const Digest digest = Hasher().AddInteger(2).AddInteger(3).AddText("new").FinishDigest();
  GetStore(0).CommitTransaction(
      {.puts = {{"new", "\x02" + std::string(ViewText(digest).substr(0, 8))}}},
      [](const Result<store::StorePosition>&) {});
  RunFor(5);
  EXPECT_THAT(GetLog(1).CheckStoreAccess().GetMessage(), HasSubstr("format version 2"));
  EXPECT_EQ(GetStore(1).divergence_count, 0);
}

}  // namespace
}  // namespace codedlm::coordinator
