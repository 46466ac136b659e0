#include "request/api_dialect.h"

#include <gmock/gmock.h>

#include "base/parameter_error.h"
#include "request/test_answers.h"

namespace codedlm::request {
namespace {

// Its members are not sorted, and a double would round its number.
constexpr std::string_view kDialectSchema =
    R"({"type": "object", "properties": {"z": {"const": 89014103211118510721}, "a": {}}})";

void ExpectSameRequest(ApiDialect dialect, const std::string& body, const std::string& chat_body) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  const RequestParserOptions options{.system_prompt = "Be exact."};
  const Result<CompletionRequest> actual = ParseDialectRequest(dialect, body, codec, options);
  const Result<CompletionRequest> expected = ParseCompletionRequest(chat_body, codec, options);
  ASSERT_TRUE(actual.IsOk()) << actual.GetStatus().GetMessage();
  ASSERT_TRUE(expected.IsOk()) << expected.GetStatus().GetMessage();
  EXPECT_EQ(actual->prompt_tokens, expected->prompt_tokens);
  EXPECT_TRUE(actual->parameters == expected->parameters);
  EXPECT_EQ(actual->end_user, expected->end_user);
}

TEST(ApiDialectTest, ToolsHistoryAndSchemaEqualThoseOfTheChat) {
  const auto insert_schema = [](std::string text) {
    for (size_t offset = 0; (offset = text.find("SCHEMA")) != std::string::npos;)
      text.replace(offset, 6, kDialectSchema);
    return text;
  };
  const std::string chat = insert_schema(R"({"messages": [
    {"role": "system", "content": "S"}, {"role": "user", "content": "Q\nR"},
    {"role": "assistant", "content": "T", "tool_calls": [
      {"id": "1", "function": {"name": "f", "arguments": "{\"z\":89014103211118510721,\"a\":2}"}},
      {"id": "2", "function": {"name": "f", "arguments": "{}"}}]},
    {"role": "tool", "tool_call_id": "1", "content": "one"},
    {"role": "tool", "tool_call_id": "2", "content": "Error: two"}, {"role": "user", "content": "U"}],
    "tools": [{"type": "function", "function": {"name": "f", "description": "D", "parameters": SCHEMA}}],
    "response_format": {"type": "json_schema", "schema": SCHEMA}, "parallel_tool_calls": false,
    "max_tokens": 9, "temperature": 0.25, "seed": 18446744073709551615, "user": "ana"})");
  ExpectSameRequest(ApiDialect::kResponses, insert_schema(R"({"instructions": "S", "input": [
    {"role": "user", "content": [{"type": "input_text", "text": "Q"}, {"type": "input_text", "text": "R"}]},
    {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "T"}]},
    {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{\"z\":89014103211118510721,\"a\":2}"},
    {"type": "function_call", "call_id": "2", "name": "f", "arguments": "{}"},
    {"type": "function_call_output", "call_id": "2", "output": "Error: two"},
    {"type": "function_call_output", "call_id": "1", "output": "one"}, {"role": "user", "content": "U"}],
    "tools": [{"parameters": SCHEMA, "type": "function", "name": "f", "description": "D"}],
    "text": {"format": {"type": "json_schema", "name": "n", "schema": SCHEMA}}, "include": [],
    "parallel_tool_calls": false, "max_output_tokens": 9, "temperature": 0.25,
    "seed": 18446744073709551615, "user": "ana"})"),
                    chat);
  ExpectSameRequest(ApiDialect::kMessages,
                    insert_schema(R"({"system": [{"type": "text", "text": "S"}],
    "messages": [{"role": "user", "content": [{"type": "text", "text": "Q"}, {"type": "text", "text": "R"}]},
    {"role": "assistant", "content": [{"type": "text", "text": "T"},
      {"type": "tool_use", "id": "1", "name": "f", "input": {"z": 89014103211118510721, "a": 2}},
      {"type": "tool_use", "id": "2", "name": "f", "input": {}}]},
    {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1", "content": "one"},
      {"type": "tool_result", "tool_use_id": "2", "content": "two", "is_error": true},
      {"type": "text", "text": "U"}]}],
    "tools": [{"input_schema": SCHEMA, "name": "f", "description": "D"}],
    "tool_choice": {"type": "auto", "disable_parallel_tool_use": true},
    "output_config": {"format": {"type": "json_schema", "schema": SCHEMA}}, "max_tokens": 9,
    "temperature": 0.25, "seed": 18446744073709551615, "metadata": {"user_id": "ana"}})"),
                    chat);
}

TEST(ApiDialectTest, VerbosityIsAnInstruction) {
  ExpectSameRequest(ApiDialect::kResponses,
                    R"({"input": "Q", "instructions": "S", "text": {"verbosity": "low"}})",
                    R"({"messages": [{"role": "system", "content": "S\n\nAnswer concisely."},
                                     {"role": "user", "content": "Q"}]})");
}

TEST(ApiDialectTest, LastMessageOfTheAssistantIsContinuedInTheMessagesApi) {
  const std::string messages =
      R"({"messages": [{"role": "user", "content": "Q"}, {"role": "assistant", "content": "A"}],)";
  ExpectSameRequest(ApiDialect::kMessages, messages + R"("stop_sequences": ["x"]})",
                    messages + R"("stop": ["x"], "continue_final_message": true})");
}

void ExpectRefusals(ApiDialect dialect, std::string_view prompt, const Json& members_by_name) {
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  for (const auto& [name, members] : members_by_name.items()) {
    Json body = Json::parse(prompt);
    body.update(members);
    EXPECT_EQ(GetParameterName(ParseDialectRequest(dialect, FormatJson(body), codec).GetStatus()),
              name);
  }
}

TEST(ApiDialectTest, UnsupportedParametersAreRefusedByTheirOwnNames) {
  ExpectRefusals(ApiDialect::kResponses, R"({"input": "Q"})", Json::parse(R"({
    "previous_response_id": {"previous_response_id": "x"}, "conversation": {"conversation": "x"},
    "background": {"background": true}, "truncation": {"truncation": "auto"},
    "prompt": {"prompt": {"id": "x"}}, "top_logprobs": {"top_logprobs": 2},
    "include[0]": {"include": ["message.output_text.logprobs"]}, "input": {"input": []},
    "max_output_tokens": {"max_output_tokens": 0}, "messages": {"messages": []}, "x": {"x": 1},
    "reasoning.summary": {"reasoning": {"summary": "concise"}},
    "text.verbosity": {"text": {"verbosity": "none"}},
    "text.format.schema": {"text": {"format": {"type": "json_schema"}}},
    "tools[0].type": {"tools": [{"type": "web_search"}]},
    "tools[0].name": {"tools": [{"type": "function", "name": "a b"}]},
    "input[0].type": {"input": [{"type": "item_reference", "id": "x"}]},
    "input[0].encrypted_content": {"input": [{"type": "reasoning", "encrypted_content": "x"}]},
    "input[0].content[0].type": {"input": [{"role": "user", "content": [{"type": "input_image"}]}]}
  })"));
  ExpectRefusals(ApiDialect::kMessages, R"({"messages": [{"role": "user", "content": "Q"}]})",
                 Json::parse(R"({
    "thinking.type": {"thinking": {"type": "enabled", "budget_tokens": 1024}},
    "thinking.display": {"thinking": {"type": "adaptive", "display": "omitted"}},
    "container": {"container": "x"}, "mcp_servers": {"mcp_servers": [{}]},
    "stop_sequences": {"stop_sequences": [1]}, "logprobs": {"logprobs": true},
    "tool_choice.type": {"tool_choice": {"type": "x"}},
    "tools[0].type": {"tools": [{"type": "bash_20250124", "name": "bash"}]},
    "tools[0].input_schema": {"tools": [{"name": "f", "input_schema": 1}]},
    "tools[0].input_examples": {"tools": [{"name": "f", "input_examples": [{}]}]},
    "messages[0].content[0].type": {"messages": [{"role": "user", "content": [{"type": "image"}]}]}
  })"));
}

// Lists the objects of a request's own structure. A schema and a call's input are the user's data.
void ListObjectPaths(const Json& value, const Json::json_pointer& path,
                     std::vector<Json::json_pointer>& paths) {
  if (value.is_object()) paths.push_back(path);
  if (!value.is_structured()) return;
  for (const auto& member : value.items()) {
    if (member.value() != Json::object())
      ListObjectPaths(member.value(), path / member.key(), paths);
  }
}

TEST(ApiDialectTest, UnknownMemberOfAnyObjectIsInThePromptOrRefusedByName) {
  const std::vector<std::pair<ApiDialect, std::string_view>> bodies = {
      {ApiDialect::kCompletions, R"({"messages": [
        {"role": "user", "content": [{"type": "text", "text": "Q"}]},
        {"role": "assistant", "tool_calls": [{"id": "1", "function": {"name": "f", "arguments": {}}}]},
        {"role": "tool", "tool_call_id": "1", "content": "R"}],
        "tools": [{"function": {"name": "f", "parameters": {}}}], "tool_choice": {"name": "f"},
        "response_format": {"type": "json_schema", "json_schema": {"schema": {}}},
        "stream_options": {"include_usage": true}})"},
      {ApiDialect::kResponses, R"({"input": [
        {"role": "user", "content": [{"type": "input_text", "text": "Q"}]},
        {"type": "reasoning", "summary": [{"type": "summary_text", "text": "T"}]},
        {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "1", "output": [{"type": "input_text", "text": "R"}]}],
        "tools": [{"type": "function", "name": "f"}], "tool_choice": {"name": "f"},
        "reasoning": {"effort": "low"}, "text": {"format": {"type": "json_schema", "schema": {}}}})"},
      {ApiDialect::kMessages, R"({"system": [{"type": "text", "text": "S"}], "messages": [
        {"role": "user", "content": [{"type": "text", "text": "Q"}]},
        {"role": "assistant", "content": [{"type": "thinking", "thinking": "T"},
          {"type": "tool_use", "id": "1", "name": "f", "input": {}}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1",
          "content": [{"type": "text", "text": "R"}]}]}],
        "tools": [{"name": "f"}], "tool_choice": {"type": "auto"}, "thinking": {"type": "disabled"},
        "output_config": {"format": {"type": "json_schema", "schema": {}}}})"}};
  const text::TextCodec codec = CreateChatCodec(kTaggedCall);
  for (const auto& [dialect, text] : bodies) {
    ASSERT_EQ(ParseDialectRequest(dialect, text, codec).GetStatus().GetMessage(), "");
    std::vector<Json::json_pointer> paths;
    ListObjectPaths(Json::parse(text), Json::json_pointer(), paths);
    EXPECT_GT(paths.size(), 10);
    for (const Json::json_pointer& path : paths) {
      Json body = Json::parse(text);
      body[path]["dose"] = "9 kg";
      const auto request = ParseDialectRequest(dialect, FormatJson(body), codec);
      std::string result = request.GetStatus().GetMessage();
      for (const TokenId token : request.IsOk() ? request->prompt_tokens : std::vector<TokenId>())
        result += codec.GetTokenSpelling(token);
      EXPECT_THAT(result, ::testing::HasSubstr(request.IsOk() ? "9 kg" : "dose'"))
          << path.to_string();
    }
  }
}

TEST(ApiDialectTest, DialectAndResponseOptionsShareOneStoredText) {
  const answer::ResponseOptions options{.is_chat = true, .function_names = {"R", "A"}};
  for (const ApiDialect dialect :
       {ApiDialect::kCompletions, ApiDialect::kResponses, ApiDialect::kMessages}) {
    const std::string text = answer::EncodeResponseOptions(options) + EncodeDialect(dialect);
    EXPECT_EQ(DecodeDialect(text), dialect);
    EXPECT_TRUE(answer::DecodeResponseOptions(text) == options);
  }
}

}  // namespace
}  // namespace codedlm::request
