#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm {
namespace {

using testing::IsEmpty;

class EngineAdmissionTest : public EngineFixture {
 protected:
  // Starts a job on engine 0 whose answer has `answered_count` tokens, without any cache.
  void StartInterruptedJob(const std::string& id, size_t prompt_length, uint32_t answered_count) {
    const std::vector<TokenId> prompt = MakePrompt(prompt_length, prompt_length);
    answers_[id] = ReferenceGenerator::Create(model_, pool_)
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

}  // namespace
}  // namespace codedlm
