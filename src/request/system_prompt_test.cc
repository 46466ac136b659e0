#include "request/system_prompt.h"

#include <gmock/gmock.h>

#include "request/completion_request.h"

namespace codedlm::request {
namespace {

std::vector<TokenId> EncodeMessages(std::string_view messages, std::string_view system_prompt) {
  return ParseCompletionRequest(fmt::format(R"({{"messages": [{}]}})", messages),
                                *text::TextCodec::Load({}, 512, 200),
                                {.system_prompt = system_prompt})
      ->prompt_tokens;
}

TEST(SystemPromptTest, PrecedesTheSystemMessageOfTheRequest) {
  EXPECT_EQ(
      EncodeMessages(R"({"role": "user", "content": "Hi"})", "Rules"),
      EncodeMessages(R"({"role": "system", "content": "Rules"}, {"role": "user", "content": "Hi"})",
                     ""));
  const auto expected = EncodeMessages(R"({"role": "system", "content": "Rules\n\nMine"})", "");
  EXPECT_EQ(EncodeMessages(R"({"role": "system", "content": "Mine"})", "Rules"), expected);
  EXPECT_EQ(EncodeMessages(
                R"({"role": "developer", "content": [{"type": "text", "text": "Mine"}]})", "Rules"),
            expected);
}

TEST(SystemPromptTest, PrefixEndsBeforeTheQuestionAndMustFitTheContext) {
  const text::TextCodec codec = *text::TextCodec::Load({}, 512, 200);
  std::vector<TokenId> expected = EncodeMessages(R"({"role": "user", "content": "?"})", "Rules");
  expected.erase(std::ranges::find(expected, '?'), expected.end());
  EXPECT_EQ(*EncodeSystemPromptPrefix(codec, "Rules"), expected);
  EXPECT_THAT(*EncodeSystemPromptPrefix(codec, ""), ::testing::IsEmpty());
  EXPECT_FALSE(EncodeSystemPromptPrefix(codec, std::string(200, 'x')).IsOk());
}

TEST(SystemPromptTest, SharedPrefixesStartChatsAndCompletions) {
  const text::TextCodec codec = *text::TextCodec::Load({}, 512, 200);
  const std::vector<std::string> texts = {"Label"};
  EXPECT_THAT(*EncodeSharedPrefixes(codec, "Rules", texts),
              ::testing::ElementsAre(*EncodeSystemPromptPrefix(codec, "Rules"),
                                     *codec.EncodePrompt("Label"),
                                     *EncodeSystemPromptPrefix(codec, "Rules\n\nLabel")));
  EXPECT_THAT(*EncodeSharedPrefixes(codec, "", {}), ::testing::IsEmpty());
  const std::vector<std::string> long_texts = {"Label", std::string(200, 'x')};
  EXPECT_THAT(EncodeSharedPrefixes(codec, "", long_texts).GetStatus().GetMessage(),
              ::testing::HasSubstr("shared_prefixes[1]"));
}

}  // namespace
}  // namespace codedlm::request
