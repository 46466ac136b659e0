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

TEST(TextCodecTest, DamagedTokenTextEndsTheProcess) {
  const TextCodec codec = CreateTestCodec({"<s>", "</s>"});
  const_cast<char&>(codec.GetTokenBytes('5')[0]) ^= 2;
  EXPECT_DEATH(codec.GetTokenBytes('5'), "token_hashes_");
}

}  // namespace
}  // namespace codedlm::text
