#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

class EngineReuseTest : public EngineFixture {
 protected:
  // Answers `history` and 10 new tokens with 20 tokens, and appends both to `history`. Returns the
  // number of cached prompt tokens.
  uint32_t AskQuestion(uint32_t owner, const std::string& user, std::vector<TokenId>& history) {
    const std::string id = fmt::format("job{}", jobs_.size());
    std::ranges::copy(MakePrompt(100 + jobs_.size(), 10), std::back_inserter(history));
    jobs_[id] = {.request_id = id,
                 .tokens = history,
                 .prompt_token_count = static_cast<uint32_t>(history.size()),
                 .parameters = {.max_token_count = 20},
                 .cache_scope = user};
    ResumeJob(owner, id);
    ExpectReferenceAnswers();
    std::ranges::copy(answers_[id], std::back_inserter(history));
    return cached_counts_[id];
  }

  void StartStationWithSystemPrompt() {
    system_prompt_ = MakePrompt(1, 150);
    shared_prefixes_ = {system_prompt_};
    StartStation();
    scheduler_.RunFor(std::chrono::seconds(2));
  }
};

TEST_F(EngineReuseTest, FollowUpOnAnyOwnerComputesOnlyNewTokens) {
  StartStation();
  std::vector<TokenId> history;
  EXPECT_EQ(AskQuestion(0, "ana", history), 0);
  for (const uint32_t owner : {0, 1, 2, 0}) {
    // The last token of an answer is sampled, but has not been through the model.
    const size_t expected_count = history.size() - 1;
    EXPECT_EQ(AskQuestion(owner, "ana", history), expected_count);
  }
  history.resize(140);
  EXPECT_EQ(AskQuestion(1, "ana", history), 140);
}

TEST_F(EngineReuseTest, TailIsInvisibleToOtherUsersEvenAfterASharedPrefix) {
  StartStationWithSystemPrompt();
  std::vector<TokenId> history = system_prompt_;
  AskQuestion(0, "ana", history);
  EXPECT_EQ(AskQuestion(0, "ben", history), system_prompt_.size());
}

TEST_F(EngineReuseTest, TailOfASharedPrefixIsReusedByOtherUsersOnAnyOwner) {
  // The first prompt of the second prefix completes the block that has the tail.
  shared_prefixes_ = {MakePrompt(1, 150), MakePrompt(2, 190), MakePrompt(3, 20)};
  StartStation();
  for (const std::vector<TokenId>& prefix : shared_prefixes_) {
    std::vector<TokenId> history = prefix;
    EXPECT_EQ(AskQuestion(0, "ana", history), 0);
    for (uint32_t owner = 0; owner < kEngineCount; ++owner) {
      history = prefix;
      EXPECT_EQ(AskQuestion(owner, fmt::format("user{}", owner), history), prefix.size());
    }
  }
}

TEST_F(EngineReuseTest, PartialMatchOfASharedPrefixIsReusedOnlyFromOneBlockOn) {
  shared_prefixes_ = {MakePrompt(1, 150)};
  StartStation();
  for (const auto& [match_count, expected_count] : {std::pair(63, 0), std::pair(100, 100)}) {
    std::vector<TokenId> history = MakePrompt(1, match_count);
    AskQuestion(0, fmt::format("ana{}", match_count), history);
    EXPECT_EQ(AskQuestion(1, fmt::format("ben{}", match_count), history), expected_count);
  }
}

TEST_F(EngineReuseTest, SimultaneousPromptsComputeTheTailOfASharedPrefixOnce) {
  shared_prefixes_ = {MakePrompt(1, 150)};
  StartStation();
  std::vector<TokenId> history = MakePrompt(1, 2 * model::kBlockPositions);
  AskQuestion(0, "ana", history);
  const uint64_t initial_count = SumCounter(&GeneratorCounters::prefilled_tokens);
  for (uint32_t index = 0; index < 4; ++index) {
    std::vector<TokenId> prompt = shared_prefixes_.front();
    std::ranges::copy(MakePrompt(10 + index, 5), std::back_inserter(prompt));
    StartJob(0, fmt::format("simultaneous{}", index), prompt, 2, fmt::format("user{}", index));
  }
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens) - initial_count, 22 + 4 * 5);
}

TEST_F(EngineReuseTest, DamagedTailIsComputedAgain) {
  StartStation();
  std::vector<TokenId> history;
  AskQuestion(0, "ana", history);
  const PartialBlock& tail = engines_[1]->engine.GetSessions().GetTailStore().GetTails().front();
  tail.GetBlock().GetLayerView(1).values[0] ^= 0x40;
  EXPECT_EQ(AskQuestion(1, "ana", history), 0);
  EXPECT_EQ(engines_[1]->status.damage_counts[static_cast<size_t>(DamageKind::kOpenBlock)], 1);
}

TEST_F(EngineReuseTest, SystemPromptIsComputedBeforeTheFirstQuestion) {
  StartStationWithSystemPrompt();
  EXPECT_THAT(answers_, ::testing::IsEmpty());
  EXPECT_EQ(SumCounter(&GeneratorCounters::generated_tokens), 0);
  for (uint32_t owner = 0; owner < kEngineCount; ++owner) {
    std::vector<TokenId> history = system_prompt_;
    EXPECT_EQ(AskQuestion(owner, fmt::format("user{}", owner), history), system_prompt_.size());
  }
  const uint64_t prefilled_count = SumCounter(&GeneratorCounters::prefilled_tokens);
  scheduler_.RunFor(std::chrono::seconds(5));
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens), prefilled_count);
}

TEST_F(EngineReuseTest, SystemPromptIsComputedAgainAfterTheDevicesLoseIt) {
  resident_block_count_ = 0;
  StartStationWithSystemPrompt();
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
  scheduler_.RunFor(std::chrono::seconds(8));
  std::vector<TokenId> history = system_prompt_;
  EXPECT_EQ(AskQuestion(2, "ana", history), 2 * model::kBlockPositions);
}

}  // namespace
}  // namespace codedlm::coordinator
