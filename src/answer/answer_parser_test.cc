#include "answer/answer_parser.h"

#include <gmock/gmock.h>

#include "text/test_codec.h"

namespace codedlm::answer {
namespace {

// Only stored requests of version 0.4.0 or earlier have such options, and their answers must keep
// their split. request/structured_output_test.cc tests requests with an AnswerFormat.
ResponseOptions MakeOptions(text::ToolCallFormat format, text::ReasoningStart reasoning_start =
                                                             text::ReasoningStart::kInAnswer) {
  return {
      .reasoning_start = reasoning_start, .tool_call_format = format, .function_names = {"f", "g"}};
}

const ResponseOptions kReasoning = MakeOptions(text::ToolCallFormat::kNone);
const ResponseOptions kTagged = MakeOptions(text::ToolCallFormat::kTagged);
const ResponseOptions kMistral = MakeOptions(text::ToolCallFormat::kMistral);
const ResponseOptions kLlama = MakeOptions(text::ToolCallFormat::kLlama);
const std::string kCall = R"({"name": "f", "arguments": {"x":1}})";
const std::string kCallInTags = "<tool_call>\n" + kCall + "\n</tool_call>";

// Generates `text` up to its first stop string, and returns "REASONING|CONTENT|CALLS".
std::string SplitAnswer(const text::TextCodec& codec, const std::string& text,
                        const ResponseOptions& response,
                        const std::vector<std::string>& stop_strings = {}) {
  std::vector<TokenId> tokens = *codec.EncodePrompt(text);
  tokens.erase(tokens.begin());
  const StopOptions stop{.stop_token_ids = codec.GetEndTokens(),
                         .stop_strings = stop_strings,
                         .reasoning_start = response.reasoning_start};
  AnswerParser parser(codec, stop, DecodeResponseOptions(EncodeResponseOptions(response)));
  text::AnswerDecoder stop_decoder(
      codec, {.stop_strings = stop_strings, .reasoning_start = response.reasoning_start});
  AnswerDelta delta;
  for (size_t index = 0; index < tokens.size() && !stop_decoder.HasStopString(); ++index) {
    stop_decoder.DecodeToken(tokens[index], /*is_last=*/false);
    parser.ParseToken(tokens[index], index + 1 == tokens.size() || stop_decoder.HasStopString(),
                      delta);
  }
  std::string listed_text;
  for (const size_t index : delta.content_token_indexes)
    listed_text += codec.GetTokenSpelling(tokens[index]);
  if (!NeedsFormerAnswerParser(stop, response)) {
    EXPECT_EQ(listed_text, delta.content);
  }
  std::string result = delta.reasoning + "|" + delta.content + "|";
  for (const text::ToolCall& call : delta.tool_calls) result += call.name + call.arguments;
  return result;
}

// Tags are spelled by characters, or are added tokens.
void ExpectSplit(const std::string& text, const ResponseOptions& response,
                 const std::string& expected, const std::vector<std::string>& stop_strings = {}) {
  static const text::TextCodec kPlainCodec = text::CreateTestCodec({"<s>", "</s>"});
  static const text::TextCodec kTagCodec = text::CreateTestCodec(
      {"<s>", "</s>"}, {"<think>", "</think>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]"});
  EXPECT_EQ(SplitAnswer(kPlainCodec, text + "</s>", response, stop_strings), expected);
  EXPECT_EQ(SplitAnswer(kTagCodec, text + "</s>", response, stop_strings), expected);
}

TEST(AnswerParserTest, SeparatesReasoning) {
  ExpectSplit("\n<think>\na <b\n</think>\n\nc </think> ", kReasoning, "a <b|c </think> |");
  ExpectSplit("<think>cut off </thi", kReasoning, "cut off </thi||");
  ExpectSplit(" <thin", kReasoning, "| <thin|");
  ExpectSplit("a<think>b", kReasoning, "|a<think>b|");
  ExpectSplit(" a</think>b", {.reasoning_start = text::ReasoningStart::kInPrompt}, " a|b|");
  ExpectSplit("<think>a</think>b", {}, "|<think>a</think>b|");
}

TEST(AnswerParserTest, StopStringsApplyOnlyAfterTheReasoning) {
  ExpectSplit("\n\n<think>a\n\nb</think>\n\nc\n\nd", kReasoning, "a\n\nb|c|", {"\n\n"});
  ExpectSplit("<think>ab</think>cat", kReasoning, "ab|ca|", {"t", "k>c"});
  ExpectSplit("a.</think>b.c", {.reasoning_start = text::ReasoningStart::kInPrompt}, "a.|b|",
              {"."});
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
  EXPECT_EQ(SplitAnswer(text::CreateTestCodec({"<s>", "</s>"}), "<think>" + kCallInTags, kTagged),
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
  ExpectSplit(kCallInTags, DecodeResponseOptions("cT"), R"(||f{"x": 1})");
  ExpectSplit(kCall, DecodeResponseOptions("cL"), R"(||f{"x": 1})");
  ExpectSplit("Use " + kCall, DecodeResponseOptions("cL"), "|Use " + kCall + "|");
}

TEST(AnswerParserTest, RecordOfVersion020KeepsItsContentAndCalls) {
  const ResponseOptions tagged = DecodeResponseOptions("crT");
  for (const std::string& text :
       {"<tool_call>" + kCall + "</tool_", "<tool_call>{}</tool_call>" + kCallInTags}) {
    ExpectSplit(text, tagged, "|" + text + "|");
  }
  ExpectSplit("a\n" + kCallInTags + "\n\n b", tagged, R"(|ab|f{"x": 1})");
  ExpectSplit(R"(<tool_call>{"name": "f", "arguments": {}, "x": 1}</tool_call>)", tagged, "||f{}");
  ExpectSplit("<think>" + kCallInTags, tagged, kCallInTags + "||");
  ExpectSplit("\n<think>\na\n</think>\n\n" + kCallInTags, tagged, R"(a||f{"x": 1})");
  ExpectSplit(kCallInTags + kCallInTags, DecodeResponseOptions("coT"), R"(||f{"x": 1})");
  ExpectSplit(kCall + " Done.", DecodeResponseOptions("cL"), "|" + kCall + " Done.|");
}

// Returns the delta of each byte of `text`, which is a whole answer.
std::vector<AnswerDelta> ParseAnswerBytes(std::string_view text, const ResponseOptions& response,
                                          const StopOptions& stop = {}) {
  const text::TextCodec codec = *text::TextCodec::Load({}, 32000, 8192);
  AnswerParser parser(codec, stop, response);
  std::vector<AnswerDelta> deltas(text.size());
  for (size_t index = 0; index < text.size(); ++index)
    parser.ParseToken(static_cast<uint8_t>(text[index]), index + 1 == text.size(), deltas[index]);
  return deltas;
}

TEST(AnswerParserTest, RecordOfVersion020OmitsAStopStringFromItsReasoning) {
  std::string reasoning;
  for (const AnswerDelta& delta :
       ParseAnswerBytes("<think>a END", DecodeResponseOptions("cr"), {.stop_strings = {"END"}})) {
    reasoning += delta.reasoning;
  }
  EXPECT_EQ(reasoning, "a ");
}

// The record cannot be told from one of version 0.3.0, which delivered it like this.
TEST(AnswerParserTest, ChatOfVersion020WithoutToolsIsReadLikeOneOfVersion030) {
  std::vector<size_t> indexes;
  for (const AnswerDelta& delta :
       ParseAnswerBytes("<think>a</think>b", DecodeResponseOptions("cr")))
    std::ranges::copy(delta.content_token_indexes, std::back_inserter(indexes));
  EXPECT_THAT(indexes, ::testing::ElementsAre(16));
  EXPECT_EQ(SplitAnswer(text::CreateTestCodec({"<s>", "</s>", "<pad>"}), "<pad><think>9</think>5",
                        DecodeResponseOptions("cr")),
            "|<think>9</think>5|");
}

constexpr std::string_view kCallWithNulArguments =
    R"(<tool_call>{"name": "f", "arguments": "{}\u0000"}</tool_call>)";

TEST(AnswerParserTest, RecordOfVersion020KeepsACallBeforeANul) {
  ExpectSplit(std::string(kCallWithNulArguments), DecodeResponseOptions("cT"), "||f{}");
  ExpectSplit(std::string(R"(<tool_call>{"name": "f"})") + '\0' + "x</tool_call>",
              DecodeResponseOptions("cT"), "||f{}");
}

TEST(AnswerParserTest, CallWithANulAfterItsArgumentsIsContentOnlyInANewRecord) {
  ResponseOptions response = DecodeResponseOptions("cT");
  response.function_names = {"f"};
  const std::string text(kCallWithNulArguments);
  ExpectSplit(text, response, std::string("||f{}") + '\0');
  response.has_strict_decoding = true;
  ExpectSplit(text, response, "|" + text + "|");
}

TEST(AnswerParserTest, StopStringMatchesATruncatedCharacterOnlyInANewRecord) {
  const auto parse_last_content = [](std::string_view options) {
    return ParseAnswerBytes("a\xe4", DecodeResponseOptions(options), {.stop_strings = {"\uFFFD"}})
        .back()
        .content;
  };
  EXPECT_EQ(parse_last_content("c"), "\uFFFD");
  EXPECT_EQ(parse_last_content("cT"), "\uFFFD");
  EXPECT_EQ(parse_last_content(EncodeResponseOptions({.is_chat = true})), "");
}

TEST(AnswerParserTest, RecordOfVersion030KeepsTheEventOfALogprobAfterInvalidUtf8) {
  const auto list_token_indexes = [](std::string_view options) {
    std::vector<std::vector<size_t>> indexes;
    for (const AnswerDelta& delta :
         ParseAnswerBytes("\xc3xz", DecodeResponseOptions(options), {.stop_strings = {"xy"}})) {
      indexes.push_back(delta.content_token_indexes);
    }
    return indexes;
  };
  using Indexes = std::vector<std::vector<size_t>>;
  EXPECT_EQ(list_token_indexes("c"), (Indexes{{}, {0, 1}, {2}}));
  EXPECT_EQ(list_token_indexes(EncodeResponseOptions({.is_chat = true})),
            (Indexes{{}, {0}, {1, 2}}));
}

TEST(AnswerParserTest, OnlyAValidatedCallMayExceedTheJsonLimitsOfVersion030) {
  ResponseOptions validated = kLlama;
  validated.holds_tool_calls = true;
  for (const std::string& value :
       {std::string("1e999"), std::string(255, '[') + std::string(255, ']')}) {
    const std::string arguments = R"({"x": )" + value + "}";
    const std::string text = R"([{"name": "f", "arguments": )" + arguments + "}]";
    ExpectSplit(text, kLlama, "|" + text + "|");
    ExpectSplit(text, validated, "||f" + arguments);
  }
  const std::string brackets(2000, '[');
  ExpectSplit(brackets + "x" + kCall, validated, "|" + brackets + R"(x|f{"x":1})");
}

TEST(AnswerParserTest, TagsMayBeSpecialTokens) {
  const text::TextCodec codec = text::CreateTestCodec(
      {"<s>", "</s>", "<think>", "</think>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]"});
  EXPECT_EQ(SplitAnswer(codec, R"(<think>at</think>b<tool_call>{"name": "f"}</tool_call>c)",
                        kTagged, {"t", "}x"}),
            "at|bc|f{}");
  EXPECT_EQ(SplitAnswer(codec, R"([TOOL_CALLS][{"name": "f"}])", kMistral), "||f{}");
  EXPECT_EQ(SplitAnswer(codec, "<think>a[TOOL_CALLS]b", {}), "|ab|");
}

}  // namespace
}  // namespace codedlm::answer
