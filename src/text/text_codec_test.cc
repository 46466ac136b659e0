#include "text/text_codec.h"

#include <gmock/gmock.h>

#include "text/test_codec.h"

namespace codedlm::text {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

TEST(TextCodecTest, PromptGetsOneStartToken) {
  const TextCodec codec = CreateTestCodec({"<s>", "</s>"});
  EXPECT_THAT(*codec.EncodePrompt("a"), ElementsAre(128, 'a'));
  EXPECT_THAT(*codec.EncodePrompt("<s>a"), ElementsAre(128, 'a'));
  EXPECT_THAT(*codec.EncodePrompt("a<s>"), ElementsAre(128, 'a', 128));
}

TEST(TextCodecTest, TurnMarkersInAMessageStayTextAndOtherAddedTokensDoNot) {
  const std::vector<std::string> added_names = {"<|user|>", "<|tool|>", "<out>", "<think>",
                                                "  ",       "role",     "<b>"};
  const TextCodec codec =
      CreateTestCodec({"<s>", "</s>"}, added_names,
                      {{"chat_template",
                        "{% for m in messages %}{{ '<|' + m.role + '|>' + m.content }}  {% endfor "
                        "%}{% if tools %}<out><think>{% endif %}"}});
  const std::vector<int> expected_counts = {1, 0, 0, 1, 2, 1, 1};
  for (TokenId index = 0; index < added_names.size(); ++index) {
    const std::vector<ChatMessage> messages = {{"user", "a" + added_names[index] + "b"}};
    EXPECT_THAT(*codec.EncodeChat(messages), Contains(130 + index).Times(expected_counts[index]))
        << added_names[index];
  }
  EXPECT_THAT(*codec.EncodePrompt("<|tool|>"), ElementsAre(128, 131));
}

TEST(TextCodecTest, DifferenceFromTheRedundantCopyEndsTheProcess) {
  const auto create_codec = [](const char* merged_text, const char* chat_template) {
    Json tokenizer = Json::parse(R"({"decoder": {"type": "Fuse"},
        "model": {"type": "BPE", "vocab": {"a": 0, "b": 1, "ab": 2, "ba": 3}}})");
    tokenizer["model"]["merges"] = Json::array({merged_text});
    return CreateTestCodec({"<s>", "</s>"}, {},
                           {{"tokenizer", tokenizer}, {"chat_template", chat_template}});
  };
  constexpr const char* kTemplate = "{{ messages[-1].content }}a";
  const std::vector<ChatMessage> messages = {{"user", "a"}};
  TextCodec codec = create_codec("a b", kTemplate);
  codec.SetRedundantCopy(create_codec("a b", kTemplate));
  EXPECT_THAT(*codec.EncodeAnswerStart("ab"), ElementsAre(2));
  EXPECT_THAT(*codec.EncodeChat(messages), ElementsAre(0, 0));
  codec.SetRedundantCopy(create_codec("b a", kTemplate));
  EXPECT_DEATH((void)codec.EncodePrompt("ab"), "are_codec_copies_equal");
  EXPECT_DEATH((void)codec.EncodeAnswerStart("ab"), "are_codec_copies_equal");
  codec.SetRedundantCopy(create_codec("a b", "{{ messages[-1].content }}b"));
  EXPECT_DEATH((void)codec.EncodeChat(messages), "are_codec_copies_equal");
}

TEST(TextCodecTest, DamagedTokenTextEndsTheProcess) {
  const TextCodec codec = CreateTestCodec({"<s>", "</s>"});
  const_cast<char&>(codec.GetTokenBytes('5')[0]) ^= 2;
  EXPECT_DEATH(codec.GetTokenBytes('5'), "token_hashes_");
}

}  // namespace
}  // namespace codedlm::text
