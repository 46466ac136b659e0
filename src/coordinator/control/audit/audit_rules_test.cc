#include "coordinator/control/audit/audit_rules.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;
using Finding = AuditReport::Finding;

constexpr uint64_t kAllAuditors = 0b111;

RequestRecord MakeAnswer() {
  return {.id = "0",
          .spec = {.prompt = {1, 2},
                   .parameters = {.max_token_count = 3},
                   .source = std::make_shared<RequestSource>(RequestSource{.coordinator_id = 1})},
          .state = RequestState::kLengthReached,
          .answer = {7, 8, 9},
          .owner_id = 0,
          .producer_indexes = {{0, 0}},
          .audit = {.state = AuditState::kPending}};
}

ReplayProgress MakeMatchingReplay(const RequestRecord& request) {
  return {.samples = {{7}, {8}, {9, sampling::FinishReason::kLength}},
          .tokenized = TokenizedRequest{request.spec.prompt, request.spec.parameters}};
}

AuditReport MakeReport(Finding finding, uint32_t matched_count, bool has_checked_prompt = true) {
  return {finding, matched_count, has_checked_prompt};
}

VerdictContext MakeContext(store::Revision submission_revision = 10) {
  return {"id", submission_revision, 20, {0, 0, 0}, {0, 4, 0}};
}

TEST(AuditRulesTest, ReplayIsComparedInEveryRespect) {
  RequestRecord request = MakeAnswer();
  const ReplayProgress matching = MakeMatchingReplay(request);
  const auto compare = [&](const std::function<void(ReplayProgress&)>& change) {
    ReplayProgress replay = matching;
    change(replay);
    const AuditReport report = CompareReplay(request, replay);
    return std::pair(report.finding, report.matched_token_count);
  };
  EXPECT_EQ(compare([](auto&) {}), std::pair(Finding::kConfirmed, 3U));
  EXPECT_EQ(compare([](auto& replay) { replay.samples.pop_back(); }),
            std::pair(Finding::kInProgress, 2U));
  EXPECT_EQ(compare([](auto& replay) { replay.samples[1].token = 0; }),
            std::pair(Finding::kWrongToken, 1U));
  // The owner has ended the answer too late, or too early.
  EXPECT_EQ(compare([](auto& replay) {
              replay.samples[0].finish_reason = sampling::FinishReason::kStop;
            }),
            std::pair(Finding::kWrongToken, 0U));
  EXPECT_EQ(compare([](auto& replay) { replay.samples[2].finish_reason.reset(); }),
            std::pair(Finding::kWrongToken, 2U));
  EXPECT_EQ(compare([](auto& replay) { replay.tokenized->prompt[1] = 3; }).first,
            Finding::kWrongPrompt);
  EXPECT_EQ(compare([](auto& replay) { ++replay.tokenized->parameters.sampling.seed; }).first,
            Finding::kWrongPrompt);

  request.spec.parameters.top_logprob_count = 0;
  request.logprobs = {{7, -1}, {8, -1}, {9, -1}};
  const ReplayProgress replay{.samples = {{7, {}, {{7, -1}}}, {8, {}, {{8, -2}}}}};
  EXPECT_EQ(CompareReplay(request, replay).finding, Finding::kWrongToken);
  EXPECT_EQ(CompareReplay(request, replay).matched_token_count, 1);
}

TEST(AuditRulesTest, TwoCoordinatorsAuditAndAnObjectionAddsTheThird) {
  RequestRecord request = MakeAnswer();
  std::vector<CoordinatorView> views(
      3, {.report = {.state = CoordinatorState::kReady}, .is_usable = true});
  EXPECT_THAT(ChooseAuditors(request, views, false), UnorderedElementsAre(1, 2));
  EXPECT_THAT(ChooseAuditors(request, views, true), UnorderedElementsAre(0, 1, 2));
  request.audit.reports[1] = MakeReport(Finding::kConfirmed, 3);
  EXPECT_THAT(ChooseAuditors(request, views, false), ElementsAre(2));
  views[2].report.is_quarantined = true;
  EXPECT_THAT(ChooseAuditors(request, views, false), ElementsAre(0));
  views[2].report.is_quarantined = false;
  request.audit.reports[1] = MakeReport(Finding::kWrongToken, 1);
  EXPECT_THAT(ChooseAuditors(request, views, false), UnorderedElementsAre(0, 2));
}

TEST(AuditRulesTest, SuspectsAreTheProducersUpToTheWrongToken) {
  RequestRecord request = MakeAnswer();
  request.producer_indexes = {{0, 0}, {2, 2}};
  for (const auto& [index, mask] : {std::pair(1U, 0b001U), std::pair(2U, 0b101U)}) {
    request.audit.reports[1] = request.audit.reports[2] = MakeReport(Finding::kWrongToken, index);
    EXPECT_EQ(DecideVerdict(request, kAllAuditors).suspect_mask, mask);
  }
  request.audit.reports[1] = request.audit.reports[2] = MakeReport(Finding::kWrongPrompt, 0);
  EXPECT_EQ(DecideVerdict(request, kAllAuditors).suspect_mask, 0b010);
}

TEST(AuditRulesTest, CoordinatorWithOtherSettingsHasNoVoteOnThePrompt) {
  RequestRecord request = MakeAnswer();
  request.audit.reports = {{0, MakeReport(Finding::kWrongPrompt, 0)},
                           {1, MakeReport(Finding::kConfirmed, 3, false)},
                           {2, MakeReport(Finding::kConfirmed, 3)}};
  Verdict verdict = DecideVerdict(request, kAllAuditors);
  EXPECT_EQ(verdict.state, AuditState::kFailed);
  EXPECT_EQ(verdict.outvoted_mask | verdict.suspect_mask, 0);
  request.audit.reports[2] = request.audit.reports[0];
  verdict = DecideVerdict(request, kAllAuditors);
  EXPECT_EQ(verdict.state, AuditState::kFailed);
  EXPECT_EQ(verdict.outvoted_mask, 0);
}

// One coordinator has any part in the answer and sends any report, at any point of the order.
TEST(AuditRulesTest, OneFaultyCoordinatorChangesNoVerdictAndFramesNobody) {
  SplitMix64 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    RequestRecord request = MakeAnswer();
    const auto faulty_id = static_cast<uint32_t>(random.DrawBelow(3));
    const bool is_wrong = random.DrawBelow(2) == 0;
    request.producer_indexes.clear();
    for (uint32_t id = 0; id < 3; ++id) {
      if (random.DrawBelow(2) == 0) request.producer_indexes[id] = random.DrawBelow(3);
    }
    if (is_wrong) request.producer_indexes[faulty_id] = random.DrawBelow(2);
    Verdict verdict;
    const uint32_t first_id = random.DrawBelow(3);
    const uint32_t step = 1 + random.DrawBelow(2);
    for (uint32_t count = 0; count < 3 && verdict.state == AuditState::kPending; ++count) {
      const uint32_t id = (first_id + count * step) % 3;
      request.audit.reports[id] = id == faulty_id
                                      ? MakeReport(static_cast<Finding>(random.DrawBelow(5)),
                                                   random.DrawBelow(4), random.DrawBelow(2) == 0)
                                  : is_wrong ? MakeReport(Finding::kWrongToken, 1)
                                             : MakeReport(Finding::kConfirmed, 3);
      verdict = DecideVerdict(request, kAllAuditors);
      if (is_wrong) {
        ASSERT_LE(CountReleasableTokens(request), 1) << trial;
      }
    }
    ASSERT_EQ(verdict.state, is_wrong ? AuditState::kFailed : AuditState::kPassed) << trial;
    AuditLedger ledger;
    ApplyVerdict(verdict, MakeContext(), ledger);
    for (const auto& [id, standing] : ledger.standings)
      ASSERT_TRUE(id == faulty_id || standing.fault_revision == 0) << trial;
    ASSERT_TRUE(!is_wrong || ledger.standings[faulty_id].purge_count == 1) << trial;
  }
}

TEST(AuditRulesTest, SeveralSuspectsSeparateTheCachesUntilEnoughAnswersPass) {
  AuditLedger ledger;
  ApplyVerdict({.state = AuditState::kFailed, .suspect_mask = 0b011}, MakeContext(), ledger);
  EXPECT_EQ(ledger.standings[0], (CoordinatorStanding{.purge_count = 1, .failure_count = 1}));
  EXPECT_EQ(ledger.standings[1], (CoordinatorStanding{.purge_count = 1, .failure_count = 5}));
  ApplyVerdict({.state = AuditState::kPassed}, MakeContext(20), ledger);
  EXPECT_EQ(ledger.separated_answer_count, kSeparatedAnswerCount);
  for (uint32_t count = 0; count <= kSeparatedAnswerCount; ++count)
    ApplyVerdict({.state = AuditState::kPassed}, MakeContext(21), ledger);
  EXPECT_EQ(ledger.separated_answer_count, 0);
}

TEST(AuditRulesTest, NeitherAPeerStationNorAFormerBoardGetsACoordinatorBlamed) {
  AuditLedger ledger;
  ApplyVerdict({.state = AuditState::kFailed, .suspect_mask = uint64_t{1} << kExternalProducerId},
               MakeContext(), ledger);
  VerdictContext context = MakeContext();
  context.trust_revisions[2] = context.submission_revision + 1;
  ApplyVerdict({.state = AuditState::kFailed, .suspect_mask = 0b100}, context, ledger);
  EXPECT_EQ(ledger, AuditLedger{.failed_audit_count = 2});
}

TEST(AuditRulesTest, BacklogFromBeforeASeparationOrAQuarantinePurgesNothingAgain) {
  AuditLedger ledger;
  const auto fail_answer = [&](uint64_t suspect_mask, store::Revision submission_revision) {
    ApplyVerdict({.state = AuditState::kFailed, .suspect_mask = suspect_mask},
                 MakeContext(submission_revision), ledger);
    return std::pair(ledger.standings[0].purge_count, ledger.standings[1].purge_count);
  };
  EXPECT_EQ(fail_answer(0b011, 10), std::pair(1U, 1U));
  EXPECT_EQ(fail_answer(0b011, 11), std::pair(1U, 1U));
  EXPECT_EQ(fail_answer(0b011, 21), std::pair(2U, 2U)) << "submitted after the separation";
  EXPECT_EQ(fail_answer(0b001, 12), std::pair(3U, 2U));
  EXPECT_EQ(fail_answer(0b011, 13), std::pair(3U, 2U));
  EXPECT_EQ(ledger.standings[1].fault_revision, 0);
  EXPECT_EQ(ledger.separated_answer_count, 0);
}

TEST(AuditRulesTest, FailureWithoutAnAgreedReportPurgesTheProducersAndBlamesNobody) {
  RequestRecord request = MakeAnswer();
  request.audit.reports = {{0, MakeReport(Finding::kConfirmed, 3)},
                           {1, MakeReport(Finding::kWrongToken, 1)}};
  AuditLedger ledger;
  ApplyVerdict(DecideVerdict(request, 0b011), MakeContext(), ledger);
  EXPECT_EQ(ledger, (AuditLedger{.standings = {{0, {.purge_count = 1, .failure_count = 1}}},
                                 .failed_audit_count = 1}));
}

}  // namespace
}  // namespace codedlm::coordinator
