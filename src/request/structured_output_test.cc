#include "base/parameter_error.h"
#include "request/test_answers.h"

namespace codedlm::request {
namespace {

using ::testing::AllOf;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr const char* kOfferedTools =
    R"("tools": [{"function": {"name": "now"}}, {"function": {"name": "rain", "parameters":
    {"properties": {"z": {"maximum": 9}}, "required": ["z"]}}}])";
constexpr const char* kDoseSchema =
    R"({"type": "object", "properties": {"dose": {"type": "number", "maximum": 10}}, "required": ["dose"]})";
constexpr const char* kReasoningTemplate = "{# </think> #}";
const std::string kRainCall = R"({"name": "rain", "arguments": {"z": 1}})";

std::string MakeResponseFormat(std::string_view schema) {
  return fmt::format(
      R"("response_format": {{"type": "json_schema", "json_schema": {{"schema": {}}}}})", schema);
}

std::string AddTools(std::string_view members) {
  return fmt::format("{}, {}", kOfferedTools, members);
}

std::string AddCallTags(const std::string& call) { return "<tool_call>" + call + "</tool_call>"; }

// Returns "CONTENT|CALLS", followed by "|length" or "|error: MESSAGE" unless the model stopped.
std::string DescribeAnswer(const text::TextCodec& codec, std::string_view members,
                           const std::string& text) {
  const auto [last_token, delivered] = RunScriptedModel(codec, *ParseChat(codec, members), text);
  std::string result = delivered.content + "|";
  for (const text::ToolCall& call : delivered.tool_calls) result += call.name + call.arguments;
  if (last_token.finish_reason == sampling::FinishReason::kLength) result += "|length";
  if (last_token.finish_reason == sampling::FinishReason::kError)
    result += "|error: " + last_token.error;
  return result;
}

// Matches an invalid answer that has released no call.
auto IsInvalid(const std::string& cause) { return AllOf(HasSubstr("||error: "), HasSubstr(cause)); }

TEST(StructuredOutputTest, PromptHasTheOutlineAndTheOpening) {
  const text::TextCodec codec = CreateChatCodec("");
  EXPECT_EQ(
      RenderChat(codec, MakeResponseFormat(kDoseSchema)),
      "[system]Answer only with JSON of this type:\n{\n  \"dose\": <number, at most 10>\n}</s>"
      "[user]Q</s>[assistant]{\n  \"");
  EXPECT_THAT(RenderChat(codec, MakeResponseFormat(R"({"type": "boolean"})")),
              EndsWith("[assistant]{\n  \"answer\":"));
  // A brace and a quote would exclude null or an empty object.
  for (const char* schema : {R"({"type": ["object", "null"], "required": ["a"]})", "{}",
                             R"({"properties": {"a": {}}})"}) {
    EXPECT_THAT(RenderChat(codec, MakeResponseFormat(schema)), EndsWith("[assistant]```json\n"))
        << schema;
  }
  EXPECT_THAT(
      RenderChat(codec, MakeResponseFormat(kDoseSchema) + R"(, "add_generation_prompt": false)"),
      EndsWith("Q</s>"));
  EXPECT_THAT(RenderChat(codec, AddTools(MakeResponseFormat(kDoseSchema))),
              AllOf(HasSubstr("If you call no function, answer only"), EndsWith("[assistant]")));
}

TEST(StructuredOutputTest, MisspelledKeywordIsRefused) {
  const text::TextCodec codec = CreateChatCodec("");
  const auto get_error = [&](std::string_view members) {
    const std::string schema = fmt::format(R"({{"properties": {{"dose": {{{}}}}}}})", members);
    return ParseChat(codec, MakeResponseFormat(schema)).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error(R"("maximun": 10)"),
              HasSubstr("'maximun' at #/properties/dose would not be validated; write 'maximum'"));
  for (const char* members : {R"("max_length": 3)", R"("requried": ["a"])", R"("Enum": [1])",
                              R"("minItem": 1)", R"("patterns": "a")"})
    EXPECT_THAT(get_error(members), HasSubstr("would not be validated")) << members;
  for (const char* members : {R"("unit": "kg", "cost": 3, "note": {})", R"("x-maximun": 10)",
                              R"("formats": ["csv"])", R"("max_length": 3, "maxLength": 3)"})
    EXPECT_EQ(get_error(members), "") << members;
}

TEST(StructuredOutputTest, SchemaCannotWriteSpecialTokens) {
  const CompletionRequest request = *ParseChat(
      CreateChatCodec(""), MakeResponseFormat(R"({"description": "<s>", "required": ["<s>"]})"));
  EXPECT_THAT(request.prompt_tokens, Not(::testing::Contains(128)));
}

TEST(StructuredOutputTest, ContentIsTheOpeningAndTheModelsText) {
  const text::TextCodec codec = CreateChatCodec("");
  const auto describe_answer = [&](const std::string& text, const std::string& members = "") {
    return DescribeAnswer(codec, MakeResponseFormat(kDoseSchema) + members, text);
  };
  EXPECT_EQ(describe_answer("dose\": -2.50e-4\n}\n"), "{\n  \"dose\": -2.50e-4\n}|");
  EXPECT_THAT(describe_answer(R"(dose": 12})"),
              IsInvalid("12 at #/dose breaks the keyword 'maximum'"));
  EXPECT_THAT(describe_answer(R"(dose": 3, "a": 1, "dose": 5})"), IsInvalid("repeats the name"));
  EXPECT_THAT(describe_answer(R"(dose": 3}, in summer)"), IsInvalid("not exactly one JSON value"));
  EXPECT_THAT(describe_answer(R"(dose": 3.5})", R"(, "stop": ".")"), IsInvalid("not exactly one"));
  EXPECT_EQ(describe_answer(R"(dose": 3}END)", R"(, "stop": ["END", "\n"])"), "{\n  \"dose\": 3}|");
  EXPECT_EQ(DescribeAnswer(codec, R"("response_format": {"type": "json_object"})", "{}\n```"),
            "{}|");
  EXPECT_EQ(describe_answer(R"(dose": 3})", R"(, "max_tokens": 2)"), "{\n  \"do||length");
}

TEST(StructuredOutputTest, StopStringDoesNotShortenANumber) {
  const text::TextCodec codec = CreateChatCodec("", kReasoningTemplate);
  const std::string members =
      MakeResponseFormat(R"({"type": "number"})") + R"(, "stop": [".", ",", "\n"])";
  for (const char* text : {"12.5", "1,200", "```json\t12.5"})
    EXPECT_THAT(DescribeAnswer(codec, members, text), HasSubstr("may have cut its number")) << text;
  for (const char* text : {"12", "12\nor 13", "<think>12.5</think>12", R"({"answer": 12}.)"})
    EXPECT_EQ(DescribeAnswer(codec, members, text), "12|") << text;
}

TEST(StructuredOutputTest, OnlyWhitespaceAFenceAndTheWrapperAreRemoved) {
  const text::TextCodec codec = CreateChatCodec("", kReasoningTemplate);
  const std::string members = MakeResponseFormat(R"({"type": ["array", "string", "boolean"]})");
  for (const char* text :
       {"[-18, -17]", "<think>a</think>\n {\"answer\" : [-18, -17] }\n",
        "```json\n{\"answer\": [-18, -17]}\n```\n", "```\n[-18, -17]```", "```json\n[-18, -17]"}) {
    EXPECT_EQ(DescribeAnswer(codec, members, text), "[-18, -17]|") << text;
  }
  EXPECT_EQ(DescribeAnswer(codec, members, R"(```{"answer": "}``` \" "}```)"), R"("}``` \" "|)");
  for (const char* text :
       {"", "No", "Yes: true", "true, in summer", R"("Hamlet" is a play)", R"({"safe": false})",
        R"({"answer": true, "unless": "rain"})", R"({"answer": true, "answer": false})",
        R"({"answer": true)", R"({"answer": true}})", "```true``` or false", "```\n```true```\n```",
        "<think>true"}) {
    EXPECT_THAT(DescribeAnswer(codec, members, text), IsInvalid("not valid for its schema"))
        << text;
  }
  EXPECT_EQ(DescribeAnswer(codec, members + R"(, "max_tokens": 20)", R"({"answer":true} or false)"),
            "true} or f||length");
}

TEST(StructuredOutputTest, InvalidUtf8InAValueIsInvalid) {
  const text::TextCodec codec = text::TextCodec::CreateByteLevel(512, 4096);
  const std::string members = MakeResponseFormat(R"({"type": "string"})");
  EXPECT_EQ(DescribeAnswer(codec, members, "\"\uFFFD\"}"), "\"\uFFFD\"|");
  EXPECT_THAT(DescribeAnswer(codec, members, "\"5 \xb5g\"}"), IsInvalid("not valid UTF-8"));
  EXPECT_THAT(DescribeAnswer(codec, members, "\uFEFF\"a\"}"), IsInvalid("not exactly one"));
}

TEST(StructuredOutputTest, LogprobsListTheTokensOfTheDeliveredValue) {
  const text::TextCodec codec = CreateChatCodec("");
  const CompletionRequest request = *ParseChat(codec, MakeResponseFormat(R"({"type": "integer"})"));
  EXPECT_THAT(RunScriptedModel(codec, request, " -18\n}").delivered.content_token_indexes,
              ::testing::ElementsAre(1, 2, 3));
}

TEST(StructuredOutputTest, CompletionGetsOnlyTheOpening) {
  const text::TextCodec codec = CreateChatCodec("");
  const auto parse_completion = [&](const char* schema) {
    return *ParseCompletionRequest(
        fmt::format(R"({{"prompt": [7], {}}})", MakeResponseFormat(schema)), codec);
  };
  const CompletionRequest request = parse_completion(kDoseSchema);
  EXPECT_THAT(request.prompt_tokens, ::testing::ElementsAre(7, '{', '\n', ' ', ' ', '"'));
  EXPECT_EQ(RunScriptedModel(codec, request, "dose\":1}").delivered.content, "{\n  \"dose\":1}");
  const CompletionRequest scalar_request = parse_completion(R"({"type": "integer"})");
  EXPECT_THAT(scalar_request.prompt_tokens, ::testing::ElementsAre(7));
  EXPECT_EQ(RunScriptedModel(codec, scalar_request, " 5\n").delivered.content, "5");
}

TEST(StructuredOutputTest, RequiredAndNamedCallsHaveTheirOpeningInEveryFormat) {
  const std::vector<std::array<std::string, 4>> formats = {
      {"", "<tool_call>[", "arguments", "]</tool_call>"},
      {kTaggedCall, "<tool_call>\n", "arguments", "\n</tool_call>"},
      {kMistralCall, "[TOOL_CALLS][", "arguments", "]"},
      {kLlamaCall, "", "parameters", ""}};
  const std::string required = AddTools(R"("tool_choice": "required")");
  const std::string named = AddTools(R"("tool_choice": {"function": {"name": "rain"}})");
  for (const auto& [call, start, key, end] : formats) {
    SCOPED_TRACE(call);
    const text::TextCodec codec = CreateChatCodec(call);
    const std::string head = fmt::format(R"(rain", "{}":)", key);
    EXPECT_THAT(RenderChat(codec, required), EndsWith("[assistant]" + start + R"({"name": ")"));
    EXPECT_THAT(
        RenderChat(codec, named),
        AllOf(EndsWith(fmt::format(R"({}{{"name": "{})", start, head)), Not(HasSubstr("now"))));
    EXPECT_EQ(DescribeAnswer(codec, required, fmt::format(R"({} {{"z":-1e999}}}}{})", head, end)),
              R"(|rain{"z":-1e999})");
    EXPECT_EQ(DescribeAnswer(codec, named, R"( {"z": 1}})" + end), R"(|rain{"z": 1})");
    for (const std::string& text : {R"( {"z": 10}})" + end, R"( {"z": 1, "z": 2}})" + end,
                                    R"( {"z": 1}})" + end + " or 2", std::string(R"( {"z": )")}) {
      EXPECT_THAT(DescribeAnswer(codec, named, text), ::testing::StartsWith("||error: ")) << text;
    }
    EXPECT_THAT(DescribeAnswer(codec, required + R"(, "max_tokens": 2)", head),
                ::testing::StartsWith("||error: the answer reached max_tokens"));
  }
}

TEST(StructuredOutputTest, ReasoningModelWritesItsOwnRequiredCall) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall, kReasoningTemplate);
  const std::string members = AddTools(R"("tool_choice": "required")");
  EXPECT_THAT(RenderChat(codec, members),
              AllOf(HasSubstr("Answer only with a function call."), EndsWith("[assistant]")));
  EXPECT_EQ(
      DescribeAnswer(codec, members, "<think><tool_call></think>So:" + AddCallTags(kRainCall)),
      R"(So:|rain{"z": 1})");
  EXPECT_EQ(DescribeAnswer(codec, members, "<think>a\n" + AddCallTags(kRainCall)),
            R"(|rain{"z": 1})");
  EXPECT_THAT(DescribeAnswer(codec, members, "<think>" + AddCallTags(kRainCall) + AddCallTags("{")),
              IsInvalid("malformed"));
  EXPECT_THAT(DescribeAnswer(codec, members, "<think>a</think>No."), IsInvalid("has no tool call"));
  EXPECT_EQ(DescribeAnswer(codec, members + R"(, "max_tokens": 9)", "<think>abcd"), "||length");
}

TEST(StructuredOutputTest, OptionalCallsAreReleasedAllOrNone) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  const std::string call = AddCallTags(kRainCall);
  const std::string prose(500, 'a');
  EXPECT_EQ(DescribeAnswer(codec, kOfferedTools, "Dry."), "Dry.|");
  EXPECT_EQ(DescribeAnswer(codec, kOfferedTools, call + prose + call),
            prose + R"(|rain{"z": 1}rain{"z": 1})");
  for (const std::string& bad_call :
       {AddCallTags(R"({"name": "snow", "arguments": {}})"),
        AddCallTags(R"({"name": "rain", "arguments": {"z": }})"),
        AddCallTags(R"({"name": "rain", "town": "Oslo"})"), AddCallTags("rain(z=1)"),
        AddCallTags(R"({"name": "rain", "arguments": {"z": 1, "z": 2}})"),
        AddCallTags(R"({"name": "rain", "arguments": {"z": )" + std::string(300, '[') +
                    std::string(300, ']') + "}}")}) {
    for (const std::string& text : {bad_call, call + bad_call, bad_call + call}) {
      EXPECT_THAT(DescribeAnswer(codec, kOfferedTools, "A" + text),
                  ::testing::StartsWith("A||error"))
          << text;
    }
  }
  for (const std::string& text :
       {kRainCall, "```json\n[" + kRainCall + "]```", std::string("{}</tool_call>")})
    EXPECT_THAT(DescribeAnswer(codec, kOfferedTools, text), IsInvalid("malformed")) << text;
  EXPECT_THAT(DescribeAnswer(codec, AddTools(R"("parallel_tool_calls": false)"), call + call),
              IsInvalid("has 2 tool calls"));
  EXPECT_THAT(DescribeAnswer(codec, AddTools(R"("max_tokens": 80)"), call + call),
              IsInvalid("reached max_tokens"));
}

TEST(StructuredOutputTest, BareCallsDifferFromAnswersInJson) {
  const text::TextCodec codec = CreateChatCodec(kLlamaCall);
  EXPECT_EQ(DescribeAnswer(codec, kOfferedTools, kRainCall + "; " + kRainCall),
            R"(|rain{"z": 1}rain{"z": 1})");
  for (const std::string text : {R"({"name": "Pump A", "parameters": {}})", R"({"name": "Ann"})"})
    EXPECT_EQ(DescribeAnswer(codec, kOfferedTools, text), text + "|");
  for (const char* text : {R"({"name": "snow", "parameters": {}})", R"({"name": "rain", "z": 1})",
                           R"({"type": "function", "name": "rain", "parameters": {"z": 'a'}})"}) {
    EXPECT_THAT(DescribeAnswer(codec, kOfferedTools, text), ::testing::StartsWith("||error"))
        << text;
  }
}

TEST(StructuredOutputTest, UntaggedCallOfAnOfferedFunctionIsNeverContent) {
  const text::TextCodec bare_codec = CreateChatCodec(kLlamaCall);
  const text::TextCodec tagged_codec = CreateChatCodec(kTaggedCall);
  const auto is_refused = AllOf(HasSubstr("|error: "), HasSubstr("malformed"));
  for (const std::string text :
       {"{'name': 'rain', 'parameters': {'z': 1}}", R"({name: "rain", args: {z: 1}})",
        R"({"parameters": {"z": 1,}, "name": "rain"})", R"({"function": "rain", "args": {}})",
        R"({"id": "1", "name": "rain", "arguments": {"z": 1})"}) {
    EXPECT_THAT(DescribeAnswer(bare_codec, kOfferedTools, text), is_refused) << text;
    EXPECT_THAT(DescribeAnswer(bare_codec, kOfferedTools, kRainCall + text), is_refused) << text;
    EXPECT_THAT(DescribeAnswer(tagged_codec, kOfferedTools, text), is_refused) << text;
  }
  for (const char* text : {"[rain(z=1)]", R"(<function=rain>{"z": 1}</function>)"})
    EXPECT_THAT(DescribeAnswer(bare_codec, kOfferedTools, text), is_refused) << text;
  for (const std::string text : {R"({"id": 1, "name": "rain"})", "{name: 'ls', args: []}",
                                 "[rain](rain.md) or [snow(1)], name: rain, 3 mm"}) {
    EXPECT_EQ(DescribeAnswer(bare_codec, kOfferedTools, text), text + "|");
    EXPECT_EQ(DescribeAnswer(tagged_codec, kOfferedTools, text), text + "|");
  }
}

TEST(StructuredOutputTest, OptionalCallNeedsItsSchemaUnlessStrictIsFalse) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  const std::string call = AddCallTags(R"({"name": "rain", "arguments": {"z": 10}})");
  const auto make_tools = [](std::string_view strict, std::string_view rule) {
    return fmt::format(R"("tools": [{{"function": {{"name": "rain", "strict": {},
                       "parameters": {{"properties": {{"z": {{{}}}}}}}}}}}])",
                       strict, rule);
  };
  for (const char* strict : {"true", "null"}) {
    EXPECT_THAT(DescribeAnswer(codec, make_tools(strict, R"("maximum": 9)"), call),
                IsInvalid("the call of rain is not valid"));
    EXPECT_THAT(RenderChat(codec, make_tools(strict, R"("type": "int")")),
                HasSubstr(R"(; with "strict": false)"));
  }
  for (const char* rule : {R"("maximum": 9)", R"("type": "int")"})
    EXPECT_EQ(DescribeAnswer(codec, make_tools("false", rule), call), R"(|rain{"z": 10})");
  const std::string members = AddTools(MakeResponseFormat(kDoseSchema));
  EXPECT_THAT(DescribeAnswer(codec, members, call), IsInvalid("'maximum'"));
  EXPECT_EQ(DescribeAnswer(codec, members, AddCallTags(kRainCall)), R"(|rain{"z": 1})");
  EXPECT_EQ(DescribeAnswer(codec, members, R"({"dose": 1})"), R"({"dose": 1}|)");
  for (const std::string& text : {"Dry." + AddCallTags(kRainCall), AddCallTags(kRainCall) + "Dry."})
    EXPECT_THAT(DescribeAnswer(codec, members, text), IsInvalid("the answer")) << text;
}

TEST(StructuredOutputTest, MaskedRequestIsNeitherContinuedNorReplayed) {
  const text::TextCodec codec = CreateChatCodec("");
  const sampling::InferenceParameters parameters{
      .max_token_count = 9, .grammar = R"({"json":{}})", .mask_version = 3};
  const std::vector<TokenId> prompt = {7};
  const sampling::SampledToken sampled =
      sampling::TokenSampler(codec, parameters, 1)
          .SampleToken(std::vector<int32_t>(codec.GetVocabularySize()), prompt);
  EXPECT_EQ(sampled.finish_reason, sampling::FinishReason::kError);
  EXPECT_EQ(codec.GetTokenBytes(sampled.token), "");
  EXPECT_FALSE(sampling::CheckInferenceParameters(codec, parameters).IsOk());
  const Json replay = FormatReplayRequest(codec, prompt, parameters);
  EXPECT_EQ(replay["mask_version"], 3);
  EXPECT_EQ(GetParameterName(ParseCompletionRequest(FormatJson(replay), codec).GetStatus()),
            "token_grammar");
}

TEST(StructuredOutputTest, MalformedReplayedFormatIsRefused) {
  const text::TextCodec codec = CreateChatCodec("");
  const CompletionRequest request = *ParseChat(codec, MakeResponseFormat(kDoseSchema));
  for (const Json& change : {Json{{"later_member", 1}}, Json{{"reasoning_start", "later"}},
                             Json{{"content_schema", "{"}}, Json{{"functions", 5}}}) {
    Json replay = FormatReplayRequest(codec, request.prompt_tokens, request.parameters);
    replay["answer_format"].update(change);
    EXPECT_EQ(GetParameterName(ParseCompletionRequest(FormatJson(replay), codec).GetStatus()),
              "answer_format");
    sampling::InferenceParameters parameters = request.parameters;
    parameters.answer_format = FormatJson(replay["answer_format"]);
    parameters.max_token_count = 1;
    parameters.stop_token_ids = {0};
    parameters.sampling.temperature = 0;
    EXPECT_EQ(
        sampling::TokenSampler(codec, parameters, 1)
            .SampleToken(std::vector<int32_t>(codec.GetVocabularySize()), std::vector<TokenId>{7})
            .finish_reason,
        sampling::FinishReason::kError);
  }
}

}  // namespace
}  // namespace codedlm::request
