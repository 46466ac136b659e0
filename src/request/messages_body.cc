#include "request/body_converter.h"

namespace codedlm::request {
namespace {

Status AppendBlockText(const SourceValue& text, const char* key, Json& message) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string value, text.ReadString());
  AppendMessageText(message, key, value);
  return {};
}

Status AddToolUse(const SourceValue& block, Json& message) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "id": "any", "name": "any", "input": "any", "cache_control": "any",
    "caller": [{"type": "direct"}]})");
  CODEDLM_RETURN_IF_ERROR(block.CheckMembers(kRules));
  const SourceValue input = block.GetChild("input");
  if (!input.GetJson().is_object()) return input.MakeValueError("an object");
  CODEDLM_ASSIGN_OR_RETURN(
      Json call, ConvertCall(block.GetChild("id"), block.GetChild("name"), input.FormatSource()));
  message["tool_calls"].push_back(std::move(call));
  return {};
}

Status AddToolResult(const SourceValue& block, Json& messages) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "tool_use_id": "any", "content": "any", "cache_control": "any",
    "is_error": [false, true], "status": ["completed"]})");
  CODEDLM_RETURN_IF_ERROR(block.CheckMembers(kRules));
  CODEDLM_ASSIGN_OR_RETURN(const std::string id, block.GetChild("tool_use_id").ReadString());
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, block.GetChild("content").ReadText());
  // Chat templates have no variable for this flag.
  const char* prefix = block.GetChild("is_error").GetJson() == true ? "Error: " : "";
  messages.push_back({{"role", "tool"}, {"tool_call_id", id}, {"content", prefix + text}});
  return {};
}

// A result becomes one of `messages`, and any other block a part of `message`.
Status AddBlock(const SourceValue& block, Json& message, Json& messages) {
  const SourceValue type = block.GetChild("type");
  if (type.GetJson() == "text") {
    CODEDLM_RETURN_IF_ERROR(block.CheckTextPart("text"));
    return AppendBlockText(block.GetChild("text"), "content", message);
  }
  if (message["role"] != "assistant") {
    if (type.GetJson() == "tool_result") return AddToolResult(block, messages);
    return type.MakeValueError("text or tool_result, because the model reads only text");
  }
  if (type.GetJson() == "tool_use") return AddToolUse(block, message);
  if (type.GetJson() != "thinking") return type.MakeValueError("text, thinking or tool_use");
  static const Json kRules = Json::parse(
      R"({"type": "any", "thinking": "any", "signature": "any", "cache_control": "any"})");
  CODEDLM_RETURN_IF_ERROR(block.CheckMembers(kRules));
  return AppendBlockText(block.GetChild("thinking"), "reasoning_content", message);
}

Status AddTurn(const SourceValue& turn, Json& messages) {
  static const Json kRules = {{"role", "any"}, {"content", "any"}};
  CODEDLM_RETURN_IF_ERROR(turn.CheckMembers(kRules));
  const SourceValue role = turn.GetChild("role");
  if (role.GetJson() != "user" && role.GetJson() != "assistant" && role.GetJson() != "system")
    return role.MakeValueError("user, assistant or system");
  Json message = {{"role", role.GetJson()}};
  const SourceValue content = turn.GetChild("content");
  if (content.GetJson().is_array()) {
    const std::vector<SourceValue> blocks = *content.ListElements();
    for (const SourceValue& block : blocks)
      CODEDLM_RETURN_IF_ERROR(AddBlock(block, message, messages));
    if (!blocks.empty() && message.size() == 1) return {};  // It has only results.
  } else {
    CODEDLM_RETURN_IF_ERROR(AppendBlockText(content, "content", message));
  }
  messages.push_back(std::move(message));
  return {};
}

Status ConvertTurns(const SourceValue& body, Json& chat) {
  Json& messages = chat["messages"] = Json::array();
  CODEDLM_ASSIGN_OR_RETURN(const std::string system, body.GetChild("system").ReadText());
  if (!system.empty()) messages.push_back({{"role", "system"}, {"content", system}});
  CODEDLM_ASSIGN_OR_RETURN(const auto turns, body.GetChild("messages").ListElements());
  if (turns.empty()) return body.GetChild("messages").MakeValueError("a non-empty array");
  for (const SourceValue& turn : turns) CODEDLM_RETURN_IF_ERROR(AddTurn(turn, messages));
  if (messages.back()["role"] != "assistant") return {};
  if (messages.back().contains("tool_calls"))
    return turns.back().MakeProblemError("has a tool_use block, so a tool_result must follow it");
  chat["continue_final_message"] = true;
  return {};
}

Result<Json> ConvertCustomTools(const SourceValue& source) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "name": "any", "description": "any", "input_schema": "any", "strict": "any",
    "cache_control": "any", "eager_input_streaming": "any", "allowed_callers": [["direct"]],
    "defer_loading": [false], "input_examples": [[]]})");
  CODEDLM_ASSIGN_OR_RETURN(const auto elements, source.ListElements());
  Json tools;
  for (const SourceValue& tool : elements) {
    if (const SourceValue type = tool.GetChild("type");
        !type.IsNull() && type.GetJson() != "custom")
      return type.MakeValueError("\"custom\", because the station defines no tool itself");
    CODEDLM_RETURN_IF_ERROR(tool.CheckMembers(kRules));
    tools.push_back(ConvertTool(tool, "input_schema"));
  }
  return tools;
}

Status ConvertToolChoice(const SourceValue& choice, Json& chat) {
  static const Json kRules =
      Json::parse(R"({"type": "any", "name": "any", "disable_parallel_tool_use": [false, true]})");
  if (choice.IsNull()) return {};
  CODEDLM_RETURN_IF_ERROR(choice.CheckMembers(kRules));
  if (choice.GetChild("disable_parallel_tool_use").GetJson() == true)
    chat["parallel_tool_calls"] = false;
  const SourceValue type = choice.GetChild("type");
  if (type.GetJson() == "tool") {
    CODEDLM_ASSIGN_OR_RETURN(chat["tool_choice"]["name"], choice.GetChild("name").ReadString());
    return {};
  }
  if (type.GetJson() != "auto" && type.GetJson() != "any" && type.GetJson() != "none")
    return type.MakeValueError("auto, any, tool or none");
  chat["tool_choice"] = type.GetJson() == "any" ? Json("required") : type.GetJson();
  return {};
}

Status ConvertThinking(const SourceValue& thinking, Json& chat) {
  static const Json kRules = Json::parse(R"({"type": "any", "display": ["summarized"]})");
  if (thinking.IsNull()) return {};
  const SourceValue type = thinking.GetChild("type");
  if (type.GetJson() != "adaptive" && type.GetJson() != "disabled")
    return type.MakeValueError(
        "adaptive or disabled, because only max_tokens limits the reasoning");
  CODEDLM_RETURN_IF_ERROR(thinking.CheckMembers(kRules));
  chat["enable_thinking"] = type.GetJson() == "adaptive";
  if (type.GetJson() == "disabled") chat.erase("reasoning_effort");
  return {};
}

}  // namespace

Result<Json> ConvertMessagesBody(const SourceValue& body) {
  static const Json kRules = Json::parse(R"({
    "messages": "any", "system": "any", "stop_sequences": "any", "tools": "any",
    "tool_choice": "any", "thinking": "any", "output_config": "any", "metadata": "any",
    "cache_control": "any", "speed": ["standard"], "container": [], "inference_geo": [],
    "thread": []})");
  const SourceValue output = body.GetChild("output_config");
  CODEDLM_RETURN_IF_ERROR(output.CheckMembers({{"effort", "any"}, {"format", "any"}}));
  Json chat = {{"stop", body.GetChild("stop_sequences").CopySource()},
               {"user", body.GetChild("metadata").GetChild("user_id").CopySource()},
               {"reasoning_effort", output.GetChild("effort").CopySource()},
               {"response_format", output.GetChild("format").CopySource()}};
  CODEDLM_RETURN_IF_ERROR(ConvertTurns(body, chat));
  CODEDLM_ASSIGN_OR_RETURN(chat["tools"], ConvertCustomTools(body.GetChild("tools")));
  CODEDLM_RETURN_IF_ERROR(ConvertToolChoice(body.GetChild("tool_choice"), chat));
  CODEDLM_RETURN_IF_ERROR(ConvertThinking(body.GetChild("thinking"), chat));
  return CopyOtherParameters(body, kRules, std::move(chat));
}

}  // namespace codedlm::request
