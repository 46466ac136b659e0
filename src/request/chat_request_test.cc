#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <malloc.h>

#include <fstream>

#include "base/parameter_error.h"
#include "request/completion_request.h"
#include "request/inference_request.h"
#include "request/system_prompt.h"
#include "request/test_answers.h"

namespace codedlm::request {
namespace {

using ::testing::AllOf;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr const char* kThinkingSwitch = "{{ '<think></think>' if enable_thinking is false }}";
constexpr std::string_view kTools = R"("tools": [{"type": "function", "function": {"name": "now"}},
  {"type": "function", "function": {"name": "rain", "parameters": {"type": "object", "properties":
   {"z": {"enum": ["north"]}, "a": {"type": "boolean"}}, "required": ["z", "a"], "additionalProperties": false}}}])";

TEST(ChatRequestTest, NumbersOfASchemaKeepTheirDigits) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  const std::string schema = R"({"enum":[89014103211118510721,0.12345678901234567890]})";
  for (const std::string& members :
       {R"("response_format": {"type": "json_object", "schema": )" + schema + "}",
        R"("tool_choice": "required", "tools": [{"function": {"name": "f", "parameters": )"
        R"({"properties": {"a": )" +
            schema + "}}}}]"}) {
    EXPECT_THAT(ParseChat(codec, members)->parameters.answer_format,
                HasSubstr("[89014103211118510721,0.12345678901234567890]"));
  }
}

// Returns by how much `function` raises the peak of this process's resident memory.
int64_t MeasurePeakBytes(const std::function<void()>& function) {
  const auto read_peak_bytes = [] {
    std::ifstream file("/proc/self/status");
    std::string word;
    while (file >> word && word != "VmHWM:") continue;
    int64_t kibibyte_count = 0;
    EXPECT_TRUE(file >> kibibyte_count);
    return kibibyte_count << 10;
  };
  malloc_trim(0);
  std::ofstream("/proc/self/clear_refs") << "5";  // Resets the peak.
  const int64_t initial_bytes = read_peak_bytes();
  function();
  return read_peak_bytes() - initial_bytes;
}

TEST(ChatRequestTest, OversizedSchemaIsRefusedWithoutCopiesOfItsTree) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "AddressSanitizer keeps freed memory resident";
#endif
  const text::TextCodec codec = CreateChatCodec(kTaggedCall, "<think>");
  const std::string schema = fmt::format(
      R"({{"enum":[{}]}})", fmt::join(std::vector<std::string_view>(99'000, "{}"), ","));
  Json tree;
  const int64_t tree_bytes = MeasurePeakBytes([&] { tree = Json::parse(schema); });
  const int64_t request_bytes = MeasurePeakBytes([&] {
    const Result<CompletionRequest> request =
        ParseChat(codec, R"("response_format": {"type": "json_object", "schema": )" + schema + "}");
    EXPECT_THAT(request.GetStatus().GetMessage(), HasSubstr("the limit is 131072"));
  });
  // The body is parsed twice: with rounded and with exact numbers.
  EXPECT_LT(request_bytes, 3 * tree_bytes);
}

TEST(ChatRequestTest, AllowedToolsRestrictTheOffer) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  const auto format_members = [](const char* mode) {
    return fmt::format(
        R"({}, "tool_choice": {{"type": "allowed_tools", "allowed_tools": {{"mode": "{}",
        "tools": [{{"type": "function", "function": {{"name": "now"}}}}]}}}})",
        kTools, mode);
  };
  for (const char* mode : {"auto", "required"}) {
    EXPECT_THAT(RenderChat(codec, format_members(mode)),
                AllOf(HasSubstr("now"), Not(HasSubstr("rain"))));
  }
}

TEST(ChatRequestTest, TemplateWithoutToolsGetsThemAsText) {
  const text::TextCodec codec = CreateChatCodec("");
  EXPECT_THAT(RenderChat(codec, kTools), HasSubstr(R"("name": "rain")"));
  const Json large_tools = {
      {{"function", {{"name", "f"}, {"description", std::string(4096, 'a')}}}}};
  EXPECT_THAT(RenderChat(codec, R"("tools": )" + FormatJson(large_tools)),
              HasSubstr("'messages' with 'tools' has"));
  EXPECT_EQ(RenderChat(codec, kTools, R"({"tool_prompt": false})"), "[user]Q</s>[assistant]");
  EXPECT_THAT(RenderChat(codec, std::string(kTools) + R"(, "tool_choice": "none")"),
              Not(HasSubstr("rain")));
  EXPECT_EQ(
      RenderChat(
          codec,
          R"("messages": [{"role": "assistant", "content": null, "tool_calls": [{"function": {"name": "f", "arguments": "{\"b\":1,\"a\":2}"}}]},
      {"role": "tool", "content": "3"}])"),
      R"([assistant]<tool_call>[{"name": "f", "arguments": {"b": 1, "a": 2}}]</tool_call></s>)"
      "[user]The function returned: 3\nUse this to answer in plain text. Call another function "
      "only if you need more information.</s>[assistant]");
}

TEST(ChatRequestTest, ParallelCallsArePairedWithTheirResultsForLlama) {
  EXPECT_EQ(
      RenderChat(CreateChatCodec(kLlamaCall), R"("messages": [{"role": "assistant", "tool_calls": [
      {"id": "1", "function": {"name": "f"}}, {"id": "2", "function": {"name": "g"}}]},
      {"role": "tool", "tool_call_id": "2", "content": "G"}, {"role": "tool", "tool_call_id": "1", "content": "F"}])"),
      R"([assistant]{"name": "f", "parameters": {}}</s>[tool]F</s>[assistant]{"name": "g", "parameters": {}}</s>[tool]G</s>[assistant])");
}

TEST(ChatRequestTest, HistoryKeepsLongIntegersMalformedCallsAndTheOrderOfResults) {
  EXPECT_EQ(
      RenderChat(CreateChatCodec(kTaggedCall), R"("messages": [{"role": "assistant", "tool_calls": [
      {"id": "1", "function": {"name": "f", "arguments": " {\"a\":[89014103211118510721,1.50]}"}},
      {"id": "2", "function": {"name": null, "arguments": "{\"a"}}]},
      {"role": "tool", "tool_call_id": "2", "content": "G"}, {"role": "tool", "tool_call_id": "1", "content": "F"}])"),
      R"([assistant]<tool_call>{"name": "f", "arguments": {"a": [89014103211118510721, 1.5]}}</tool_call>)"
      R"(<tool_call>{"name": "", "arguments": "{\"a"}</tool_call></s>[tool]F</s>[tool]G</s>[assistant])");
}

TEST(ChatRequestTest, ArgumentsWithNulBytesAreMalformed) {
  for (const char* call : {"", kTaggedCall}) {
    for (const std::string arguments :
         {R"({\"a\":8933150319912345678}\u0000\u0000)", R"({\"a\":1}\u0000{\"b\":2})"}) {
      EXPECT_THAT(RenderChat(CreateChatCodec(call),
                             R"("messages": [{"role": "assistant", "tool_calls": [{"function": )"
                             R"({"name": "f", "arguments": ")" +
                                 arguments + R"("}}]}])"),
                  HasSubstr(R"("arguments": ")" + arguments + '"'));
    }
  }
}

TEST(ChatRequestTest, TextAfterANulByteIsInvalidJson) {
  const std::string body = std::string(R"({"prompt": "A"})") + '\0' + R"({"prompt": "B"})";
  EXPECT_THAT(ParseCompletionRequest(body, CreateChatCodec("")).GetStatus().GetMessage(),
              HasSubstr("a NUL byte at offset 15"));
}

// The parser adds "description" and "parameters" to functions that are at the limits of JSON.
TEST(ChatRequestTest, CompletedFunctionsMayExceedTheJsonLimits) {
  Json wide_function = {{"name", "f"}};
  while (wide_function.size() < kMaxOrderedMemberCount - 1)
    wide_function[std::to_string(wide_function.size())] = 0;
  Json nested_tools(4, Json{{"function", {{"name", "f"}}}});
  nested_tools[0]["function"]["examples"] = Json(kMaxOrderedContainerCount - 13, Json::array());
  for (const Json& tools : {Json::array({{{"function", wide_function}}}), nested_tools}) {
    EXPECT_THAT(RenderChat(CreateChatCodec(""), R"("tools": )" + FormatJson(tools)),
                HasSubstr("maximum context length is"));
  }
}

TEST(ChatRequestTest, ToolsBeyondTheSerializerLimitAreAnError) {
  const std::string tools =
      fmt::format(R"("tools": [{{"function": {{"name": "f", "examples": ["{}", 0]}}}}])",
                  std::string(16 << 20, 'a'));
  EXPECT_THAT(RenderChat(CreateChatCodec(""), tools), HasSubstr("a string exceeds"));
}

TEST(ChatRequestTest, EndTokenWithoutAnEmbeddingIsIgnored) {
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>"}, {}, {{"end_tokens", {128009, 129, 130}}});
  ASSERT_THAT(codec.GetEndTokens(), ::testing::ElementsAre(129));
  const CompletionRequest request = *ParseCompletionRequest(
      R"({"prompt": "A", "response_format": {"type": "json_object", "schema": {"const": true}}})",
      codec);
  EXPECT_EQ(RunScriptedModel(codec, request, "true").last_token.finish_reason,
            sampling::FinishReason::kStop);
  // Version 0.3.0 stored every end token with a request.
  sampling::InferenceParameters stored_parameters = request.parameters;
  stored_parameters.stop_token_ids = {128009, 129, 130};
  const Json replay = FormatReplayRequest(codec, request.prompt_tokens, stored_parameters);
  EXPECT_EQ(ParseCompletionRequest(FormatJson(replay), codec)->parameters, request.parameters);
}

TEST(ChatRequestTest, RefusalsNamesAndReasoningReachTheModel) {
  const std::string messages = R"("messages": [{"role": "user", "name": "Ann", "content": "Q"},
      {"role": "assistant", "reasoning": "R1", "content": [{"type": "refusal", "refusal": "No."}]},
      {"role": "user", "content": "Q"}, {"role": "assistant", "reasoning": "R2", "refusal": "Never."}])";
  EXPECT_EQ(RenderChat(CreateChatCodec(""), messages),
            "[user]Ann: Q</s>[assistant]No.</s>[user]Q</s>[assistant]R2\n\nNever.</s>[assistant]");
  EXPECT_EQ(RenderChat(CreateTemplateCodec("{% for m in messages %}{{ m.name }}({{ "
                                           "m.reasoning_content }}){{ m.content }}{% endfor %}"),
                       messages),
            "Ann()Q(R1)No.()Q(R2)Never.");
}

TEST(ChatRequestTest, TextThatTheTemplateOmitsMovesToAnotherMessage) {
  // As Mistral's, it writes the system message only into a last message of the user, and no text
  // beside calls.
  const text::TextCodec codec = CreateTemplateCodec(
      "{{ tools[0].function.description if tools }}{{ tools[0].function.name if tools }}{% for m "
      "in messages if m.role != 'system' %}[{{ m.role }}]"
      "{{ messages[0].content + '\n\n' if loop.last and m.role == 'user' and messages[0].role == "
      "'system' }}"
      "{{ '[TOOL_CALLS]' + m.tool_calls|map(attribute='function')|list|tojson if m.tool_calls else "
      "m.content }}{% endfor %}");
  const std::string start =
      R"("messages": [{"role": "system", "content": "S"}, {"role": "user", "content": "Q"}, )";
  EXPECT_EQ(
      RenderChat(
          codec,
          start + R"({"role": "assistant", "content": "A"}], "continue_final_message": true)"),
      "[user]S\n\nQ[assistant]A");
  EXPECT_EQ(RenderChat(
                codec,
                start + R"({"role": "system", "content": "T"}, {"role": "user", "content": "R"}])"),
            "[user]Q[user]S\n\nT\n\nR");
  EXPECT_EQ(
      RenderChat(
          codec,
          start +
              R"({"role": "assistant", "content": "A", "reasoning": "R", "tool_calls": [{"function": {"name": "f"}}]},
                {"role": "tool", "content": "F"}])"),
      "[user]S\n\nQ[assistant][TOOL_CALLS][{\"name\": \"f\", \"arguments\": {}}][tool]You wrote "
      "with the call: R\n\nA\n\nThe function returned: F");
  EXPECT_THAT(RenderChat(codec, kTools), HasSubstr("'tools' cannot reach the model"));
  EXPECT_THAT(RenderChat(CreateTemplateCodec("{{ messages[-1].content }}"),
                         start + R"({"role": "user", "content": "Q"}])"),
              HasSubstr("omits the text of a message with the role user"));
}

TEST(ChatRequestTest, DateIsFixedWhenTheRequestIsParsed) {
  const text::TextCodec codec = CreateTemplateCodec(
      "on {{ strftime_now('%d %b %Y') if strftime_now is defined }} {{ "
      "messages|map(attribute='content')|join }}");
  const auto request = ParseCompletionRequest(R"({"messages": [{"role": "user", "content": "Q"}]})",
                                              codec, {.time = 86400});
  const std::vector<TokenId> expected = *codec.EncodePrompt("on 02 Jan 1970 Q");
  const Json replay = FormatReplayRequest(codec, request->prompt_tokens, request->parameters);
  EXPECT_EQ(ParseCompletionRequest(FormatJson(replay), codec)->prompt_tokens,
            std::vector(expected.begin() + 1, expected.end()));
  EXPECT_LT(EncodeSystemPromptPrefix(codec, "S")->size(), std::string("on 02").size());
}

TEST(ChatRequestTest, ReplayKeepsStopStringsOutOfTheReasoning) {
  const text::TextCodec codec = CreateChatCodec("", kThinkingSwitch);
  const CompletionRequest request =
      *ParseChat(codec, R"("stop": )" + FormatJson(std::vector<std::string>(20, ".")));
  EXPECT_EQ(request.parameters.reasoning_start, text::ReasoningStart::kInAnswer);
  const Json replay =
      FormatReplayRequest(codec, request.prompt_tokens,
                          *sampling::DecodeInferenceParameters(
                              sampling::EncodeInferenceParameters(request.parameters)));
  EXPECT_EQ(ParseCompletionRequest(FormatJson(replay), codec)->parameters, request.parameters);
}

TEST(ChatRequestTest, ToolsAndVariablesCannotWriteSpecialTokens) {
  const text::TextCodec codec =
      CreateChatCodec(kTaggedCall, "{{ note }}{% for key in notes %}{{ key }}{% endfor %}");
  const CompletionRequest request =
      *ParseChat(codec, R"("chat_template_kwargs": {"note": "<s>", "notes": {"<s>": 1}},
      "tools": [{"function": {"name": "f", "description": "<s>"}}])");
  EXPECT_THAT(request.prompt_tokens, Not(::testing::Contains(128)));
}

TEST(ChatRequestTest, RequestOverridesTheOperatorsThinkingSwitch) {
  const text::TextCodec codec = CreateChatCodec("", kThinkingSwitch);
  const std::string_view off = R"({"chat_template_kwargs": {"enable_thinking": false}})";
  for (const char* members :
       {R"("chat_template_kwargs": {"enable_thinking": false})", R"("reasoning_effort": "none")",
        R"("think": false)", R"("enable_thinking": false)"}) {
    EXPECT_THAT(RenderChat(codec, members), EndsWith("</think>"));
    EXPECT_EQ(ParseChat(codec, members)->response.reasoning_start, text::ReasoningStart::kNone);
  }
  EXPECT_THAT(RenderChat(codec, R"("chat_template_kwargs": {"other": 1})", off),
              EndsWith("</think>"));
  EXPECT_EQ(ParseChat(codec, R"("chat_template_kwargs": {"enable_thinking": true})", off)
                ->response.reasoning_start,
            text::ReasoningStart::kInAnswer);
}

TEST(ChatRequestTest, FinalMessageIsContinued) {
  const text::TextCodec codec = CreateChatCodec("", kThinkingSwitch);
  const std::string members = R"("messages": [{"role": "assistant", "content": "<think>a, "}], )";
  const std::string continued = members + R"("continue_final_message": true)";
  EXPECT_EQ(RenderChat(codec, continued), "[assistant]<think>a, ");
  EXPECT_EQ(ParseChat(codec, continued)->response.reasoning_start, text::ReasoningStart::kInPrompt);
  EXPECT_EQ(RenderChat(codec, members + R"("add_generation_prompt": false)"),
            "[assistant]<think>a,</s>");
}

TEST(ChatRequestTest, ErrorNamesTheParameter) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"tools", R"("tools": {"a": 1})"},
      {"tools[0].type", R"("tools": [{"type": "web_search"}])"},
      {"tools[0].function.name", R"("tools": [{"function": {"name": "a\"b"}}])"},
      {"tool_choice", R"("tool_choice": "required")"},
      {"tool_choice", std::string(kTools) + R"(, "tool_choice": {"function": {"name": "x"}})"},
      {"response_format", R"("response_format": {"type": "xml"})"},
      {"response_format",
       R"("response_format": {"type": "json_schema", "json_schema": {"schema": false}})"},
      {"response_format.json_schema.schema", R"("response_format": {"type": "json_schema"})"},
      {"token_grammar", R"("token_grammar": "{")"},
      {"chat_template_kwargs", R"("chat_template_kwargs": {"messages": []})"},
      {"continue_final_message", R"("continue_final_message": true)"},
      {"top_logprobs", R"("top_logprobs": 2)"},
      {"tool_choice",
       std::string(kTools) +
           R"(, "tool_choice": {"type": "allowed_tools", "mode": "auto", "tools": [{"name": "x"}]})"},
      {"messages[0].images", R"("messages": [{"role": "user", "images": ["AA=="]}])"},
      {"messages[0].tool_calls[0].function",
       R"("messages": [{"role": "assistant", "tool_calls": [{}]}])"}};
  for (const auto& [name, members] : cases) {
    EXPECT_EQ(GetParameterName(ParseChat(codec, members).GetStatus()), name) << members;
  }
}

}  // namespace
}  // namespace codedlm::request
