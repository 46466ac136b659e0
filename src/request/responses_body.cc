#include "request/body_converter.h"

namespace codedlm::request {
namespace {

// One turn of the assistant consists of several items: its reasoning, its text and its calls.
Json& GetAssistantMessage(Json& messages, bool can_follow_content) {
  const bool is_open = !messages.empty() && messages.back()["role"] == "assistant" &&
                       (can_follow_content || !messages.back().contains("content"));
  if (!is_open) messages.push_back({{"role", "assistant"}});
  return messages.back();
}

Status AddMessage(const SourceValue& item, Json& messages) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "role": "any", "content": "any", "id": "any", "status": "any", "phase": "any"})");
  CODEDLM_RETURN_IF_ERROR(item.CheckMembers(kRules));
  const SourceValue role = item.GetChild("role");
  const Json& name = role.GetJson();
  if (name != "system" && name != "developer" && name != "user" && name != "assistant")
    return role.MakeValueError("system, developer, user or assistant");
  const SourceValue content = item.GetChild("content");
  if (content.IsNull()) return content.MakeProblemError("is required");
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, content.ReadText());
  if (name == "assistant") {
    GetAssistantMessage(messages, /*can_follow_content=*/false)["content"] = text;
  } else {
    messages.push_back({{"role", name}, {"content", text}});
  }
  return {};
}

Status AddReasoning(const SourceValue& item, Json& messages) {
  // The summary and the encrypted content are other forms of the text.
  static const Json kRules = Json::parse(R"({
    "type": "any", "content": "any", "summary": "any", "encrypted_content": "any", "id": "any",
    "status": "any"})");
  CODEDLM_RETURN_IF_ERROR(item.CheckMembers(kRules));
  const bool has_content = !item.GetChild("content").GetJson().empty();
  CODEDLM_ASSIGN_OR_RETURN(const std::string text,
                           item.GetChild(has_content ? "content" : "summary").ReadText());
  if (text.empty()) return item.GetChild("encrypted_content").CheckRule(nullptr);
  AppendMessageText(GetAssistantMessage(messages, /*can_follow_content=*/false),
                    "reasoning_content", text);
  return {};
}

Status AddCall(const SourceValue& item, Json& messages) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "call_id": "any", "name": "any", "arguments": "any", "parsed_arguments": "any",
    "id": "any", "status": "any", "async": [false], "caller": [{"type": "direct"}]})");
  CODEDLM_RETURN_IF_ERROR(item.CheckMembers(kRules));
  CODEDLM_ASSIGN_OR_RETURN(std::string arguments, item.GetChild("arguments").ReadString());
  CODEDLM_ASSIGN_OR_RETURN(Json call, ConvertCall(item.GetChild("call_id"), item.GetChild("name"),
                                                  std::move(arguments)));
  GetAssistantMessage(messages, /*can_follow_content=*/true)["tool_calls"].push_back(
      std::move(call));
  return {};
}

Status AddCallOutput(const SourceValue& item, Json& messages) {
  // The call has the name.
  static const Json kRules = Json::parse(R"({
    "type": "any", "call_id": "any", "output": "any", "id": "any", "name": "any",
    "status": ["completed"], "caller": [{"type": "direct"}]})");
  CODEDLM_RETURN_IF_ERROR(item.CheckMembers(kRules));
  const SourceValue output = item.GetChild("output");
  if (output.IsNull()) return output.MakeProblemError("is required");
  Json message = {{"role", "tool"}};
  CODEDLM_ASSIGN_OR_RETURN(message["tool_call_id"], item.GetChild("call_id").ReadString());
  CODEDLM_ASSIGN_OR_RETURN(message["content"], output.ReadText());
  messages.push_back(std::move(message));
  return {};
}

Status AddItem(const SourceValue& item, Json& messages) {
  const SourceValue type = item.GetChild("type");
  if (type.IsNull() || type.GetJson() == "message") return AddMessage(item, messages);
  if (type.GetJson() == "reasoning") return AddReasoning(item, messages);
  if (type.GetJson() == "function_call") return AddCall(item, messages);
  if (type.GetJson() == "function_call_output") return AddCallOutput(item, messages);
  return type.MakeValueError("message, reasoning, function_call or function_call_output");
}

// The Agents SDK asks for a low verbosity by default. A model can learn of it only from its prompt.
Result<std::string> ReadInstructions(const SourceValue& body) {
  CODEDLM_ASSIGN_OR_RETURN(std::string text, body.GetChild("instructions").ReadText());
  const Json& verbosity = GetMember(GetMember(body.GetJson(), "text"), "verbosity");
  if (verbosity != "low" && verbosity != "high") return text;
  if (!text.empty()) text += "\n\n";
  return text + (verbosity == "low" ? "Answer concisely." : "Answer in detail.");
}

Result<Json> ConvertInput(const SourceValue& body) {
  Json messages = Json::array();
  CODEDLM_ASSIGN_OR_RETURN(const std::string instructions, ReadInstructions(body));
  if (!instructions.empty()) messages.push_back({{"role", "system"}, {"content", instructions}});
  const SourceValue input = body.GetChild("input");
  if (input.GetJson().empty()) return input.MakeValueError("a string or a non-empty array");
  if (input.GetJson().is_string()) {
    messages.push_back({{"role", "user"}, {"content", input.GetJson()}});
    return messages;
  }
  CODEDLM_ASSIGN_OR_RETURN(const auto items, input.ListElements());
  for (const SourceValue& item : items) CODEDLM_RETURN_IF_ERROR(AddItem(item, messages));
  return messages;
}

Result<Json> ConvertFunctionTools(const SourceValue& source) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "name": "any", "description": "any", "parameters": "any", "strict": "any",
    "allowed_callers": [["direct"]], "defer_loading": [false], "async": [false]})");
  CODEDLM_ASSIGN_OR_RETURN(const auto elements, source.ListElements());
  Json tools;
  for (const SourceValue& tool : elements) {
    if (const SourceValue type = tool.GetChild("type"); type.GetJson() != "function")
      return type.MakeValueError("\"function\", because the station runs no tool itself");
    CODEDLM_RETURN_IF_ERROR(tool.CheckMembers(kRules));
    tools.push_back(ConvertTool(tool, "parameters"));
  }
  return tools;
}

Result<Json> ConvertTextFormat(const SourceValue& text) {
  static const Json kRules =
      Json::parse(R"({"format": "any", "verbosity": ["low", "medium", "high"]})");
  CODEDLM_RETURN_IF_ERROR(text.CheckMembers(kRules));
  const SourceValue format = text.GetChild("format");
  if (format.GetChild("type").GetJson() != "json_schema") return format.CopySource();
  return Json{{"type", "json_schema"}, {"json_schema", format.CopySource()}};
}

Status CheckUnsupportedOptions(const SourceValue& body) {
  for (const char* key : {"previous_response_id", "conversation"}) {
    if (const SourceValue state = body.GetChild(key); !state.IsNull()) {
      return state.MakeProblemError(
          "is not implemented, because the station stores no conversation: send the earlier items "
          "in 'input'");
    }
  }
  // The other values concern hosted tools, images and encrypted reasoning, which no answer has.
  CODEDLM_ASSIGN_OR_RETURN(const auto inclusions, body.GetChild("include").ListElements());
  for (const SourceValue& inclusion : inclusions) {
    if (inclusion.GetJson() == "message.output_text.logprobs")
      return inclusion.MakeProblemError(
          "is not implemented: use /v1/chat/completions for logprobs");
  }
  static const Json kReasoningRules = Json::parse(R"({
    "effort": "any", "summary": ["auto"], "generate_summary": ["auto"], "context": ["auto"],
    "mode": ["standard"]})");
  return body.GetChild("reasoning").CheckMembers(kReasoningRules);
}

}  // namespace

Result<Json> ConvertResponsesBody(const SourceValue& body) {
  // max_tool_calls limits only hosted tools.
  static const Json kRules = Json::parse(R"({
    "input": "any", "instructions": "any", "max_output_tokens": "any", "reasoning": "any",
    "text": "any", "tools": "any", "include": "any", "max_tool_calls": "any",
    "background": [false], "context_management": [[]], "prompt": [], "truncation": ["disabled"]})");
  CODEDLM_RETURN_IF_ERROR(CheckUnsupportedOptions(body));
  Json chat = {{"max_completion_tokens", body.GetChild("max_output_tokens").CopySource()},
               {"reasoning_effort", body.GetChild("reasoning").GetChild("effort").CopySource()}};
  CODEDLM_ASSIGN_OR_RETURN(chat["messages"], ConvertInput(body));
  CODEDLM_ASSIGN_OR_RETURN(chat["tools"], ConvertFunctionTools(body.GetChild("tools")));
  CODEDLM_ASSIGN_OR_RETURN(chat["response_format"], ConvertTextFormat(body.GetChild("text")));
  return CopyOtherParameters(body, kRules, std::move(chat));
}

}  // namespace codedlm::request
