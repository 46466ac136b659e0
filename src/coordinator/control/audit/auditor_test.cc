#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/audit/audit_fixture.h"
#include "coordinator/control/audit/audit_writes.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST_F(AuditorTest, AuditWaitsForIdleTimeAndYieldsBeforeARequestStarts) {
  StartAuditingStation();
  const std::string long_id = SubmitRequest(0, MakeSpec(1000));
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(8);
  EXPECT_EQ(ReadRecord(id).audit.state, AuditState::kPending);
  EXPECT_EQ(GetLog(1).GetStationStatus().audits.pending_count, 1);
  EXPECT_GT(GetLog(1).GetStationStatus().audits.longest_wait, std::chrono::seconds(7));
  for (const FakeEngine& engine : engines_) EXPECT_THAT(engine.replays, IsEmpty());

  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kPassed);
  EXPECT_EQ(AwaitAudit(long_id).audit.reports.size(), 2);
  EXPECT_EQ(GetLog(reader_id_).GetStationStatus().audits.pending_count, 0);
  ASSERT_TRUE(engines_[1].is_idle);
  StartSubmission(1, MakeSpec(5));
  ASSERT_TRUE(RunUntil([&] { return !GetGenerator(0).jobs.empty(); }));
  EXPECT_FALSE(engines_[0].is_idle || engines_[1].is_idle);
}

TEST_F(AuditorTest, PendingAuditSurvivesRestartsAndNeedsOnlyTwoCoordinators) {
  StartAuditingStation();
  for (FakeEngine& engine : engines_) engine.is_stuck = true;
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(5);
  RestartAllReplicas();
  KillReplica(1);
  ASSERT_EQ(ReadRecord(id).audit.state, AuditState::kPending);
  for (FakeEngine& engine : engines_) engine.is_stuck = false;
  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kPassed);
}

TEST_F(AuditorTest, OwnerSubstitutesForAnAuditorThatNeverReports) {
  StartAuditingStation();
  engines_[1].is_stuck = true;
  EXPECT_EQ(AwaitAudit(SubmitRequest(0, MakeSpec(5))).audit.state, AuditState::kPassed);
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());
}

TEST_F(AuditorTest, ReplayThatHasCrashedACoordinatorDoesNotRunThereAgain) {
  StartAuditingStation();
  engines_[1].is_stuck = true;
  const std::string id = SubmitRequest(0, MakeSpec(5));
  ASSERT_TRUE(RunUntil([&] { return !engines_[1].replays.empty(); }));
  crash_reports_[1].WriteReport(1);
  KillReplica(1);
  engines_[1].is_stuck = false;
  StartAuditingReplica(1);
  engines_[0].is_stuck = true;
  RunFor(10);
  EXPECT_EQ(ReadRecord(id).audit.reports[1].finding, AuditReport::Finding::kImpossible);
  engines_[0].is_stuck = false;
  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kPassed);
}

TEST_F(AuditorTest, FaultyOwnerIsQuarantinedUntilTheAdministratorReleasesIt) {
  StartAuditingStation();
  engines_[0].wrong_answer_index = 3;
  const RequestSpec spec = MakeSpec(8);
  const std::string id = SubmitRequest(1, spec);
  const RequestRecord failed = AwaitAudit(id);
  EXPECT_THAT(failed.audit.reason, HasSubstr("index 3"));
  EXPECT_EQ(failed.answer[3], ComputeFakeAnswer(spec)[3] ^ 1) << "the streamed token stays";
  ExpectRightCorrection(failed, spec);

  RestartAllReplicas();
  EXPECT_EQ(ListQuarantinedIds(), std::vector<uint32_t>{0});
  EXPECT_EQ(engines_[1].failures->GetCount(0), 1);
  EXPECT_TRUE(engines_[1].failures->IsDistrusted(0));
  for (const FakeEngine& engine : engines_)
    EXPECT_EQ(engine.failures->GetEpoch(0), FailureCounts::kNoEpoch);
  EXPECT_EQ(GetLog(1).GetStationStatus().coordinators[0].self_check_failure_count, 0);
  EXPECT_EQ(AwaitReply(StartSubmission(0, spec)).GetStatus().GetCode(), StatusCode::kUnavailable);
  // An impaired coordinator would get the requests of paused ones.
  for (const uint32_t other_id : {1, 2}) GetGenerator(other_id).status.pause_reason = "paused";
  RunFor(2);
  const std::string held_id = SubmitRequest(1, spec);
  RunFor(5);
  SetPauseReason("");
  EXPECT_EQ(AwaitAudit(held_id).audit.state, AuditState::kPassed);
  EXPECT_THAT(GetGenerator(0).started_ids, IsEmpty());

  GetLog(0).SetCoordinatorDrained(true);
  RunFor(1);
  EXPECT_EQ(GetLog(1).GetStationStatus().coordinators[0].generator.impairment_reason,
            kDrainedReason);

  EXPECT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(1).CommitCommand({"quarantine"},
                                        MakeQuarantineRelease(0, GetLog(1).GetRevision()), on_done);
              }).IsOk());
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());
  EXPECT_FALSE(engines_[1].failures->IsDistrusted(0));
  EXPECT_GT(engines_[1].failures->GetEpoch(0), FailureCounts::kInitialEpoch);
}

TEST_F(AuditorTest, OnlyTheSuccessorOfAReplacedBoardGetsItsNewEpoch) {
  StartAuditingStation();
  EXPECT_EQ(engines_[1].failures->GetEpoch(0), FailureCounts::kInitialEpoch);
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(1).AddAdmissions({{.is_coordinator = true, .generation = 1}}, on_done);
              }).IsOk());
  RunFor(1);
  const uint64_t epoch = engines_[1].failures->GetEpoch(0);
  EXPECT_GT(epoch, FailureCounts::kInitialEpoch);
  EXPECT_EQ(engines_[0].failures->GetEpoch(0), FailureCounts::kNoEpoch);
  EXPECT_EQ(engines_[0].failures->GetEpoch(1), FailureCounts::kInitialEpoch);
  KillReplica(0);
  options_.generation = 1;
  StartAuditingReplica(0);
  EXPECT_FALSE(engines_[0].failures->HasLedger());
  RunFor(5);
  EXPECT_EQ(engines_[0].failures->GetEpoch(0), epoch);
}

TEST_F(AuditorTest, OtherAnswersOfAFaultyCoordinatorOvertakeTheBacklog) {
  StartAuditingStation();
  const auto submit_answer = [&](uint32_t helper_mask) {
    engines_[0].helper_mask = helper_mask;
    std::string id = SubmitRequest(0, MakeSpec(5));
    RunFor(0.5);
    return id;
  };
  std::vector<std::string> ids;
  while (ids.size() < 40) ids.push_back(submit_answer(0));
  const std::string helped_id = submit_answer(0b010);
  engines_[1].has_wrong_replays = true;
  EXPECT_EQ(AwaitAudit(helped_id).audit.state, AuditState::kPassed);
  EXPECT_EQ(ReadRecord(ids.back()).audit.state, AuditState::kPending);
}

TEST_F(AuditorTest, FaultyAuditorIsOutvoted) {
  StartAuditingStation();
  engines_[1].has_wrong_replays = true;
  EXPECT_EQ(AwaitAudit(SubmitRequest(0, MakeSpec(5))).audit.state, AuditState::kPassed);
  EXPECT_EQ(ListQuarantinedIds(), std::vector<uint32_t>{1});
}

TEST_F(AuditorTest, DisagreementWaitsForTheThirdCoordinator) {
  StartAuditingStation();
  engines_[0].has_wrong_replays = true;
  KillReplica(1);
  RunFor(3);
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(200);
  EXPECT_EQ(ReadRecord(id).audit.state, AuditState::kPending);
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());
  StartAuditingReplica(1);
  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kPassed);
  EXPECT_EQ(ListQuarantinedIds(), std::vector<uint32_t>{0});
}

TEST_F(AuditorTest, OwnerIsNotBlamedForAnAnswerWithAHelper) {
  StartAuditingStation();
  engines_[0].wrong_answer_index = 0;
  engines_[0].helper_mask = 0b010;
  const RequestSpec spec = MakeSpec(5);
  const std::string id = SubmitRequest(0, spec);
  RunFor(1);
  engines_[0].wrong_answer_index.reset();
  ExpectRightCorrection(AwaitAudit(id), spec);
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());
  EXPECT_TRUE(GetLog(2).GetStationStatus().audits.is_cache_separated);
  EXPECT_EQ(engines_[2].failures->ListCounts(), (std::vector<uint32_t>{1, 1}));
  EXPECT_TRUE(engines_[0].failures->IsDistrusted(1));
}

TEST_F(AuditorTest, WrongAnswerOfAPeerStationIsCorrectedAndBlamesNoCoordinator) {
  StartAuditingStation();
  engines_[0].wrong_answer_index = 2;
  engines_[0].is_delegating = true;
  const RequestSpec spec = MakeSpec(5);
  const std::string id = SubmitRequest(0, spec);
  RunFor(1);
  engines_[0].wrong_answer_index.reset();
  ExpectRightCorrection(AwaitAudit(id), spec);
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());
  EXPECT_THAT(engines_[2].failures->ListCounts(), IsEmpty());
}

TEST_F(AuditorTest, AuditsRunBesideBackgroundRequestsButNotBesideHostedJobs) {
  StartAuditingStation();
  RequestSpec spec = MakeSpec(5000);
  spec.is_background = true;
  const std::string background_id = SubmitRequest(0, spec);
  GetGenerator(1).status.peer_stations = {{.name = "peer", .hosted_job_count = 1}};
  spec.parameters.max_token_count = 5;
  spec.requires_audit = true;
  const std::string withheld_id = SubmitRequest(0, spec);
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(10);
  for (const FakeEngine& engine : engines_) EXPECT_THAT(engine.replays, IsEmpty());
  EXPECT_THAT(ReadRecord(withheld_id).answer, IsEmpty());

  GetGenerator(1).status.peer_stations.clear();
  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kPassed);
  EXPECT_EQ(AwaitAudit(withheld_id).answer, ComputeFakeAnswer(spec));
  EXPECT_EQ(ReadRecord(background_id).state, RequestState::kRunning);
}

TEST_F(AuditorTest, AuditsRunBesideHostedBackgroundJobs) {
  StartAuditingStation();
  GetGenerator(1).status.peer_stations = {
      {.name = "peer", .hosted_job_count = 2, .hosted_background_job_count = 2}};
  EXPECT_EQ(AwaitAudit(SubmitRequest(0, MakeSpec(5))).audit.state, AuditState::kPassed);
}

TEST_F(AuditorTest, WrongTokenizationBlamesItsCoordinatorAndIsCorrected) {
  StartAuditingStation();
  RequestSpec spec = MakeSpec(5);
  spec.source = std::make_shared<RequestSource>(RequestSource{.body = "AB", .coordinator_id = 1});
  const RequestRecord failed = AwaitAudit(SubmitRequest(1, spec));
  EXPECT_EQ(failed.spec.source, nullptr) << "the store no longer needs the body";
  spec.prompt = {'A', 'B'};
  ExpectRightCorrection(failed, spec);
  EXPECT_EQ(ListQuarantinedIds(), std::vector<uint32_t>{1});
}

TEST_F(AuditorTest, CancelledAnswerIsAuditedUnlessItIsEmpty) {
  StartAuditingStation();
  const auto cancel_after = [&](double seconds) {
    const std::string id = SubmitRequest(0, MakeSpec(1000));
    RunFor(seconds);
    GetLog(0).CancelRequest(id, {}, [](const auto&) {});
    return AwaitAudit(id).GetAuditState();
  };
  EXPECT_EQ(cancel_after(1), AuditState::kPassed);
  GetGenerator(0).is_prefilling = true;
  EXPECT_EQ(cancel_after(1), AuditState::kSkipped);
}

TEST_F(AuditorTest, RequiredAuditStreamsOnlyConfirmedTokens) {
  StartAuditingStation(station::AuditMode::kOff);
  EXPECT_EQ(AwaitAudit(SubmitRequest(0, MakeSpec(5))).audit.state, AuditState::kSkipped);
  RunFor(1);
  RequestSpec spec = MakeSpec(500);
  spec.requires_audit = true;
  const Stream& stream = OpenStream(2, SubmitRequest(0, spec));
  ASSERT_TRUE(RunUntil([&] { return stream.tokens.size() > 100; }));
  EXPECT_FALSE(GetGenerator(0).jobs.empty()) << "tokens stream while the owner still decodes";
  ExpectFullAnswer(stream, spec);

  engines_[0].wrong_answer_index = 250;
  const std::string id = SubmitRequest(1, spec);
  const Stream& failed_stream = OpenStream(2, id);
  ASSERT_TRUE(RunUntil([&] { return failed_stream.outcome.has_value(); }));
  EXPECT_EQ(failed_stream.outcome, RequestState::kRefused);
  std::vector<TokenId> expected = ComputeFakeAnswer(spec);
  expected.resize(250);
  EXPECT_EQ(failed_stream.tokens, expected);
  EXPECT_EQ(ReadRecord(id).answer, expected);
  ExpectRightCorrection(ReadRecord(id), spec);
}

TEST_F(AuditorTest, WithheldAnswerCanBeCancelledAndIsRefusedWithoutAuditors) {
  StartAuditingStation(station::AuditMode::kRequired);
  for (FakeEngine& engine : engines_) engine.is_stuck = true;
  const std::string cancelled_id = SubmitRequest(0, MakeSpec(5));
  const Stream& stream = OpenStream(2, SubmitRequest(0, MakeSpec(5)));
  RunFor(5);
  EXPECT_EQ(ReadRecord(cancelled_id).state, RequestState::kRunning);
  const auto cancelled = AwaitResult<Result<SharedRequest>>(
      [&](auto on_done) { GetLog(1).CancelRequest(cancelled_id, {}, on_done); });
  EXPECT_EQ((*cancelled)->state, RequestState::kCancelled);
  EXPECT_THAT((*cancelled)->answer, IsEmpty());
  ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
  EXPECT_THAT(stream.tokens, IsEmpty());
}

TEST_F(AuditorTest, BatchLineIsWithheldUntilItsAuditAndGetsNoCorrection) {
  StartAuditingStation();
  RequestSpec spec = MakeSpec(20);
  spec.is_background = true;
  spec.batch_id = "batch";
  for (FakeEngine& engine : engines_) engine.is_stuck = true;
  const std::string id = SubmitRequest(0, spec);
  const Stream& stream = OpenStream(0, id);
  RunFor(100);
  EXPECT_FALSE(stream.outcome);
  EXPECT_THAT(ReadRecord(id).answer, IsEmpty());
  for (FakeEngine& engine : engines_) engine.is_stuck = false;
  EXPECT_EQ(AwaitAudit(id).GetAuditState(), AuditState::kPassed);
  ExpectFullAnswer(stream, spec);

  for (FakeEngine& engine : engines_) engine.wrong_answer_index = 5;
  const RequestRecord failed = AwaitAudit(SubmitRequest(0, spec));
  EXPECT_EQ(failed.GetAuditState(), AuditState::kFailed);
  EXPECT_LE(failed.answer.size(), 5);
  EXPECT_THAT(failed.audit.correction_id, IsEmpty());
}

TEST_F(AuditorTest, FullBacklogRejectsItsLargestUserAndLosesNoAudit) {
  options_.max_retained_requests = 10;
  StartAuditingStation();
  for (FakeEngine& engine : engines_) engine.is_stuck = true;
  std::vector<std::string> ids;
  const auto complete_request = [&](const std::string& user) {
    ids.push_back(SubmitRequest(0, MakeSpec(1, user)));
    RunFor(1);
    GetLog(0).RecordDelivery(ids.back());
  };
  for (int count = 0; count < 10; ++count) complete_request("ana");
  EXPECT_EQ(AwaitReply(StartSubmission(0, MakeSpec(1, "ana"))).GetStatus().GetCode(),
            StatusCode::kResourceExhausted);
  for (int count = 0; count < 3; ++count) complete_request("ben");
  RunFor(70);
  for (const std::string& id : ids) ASSERT_TRUE(GetRequest(0, id).IsOk());

  for (FakeEngine& engine : engines_) engine.is_stuck = false;
  RunFor(70);
  EXPECT_EQ(GetLog(0).GetStationStatus().retained_request_count, 10);
  EXPECT_TRUE(AwaitReply(StartSubmission(0, MakeSpec(1, "ana"))).IsOk());
}

TEST_F(AuditorTest, CrashesOfItsOwnersDoNotSkipAnAudit) {
  StartAuditingStation();
  const std::string id = SubmitRequest(0, MakeSpec(4000));
  std::set<uint32_t> crashed_ids;
  for (uint64_t report_id = 1; crashed_ids.size() < 2; ++report_id) {
    RunFor(3);
    const uint32_t owner_id = ReadRecord(id).owner_id.value_or(0);
    crash_reports_[owner_id].WriteReport(report_id);
    KillReplica(owner_id);
    RunFor(3);
    StartAuditingReplica(owner_id);
    crashed_ids.insert(owner_id);
  }
  RunFor(3);
  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kPassed);
}

// journal/bugs/unrelated-crashes-skip-audit.md
TEST_F(AuditorTest, KnownIssueUnrelatedCrashesOfTwoAuditorsSkipAnAudit) {
  StartAuditingStation();
  for (FakeEngine& engine : engines_) engine.is_stuck = true;
  const std::string id = SubmitRequest(0, MakeSpec(5));
  for (const uint32_t auditor_id : {1, 2}) {
    ASSERT_TRUE(RunUntil([&] { return !engines_[auditor_id].replays.empty(); }));
    crash_reports_[auditor_id].WriteReport(auditor_id);
    KillReplica(auditor_id);
    StartAuditingReplica(auditor_id);
    RunFor(10);
  }
  for (FakeEngine& engine : engines_) engine.is_stuck = false;
  const AuditState state = AwaitAudit(id).audit.state;
  EXPECT_NE(state, AuditState::kPending);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, AuditState::kPassed), "kPassed");
}

TEST_F(AuditorTest, StationThatIsNeverIdleStillAudits) {
  options_.audit.max_deferral_time = std::chrono::seconds(20);
  StartAuditingStation();
  const std::string long_id = SubmitRequest(0, MakeSpec(8000));
  OpenStream(2, long_id);
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(19);
  EXPECT_EQ(ReadRecord(id).audit.state, AuditState::kPending);
  RunFor(5);
  EXPECT_EQ(ReadRecord(id).audit.state, AuditState::kPassed);
  EXPECT_EQ(ReadRecord(long_id).state, RequestState::kRunning);
  for (const FakeEngine& engine : engines_) EXPECT_FALSE(engine.is_idle);
}

TEST_F(AuditorTest, DeferredAuditsLeaveMostOfTheTimeToAnswers) {
  options_.audit.max_deferral_time = std::chrono::seconds(20);
  StartAuditingStation();
  const Stream& stream = OpenStream(2, SubmitRequest(0, MakeSpec(30000)));
  for (int count = 0; count < 60; ++count) SubmitRequest(0, MakeSpec(5));
  RunFor(22);
  const size_t pending_count = GetLog(2).GetStationStatus().audits.pending_count;
  std::array<int, 3> replay_tick_counts{};  // By coordinator id.
  for (int tick = 0; tick < 400; ++tick) {
    for (FakeEngine& engine : engines_) {
      // Each replay takes a second.
      if (engine.is_idle) engine.is_stuck = ++replay_tick_counts[engine.id] % 10 != 0;
    }
    RunFor(0.1);
  }
  ASSERT_FALSE(stream.outcome);
  EXPECT_LE(std::ranges::max(replay_tick_counts), 100);
  EXPECT_LT(GetLog(2).GetStationStatus().audits.pending_count, pending_count);
}

TEST_F(AuditorTest, DeferredAuditsPassOverAReplayThatNeedsTheMemoryOfAnswers) {
  options_.audit.max_deferral_time = std::chrono::seconds(20);
  options_.capacity.plan = {.block = {.value_bytes = 100}, .cache_bytes = 300};
  StartAuditingStation();
  OpenStream(2, SubmitRequest(0, MakeSpec(8000)));
  const std::string large_id = SubmitRequest(0, MakeSpec(500));
  RunFor(10);
  EXPECT_EQ(AwaitAudit(SubmitRequest(0, MakeSpec(5))).audit.state, AuditState::kPassed);
  EXPECT_EQ(ReadRecord(large_id).audit.state, AuditState::kPending);
}

TEST_F(AuditorTest, SubstituteKeepsItsReplayWhenTheReplacedAuditorReturns) {
  StartAuditingStation(station::AuditMode::kRequired);
  for (FakeEngine& engine : engines_) engine.is_stuck = true;
  KillReplica(1);
  RunFor(3);
  OpenStream(2, SubmitRequest(0, MakeSpec(5)));
  ASSERT_TRUE(RunUntil([&] { return !engines_[0].replays.empty(); }));
  StartAuditingReplica(1);
  RunFor(10);
  EXPECT_EQ(engines_[0].replays.size(), 1);
}

// journal/bugs/default-audit-streams-wrong-tokens.md
TEST_F(AuditorTest, KnownIssueDefaultAuditStreamsAWrongTokenAloneAndUnderLoad) {
  for (FakeEngine& engine : engines_) engine.wrong_answer_index = 3;
  StartAuditingStation();
  for (const bool has_other_question : {false, true}) {
    if (has_other_question) OpenStream(2, SubmitRequest(0, MakeSpec(1000)));
    const RequestSpec spec = MakeSpec(8);
    const Stream& stream = OpenStream(2, SubmitRequest(0, spec));
    ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
    std::vector<TokenId> expected = ComputeFakeAnswer(spec);
    expected.resize(stream.tokens.size());
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stream.tokens, expected), "stream.tokens");
  }
}

TEST_F(AuditorTest, AuditEndsWhenItsLastMissingAuditorIsQuarantined) {
  StartAuditingStation();
  engines_[0].is_stuck = engines_[1].has_wrong_replays = true;
  const std::string id = SubmitRequest(0, MakeSpec(5));
  ASSERT_TRUE(RunUntil([&] {
    return GetLog(2).GetState().FindRequest(id) != nullptr &&
           GetLog(2).GetState().FindRequest(id)->record->audit.reports.size() == 2;
  }));
  engines_[1].has_wrong_replays = false;
  engines_[0].wrong_answer_index = 0;
  SubmitRequest(0, MakeSpec(5));
  EXPECT_EQ(AwaitAudit(id).audit.state, AuditState::kFailed);
}

TEST_F(AuditorTest, SoleCoordinatorSkipsAuditsAndRejectsARequiredOne) {
  options_.audit.mode = station::AuditMode::kIdle;
  StartStation(1);
  reader_id_ = 0;
  RequestSpec spec = MakeSpec(5);
  EXPECT_EQ(ReadRecord(SubmitRequest(0, spec)).audit.state, AuditState::kSkipped);
  spec.requires_audit = true;
  EXPECT_EQ(AwaitReply(StartSubmission(0, spec)).GetStatus().GetCode(),
            StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace codedlm::coordinator
