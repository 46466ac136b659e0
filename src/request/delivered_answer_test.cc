// The sampler and the delivery agree on where the reasoning and the content of an answer end.

#include "request/test_answers.h"

namespace codedlm::request {
namespace {

text::TextCodec CreateReasoningCodec() { return CreateChatCodec("", "{# </think> #}"); }

ScriptedAnswer DeliverAnswer(const text::TextCodec& codec, std::string_view members,
                             const std::string& text) {
  return RunScriptedModel(codec, *ParseChat(codec, members), text);
}

TEST(DeliveredAnswerTest, EndTokenThatIsNotSpecialAddsNoText) {
  const text::TextCodec codec = text::CreateTestCodec(
      {"<s>", "</s>"}, {"<|im_end|>"},
      {{"chat_template", MakeChatTemplate("", "{# </think> #}")}, {"end_tokens", {130}}});
  EXPECT_EQ(codec.GetTokenSpelling(130), "<|im_end|>");
  for (const char* members : {R"("response_format": {"type": "json_object"})", R"("seed": 1)"})
    EXPECT_EQ(DeliverAnswer(codec, members, R"({"dose": 5})").delivered.content, R"({"dose": 5})");
}

TEST(DeliveredAnswerTest, ContinuationOfABlankMessageMayStartWithReasoning) {
  const text::TextCodec codec = CreateReasoningCodec();
  for (const Json& content : {Json(""), Json(), Json("\n")}) {
    const Json body = {{"continue_final_message", true},
                       {"stop", "."},
                       {"messages", {{{"role", "assistant"}, {"content", content}}}}};
    const ScriptedAnswer answer = RunScriptedModel(
        codec, *ParseCompletionRequest(FormatJson(body), codec), "<think>900 kg. No</think>90 kg.");
    EXPECT_EQ(answer.delivered.reasoning, "900 kg. No");
    EXPECT_EQ(answer.delivered.content, "90 kg");
  }
}

TEST(DeliveredAnswerTest, StopStringIsFoundInLeadingWhitespace) {
  const text::TextCodec codec = CreateReasoningCodec();
  EXPECT_EQ(DeliverAnswer(codec, R"("stop": "\nUser:")", "\n\nUser: more").delivered.content, "\n");
  const ScriptedAnswer answer =
      DeliverAnswer(codec, R"("stop": "\n\n")", "\t\n\n" + std::string(40, ' ') + "ab");
  EXPECT_EQ(answer.delivered.content, "\t");
  EXPECT_EQ(answer.last_token.token, 'a');
  EXPECT_EQ(
      DeliverAnswer(codec, R"("stop": "\n\n")", "\n\n<think>a</think>\n\nb").delivered.content,
      "b");
}

TEST(DeliveredAnswerTest, RequestOfAnEarlierVersionKeepsItsStopRule) {
  const text::TextCodec codec = CreateReasoningCodec();
  CompletionRequest request = *ParseChat(codec, R"("stop": "\n\n")");
  EXPECT_TRUE(
      sampling::DecodeInferenceParameters(sampling::EncodeInferenceParameters(request.parameters))
          ->searches_leading_whitespace);
  request.parameters.searches_leading_whitespace = false;
  EXPECT_EQ(RunScriptedModel(codec, request, "\n\nab\n\nc").delivered.content, "\n\nab");
  // Both rules end this request at the same token.
  EXPECT_FALSE(ParseChat(codec, R"("stop": ".\n")")->parameters.searches_leading_whitespace);
}

TEST(DeliveredAnswerTest, IntegerMayHaveAnyNumberOfDigits) {
  const text::TextCodec codec = CreateReasoningCodec();
  constexpr std::string_view kMembers = R"("response_format": {"type": "json_object",
      "schema": {"type": "integer", "maximum": 100}})";
  const std::string digits(400, '9');
  const ScriptedAnswer answer = DeliverAnswer(codec, kMembers, "-" + digits);
  EXPECT_EQ(answer.last_token.error, "");
  EXPECT_EQ(answer.delivered.content, "-" + digits);
  EXPECT_THAT(DeliverAnswer(codec, kMembers, digits).last_token.error,
              ::testing::HasSubstr("'maximum'"));
}

}  // namespace
}  // namespace codedlm::request
