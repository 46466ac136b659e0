#include "sampling/token_sampler.h"

#include <gmock/gmock.h>

#include "text/test_codec.h"

namespace codedlm::sampling {
namespace {

class TokenSamplerTest : public ::testing::Test {
 protected:
  TokenSampler CreateSampler(std::string grammar) const {
    return {codec_,
            {.max_token_count = 9,
             .sampling = {.temperature = 0, .presence_penalty = 1},
             .grammar = std::move(grammar)},
            1};
  }
  TokenId SampleAfter(TokenSampler& sampler, const std::vector<TokenId>& tokens) const {
    return sampler.SampleToken(std::vector<int32_t>(codec_.GetVocabularySize()), tokens).token;
  }

  const text::TextCodec codec_ = text::CreateTestCodec({"<s>", "</s>"});
};

TEST_F(TokenSamplerTest, RepairsADamagedVocabularyIndex) {
  TokenSampler sampler = CreateSampler(R"({"text": "acc"})");
  std::vector<TokenId> tokens = {0};
  EXPECT_EQ(SampleAfter(sampler, tokens), 'a');
  for (size_t copy_index = 0; copy_index < 2; ++copy_index) {
    EXPECT_FALSE(sampler.TakeRepairFlag());
    tokens.push_back(copy_index == 0 ? 'a' : 'c');
    for (const schema::TokenTrie::Node& node :
         codec_.GetTokenVocabulary(copy_index)->GetShortPlainTrie().nodes) {
      if (node.token == 'c') const_cast<TokenId&>(node.token) ^= 1;
    }
    EXPECT_EQ(SampleAfter(sampler, tokens), 'c');
    EXPECT_TRUE(sampler.TakeRepairFlag());
  }
}

TEST_F(TokenSamplerTest, DamagedTokenOfADiscardedPassLeavesNoState) {
  TokenSampler sampler = CreateSampler(R"({"choice": [{"text": "ax"}, {"text": "cy"}]})");
  EXPECT_EQ(SampleAfter(sampler, {0, 'c'}), 'y');
  SampleAfter(sampler, {0, 'a' | 1U << 30});
  EXPECT_EQ(SampleAfter(sampler, {0, 'a'}), 'x');
}

TEST_F(TokenSamplerTest, InvalidValueEndsTheAnswerWithAnError) {
  std::vector<int32_t> logits(codec_.GetVocabularySize());
  const TokenId end_token = codec_.GetEndTokens().front();
  logits[end_token] = 1 << 20;
  // The sampler has no stop tokens, as with ignore_eos.
  TokenSampler sampler = CreateSampler(R"({"json": {"maximum": 50}})");
  EXPECT_EQ(sampler.SampleToken(logits, std::vector<TokenId>{0, '5', '0'}).finish_reason,
            std::nullopt);
  const SampledToken sampled = sampler.SampleToken(logits, std::vector<TokenId>{0, '5', '1'});
  EXPECT_EQ(sampled.token, end_token);
  EXPECT_EQ(sampled.finish_reason, FinishReason::kError);
  EXPECT_THAT(sampled.error, ::testing::HasSubstr("51 at # breaks the keyword 'maximum'"));
}

TEST_F(TokenSamplerTest, AnswerOfOlderMaskRulesIsNotContinued) {
  // As commit b24739b stores max_token_count 9 and the grammar {"json":{}}.
  const std::string stored_bytes =
      std::string("\x20\x09\x38\0\x40\0\x48\0\xca\x02\x0b", 11) + R"({"json":{}})";
  const InferenceParameters parameters = *DecodeInferenceParameters(stored_bytes);
  EXPECT_EQ(parameters.mask_version, 1);
  EXPECT_EQ(EncodeInferenceParameters(parameters), stored_bytes);
  EXPECT_FALSE(CheckInferenceParameters(codec_, parameters).IsOk());
  const SampledToken sampled = TokenSampler(codec_, parameters, 1)
                                   .SampleToken(std::vector<int32_t>(codec_.GetVocabularySize()),
                                                std::vector<TokenId>{0, '['});
  EXPECT_EQ(sampled.finish_reason, FinishReason::kError);
  EXPECT_THAT(sampled.error, ::testing::HasSubstr("mask_version 1"));
}

TEST_F(TokenSamplerTest, DamagedTokenTextEndsTheProcess) {
  const_cast<char&>(codec_.GetTokenBytes('5')[0]) ^= 2;
  EXPECT_DEATH(codec_.GetTokenBytes('5'), "");
}

}  // namespace
}  // namespace codedlm::sampling
