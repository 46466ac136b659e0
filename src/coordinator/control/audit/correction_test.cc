#include <gmock/gmock.h>

#include "coordinator/control/audit/audit_fixture.h"
#include "coordinator/control/audit/audit_writes.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST_F(AuditorTest, CorrectionShowsNoTokenBeforeItsAudit) {
  StartAuditingStation();
  engines_[0].wrong_answer_index = 0;
  engines_[0].helper_mask = 0b010;
  const RequestSpec spec = MakeSpec(5);
  const std::string failed_id = SubmitRequest(0, spec);
  RunFor(1);
  engines_[0].helper_mask = 0;  // The failure separates the caches.
  const std::string id = AwaitAudit(failed_id).audit.correction_id;
  const Stream& stream = OpenStream(2, id);
  ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
  EXPECT_THAT(stream.tokens, IsEmpty());
  ExpectRightCorrection(ReadRecord(id), spec);
}

// The parameter is the index of the wrong token. A submission stores 8,192 tokens at most.
class ContinuedAnswerTest : public AuditorTest, public ::testing::WithParamInterface<uint32_t> {};

TEST_P(ContinuedAnswerTest, RecomputedTokenThatDiffersFromTheClientsFailsTheAudit) {
  StartAuditingStation();
  const uint32_t wrong_index = GetParam();
  RequestSpec spec = MakeSpec(wrong_index + 10);
  if (wrong_index < 8192) spec.parameters.top_logprob_count = 0;
  std::vector<TokenId> tokens = ComputeFakeAnswer(spec);
  tokens.resize(wrong_index + 5);
  const auto continue_answer = [&](char id_digit) {
    spec.continued_answer =
        std::make_shared<ContinuedAnswer>(ContinuedAnswer{std::string(32, id_digit), 0, tokens});
    return SubmitRequest(0, spec);
  };
  const std::string right_id = continue_answer('a');
  ExpectFullAnswer(OpenStream(2, right_id), spec);
  EXPECT_EQ(AwaitAudit(right_id).audit.state, AuditState::kPassed);

  tokens[wrong_index] ^= 1;
  const RequestRecord failed = AwaitAudit(continue_answer('b'));
  EXPECT_EQ(failed.state, RequestState::kRefused);
  EXPECT_THAT(failed.audit.reason, HasSubstr(fmt::format("index {} is wrong", wrong_index)));
  OpenStream(2, failed.audit.correction_id);
  ExpectRightCorrection(failed, spec);
  EXPECT_THAT(engines_[2].failures->ListCounts(), IsEmpty()) << "no local cache is a suspect";
}

INSTANTIATE_TEST_SUITE_P(WithLogprobsOrLong, ContinuedAnswerTest, ::testing::Values(3, 8200));

TEST_F(AuditorTest, LateReceiptOfAWrongAnswerLeavesItsFailureUnread) {
  StartAuditingStation();
  engines_[0].wrong_answer_index = 0;
  const std::string id = AwaitAudit(SubmitRequest(0, MakeSpec(5))).id;
  GetLog(2).RecordAnswerDelivery(id);
  RunFor(1);
  EXPECT_TRUE(GetLog(2).GetState().FindRequest(id)->AwaitsDelivery());
  GetLog(2).RecordDelivery(id);
  RunFor(1);
  EXPECT_FALSE(GetLog(2).GetState().FindRequest(id)->AwaitsDelivery());
}

TEST_F(AuditorTest, CorrectionDoesNotPreferTheStationOfTheFailedAnswer) {
  StartAuditingStation();
  engines_[0].wrong_answer_index = 2;
  engines_[0].is_delegating = true;
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(1);
  for (uint32_t index = 0; index < 3; ++index) GetGenerator(index).is_prefilling = true;
  const std::string correction_id = AwaitAudit(id).audit.correction_id;
  ASSERT_TRUE(RunUntil([&] { return GetGenerator(0).jobs.contains(correction_id); }));
  EXPECT_THAT(GetGenerator(0).jobs[correction_id].cached_token_counts, IsEmpty());
  EXPECT_TRUE(GetGenerator(0).jobs[correction_id].is_correction);
}

TEST_F(AuditorTest, PeerStaysInQuarantineUntilItsReleaseAndEarlierAnswersDoNotRenewIt) {
  StartAuditingStation();
  const auto is_quarantined = [&] { return GetLog(2).GetAuditLedger().IsPeerQuarantined("peer"); };
  for (auto& engine : engines_) engine.is_delegating = true;
  EXPECT_EQ(AwaitAudit(SubmitRequest(0, MakeSpec(5))).audit.state, AuditState::kPassed);
  EXPECT_FALSE(is_quarantined());

  const auto submit_wrong_answer = [&] {
    for (auto& engine : engines_) engine.wrong_answer_index = 2;
    RequestSpec spec = MakeSpec(5);
    spec.batch_id = "batch";  // It gets no correction.
    return SubmitRequest(0, spec);
  };
  AwaitAudit(submit_wrong_answer());
  RunFor(60);
  EXPECT_TRUE(is_quarantined());
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());

  for (auto& engine : engines_) engine.is_stuck = true;
  const std::string earlier_id = submit_wrong_answer();
  RunFor(1);
  EXPECT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(1).CommitCommand({"quarantine"},
                                        MakePeerRelease("peer", GetLog(1).GetRevision()), on_done);
              }).IsOk());
  for (auto& engine : engines_) engine.is_stuck = false;
  EXPECT_EQ(AwaitAudit(earlier_id).audit.state, AuditState::kFailed);
  RunFor(1);
  EXPECT_FALSE(is_quarantined());
  AwaitAudit(submit_wrong_answer());
  RunFor(1);
  EXPECT_TRUE(is_quarantined());
}

TEST_F(AuditorTest, WrongAnswerOfTwoPeersBlamesThePeerOfTheWrongToken) {
  StartAuditingStation();
  for (auto& engine : engines_) engine.is_delegating = true;
  const std::string id = SubmitRequest(0, MakeSpec(300));
  const Stream& stream = OpenStream(2, id);
  ASSERT_TRUE(RunUntil([&] { return !stream.tokens.empty(); }));
  for (auto& engine : engines_) {
    engine.peer_name = "faulty";
    engine.wrong_answer_index = 290;
  }
  const RequestRecord request = AwaitAudit(id);
  ASSERT_EQ(request.audit.state, AuditState::kFailed);
  ASSERT_THAT(request.station_names, ::testing::ElementsAre("peer", "faulty"));
  RunFor(1);
  const AuditLedger& ledger = GetLog(2).GetAuditLedger();
  EXPECT_FALSE(ledger.IsPeerQuarantined("peer"));
  EXPECT_TRUE(ledger.IsPeerQuarantined("faulty"));
}

// The answer is local, then on the faulty peer, and then on a healthy peer under a new owner.
TEST_F(AuditorTest, WrongTokenOfAPeerBlamesNeitherEarlierNorLaterProducers) {
  StartAuditingStation();
  const std::string id = SubmitRequest(0, MakeSpec(300));
  ASSERT_TRUE(RunUntil([&] { return !ReadRecord(id).answer.empty(); }));
  for (auto& engine : engines_) {
    engine.is_delegating = true;
    engine.peer_name = "faulty";
    engine.wrong_answer_index = 100;
  }
  ASSERT_TRUE(RunUntil([&] { return ReadRecord(id).answer.size() > 100; }));
  for (auto& engine : engines_) {
    engine.peer_name = "healthy";
    engine.wrong_answer_index.reset();
  }
  RestartAllReplicas();
  const RequestRecord request = AwaitAudit(id);
  ASSERT_EQ(request.audit.state, AuditState::kFailed);
  ASSERT_THAT(request.station_names, ::testing::ElementsAre("faulty", "healthy"));
  EXPECT_THAT(ListQuarantinedIds(), IsEmpty());
  const AuditLedger& ledger = GetLog(2).GetAuditLedger();
  EXPECT_TRUE(ledger.IsPeerQuarantined("faulty"));
  EXPECT_FALSE(ledger.IsPeerQuarantined("healthy"));
  EXPECT_EQ(ledger.separated_answer_count, 0);
}

TEST_F(AuditorTest, WrongLocalTokenDoesNotBlameThePeerThatBeganTheAnswer) {
  StartAuditingStation();
  for (auto& engine : engines_) engine.is_delegating = true;
  const std::string id = SubmitRequest(0, MakeSpec(300));
  ASSERT_TRUE(RunUntil([&] { return !ReadRecord(id).answer.empty(); }));
  for (auto& engine : engines_) engine.is_delegating = false;
  engines_[0].wrong_answer_index = 290;
  ASSERT_EQ(AwaitAudit(id).audit.state, AuditState::kFailed);
  RunFor(1);
  EXPECT_THAT(GetLog(2).GetAuditLedger().peer_standings, IsEmpty());
}

}  // namespace
}  // namespace codedlm::coordinator
