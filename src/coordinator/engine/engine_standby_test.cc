#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

class EngineStandbyTest : public EngineFixture {};

TEST_F(EngineStandbyTest, StandbyIsStaleUntilItsStateHasCrossedASlowLink) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 40);
  WaitForTokens("job", 10);
  // Without rounds the job keeps its positions, so only their delivery changes the status.
  engines_[0]->filter.should_drop = [](uint32_t, const Frame&) { return true; };
  network_.BlockLink(0, 1);
  engines_[0]->engine.SetStandby("job", 1);
  // The balancer waits for 1 s after a change of the standby, and reads a status of up to 0.2 s
  // before.
  scheduler_.RunFor(std::chrono::milliseconds(800));
  EXPECT_THAT(engines_[0]->status.stale_standby_request_ids, ::testing::ElementsAre("job"));

  network_.UnblockLink(0, 1);
  scheduler_.RunFor(std::chrono::milliseconds(400));
  EXPECT_THAT(engines_[0]->status.stale_standby_request_ids, ::testing::IsEmpty());
  engines_[0]->engine.StopJob("job");
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineStandbyTest, FastAnswerReplacesTheOpenBlockOnlyAfterItsTokensAreCommitted) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, model::kBlockPositions - 15), 200);
  engines_[0]->engine.SetStandby("job", 1);
  engines_[0]->engine.SetLagState({.committed_block_indexes = {{"job", 0}}});
  WaitForTokens("job", 12);
  scheduler_.RunFor(std::chrono::milliseconds(200));
  ASSERT_GT(answers_["job"].size(), 17);
  engines_.erase(0);
  answers_["job"].resize(12);  // The committed tokens end in the first block.
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineStandbyTest, CommitReleasesTheNextOpenBlock) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, model::kBlockPositions - 15), 200);
  engines_[0]->engine.SetStandby("job", 1);
  engines_[0]->engine.SetLagState({.committed_block_indexes = {{"job", 0}}});
  WaitForTokens("job", 50);
  engines_[0]->engine.SetLagState({.committed_block_indexes = {{"job", 1}}});
  WaitForTokens("job", 60);
  engines_.erase(0);
  answers_["job"].resize(50);
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

}  // namespace
}  // namespace codedlm::coordinator
