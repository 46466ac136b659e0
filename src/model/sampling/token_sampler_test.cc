#include "model/sampling/token_sampler.h"

#include <gmock/gmock.h>

#include "model/text/test_codec.h"

namespace codedlm::model {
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

  const TextCodec codec_ = CreateTestCodec({"<s>", "</s>"});
};

TEST_F(TokenSamplerTest, RepairsADamagedVocabularyIndex) {
  TokenSampler sampler = CreateSampler(R"({"text": "acc"})");
  std::vector<TokenId> tokens = {0};
  EXPECT_EQ(SampleAfter(sampler, tokens), 'a');
  for (size_t copy_index = 0; copy_index < 2; ++copy_index) {
    EXPECT_FALSE(sampler.TakeRepairFlag());
    tokens.push_back(copy_index == 0 ? 'a' : 'c');
    for (const TokenTrie::Node& node :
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

TEST_F(TokenSamplerTest, DamagedTokenTextEndsTheProcess) {
  const_cast<char&>(codec_.GetTokenBytes('5')[0]) ^= 2;
  EXPECT_DEATH(codec_.GetTokenBytes('5'), "");
}

}  // namespace
}  // namespace codedlm::model
