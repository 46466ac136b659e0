#include "model/request/tool_offer.h"

#include <algorithm>
#include <cctype>

namespace codedlm::model {
namespace {

constexpr size_t kMaxToolCount = 128;
constexpr size_t kMaxFunctionNameSize = 128;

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
  if (!name.is_string()) return false;
  const auto& text = name.get_ref<const std::string&>();
  return !text.empty() && text.size() <= kMaxFunctionNameSize &&
         std::ranges::all_of(text, [](uint8_t byte) {
           return std::isalnum(byte) != 0 || byte == '_' || byte == '-' || byte == '.' ||
                  byte == ':';
         });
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
      return MakeParameterError(
          name + ".function.name",
          fmt::format("1 to {} letters, digits or characters of \"_-.:\"", kMaxFunctionNameSize),
          GetMember(function, "name"));
    }
    const Json& schema = GetMember(function, "parameters");
    if (!schema.is_null() && !schema.is_object()) {
      return MakeParameterError(name + ".function.parameters", "a JSON schema", schema);
    }
  }
  return {};
}

// Templates read the description and the parameters without a test, so both are filled in.
ToolOffer::Function CompleteFunction(OrderedJson& function) {
  if (!function["description"].is_string()) function["description"] = "";
  if (function["parameters"].empty()) {
    function["parameters"] = {{"type", "object"}, {"properties", OrderedJson::object()}};
  }
  ToolOffer::Function result{function["name"].get<std::string>(), function["parameters"]};
  result.schema.emplace("type", "object");
  const auto properties = result.schema.find("properties");
  if (properties != result.schema.end() && properties->empty())
    result.schema.emplace("additionalProperties", false);
  return result;
}

std::string FormatToolCalls(const std::vector<ToolCall>& tool_calls) {
  OrderedJson calls;
  for (const ToolCall& call : tool_calls)
    calls.push_back({{"name", call.name}, {"arguments", call.arguments}});
  return fmt::format("{}{}{}", kToolCallStartTag, FormatSpacedJson(calls), kToolCallEndTag);
}

}  // namespace

Result<ToolOffer> ReadToolOffer(ParameterReader& reader, const TextCodec& codec) {
  CODEDLM_RETURN_IF_ERROR(codec.GetChatSupport());
  const ChatFormat& format = codec.GetChatFormat();
  const Json& tools = reader.ReadValue("tools");
  CODEDLM_RETURN_IF_ERROR(CheckTools(tools));
  const Json& choice = reader.ReadValue("tool_choice");
  const Json& chosen_name = GetMember(GetMember(choice, "function"), "name");
  ToolOffer offer{.is_call_required = choice == "required" || chosen_name.is_string()};
  if (!offer.is_call_required && !choice.is_null() && choice != "auto" && choice != "none") {
    return MakeParameterError(
        "tool_choice",
        R"("none", "auto", "required" or {"type": "function", "function": {"name": NAME}})",
        choice);
  }
  CODEDLM_ASSIGN_OR_RETURN(offer.allows_parallel_calls,
                           reader.ReadFlag("parallel_tool_calls", true));
  // Front ends offer tools in every chat, and their descriptions would only confuse a model that
  // was not trained on any.
  CODEDLM_ASSIGN_OR_RETURN(const bool uses_tool_prompt,
                           reader.ReadFlag("tool_prompt", format.MentionsTools()));
  const bool can_call = format.GetToolCallFormat() != ToolCallFormat::kNone || uses_tool_prompt;
  if (!offer.is_call_required && (tools.empty() || choice == "none" || !can_call)) return offer;

  CODEDLM_ASSIGN_OR_RETURN(offer.tools, reader.ReadOrderedValue("tools"));
  for (OrderedJson& tool : offer.tools) {
    ToolOffer::Function function = CompleteFunction(tool["function"]);
    if (!chosen_name.is_string() || chosen_name == function.name)
      offer.functions.push_back(std::move(function));
  }
  if (offer.functions.empty()) {
    return MakeParameterError("tool_choice", "needs a function that 'tools' does not have");
  }
  if (chosen_name.is_string()) offer.allows_parallel_calls = false;
  return offer;
}

void WriteToolsAsText(const OrderedJson& tools, bool has_system_role,
                      std::vector<ChatMessage>& messages) {
  std::vector<ChatMessage> rewritten;
  bool follows_result = false;
  for (const ChatMessage& message : messages) {
    const bool is_result = message.role == "tool";
    std::string content = message.content;
    if (is_result) content = fmt::format("The function returned: {}", content);
    if (!message.tool_calls.empty()) content += FormatToolCalls(message.tool_calls);
    if (follows_result && message.role == "assistant")
      rewritten.back().content += kResultInstructions;
    if (follows_result && (is_result || message.role == "user")) {
      rewritten.back().content += "\n" + content;
    } else {
      rewritten.push_back({is_result ? "user" : message.role, std::move(content)});
    }
    follows_result = is_result;
  }
  if (follows_result) rewritten.back().content += kResultInstructions;
  messages = std::move(rewritten);
  if (tools.is_null()) return;
  const std::string instructions = fmt::format(kToolInstructions, FormatSpacedJson(tools));
  ChatMessage& first = messages.front();
  if (first.role == "system") {
    first.content += "\n\n" + instructions;
  } else if (has_system_role) {
    messages.insert(messages.begin(), {"system", instructions});
  } else {
    first.content = instructions + "\n\n" + first.content;
  }
}

}  // namespace codedlm::model
