#include "request/test_answers.h"

// Tags of reasoning and of calls, for bundles with and without TextBundle::has_token_rules.

namespace codedlm::request {
namespace {

constexpr const char* kValveTools =
    R"("tools": [{"function": {"name": "now"}},
    {"function": {"name": "close_valve", "parameters": {"properties": {"field": {}}}}}])";
constexpr const char* kMinistralCall = "'[TOOL_CALLS]' + c.name + '[ARGS]' + c.arguments|tojson";
const std::string kValveCall = R"([TOOL_CALLS]close_valve[ARGS]{"field": "north"})";

text::TextCodec CreateMinistralCodec(int bundle_version, const std::string& reply_start = "") {
  return text::CreateTestCodec(
      {"<s>", "</s>", "[TOOL_CALLS]", "[CALL_ID]", "[ARGS]", "[THINK]", "[/THINK]"}, {},
      {{"version", bundle_version},
       {"chat_template", MakeChatTemplate(kMinistralCall, reply_start)}});
}

text::TextCodec CreateVersionedCodec(int bundle_version, const char* call) {
  return text::CreateTestCodec(
      {"<s>", "</s>", "[TOOL_CALLS]"}, {},
      {{"version", bundle_version}, {"chat_template", MakeChatTemplate(call)}});
}

// Returns "REASONING|CONTENT|CALLS", or "error: MESSAGE".
std::string DescribeTaggedAnswer(const text::TextCodec& codec, std::string_view members,
                                 const std::string& text) {
  const auto [last_token, delivered] = RunScriptedModel(codec, *ParseChat(codec, members), text);
  if (last_token.finish_reason == sampling::FinishReason::kError)
    return "error: " + last_token.error;
  std::string result = delivered.reasoning + "|" + delivered.content + "|";
  for (const text::ToolCall& call : delivered.tool_calls) result += call.name + call.arguments;
  return result;
}

auto IsMalformedCallError() {
  return ::testing::AllOf(::testing::StartsWith("error: "), ::testing::HasSubstr("malformed"));
}

TEST(AnswerTagsTest, MinistralCallsAreCalls) {
  const text::TextCodec codec = CreateMinistralCodec(4);
  EXPECT_EQ(DescribeTaggedAnswer(codec, kValveTools,
                                 "Wait." + kValveCall + "[TOOL_CALLS]now[CALL_ID]a1[ARGS]{}"),
            R"(|Wait.|close_valve{"field": "north"}now{})");
  for (const std::string text :
       {"[TOOL_CALLS]open_valve[ARGS]{}", "[TOOL_CALLS]now", "[TOOL_CALLS]now[ARGS][]",
        R"([TOOL_CALLS]now[ARGS]{"a": )", "now[ARGS]{}", "[TOOL_CALLS]now[CALL_ID]a",
        R"(<tool_call>{"name": "now", "arguments": {}}</tool_call>)"}) {
    EXPECT_THAT(DescribeTaggedAnswer(codec, kValveTools, text), IsMalformedCallError()) << text;
    EXPECT_THAT(DescribeTaggedAnswer(codec, kValveTools, text + kValveCall), IsMalformedCallError())
        << text;
  }
}

TEST(AnswerTagsTest, RequiredMinistralCallStartsInThePrompt) {
  const text::TextCodec codec = CreateMinistralCodec(4);
  const std::string members = fmt::format(
      R"({}, "tool_choice": {{"type": "function", "function": {{"name": "now"}}}})", kValveTools);
  EXPECT_THAT(RenderChat(codec, members), ::testing::EndsWith("[assistant][TOOL_CALLS]now"));
  EXPECT_EQ(DescribeTaggedAnswer(codec, members, "[ARGS]{}"), "||now{}");
}

TEST(AnswerTagsTest, CallWithHiddenTagsIsNeverContent) {
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>", "[TOOL_CALLS]", "[ARGS]"}, {},
                            {{"version", 4}, {"chat_template", MakeChatTemplate(kTaggedCall)}});
  for (const std::string& text : {kValveCall, std::string("[TOOL_CALLS]other[ARGS]7")})
    EXPECT_THAT(DescribeTaggedAnswer(codec, kValveTools, text), IsMalformedCallError()) << text;
}

TEST(AnswerTagsTest, CallInAnotherFamilysFormIsNeverContent) {
  for (const char* call : {kTaggedCall, kMistralCall, kLlamaCall}) {
    const text::TextCodec codec = CreateVersionedCodec(4, call);
    for (const char* text :
         {R"(close_valve{"field": "north"})", "close_valve\n```json\n{\"field\": 1}\n```",
          R"({"close_valve": {"field": "north"}})", "```tool_code\nclose_valve(field=1)\n```",
          "print(default_api.close_valve(field=1))", "[close_valve(field=1), now()]",
          R"(<function=now>{}</function>)", R"(<invoke name="now"></invoke>)",
          R"({"tool": "close_valve", "tool_input": {"field": 1}})",
          "Action: close_valve\nAction Input: {\"field\": 1}", "close_valve --field north",
          "Closing it:\n/close_valve field=north",
          "name: close_valve\narguments:\n  field: north"}) {
      EXPECT_THAT(DescribeTaggedAnswer(codec, kValveTools, text), IsMalformedCallError()) << text;
    }
    for (const std::string text :
         {"I can use close_valve() or `now`.", R"(The result of now: {"hour": 3})",
          "I called close_valve(field=1) earlier.", "It may snow{}",
          "`close_valve(field)` stops the water.", "now (at 3) it rains", "close_valve --help",
          "now field=1", "```python\nclock.now(5)\n```"}) {
      EXPECT_EQ(DescribeTaggedAnswer(codec, kValveTools, text), "|" + text + "|");
    }
  }
}

TEST(AnswerTagsTest, EarlierBundleKeepsTheFinishReasonOfAForeignCall) {
  EXPECT_EQ(DescribeTaggedAnswer(CreateVersionedCodec(3, kTaggedCall), kValveTools, "now(x=1)"),
            "|now(x=1)|");
}

TEST(AnswerTagsTest, CallWithPositionalValuesIsNeverContent) {
  constexpr const char* kTools = R"("tools": [
      {"function": {"name": "close_valve", "parameters": {"properties": {"field": {}}}}},
      {"function": {"name": "spray", "parameters": {"properties": {"crop": {}, "dose": {}}}}}])";
  const text::TextCodec codec = CreateVersionedCodec(4, kTaggedCall);
  for (const char* text :
       {"close_valve north", "close_valve north\nThe valve is closed.", "close_valve(north)",
        "```\n$ close_valve 3\n```", "`close_valve San José`", "close_valve 'north field'",
        "At once.\nspray maize 2.5\n", "spray(maize, -2)"}) {
    EXPECT_THAT(DescribeTaggedAnswer(codec, kTools, text), IsMalformedCallError()) << text;
  }
  for (const std::string text :
       {"close_valve", "close_valve works.", "close_valve stops the water",
        "close_valve FIELD:", "close_valve field", "close_valve(field)", "spray(crop, dose)",
        "close_valve - valves", "Use close_valve here", "spray early\nrinse twice",
        "```sh\nspray maize\n```", "close_valve 23%", "spray 12 mm"}) {
    EXPECT_EQ(DescribeTaggedAnswer(codec, kTools, text), "|" + text + "|");
  }
}

TEST(AnswerTagsTest, CommandIsNeverContentForAnyFormOfTheSchema) {
  const text::TextCodec codec = CreateVersionedCodec(4, kTaggedCall);
  const auto format_tools = [](std::string_view strict, std::string_view schema) {
    return fmt::format(
        R"("tools": [{{"function": {{"name": "close_valve", "strict": {}, "parameters": {}}}}}])",
        strict, schema);
  };
  const auto check_commands = [&](const std::string& tools) {
    SCOPED_TRACE(tools);
    for (const char* text : {"close_valve north", "close_valve --field 1", "close_valve field=1"})
      EXPECT_THAT(DescribeTaggedAnswer(codec, tools, text), IsMalformedCallError()) << text;
    for (const std::string text : {"close_valve --help", "close_valve stops water"})
      EXPECT_EQ(DescribeTaggedAnswer(codec, tools, text), "|" + text + "|");
  };
  for (const char* schema :
       {R"({"properties": {"field": {"properties": {"x": {}, "y": {}}}}})",
        R"({"$ref": "#/$defs/a%20b", "$defs": {"a b": {"properties": {"field": {}}}}})",
        R"({"allOf": [{"$ref": "#/$defs/a"}], "$defs": {"a": {"properties": {"field": {}}}}})",
        R"({"anyOf": [{"properties": {"field": {}}}, {"properties": {"field": {}}}]})",
        R"({"oneOf": [{"properties": {"field": {}}}]})"}) {
    for (const char* strict : {"true", "false"}) check_commands(format_tools(strict, schema));
  }
  // Only a non-strict function may have a malformed schema.
  check_commands(format_tools("false", R"({"$ref": "#", "properties": {"field": 7}, "oneOf": 3,
      "allOf": [{"$ref": 1}, {"$ref": "#/x"}, {"$ref": "#x"}, {"$ref": ""}, {"properties": [1]}]})"));
}

TEST(AnswerTagsTest, MaxTokensDoesNotShortenANumber) {
  const auto describe_answer = [](int bundle_version, int max_token_count) {
    return DescribeTaggedAnswer(
        CreateVersionedCodec(bundle_version, kTaggedCall),
        fmt::format(R"("response_format": {{"type": "json_object", "schema": {{"type": "number"}}}},
            "max_tokens": {})",
                    max_token_count),
        "12.5}\n");
  };
  for (const int max_token_count : {1, 2, 4})
    EXPECT_THAT(describe_answer(4, max_token_count),
                ::testing::HasSubstr("may have cut its number"));
  EXPECT_EQ(describe_answer(4, 3), "|12.|");
  EXPECT_EQ(describe_answer(4, 5), "|12.5|");
  // Audits and receipts repeat the finish reason of an earlier bundle.
  EXPECT_EQ(describe_answer(3, 2), "|12|");
}

TEST(AnswerTagsTest, ThinkBlockIsReasoningAndItsCallIsADraft) {
  for (const char* reply_start : {"{# [THINK][/THINK] #}", ""}) {
    const text::TextCodec codec = CreateMinistralCodec(4, reply_start);
    EXPECT_EQ(DescribeTaggedAnswer(codec, R"("stop": "k")", "[THINK]500 kg?[/THINK]Use 5 kg."),
              "500 kg?|Use 5 |");
    EXPECT_EQ(DescribeTaggedAnswer(codec, kValveTools, "[THINK]" + kValveCall + "[/THINK]No."),
              kValveCall + "|No.|");
  }
}

TEST(AnswerTagsTest, ReasoningIsContinuedWithTheModelsOwnTag) {
  const Result<CompletionRequest> request = ParseCompletionRequest(
      R"({"messages": [{"role": "user", "content": "Q"},
          {"role": "assistant", "content": "<think>Perhaps"}], "continue_final_message": true})",
      CreateMinistralCodec(4), {});
  ASSERT_TRUE(request.IsOk());
  EXPECT_EQ(request->response.reasoning_start, text::ReasoningStart::kInPrompt);
}

TEST(AnswerTagsTest, OnlyItsTokenEndsReasoningThatATokenOpened) {
  const auto split_answer = [](int bundle_version, bool is_special, text::ReasoningStart start) {
    const std::vector<std::string> tags = {"<think>", "</think>"};
    std::vector<std::string> special_names = {"<s>", "</s>"};
    if (is_special) special_names.insert(special_names.end(), tags.begin(), tags.end());
    const text::TextCodec codec =
        text::CreateTestCodec(special_names, is_special ? std::vector<std::string>() : tags,
                              {{"version", bundle_version}});
    text::AnswerDecoder decoder(codec, {.reasoning_start = start});
    if (start == text::ReasoningStart::kInAnswer) decoder.DecodeToken(130, /*is_last=*/false);
    for (const char byte : std::string_view("a</think>b</"))
      decoder.DecodeToken(byte, /*is_last=*/false);
    decoder.DecodeToken(131, /*is_last=*/false);
    decoder.DecodeToken('c', /*is_last=*/true);
    return fmt::format("{}|{}", decoder.GetReasoning(), decoder.GetContent());
  };
  for (const auto start : {text::ReasoningStart::kInAnswer, text::ReasoningStart::kInPrompt}) {
    EXPECT_EQ(split_answer(4, false, start), "a</think>b</|c");
    EXPECT_EQ(split_answer(4, true, start), "a</think>b</|c");
    // The stored answers of an earlier import keep their split.
    EXPECT_EQ(split_answer(3, false, start), "a|b</</think>c");
  }
}

}  // namespace
}  // namespace codedlm::request
