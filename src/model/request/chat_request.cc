#include "model/request/chat_request.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>

#include "base/digest.h"
#include "base/utf8.h"
#include "model/request/prompt_completeness.h"
#include "model/text/text_search.h"

namespace codedlm::model {
namespace {

using Ending = ChatOptions::Ending;

// Text parts are joined with newlines, as in vLLM.
Result<std::string> ParseContent(const std::string& name, const Json& content) {
  if (content.is_null()) return std::string();
  if (content.is_string()) return content.get<std::string>();
  if (!content.is_array()) {
    return MakeParameterError(name, "a string or an array of text parts", content);
  }
  std::string text;
  for (size_t index = 0; index < content.size(); ++index) {
    const Json& part = content[index];
    const Json& type = GetMember(part, "type");
    const bool is_text_part = type == "text" || type == "input_text" || type == "output_text";
    const Json& part_text = is_text_part        ? GetMember(part, "text")
                            : type == "refusal" ? GetMember(part, "refusal")
                                                : part;
    if (!part_text.is_string()) {
      return MakeParameterError(fmt::format("{}[{}]", name, index),
                                R"(a part of the form {"type": "text", "text": STRING})", part);
    }
    if (index > 0) text += '\n';
    text += part_text.get_ref<const std::string&>();
  }
  return text;
}

// Mistral's templates accept only ids of 9 letters or digits, whichever server made them.
std::string ConvertCallId(const Json& value, ToolCallFormat format) {
  constexpr size_t kMistralIdSize = 9;
  std::string id = value.is_string() ? value.get<std::string>() : "";
  const bool is_valid = id.size() == kMistralIdSize && std::ranges::all_of(id, [](uint8_t byte) {
                          return std::isalnum(byte) != 0;
                        });
  if (is_valid || format != ToolCallFormat::kMistral) return id;
  return FormatHex(ComputeDigest(ViewBytes(id))).substr(0, kMistralIdSize);
}

// Null is an empty string.
Result<std::string> ParseText(const std::string& name, const Json& object, std::string_view key) {
  const Json& value = GetMember(object, key);
  if (value.is_null()) return std::string();
  if (value.is_string()) return value.get<std::string>();
  return MakeParameterError(fmt::format("{}.{}", name, key), "a string", value);
}

Result<ToolCall> ParseToolCall(const std::string& name, const Json& call, ToolCallFormat format) {
  const Json& function = GetMember(call, "function");
  if (!function.is_object()) return MakeParameterError(name + ".function", "an object", function);
  ToolCall result{.id = ConvertCallId(GetMember(call, "id"), format)};
  CODEDLM_ASSIGN_OR_RETURN(result.name, ParseText(name + ".function", function, "name"));
  // Clients send a JSON text, as in OpenAI's API, or else the object itself.
  const Json& value = GetMember(function, "arguments");
  const std::string text = value.is_null() || value == Json("") ? "{}"
                           : value.is_string()                  ? value.get<std::string>()
                                                                : FormatJson(value);
  // Malformed arguments become a string, so the model sees what its tool has rejected.
  result.arguments = ParseOrderedJson(text).IsOk() ? SkipByteOrderMark(text) : FormatJson(text);
  return result;
}

Result<ChatMessage> ParseMessage(const std::string& name, const Json& value,
                                 ToolCallFormat format) {
  if (!value.is_object()) return MakeParameterError(name, "an object", value);
  const Json& role = GetMember(value, "role");
  if (role != "system" && role != "developer" && role != "user" && role != "assistant" &&
      role != "tool") {
    return MakeParameterError(name + ".role", "system, developer, user, assistant or tool", role);
  }
  for (const char* key : {"function_call", "audio", "images"}) {
    if (!GetMember(value, key).empty()) {
      return MakeParameterError(fmt::format("{}.{}", name, key), "is not implemented");
    }
  }
  ChatMessage message{role == "developer" ? "system" : role.get<std::string>()};
  CODEDLM_ASSIGN_OR_RETURN(message.content,
                           ParseContent(name + ".content", GetMember(value, "content")));
  CODEDLM_ASSIGN_OR_RETURN(const std::string refusal, ParseText(name, value, "refusal"));
  message.content += (message.content.empty() || refusal.empty() ? "" : "\n") + refusal;
  CODEDLM_ASSIGN_OR_RETURN(message.name, ParseText(name, value, "name"));
  // DeepSeek's, vLLM's and Ollama's names. Some clients send the same text under several.
  for (const char* key : {"reasoning_content", "reasoning", "thinking"}) {
    if (!message.reasoning.empty()) break;
    CODEDLM_ASSIGN_OR_RETURN(message.reasoning, ParseText(name, value, key));
  }
  const Json& calls = GetMember(value, "tool_calls");
  if (!calls.empty() && (!calls.is_array() || role != "assistant")) {
    return MakeParameterError(name + ".tool_calls", "an array in a message of the assistant",
                              calls);
  }
  for (size_t index = 0; index < calls.size(); ++index) {
    CODEDLM_ASSIGN_OR_RETURN(
        message.tool_calls.emplace_back(),
        ParseToolCall(fmt::format("{}.tool_calls[{}]", name, index), calls[index], format));
  }
  if (role == "tool")
    message.tool_call_id = ConvertCallId(GetMember(value, "tool_call_id"), format);
  return message;
}

Result<std::vector<ChatMessage>> ReadMessages(ParameterReader& reader, ToolCallFormat format,
                                              Ending ending) {
  const Json& value = reader.ReadValue("messages");
  if (value.is_null()) return MakeParameterError("messages", "is required");
  if (!value.is_array() || value.empty())
    return MakeParameterError("messages", "a non-empty array", value);
  std::vector<ChatMessage> messages;
  for (size_t index = 0; index < value.size(); ++index) {
    CODEDLM_ASSIGN_OR_RETURN(
        messages.emplace_back(),
        ParseMessage(fmt::format("messages[{}]", index), value[index], format));
  }
  if (ending == Ending::kContinuation &&
      (messages.back().role != "assistant" || !messages.back().tool_calls.empty())) {
    return MakeParameterError("continue_final_message",
                              "needs a last message of the assistant, without tool calls");
  }
  for (size_t index = messages.size(); index-- > 0 && messages[index].role != "user";)
    messages[index].needs_reasoning = true;
  return messages;
}

// Most templates omit the ids, so only its position assigns a result to its call. Llama's templates
// accept one call in a message, so with `splits_calls` each call gets a message and then its
// result.
std::vector<ChatMessage> OrderToolResults(std::vector<ChatMessage> messages, bool splits_calls) {
  std::vector<ChatMessage> ordered;
  for (size_t index = 0; index < messages.size();) {
    ordered.push_back(std::move(messages[index++]));
    if (ordered.back().tool_calls.size() <= 1) continue;
    const size_t first_result_index = index;
    std::multimap<std::string, size_t> result_indexes;
    for (; index < messages.size() && messages[index].role == "tool"; ++index)
      result_indexes.emplace(messages[index].tool_call_id, index);
    const std::vector<ToolCall> calls = ordered.back().tool_calls;
    if (splits_calls) ordered.back().tool_calls.resize(1);
    for (const ToolCall& call : calls) {
      if (splits_calls && &call != calls.data()) ordered.push_back({"assistant", "", {call}});
      const auto entry = result_indexes.lower_bound(call.id);
      if (entry == result_indexes.end() || entry->first != call.id) continue;
      ordered.push_back(std::exchange(messages[entry->second], {}));
      result_indexes.erase(entry);
    }
    for (size_t result_index = first_result_index; result_index < index; ++result_index) {
      if (!messages[result_index].role.empty())
        ordered.push_back(std::move(messages[result_index]));
    }
  }
  return ordered;
}

Result<Ending> ReadEnding(ParameterReader& reader) {
  CODEDLM_ASSIGN_OR_RETURN(const bool is_continued, reader.ReadFlag("continue_final_message"));
  CODEDLM_ASSIGN_OR_RETURN(const bool starts_reply,
                           reader.ReadFlag("add_generation_prompt", !is_continued));
  if (is_continued && starts_reply) {
    return MakeParameterError("continue_final_message",
                              "and add_generation_prompt cannot both be true");
  }
  if (is_continued) return Ending::kContinuation;
  return starts_reply ? Ending::kReplyStart : Ending::kClosedTurn;
}

Result<OrderedJson> ReadTemplateVariables(ParameterReader& reader) {
  constexpr std::string_view kName = "chat_template_kwargs";
  const Json& defaults = reader.GetDefault(kName);
  for (const Json* value : {&defaults, &reader.ReadValue(kName)}) {
    if (!value->is_null() && !value->is_object())
      return MakeParameterError(kName, "an object", *value);
    for (const char* key : {"messages", "tools", "add_generation_prompt"}) {
      if (value->contains(key))
        return MakeParameterError(
            kName, fmt::format("cannot set {}, which is a parameter of its own", key));
    }
  }
  OrderedJson variables = defaults;
  // OpenAI's, Ollama's and Qwen's switches for reasoning.
  if (const Json& effort = reader.ReadValue("reasoning_effort"); !effort.is_null()) {
    if (!effort.is_string()) return MakeParameterError("reasoning_effort", "a string", effort);
    variables["reasoning_effort"] = effort;
    variables["enable_thinking"] = effort != "none";
  }
  for (const char* name : {"think", "enable_thinking"}) {
    if (!reader.IsInBody(name)) continue;
    CODEDLM_ASSIGN_OR_RETURN(variables["enable_thinking"], reader.ReadFlag(name));
  }
  CODEDLM_ASSIGN_OR_RETURN(const OrderedJson own_variables, reader.ReadOrderedValue(kName));
  if (!own_variables.is_null()) variables.update(own_variables);
  return variables;
}

ReasoningStart LocateReasoning(const TextCodec& codec, std::span<const TokenId> prompt,
                               const ChatMessage& last_message, bool is_continued) {
  // A blank message is continued like a new reply.
  if (is_continued && SkipWhitespace(last_message.content, 0) < last_message.content.size()) {
    const size_t start = last_message.content.rfind(kReasoningStartTag);
    const bool is_open = start != std::string::npos &&
                         last_message.content.find(kReasoningEndTag, start) == std::string::npos;
    return is_open ? ReasoningStart::kInPrompt : ReasoningStart::kNone;
  }
  constexpr size_t kTailTokenCount = 16;
  std::string tail;
  for (const TokenId token : prompt.last(std::min(prompt.size(), kTailTokenCount)))
    tail += codec.GetTokenSpelling(token);
  boost::algorithm::trim_right(tail);
  if (tail.ends_with(kReasoningStartTag)) return ReasoningStart::kInPrompt;
  return tail.ends_with(kReasoningEndTag) ? ReasoningStart::kNone : ReasoningStart::kInAnswer;
}

}  // namespace

Result<std::vector<TokenId>> ReadChat(ParameterReader& reader, const TextCodec& codec,
                                      const ToolOffer& offer, std::time_t time,
                                      ResponseOptions& response) {
  const ChatFormat& format = codec.GetChatFormat();
  ToolCallFormat call_format = format.GetToolCallFormat();
  ChatOptions options{.time = time};
  CODEDLM_ASSIGN_OR_RETURN(options.ending, ReadEnding(reader));
  CODEDLM_ASSIGN_OR_RETURN(options.variables, ReadTemplateVariables(reader));
  CODEDLM_ASSIGN_OR_RETURN(auto messages, ReadMessages(reader, call_format, options.ending));
  messages = OrderToolResults(std::move(messages), call_format == ToolCallFormat::kLlama);
  if (call_format == ToolCallFormat::kNone) {
    try {
      WriteToolsAsText(offer.tools, format.HasSystemRole(), messages);
    } catch (const jinja::TemplateError& error) {
      return MakeTemplateError(Status(StatusCode::kInvalidArgument, error.what()));
    }
    call_format = ToolCallFormat::kTagged;
  } else {
    options.tools = offer.tools;
  }
  CODEDLM_RETURN_IF_ERROR(MoveOmittedParts(format, options, messages));
  CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> prompt, codec.EncodeChat(messages, options));

  response.continues_message = options.ending == Ending::kContinuation;
  if (format.HasReasoning()) {
    response.reasoning_start =
        LocateReasoning(codec, prompt, messages.back(), response.continues_message);
  }
  if (!offer.functions.empty()) {
    response.tool_call_format = call_format;
    response.keeps_one_tool_call = !offer.allows_parallel_calls;
  }
  for (const ToolOffer::Function& function : offer.functions) {
    response.function_names.push_back(function.name);
    response.has_strict_functions |= function.is_strict;
  }
  return prompt;
}

}  // namespace codedlm::model
