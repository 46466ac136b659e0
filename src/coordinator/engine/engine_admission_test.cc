#include <gmock/gmock.h>

#include <set>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::IsEmpty;

class EngineAdmissionTest : public EngineFixture {
 protected:
  // Starts a job on engine 0 whose answer has `answered_count` tokens, without any cache.
  void StartInterruptedJob(const std::string& id, size_t prompt_length, uint32_t answered_count) {
    const std::vector<TokenId> prompt = MakePrompt(prompt_length, prompt_length);
    answers_[id] = model::ReferenceGenerator::Create(model_, pool_)
                       ->GenerateTokens(prompt, answered_count, {.seed = jobs_.size()});
    StartJob(0, id, prompt, answered_count + 2);
  }
};

TEST_F(EngineAdmissionTest, JobThatExceedsTheMemoryPlanDelaysNoOther) {
  block_capacity_ = 12;
  StartStation();
  StartJob(0, "oversized", MakePrompt(1, 10), 1000);
  jobs_.erase("oversized");
  StartJob(0, "small", MakePrompt(2, 10), 5);
  ExpectReferenceAnswers();
  EXPECT_THAT(answers_["oversized"], IsEmpty());
  EXPECT_EQ(engines_[0]->status.waiting_job_count, 1);
}

TEST_F(EngineAdmissionTest, ReportsItsPartOfTheBlocks) {
  block_capacity_ = 12;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 10), 50);
  ExpectReferenceAnswers();
  EXPECT_EQ(engines_[0]->status.block_limit, 4);
}

TEST_F(EngineAdmissionTest, StartedAnswerIsRecomputedBeforePromptsAndAtFullRate) {
  StartStation();
  StartJob(0, "running", MakePrompt(1, 1), 100);
  WaitForTokens("running", 2);
  StartJob(0, "prompt", MakePrompt(2, 300), 1);
  StartInterruptedJob("interrupted", 500, 3);
  WaitForTokens("interrupted", 4);
  EXPECT_THAT(answers_["prompt"], IsEmpty());
  EXPECT_LT(answers_["running"].size(), 30);
  ExpectReferenceAnswers();
}

TEST_F(EngineAdmissionTest, ShortPromptOvertakesARecomputation) {
  StartStation();
  StartInterruptedJob("interrupted", 1500, 3);
  WaitUntil([&] { return !engines_[0]->engine.GetCache().GetBlocks().empty(); });
  StartJob(0, "short", MakePrompt(2, 20), 1);
  WaitForTokens("short", 1);
  EXPECT_EQ(answers_["interrupted"].size(), 3);
  ExpectReferenceAnswers();
}

TEST_F(EngineAdmissionTest, ShortPromptsDoNotStarveARecomputation) {
  StartStation();
  StartInterruptedJob("interrupted", 1000, 3);
  for (int index = 0; index < 60; ++index)
    StartJob(0, fmt::format("short{}", index), MakePrompt(index, 60), 1);
  WaitForTokens("interrupted", 4);
  EXPECT_THAT(answers_["short20"], ::testing::SizeIs(1));
  EXPECT_THAT(answers_["short59"], IsEmpty());
  ExpectReferenceAnswers();
}

TEST_F(EngineAdmissionTest, StartedAnswerIsAdmittedBeforeWaitingPrompts) {
  block_capacity_ = 3 * CountReservedBlocks(130);
  StartStation();
  StartJob(0, "running", MakePrompt(1, 120), 10);
  WaitForTokens("running", 1);
  StartJob(0, "prompt", MakePrompt(2, 120), 10);
  StartInterruptedJob("interrupted", 121, 3);
  WaitForTokens("interrupted", 5);
  EXPECT_THAT(answers_["prompt"], IsEmpty());
  ExpectReferenceAnswers();
}

TEST_F(EngineAdmissionTest, ReportsTheProgressOfAPrompt) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 2000), 1);
  const std::vector<JobProgress>& jobs = engines_[0]->status.prefilling_jobs;
  WaitUntil([&] { return !jobs.empty() && jobs[0].computed_token_count > 0; });
  EXPECT_LT(jobs[0].computed_token_count, 2000);
  EXPECT_EQ(jobs[0].total_token_count, 2000);
  ExpectReferenceAnswers();
  EXPECT_THAT(jobs, IsEmpty());
}

TEST_F(EngineAdmissionTest, ReportsTheProgressWithinOneSlowPass) {
  StartStation();
  constexpr std::chrono::milliseconds kDelay(150);
  network_.SetOptions({.delay = {kDelay, kDelay}});
  StartJob(0, "job", MakePrompt(1, 30), 1);
  std::set<uint32_t> positions;
  WaitUntil([&] {
    for (const JobProgress& job : engines_[0]->status.prefilling_jobs)
      positions.insert(job.computed_token_count);
    return !answers_["job"].empty();
  });
  ASSERT_GT(positions.size(), 4);
  EXPECT_LT(*positions.rbegin(), 30);
  ExpectReferenceAnswers();
}

TEST_F(EngineAdmissionTest, StandbyThatLagsByOnePositionDoesNotWaitForPrompts) {
  StartStation();
  StartJob(1, "moved", MakePrompt(1, 10), 12);
  engines_[1]->engine.SetStandby("moved", 0);
  WaitForTokens("moved", 9);
  scheduler_.RunFor(std::chrono::milliseconds(5));
  network_.PartitionNodes(0, 1);
  WaitForTokens("moved", 10);
  engines_.erase(1);
  for (uint32_t seed = 2; seed < 10; ++seed)
    StartJob(0, std::to_string(seed), MakePrompt(seed, 300), 1);
  const auto count_answered_jobs = [&] {
    return std::ranges::count_if(answers_, [](const auto& entry) { return !entry.second.empty(); });
  };
  // No new prompt can overtake the others any more.
  WaitUntil([&] { return count_answered_jobs() == 3; });
  ResumeJob(0, "moved");
  WaitForTokens("moved", 11);
  EXPECT_LE(count_answered_jobs(), 4);
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 1);
}

}  // namespace
}  // namespace codedlm::coordinator
