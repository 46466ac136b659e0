#include "request/tool_offer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "answer/answer_format.h"
#include "request/body_converter.h"
#include "schema/exact_json.h"

namespace codedlm::request {
namespace {

constexpr size_t kMaxToolCount = answer::AnswerFormat::kMaxFunctionCount;

constexpr std::string_view kToolInstructions =
    "You can call functions to get what you need for an answer. These are the functions, with "
    "the JSON schemas of their arguments:\n<tools>{}</tools>\n\n"
    "To make one or more function calls, write them in this format and write nothing else:\n"
    R"(<tool_call>[{{"name": "function_name", "arguments": {{"argument_name": "value"}}}}]</tool_call>)"
    "\nAfter you have received the results, or if no function helps, answer in plain text.";

// Without this, SmolLM2-1.7B-Instruct repeats its call after each result (journal/tool-calls.md).
constexpr std::string_view kResultInstructions =
    "\nUse this to answer in plain text. Call another function only if you need more information.";

bool IsValidFunctionName(const Json& name) {
  return name.is_string() && answer::IsValidFunctionName(name.get_ref<const std::string&>());
}

// The prompt has all members of the function.
Status CheckToolMembers(const SourceValue& tool) {
  static const Json kRules = {{"type", "any"}, {"function", "any"}, {"cache_control", "any"}};
  CODEDLM_RETURN_IF_ERROR(tool.CheckMembers(kRules));
  const SourceValue description = tool.GetChild("function").GetChild("description");
  return description.IsNull() ? Status() : description.ReadString().GetStatus();
}

Status CheckTools(const Json& tools) {
  if (!tools.is_null() && (!tools.is_array() || tools.size() > kMaxToolCount)) {
    return MakeParameterError("tools", fmt::format("an array of up to {} tools", kMaxToolCount),
                              tools);
  }
  for (size_t index = 0; index < tools.size(); ++index) {
    const std::string name = fmt::format("tools[{}]", index);
    const Json& type = GetMember(tools[index], "type");
    if (!type.is_null() && type != "function")
      return MakeParameterError(name + ".type", "\"function\"", type);
    const Json& function = GetMember(tools[index], "function");
    if (!IsValidFunctionName(GetMember(function, "name"))) {
      return MakeParameterError(name + ".function.name",
                                fmt::format("1 to {} letters, digits or characters of \"_-.:\"",
                                            answer::kMaxFunctionNameSize),
                                GetMember(function, "name"));
    }
    const Json& strict = GetMember(function, "strict");
    if (!strict.is_null() && !strict.is_boolean())
      return MakeParameterError(name + ".function.strict", "true or false", strict);
    const Json& schema = GetMember(function, "parameters");
    if (!schema.is_null() && !schema.is_object()) {
      return MakeParameterError(name + ".function.parameters", "a JSON schema", schema);
    }
    CODEDLM_RETURN_IF_ERROR(CheckToolMembers(SourceValue(tools[index], name)));
  }
  return {};
}

// Templates read the description and the parameters without a test, so both are filled in.
ToolOffer::Function CompleteFunction(OrderedJson& function, const Json& exact_tool) {
  if (!function["description"].is_string()) function["description"] = "";
  const bool has_parameters = !function["parameters"].empty();
  if (!has_parameters)
    function["parameters"] = {{"type", "object"}, {"properties", OrderedJson::object()}};
  const Json& parameters = GetMember(exact_tool["function"], "parameters");
  std::string schema =
      has_parameters ? schema::FormatExactJson(parameters) : R"({"additionalProperties":false})";
  if (!parameters.contains("type")) schema.insert(schema.size() - 1, R"(,"type":"object")");
  return {function["name"].get<std::string>(), std::move(schema),
          function.value("strict", OrderedJson()) != false};
}

struct ToolChoice {
  Json mode;                // "none", "auto" or "required".
  std::vector<Json> names;  // Of the permitted functions; empty for all.
  bool is_named = false;
};

// OpenAI's two APIs nest the members of allowed_tools, and a function's name, differently.
Result<ToolChoice> ParseToolChoice(const Json& value) {
  const auto get_inner = [](const Json& object, const char* key) -> const Json& {
    return object.contains(key) ? object[key] : object;
  };
  ToolChoice choice{.mode = value.is_null() ? Json("auto") : value};
  bool is_valid = true;
  if (GetMember(value, "type") == "allowed_tools") {
    const Json& tools = GetMember(get_inner(value, "allowed_tools"), "tools");
    choice.mode = GetMember(get_inner(value, "allowed_tools"), "mode");
    for (const Json& tool : tools)
      choice.names.push_back(GetMember(get_inner(tool, "function"), "name"));
    is_valid = tools.is_array() && tools.size() <= kMaxToolCount;
    if (tools.empty() && choice.mode != "required") choice.mode = "none";
    is_valid = is_valid && (!tools.empty() || choice.mode == "none");
  } else if (value.is_object()) {
    choice = {"required", {GetMember(get_inner(value, "function"), "name")}, true};
    static const Json kRules = {{"type", "any"}, {"function", "any"}, {"name", "any"}};
    CODEDLM_RETURN_IF_ERROR(SourceValue(value, "tool_choice").CheckMembers(kRules));
  }
  if (is_valid && (choice.mode == "none" || choice.mode == "auto" || choice.mode == "required") &&
      std::ranges::all_of(choice.names, IsValidFunctionName)) {
    return choice;
  }
  return MakeParameterError(
      "tool_choice",
      R"("none", "auto", "required", {"type": "function", "function": {"name": NAME}} or )"
      R"({"type": "allowed_tools", "allowed_tools": {"mode": MODE, "tools": [FUNCTION, ...]}})",
      value);
}

std::string FormatToolCalls(const std::vector<text::ToolCall>& tool_calls) {
  std::vector<std::string> calls;
  calls.reserve(tool_calls.size());
  for (const text::ToolCall& call : tool_calls) {
    calls.push_back(fmt::format(R"({{"name": {}, "arguments": {}}})", FormatJson(call.name),
                                text::FormatSpacedJson(call.arguments)));
  }
  return fmt::format("{}[{}]{}", text::kToolCallStartTag, fmt::join(calls, ", "),
                     text::kToolCallEndTag);
}

}  // namespace

Result<ToolOffer> ReadToolOffer(ParameterReader& reader, const text::TextCodec& codec) {
  CODEDLM_RETURN_IF_ERROR(codec.GetChatSupport());
  const Json& tools = reader.ReadValue("tools");
  CODEDLM_RETURN_IF_ERROR(CheckTools(tools));
  CODEDLM_ASSIGN_OR_RETURN(const ToolChoice choice,
                           ParseToolChoice(reader.ReadValue("tool_choice")));
  ToolOffer offer{.is_call_required = choice.mode == "required"};
  CODEDLM_ASSIGN_OR_RETURN(offer.allows_parallel_calls,
                           reader.ReadFlag("parallel_tool_calls", true));
  if (choice.is_named) offer.allows_parallel_calls = false;
  CODEDLM_ASSIGN_OR_RETURN(const bool uses_tool_prompt, reader.ReadFlag("tool_prompt", true));
  const bool can_call =
      codec.GetChatFormat().GetToolCallFormat() != text::ToolCallFormat::kNone || uses_tool_prompt;
  if (!offer.is_call_required && (choice.mode == "none" || !can_call)) return offer;

  CODEDLM_ASSIGN_OR_RETURN(OrderedJson ordered_tools, reader.ReadOrderedValue("tools"));
  for (size_t index = 0; index < ordered_tools.size(); ++index) {
    OrderedJson& tool = ordered_tools[index];
    ToolOffer::Function function =
        CompleteFunction(tool["function"], reader.ReadExactValue("tools")[index]);
    // Only its absence from the prompt keeps the model from calling a function.
    if (!choice.names.empty() && std::ranges::count(choice.names, Json(function.name)) == 0)
      continue;
    offer.functions.push_back(std::move(function));
    offer.tools.push_back(std::move(tool));
  }
  const auto is_offered = [&](const Json& name) {
    return std::ranges::count(offer.functions, name.get<std::string>(),
                              &ToolOffer::Function::name) > 0;
  };
  if ((offer.is_call_required && offer.functions.empty()) ||
      !std::ranges::all_of(choice.names, is_offered))
    return MakeParameterError("tool_choice", "needs a function that 'tools' does not have");
  return offer;
}

void WriteToolsAsText(const OrderedJson& tools, bool has_system_role,
                      std::vector<text::ChatMessage>& messages) {
  std::vector<text::ChatMessage> rewritten;
  bool follows_result = false;
  for (text::ChatMessage& message : messages) {
    const bool is_result = message.role == "tool";
    if (is_result) message = {"user", "The function returned: " + message.content};
    if (!message.tool_calls.empty())
      message.content += FormatToolCalls(std::exchange(message.tool_calls, {}));
    if (follows_result && message.role == "assistant")
      rewritten.back().content += kResultInstructions;
    if (follows_result && message.role == "user") {
      rewritten.back().content +=
          "\n" + (message.name.empty() ? "" : message.name + ": ") + message.content;
    } else {
      rewritten.push_back(std::move(message));
    }
    follows_result = is_result;
  }
  if (follows_result) rewritten.back().content += kResultInstructions;
  messages = std::move(rewritten);
  if (tools.is_null()) return;
  AppendInstructions(fmt::format(kToolInstructions, text::FormatSpacedValue(tools)),
                     has_system_role, messages);
}

void AppendInstructions(const std::string& instructions, bool has_system_role,
                        std::vector<text::ChatMessage>& messages) {
  text::ChatMessage& first = messages.front();
  if (first.role == "system") {
    first.content += "\n\n" + instructions;
  } else if (has_system_role) {
    messages.insert(messages.begin(), {"system", instructions});
  } else {
    first.content = instructions + "\n\n" + first.content;
  }
}

}  // namespace codedlm::request
