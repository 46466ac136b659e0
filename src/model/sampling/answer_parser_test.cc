#include "model/sampling/answer_parser.h"

#include <gmock/gmock.h>

#include "model/sampling/stop_rule.h"
#include "model/text/test_codec.h"

namespace codedlm::model {
namespace {

ResponseOptions MakeOptions(ToolCallFormat format,
                            ReasoningStart reasoning_start = ReasoningStart::kInAnswer) {
  return {
      .reasoning_start = reasoning_start, .tool_call_format = format, .function_names = {"f", "g"}};
}

const ResponseOptions kReasoning = MakeOptions(ToolCallFormat::kNone);
const ResponseOptions kTagged = MakeOptions(ToolCallFormat::kTagged);
const ResponseOptions kMistral = MakeOptions(ToolCallFormat::kMistral);
const ResponseOptions kLlama = MakeOptions(ToolCallFormat::kLlama);
const std::string kCall = R"({"name": "f", "arguments": {"x":1}})";
const std::string kCallInTags = "<tool_call>\n" + kCall + "\n</tool_call>";

// Generates `text` until the stop rule ends it, and returns "REASONING|CONTENT|CALLS".
std::string SplitAnswer(const TextCodec& codec, const std::string& text,
                        const ResponseOptions& response,
                        const std::vector<std::string>& stop_strings = {}) {
  std::vector<TokenId> tokens = *codec.EncodePrompt(text);
  tokens.erase(tokens.begin());
  const InferenceParameters parameters{.max_token_count = static_cast<uint32_t>(tokens.size()),
                                       .stop_token_ids = codec.GetEndTokens(),
                                       .stop_strings = stop_strings,
                                       .reasoning_start = response.reasoning_start};
  AnswerParser parser(codec, parameters, DecodeResponseOptions(EncodeResponseOptions(response)));
  AnswerDelta delta;
  for (size_t index = 0;; ++index) {
    const auto reason =
        FindFinishReason(codec, parameters, std::span(tokens).first(index), tokens[index]);
    parser.ParseToken(tokens[index], reason.has_value(), delta);
    if (reason) break;
  }
  std::string listed_text;
  for (const size_t index : delta.content_token_indexes)
    listed_text += codec.GetTokenSpelling(tokens[index]);
  EXPECT_EQ(listed_text, delta.content);
  std::string result = delta.reasoning + "|" + delta.content + "|";
  for (const ToolCall& call : delta.tool_calls) result += call.name + call.arguments;
  return result;
}

// Tags are spelled by characters, or are added tokens.
void ExpectSplit(const std::string& text, const ResponseOptions& response,
                 const std::string& expected, const std::vector<std::string>& stop_strings = {}) {
  static const TextCodec kPlainCodec = CreateTestCodec({"<s>", "</s>"});
  static const TextCodec kTagCodec = CreateTestCodec(
      {"<s>", "</s>"}, {"<think>", "</think>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]"});
  EXPECT_EQ(SplitAnswer(kPlainCodec, text + "</s>", response, stop_strings), expected);
  EXPECT_EQ(SplitAnswer(kTagCodec, text + "</s>", response, stop_strings), expected);
}

TEST(AnswerParserTest, SeparatesReasoning) {
  ExpectSplit("\n<think>\na <b\n</think>\n\nc </think> ", kReasoning, "a <b|c </think> |");
  ExpectSplit("<think>cut off </thi", kReasoning, "cut off </thi||");
  ExpectSplit(" <thin", kReasoning, "| <thin|");
  ExpectSplit("a<think>b", kReasoning, "|a<think>b|");
  ExpectSplit(" a</think>b", {.reasoning_start = ReasoningStart::kInPrompt}, " a|b|");
  ExpectSplit("<think>a</think>b", {}, "|<think>a</think>b|");
}

TEST(AnswerParserTest, StopStringsApplyOnlyAfterTheReasoning) {
  ExpectSplit("\n\n<think>a\n\nb</think>\n\nc\n\nd", kReasoning, "a\n\nb|c|", {"\n\n"});
  ExpectSplit("<think>ab</think>cat", kReasoning, "ab|ca|", {"t", "k>c"});
  ExpectSplit("a.</think>b.c", {.reasoning_start = ReasoningStart::kInPrompt}, "a.|b|", {"."});
  ExpectSplit("<thinly", kReasoning, "|<|", {"t"});
}

TEST(AnswerParserTest, ReadsTaggedCalls) {
  ExpectSplit("Wait.\n" + kCallInTags + "\n" + kCallInTags + "\n", kTagged,
              R"(|Wait.|f{"x":1}f{"x":1})");
  ExpectSplit("a\n" + kCallInTags + "\nb", kTagged, "|a\nb|f{\"x\":1}");
  ExpectSplit("<tool_call>" + kCall + kCallInTags, kTagged, R"(||f{"x":1}f{"x":1})");
  ExpectSplit(R"(<tool_call>[{"name": "f"}, {"name": "g", "arguments": "{\"x\": 1}"}])", kTagged,
              R"(||f{}g{"x": 1})");
  ExpectSplit(R"(<tool_call>{"args": {"x": "</tool_call>"}, "name": "f"}</tool_call> a)", kTagged,
              R"(|a|f{"x": "</tool_call>"})");
}

TEST(AnswerParserTest, ArgumentsKeepTheirSpelling) {
  const std::string arguments =
      R"({ "a":89014103211118510721,"b": [1.10, 2.5e-4, -0], "c": "\u00e9\\", "a": 1})";
  ExpectSplit(R"(<tool_call>{"name": "f", "arguments": )" + arguments + " }</tool_call>", kTagged,
              "||f" + arguments);
}

TEST(AnswerParserTest, CallAfterAMalformedOrMentionedTagIsStillACall) {
  for (const std::string text :
       {"Use <tool_call> tags.", "<tool_call>", "<tool_call>{}</tool_call>",
        R"(<tool_call>{"name": "f", "arguments": {"x": }}</tool_call>)",
        R"(<tool_call>{"name": "f", "arguments": {"x": "a</tool_call>)",
        R"(<tool_call>{"name": "f", "arguments": {"x": 1}</tool_call>)"}) {
    ExpectSplit(text + kCallInTags, kTagged, fmt::format(R"(|{}|f{{"x":1}})", text));
  }
  ExpectSplit("[TOOL_CALLS] no [TOOL_CALLS][" + kCall + "]", kMistral,
              R"(|[TOOL_CALLS] no|f{"x":1})");
}

TEST(AnswerParserTest, ReadsMistralAndLlamaCalls) {
  ExpectSplit(
      R"([TOOL_CALLS] [{"name": "f", "arguments": {}, "id": "a"}, {"name": "g", "arguments": {}}] Done.)",
      kMistral, "|Done.|f{}g{}");
  ExpectSplit(R"( {"type": "function", "name": "f", "parameters": {"x": 1}})", kLlama,
              R"(||f{"x": 1})");
  ExpectSplit("A {b} [c: " + kCall + "; " + kCall + kCall + ";\n", kLlama,
              R"(|A {b} [c:|f{"x":1}f{"x":1}f{"x":1})");
}

TEST(AnswerParserTest, CallInReasoningCountsOnlyIfTheTurnEndsThere) {
  ExpectSplit("<think>a\n" + kCallInTags + "\nb", kTagged, "a\nb||f{\"x\":1}");
  ExpectSplit("<think>a " + kCallInTags + " b</think>c", kTagged, "a " + kCallInTags + " b|c|");
  EXPECT_EQ(SplitAnswer(CreateTestCodec({"<s>", "</s>"}), "<think>" + kCallInTags, kTagged),
            kCallInTags + "||");
}

TEST(AnswerParserTest, TextThatIsNotACallIsKeptAsContent) {
  const std::vector<std::pair<std::string, ResponseOptions>> cases = {
      {R"(a <tool_call>{"name": "f", "argu)", kTagged},
      {R"(<tool_call>{"name": 5}</tool_call> b)", kTagged},
      {R"(<tool_call>{"name": "f", "id": "7"}</tool_call>)", kTagged},
      {R"(<tool_call>{"name": "f", "arguments": {}, "x": 1}</tool_call>)", kTagged},
      {R"(<tool_call>{"name": "f", "arguments": {}, "args": {"x": 1}}</tool_call>)", kTagged},
      {R"(<tool_call>{"name": "other", "arguments": {}}</tool_call>)", kTagged},
      {"a <tool ", kTagged},
      {"[TOOL_CALLS] none", kMistral},
      {R"({"name": "f"})", kLlama},
      {R"({"name": "Ann", "parameters": {"age": 5}})", kLlama},
      {R"({"example": )" + kCall + "}", kLlama},
      {std::string(2000, '[') + std::string(2000, '"'), kLlama}};
  for (const auto& [text, response] : cases) ExpectSplit(text, response, "|" + text + "|");
}

TEST(AnswerParserTest, CallThatTheRequestDoesNotPermitIsKeptAsContent) {
  ResponseOptions single = kTagged;
  single.keeps_one_tool_call = true;
  ExpectSplit(kCallInTags + kCallInTags, single, "|" + kCall + R"(|f{"x":1})");
  ResponseOptions strict = kLlama;
  strict.has_strict_functions = true;
  ExpectSplit(kCall + R"({"name": "g", "parameters": {}})", strict, "|" + kCall + "|g{}");
}

TEST(AnswerParserTest, RecordWithoutFunctionNamesKeepsItsCalls) {
  ExpectSplit(kCallInTags, DecodeResponseOptions("cT"), R"(||f{"x":1})");
  ExpectSplit(kCall, DecodeResponseOptions("cL"), R"(||f{"x":1})");
  ExpectSplit("Use " + kCall, DecodeResponseOptions("cL"), "|Use " + kCall + "|");
}

TEST(AnswerParserTest, TagsMayBeSpecialTokens) {
  const TextCodec codec = CreateTestCodec(
      {"<s>", "</s>", "<think>", "</think>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]"});
  EXPECT_EQ(SplitAnswer(codec, R"(<think>at</think>b<tool_call>{"name": "f"}</tool_call>c)",
                        kTagged, {"t", "}x"}),
            "at|bc|f{}");
  EXPECT_EQ(SplitAnswer(codec, R"([TOOL_CALLS][{"name": "f"}])", kMistral), "||f{}");
  EXPECT_EQ(SplitAnswer(codec, "<think>a[TOOL_CALLS]b", {}), "|ab|");
}

}  // namespace
}  // namespace codedlm::model
