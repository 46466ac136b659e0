#include "sampling/stop_rule.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "request/completion_request.h"
#include "text/answer_decoder.h"
#include "text/test_codec.h"

namespace codedlm::sampling {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

class AnswerDecoderTest : public ::testing::Test {
 protected:
  // Returns the text of each token, for an answer that ends with the last of `bytes`.
  std::vector<std::string> DecodeBytes(std::string_view bytes, std::vector<std::string> stops) {
    text::AnswerDecoder decoder(codec_, {std::move(stops)});
    std::vector<std::string> texts;
    for (const uint8_t byte : ViewBytes(bytes)) {
      const size_t size = decoder.GetContent().size();
      decoder.DecodeToken(byte, texts.size() + 1 == bytes.size());
      texts.emplace_back(decoder.GetContent().substr(size));
    }
    return texts;
  }

  const text::TextCodec codec_ = *text::TextCodec::Load({}, 32000, 8192);
};

TEST_F(AnswerDecoderTest, HoldsBackAnIncompleteCharacter) {
  EXPECT_THAT(DecodeBytes("a\u20ac\xe2", {}), ElementsAre("a", "", "", "\u20ac", "\ufffd"));
}

TEST_F(AnswerDecoderTest, ReleasesAFalseStartOfAStopString) {
  EXPECT_THAT(DecodeBytes("aaxaaab", {"aab"}), ElementsAre("", "", "aax", "", "", "a", ""));
  EXPECT_THAT(DecodeBytes("xaa", {"aab"}), ElementsAre("x", "", "aa"));
}

TEST_F(AnswerDecoderTest, EachPresetTokenHasItsOwnText) {
  std::set<std::string_view> texts;
  for (TokenId token = 0; token < 32000; ++token) texts.insert(codec_.GetTokenBytes(token));
  EXPECT_EQ(texts.size(), 32000);
  EXPECT_EQ(codec_.GetTokenBytes(codec_.GetEndTokens().front()), "");
}

TEST_F(AnswerDecoderTest, StopStringMatchesACharacterThatTheLimitHasCut) {
  text::AnswerDecoder decoder(codec_, {{"\uFFFD"}});
  decoder.DecodeToken('a', /*is_last=*/false);
  decoder.DecodeToken(0xc3, /*is_last=*/true);
  EXPECT_EQ(decoder.GetContent(), "a");
}

TEST_F(AnswerDecoderTest, StopStringAfterAnIncompleteCharacterIsNoContentToken) {
  text::AnswerDecoder decoder(codec_, {{"x"}});
  decoder.DecodeToken(0xc3, /*is_last=*/false);
  decoder.DecodeToken('x', /*is_last=*/true);
  ASSERT_EQ(decoder.GetContent(), "\uFFFD");
  std::vector<size_t> token_indexes;
  decoder.TakeContentTokens(0, decoder.GetContent().size(), token_indexes);
  EXPECT_EQ(token_indexes, std::vector<size_t>{0});
}

TEST_F(AnswerDecoderTest, StopTokenTakesPrecedenceOverLength) {
  const InferenceParameters parameters{.max_token_count = 2, .stop_token_ids = {9}};
  EXPECT_EQ(FindFinishReason(codec_, parameters, {}, 1), std::nullopt);
  EXPECT_EQ(FindFinishReason(codec_, parameters, std::vector<TokenId>{1}, 2),
            FinishReason::kLength);
  EXPECT_EQ(FindFinishReason(codec_, parameters, std::vector<TokenId>{1}, 9), FinishReason::kStop);
}

TEST_F(AnswerDecoderTest, StopStringMatchesTheNameOfASpecialToken) {
  const text::TextCodec codec = text::CreateTestCodec({"<s>", "</s>", "<turn>"});
  // Returns the number of tokens and the text of the answer.
  const auto generate_answer = [&](const std::string& stop) {
    const std::vector<TokenId> tokens = {'a', 130, 'b', '\n', 130, 'u', 'c'};
    const Json body = {{"prompt", "a"}, {"max_tokens", tokens.size()}, {"stop", stop}};
    const InferenceParameters parameters = *DecodeInferenceParameters(EncodeInferenceParameters(
        request::ParseCompletionRequest(FormatJson(body), codec)->parameters));
    text::AnswerDecoder decoder(codec, {parameters.stop_strings, parameters.spells_special_tokens});
    size_t count = 0;
    for (bool is_last = false; !is_last; ++count) {
      is_last = FindFinishReason(codec, parameters, std::span(tokens).first(count), tokens[count])
                    .has_value();
      decoder.DecodeToken(tokens[count], is_last);
    }
    return std::pair(count, std::string(decoder.GetContent()));
  };
  EXPECT_THAT(generate_answer("<turn>"), Pair(2, "a"));
  EXPECT_THAT(generate_answer("\n<turn>u"), Pair(6, "ab"));
  EXPECT_THAT(generate_answer("<turn>x"), Pair(7, "ab\nuc"));
  EXPECT_THAT(generate_answer("t"), Pair(7, "ab\nuc"));
}

// The oracle decodes the whole answer after each token, and searches all of it.
TEST_F(AnswerDecoderTest, MatchesASearchOfTheWholeTextOnRandomAnswers) {
  const std::vector<TokenId> tokens = {'a', 'd', ' ', 0xe2, 0x82, 0xac, 0xe2, 0x82, 0xac, 256, 257};
  const std::vector<std::string> characters = {"a", "d", " ", "\u20ac", "\ufffd"};
  SplitMix64 random(1);
  int stop_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    InferenceParameters parameters{.max_token_count = 60, .stop_strings = {"", ""}};
    for (int count = 0; count < 7; ++count) {
      parameters.stop_strings[count % 2] += characters[random.DrawBelow(characters.size())];
    }
    text::AnswerDecoder decoder(codec_, {parameters.stop_strings});
    Utf8Decoder oracle;
    std::vector<TokenId> answer;
    std::string whole_text;
    size_t stop_offset = std::string::npos;
    for (std::optional<FinishReason> reason; !reason;) {
      const TokenId token = tokens[random.DrawBelow(tokens.size())];
      reason = FindFinishReason(codec_, parameters, answer, token);
      answer.push_back(token);
      decoder.DecodeToken(answer.back(), reason.has_value());
      whole_text += oracle.DecodeBytes(codec_.GetTokenBytes(answer.back()));
      stop_offset = std::min(whole_text.find(parameters.stop_strings[0]),
                             whole_text.find(parameters.stop_strings[1]));
      ASSERT_EQ(reason == FinishReason::kStop, stop_offset != std::string::npos) << trial;
    }
    stop_count += stop_offset != std::string::npos ? 1 : 0;
    if (stop_offset == std::string::npos) {
      whole_text += oracle.FinishStream();
      stop_offset = std::min(whole_text.find(parameters.stop_strings[0]),
                             whole_text.find(parameters.stop_strings[1]));
    }
    ASSERT_EQ(decoder.GetContent(), whole_text.substr(0, stop_offset)) << trial;
  }
  EXPECT_GT(stop_count, 200);
}

}  // namespace
}  // namespace codedlm::sampling
