#include "coordinator/engine/engine_fixture.h"
#include "coordinator/engine/user_shares.h"

namespace codedlm::coordinator {
namespace {

class EnginePriorityTest : public EngineFixture {
 protected:
  void StartBackgroundJob(uint32_t owner, const std::string& id, const std::vector<TokenId>& prompt,
                          uint32_t answer_length) {
    jobs_[id] = {.request_id = id,
                 .tokens = prompt,
                 .prompt_token_count = static_cast<uint32_t>(prompt.size()),
                 .parameters = {.max_token_count = answer_length},
                 .is_background = true};
    ResumeJob(owner, id);
  }

  // Engine 2 starts while the background jobs of the others leave `free_block_count` blocks.
  void RestartBesideFullOwners(uint32_t free_block_count) {
    constexpr uint32_t kAnswerTokenCount = 1500;
    block_capacity_ = 4 * CountReservedBlocks(20 + kAnswerTokenCount) + free_block_count;
    StartStation();
    engines_.erase(2);
    scheduler_.RunFor(std::chrono::seconds(7));
    for (uint32_t index = 0; index < 4; ++index)
      StartBackgroundJob(index % 2, std::to_string(index), MakePrompt(index, 20),
                         kAnswerTokenCount);
    for (uint32_t index = 0; index < 4; ++index) WaitForTokens(std::to_string(index), 1);
    engines_[2] = std::make_unique<EngineNode>(*this, 2);
    WaitUntilReady(kDeviceCount);
    ASSERT_LT(answers_["0"].size(), kAnswerTokenCount / 2);
  }
};

TEST_F(EnginePriorityTest, ForegroundJobPausesTheBackgroundJobsOfAllOwners) {
  StartStation();
  for (const uint32_t owner : {0, 1})
    StartBackgroundJob(owner, std::to_string(owner), MakePrompt(owner, 20), 60);
  WaitForTokens("1", 3);
  StartJob(0, "question", MakePrompt(9, 20), 300);
  scheduler_.RunFor(std::chrono::milliseconds(250));
  const auto paused_answers = answers_;
  WaitForTokens("question", 299);
  for (const char* id : {"0", "1"}) {
    EXPECT_LT(answers_[id].size(), 60);
    EXPECT_EQ(answers_[id], paused_answers.at(id));
  }
  // The progress clock stands still, and the owner reports no failure.
  EXPECT_FALSE(engines_[1]->status.prefilling_jobs.at(0).has_turn);
  EXPECT_TRUE(engines_[1]->status.is_background_paused);
  EXPECT_EQ(engines_[1]->status.pause_reason, "");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EnginePriorityTest, ForegroundJobPausesABackgroundJobAcrossABrokenLink) {
  StartStation();
  network_.PartitionNodes(0, 1);
  scheduler_.RunFor(std::chrono::seconds(3));
  StartBackgroundJob(1, "background", MakePrompt(1, 20), 60);
  WaitForTokens("background", 3);
  StartJob(0, "question", MakePrompt(9, 20), 300);
  WaitForTokens("question", 299);
  EXPECT_TRUE(engines_[1]->status.is_background_paused);
  EXPECT_LT(answers_["background"].size(), 60);
  ExpectReferenceAnswers();
}

TEST_F(EnginePriorityTest, UnstoredBlocksOfAPausedJobMakeRoomForQuestions) {
  const MemoryPlan plan =
      *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
  constexpr uint32_t kBlockCount = 40;
  cache_bytes_[0] = 2 * plan.session_bytes +
                    kBlockCount * (plan.first_block.value_bytes + plan.first_block.metadata_bytes);
  StartStation();
  StartBackgroundJob(0, "background", MakePrompt(1, kBlockCount * model::kBlockPositions), 200);
  WaitForTokens("background", 3);
  StartJob(1, "long", MakePrompt(2, 20), 3000);
  scheduler_.RunFor(std::chrono::milliseconds(300));
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) {
    StartDevice(slot);
    scheduler_.RunFor(std::chrono::milliseconds(300));
    WaitUntilReady(kDeviceCount);
  }
  ASSERT_TRUE(engines_[0]->status.is_background_paused);
  const uint32_t question_count = cache_bytes_[0] * 3 / 4 / plan.session_bytes;
  for (uint32_t index = 0; index < question_count; ++index)
    StartJob(0, std::to_string(index), MakePrompt(10 + index, 60), 20);
  for (uint32_t index = 0; index < question_count; ++index)
    WaitForTokens(std::to_string(index), 20);
}

TEST_F(EnginePriorityTest, ForegroundJobWaitsForNoPrefixOfAPausedJob) {
  StartStation();
  for (const uint32_t owner : {0, 1}) {
    const std::vector<TokenId> prompt = MakePrompt(owner, 700);
    StartBackgroundJob(0, fmt::format("background {}", owner), prompt, 2);
    scheduler_.RunFor(std::chrono::milliseconds(10));  // Its first pass has started.
    StartJob(owner, fmt::format("question {}", owner), prompt, 2);
    ExpectReferenceAnswers();
  }
}

TEST_F(EnginePriorityTest, ForegroundJobTakesTheMemoryOfAPausedJob) {
  block_capacity_ = 3 * CountReservedBlocks(300);
  StartStation();
  StartBackgroundJob(0, "background", MakePrompt(1, 200), 100);
  WaitForTokens("background", 5);
  StartJob(0, "question", MakePrompt(2, 290), 10);
  WaitForTokens("question", 10);
  EXPECT_LT(answers_["background"].size(), 10);
  ExpectReferenceAnswers();
}

TEST_F(EnginePriorityTest, SystemPromptWithoutMemoryDelaysNoQuestionAndEvictsNoPausedJob) {
  system_prompt_ = MakePrompt(7, 600);
  RestartBesideFullOwners(CountReservedBlocks(30));
  EXPECT_EQ(engines_[2]->status.waiting_job_count, 0);
  StartJob(2, "question", MakePrompt(9, 10), 20);
  WaitForTokens("question", 20);
  const size_t token_count = answers_["3"].size();
  WaitForTokens("3", token_count + 5);
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EnginePriorityTest, ForegroundJobTakesItsPartFromThePausedJobsOfOtherOwners) {
  RestartBesideFullOwners(0);
  StartJob(2, "question", MakePrompt(9, 300), 20);
  WaitForTokens("question", 20);
}

TEST_F(EnginePriorityTest, ProbeOfAStalledOwnerPausesNoBackgroundJob) {
  StartStation();
  engines_[0]->filter.should_drop = [](uint32_t, const Frame& frame) {
    proto::CoordinatorMessage message;
    return message.ParseFromString(frame.header) && message.has_round();
  };
  StartBackgroundJob(0, "background", MakePrompt(1, 20), 10);
  WaitUntil([&] { return !engines_[0]->status.pause_reason.empty(); });
  engines_[0]->engine.StopJob("background");
  scheduler_.RunFor(std::chrono::seconds(1));
  ASSERT_EQ(engines_[0]->status.running_job_count, 1);
  ResumeJob(1, "background");
  ExpectReferenceAnswers();
}

TEST_F(EnginePriorityTest, ManyAnswersOfOneUserTakeTurnsBesideAnotherUser) {
  StartStation();
  for (int index = 0; index < 16; ++index)
    StartJob(0, std::to_string(index), MakePrompt(index, 2), 40, "heavy");
  WaitForTokens("15", 2);
  StartJob(0, "question", MakePrompt(99, 2), 41, "light");
  WaitForTokens("question", 1);
  auto earlier_answers = answers_;
  WaitForTokens("question", 41);
  for (int index = 0; index < 16; ++index) {
    const std::string id = std::to_string(index);
    EXPECT_NEAR(answers_[id].size() - earlier_answers[id].size(), 40.0 * kLimitedAnswerCount / 16,
                2);
  }
  ExpectReferenceAnswers();
}

TEST_F(EnginePriorityTest, PromptsAndAnswersOfOneUserGetFewRowsOnAllOwners) {
  StartStation();
  for (int index = 0; index < 63; ++index)
    StartJob(index % 3, std::to_string(index), MakePrompt(index, index < 24 ? 2 : 60), 40, "heavy");
  StartJob(0, "question", MakePrompt(99, 2), 40, "light");
  const auto count_rows = [&] {
    return SumCounter(&GeneratorCounters::prefilled_tokens) +
           SumCounter(&GeneratorCounters::generated_tokens);
  };
  WaitForTokens("question", 10);
  const uint64_t earlier_count = count_rows();
  WaitForTokens("question", 40);
  // A pass of prompts can be shorter than one of answers.
  EXPECT_LE((count_rows() - earlier_count) / 30,
            kEngineCount * (kLimitedAnswerCount + 2 * kLimitedPromptRowCount));
  RecordProperty("rows_per_token", (count_rows() - earlier_count) / 30);
  ExpectReferenceAnswers();
}

TEST(UserSharesTest, LimitNeedsALightUserAndPutsItsPromptFirst) {
  const std::vector<SessionShare> sessions = {{1}, {1}, {2}};
  std::vector<uint32_t> scopes(kMaxUnlimitedSessionCount + 1, 1);
  const auto limit_plan = [&](std::vector<size_t> prompts) {
    PassPlan plan{.prompts = std::move(prompts), .prompt_limits = {.row_count = 100}};
    LimitUserShares(sessions, scopes, plan);
    return std::pair(plan.prompts, plan.prompt_limits.row_count);
  };
  using Expected = std::pair<std::vector<size_t>, uint32_t>;
  EXPECT_EQ(limit_plan({0, 1}), Expected({0, 1}, 100));
  scopes.push_back(2);
  EXPECT_EQ(limit_plan({0, 1}), Expected({0, 1}, kLimitedPromptRowCount));
  EXPECT_EQ(limit_plan({0, 1, 2}), Expected({2}, 100));
  scopes.insert(scopes.end(), kMaxLightSessionCount, 2);
  EXPECT_EQ(limit_plan({0, 1, 2}), Expected({0, 1, 2}, 100));
}

}  // namespace
}  // namespace codedlm::coordinator
