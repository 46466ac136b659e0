#include "model/reference_generator.h"

#include <gmock/gmock.h>

#include "model/default_precision.h"
#include "model/model_fixture.h"

namespace codedlm::model {
namespace {

using Tokens = std::vector<TokenId>;

// The parameter is has_narrow_cache.
class ReferenceGeneratorTest : public ModelFixture, public testing::WithParamInterface<bool> {
 protected:
  static ModelConfig MakeConfig() {
    ModelConfig config = kIrregularConfig;
    SetArithmeticVersion(GetParam() ? 2 : 1, config);
    config.has_narrow_cache = GetParam();
    return config;
  }

  // Uses a new generator without a prefix cache.
  Tokens GenerateAlone(const Tokens& prompt, uint32_t token_count, uint64_t seed) {
    return ReferenceGenerator::Create(model_, GetPool(), 0)
        ->GenerateTokens(prompt, token_count, {.seed = seed});
  }

  const Model model_ = CreateModel(MakeConfig());
  ReferenceGenerator generator_ = *ReferenceGenerator::Create(model_, GetPool());
};

INSTANTIATE_TEST_SUITE_P(, ReferenceGeneratorTest, testing::Bool());

TEST_P(ReferenceGeneratorTest, BatchingAndPrefixReuseDoNotChangeAnswers) {
  const Tokens prefix = DrawTokens(260);
  std::vector<Tokens> prompts;
  std::vector<Tokens> expected;
  for (const size_t shared_count : {260, 260, 128, 129, 64, 1, 192, 63}) {
    Tokens& prompt = prompts.emplace_back(prefix.data(), prefix.data() + shared_count);
    for (const TokenId token : DrawTokens(prompts.size() % 3 * 40)) prompt.push_back(token);
    expected.push_back(GenerateAlone(prompt, 12, prompts.size()));
  }
  const size_t block_size = size_t{2} * 2 * 2 * 49 * 64;
  for (const uint64_t cache_bytes : {size_t{0}, 12 * block_size, 1000 * block_size}) {
    ReferenceGenerator generator = *ReferenceGenerator::Create(model_, GetPool(), cache_bytes);
    std::vector<Tokens> answers(prompts.size());
    for (size_t i = 0; i < prompts.size(); ++i) {
      generator.AddJob({.prompt = prompts[i],
                        .parameters = {.max_token_count = 12, .sampling = {.seed = i + 1}},
                        .on_answer = [&, i](Tokens answer) { answers[i] = std::move(answer); }});
    }
    while (generator.GetUnfinishedJobCount() > 0) ASSERT_TRUE(generator.RunStep().IsOk());
    EXPECT_EQ(answers, expected) << cache_bytes;
  }
}

TEST_P(ReferenceGeneratorTest, ExpectedAnswerChangesNoTokenAndEndsAtTheFirstDifference) {
  const Tokens prompt = DrawTokens(70);
  const Tokens reference = GenerateAlone(prompt, 150, 3);
  size_t step_count = 0;
  const auto generate = [&](Tokens expected_answer) {
    Tokens answer;
    generator_.AddJob({.prompt = prompt,
                       .parameters = {.max_token_count = 150, .sampling = {.seed = 3}},
                       .expected_answer = std::move(expected_answer),
                       .on_answer = [&](Tokens tokens) { answer = std::move(tokens); }});
    for (step_count = 0; generator_.GetUnfinishedJobCount() > 0; ++step_count) {
      EXPECT_TRUE(generator_.RunStep().IsOk());
    }
    return answer;
  };
  // These come first, so that the later jobs would find their blocks if those had wrong names.
  for (const size_t index : {0, 1, 57, 58, 128, 129, 148, 149}) {
    Tokens wrong_answer = reference;
    wrong_answer[index] = wrong_answer[index] == 0 ? 1 : 0;
    EXPECT_EQ(generate(wrong_answer), Tokens(reference.data(), reference.data() + index + 1));
  }
  EXPECT_EQ(generate({reference.begin(), reference.begin() + 40}), reference);
  EXPECT_EQ(generate(reference), reference);
  EXPECT_EQ(step_count, 3U);
  Tokens longer_prompt = prompt;
  longer_prompt.insert(longer_prompt.end(), reference.begin(), reference.end() - 5);
  EXPECT_EQ(generator_.GenerateTokens(longer_prompt, 5, {.seed = 3}),
            Tokens(reference.end() - 5, reference.end()));
}

TEST_P(ReferenceGeneratorTest, EqualBlocksAfterDifferentPrefixesAreNotShared) {
  Tokens prompt = DrawTokens(140);
  generator_.GenerateTokens(prompt, 1, {});
  prompt[0] += 1;
  EXPECT_EQ(generator_.GenerateTokens(prompt, 20, {}), GenerateAlone(prompt, 20, 0));
}

TEST_P(ReferenceGeneratorTest, PromptExtendedByItsAnswerContinuesIdentically) {
  Tokens prompt = DrawTokens(50);
  const Tokens answer = generator_.GenerateTokens(prompt, 40, {.seed = 7});
  prompt.insert(prompt.end(), answer.begin(), answer.begin() + 25);
  EXPECT_EQ(GenerateAlone(prompt, 15, 7), Tokens(answer.begin() + 25, answer.end()));
}

TEST_P(ReferenceGeneratorTest, FillsTheWholeContext) {
  EXPECT_EQ(generator_.GenerateTokens(DrawTokens(510), 2, {}).size(), 2);
}

TEST_P(ReferenceGeneratorTest, ReportsLogitsForEveryPositionAndStopsEarly) {
  const Tokens prompt = DrawTokens(150);
  const Tokens expected = generator_.GenerateTokens(prompt, 3, {.temperature = 0});
  uint32_t logit_row_count = 0;
  Tokens greedy_tokens;
  Tokens answer;
  generator_.AddJob({.prompt = prompt,
                     .parameters = {.max_token_count = 10,
                                    .stop_token_ids = {expected.back()},
                                    .sampling = {.temperature = 0}},
                     .on_logits =
                         [&](uint32_t position, std::span<const int32_t> logits) {
                           EXPECT_EQ(position, logit_row_count++);
                           greedy_tokens.push_back(std::ranges::max_element(logits) -
                                                   logits.begin());
                         },
                     .on_answer = [&](Tokens tokens) { answer = std::move(tokens); }});
  while (generator_.GetUnfinishedJobCount() > 0) ASSERT_TRUE(generator_.RunStep().IsOk());
  ASSERT_EQ(logit_row_count, 152);
  EXPECT_EQ(answer, Tokens(greedy_tokens.begin() + 149, greedy_tokens.end()));
}

}  // namespace
}  // namespace codedlm::model
