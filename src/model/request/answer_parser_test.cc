#include "model/request/answer_parser.h"

#include <gmock/gmock.h>

#include "model/text/test_codec.h"

namespace codedlm::model {
namespace {

constexpr ResponseOptions kReasoning = {.may_start_reasoning = true};
constexpr ResponseOptions kTagged = {.may_start_reasoning = true,
                                     .tool_call_format = ToolCallFormat::kTagged};
constexpr ResponseOptions kMistral = {.tool_call_format = ToolCallFormat::kMistral};
constexpr ResponseOptions kLlama = {.tool_call_format = ToolCallFormat::kLlama};

// Returns "REASONING|CONTENT|CALLS".
std::string SplitAnswer(const TextCodec& codec, const std::string& text,
                        const ResponseOptions& response) {
  const std::vector<TokenId> tokens = *codec.EncodePrompt(text + "</s>");
  AnswerParser parser(codec, {}, response);
  AnswerDelta delta;
  for (const TokenId& token : tokens) parser.ParseToken(token, &token == &tokens.back(), delta);
  std::string result = delta.reasoning + "|" + delta.content + "|";
  for (const ToolCall& call : delta.tool_calls) result += call.name + call.arguments.dump();
  return result;
}

// Tags are spelled by characters, or are added tokens, or are special tokens.
void ExpectSplit(const std::string& text, const ResponseOptions& response,
                 const std::string& expected) {
  const std::vector<std::string> tags = {"<think>", "</think>", "<tool_call>", "</tool_call>",
                                         "[TOOL_CALLS]"};
  EXPECT_EQ(SplitAnswer(CreateTestCodec({"<s>", "</s>"}), text, response), expected);
  EXPECT_EQ(SplitAnswer(CreateTestCodec({"<s>", "</s>"}, tags), text, response), expected);
}

TEST(AnswerParserTest, SeparatesReasoning) {
  ExpectSplit("\n<think>\na <b\n</think>\n\nc </think> ", kReasoning, "a <b|c </think> |");
  ExpectSplit("<think>cut off </thi", kReasoning, "cut off </thi||");
  ExpectSplit(" <thin", kReasoning, "| <thin|");
  ExpectSplit("a<think>b", kReasoning, "|a<think>b|");
  ExpectSplit("a</think>b", {.is_in_reasoning = true}, "a|b|");
  ExpectSplit("<think>a</think>b", {}, "|<think>a</think>b|");
}

TEST(AnswerParserTest, ReadsTaggedCalls) {
  const std::string call =
      "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"y\": 1, \"x\": 2}}\n</tool_call>";
  ExpectSplit("<think>" + call + "</think>Wait.\n" + call + "\n" + call, kTagged,
              call + R"(|Wait.|f{"y":1,"x":2}f{"y":1,"x":2})");
  ExpectSplit(call + call,
              {.keeps_one_tool_call = true, .tool_call_format = ToolCallFormat::kTagged},
              R"(||f{"y":1,"x":2})");
  ExpectSplit(R"(<tool_call>[{"name": "f"}, {"name": "g", "arguments": "{\"x\": 1}"}])", kTagged,
              R"(||f{}g{"x":1})");
  ExpectSplit(R"(<tool_call>{"name": "f", "arguments": {"x": "</tool_call>"}}</tool_call> a)",
              kTagged, R"(|a|f{"x":"</tool_call>"})");
}

TEST(AnswerParserTest, ReadsMistralAndLlamaCalls) {
  ExpectSplit(R"([TOOL_CALLS] [{"name": "f", "arguments": {}}, {"name": "g", "arguments": {}}])",
              kMistral, "||f{}g{}");
  ExpectSplit(R"( {"name": "f", "parameters": {"x": 1}})", kLlama, R"(||f{"x":1})");
}

TEST(AnswerParserTest, TextThatIsNotACallIsKeptAsContent) {
  const std::vector<std::pair<std::string, ResponseOptions>> cases = {
      {R"(a <tool_call>{"name": "f", "argu)", kTagged},
      {R"(<tool_call>{"name": 5}</tool_call> b)", kTagged},
      {"a <tool ", kTagged},
      {"[TOOL_CALLS] none", kMistral},
      {R"({"name": "Ann", "age": 5})", kLlama},
      {R"(Use {"name": "f", "parameters": {}})", kLlama}};
  for (const auto& [text, response] : cases) ExpectSplit(text, response, "|" + text + "|");
}

TEST(AnswerParserTest, TagsMayBeSpecialTokens) {
  const TextCodec codec = CreateTestCodec(
      {"<s>", "</s>", "<think>", "</think>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]"});
  EXPECT_EQ(
      SplitAnswer(codec, R"(<think>a</think>b<tool_call>{"name": "f"}</tool_call>c)", kTagged),
      "a|bc|f{}");
  EXPECT_EQ(SplitAnswer(codec, R"([TOOL_CALLS][{"name": "f"}])", kMistral), "||f{}");
  EXPECT_EQ(SplitAnswer(codec, "<think>a[TOOL_CALLS]b", {}), "|ab|");
}

}  // namespace
}  // namespace codedlm::model
