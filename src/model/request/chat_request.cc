#include "model/request/chat_request.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>

#include "base/digest.h"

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
    const Json& part_text = is_text_part ? GetMember(part, "text") : part;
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

Result<ToolCall> ParseToolCall(const std::string& name, const Json& call, ToolCallFormat format) {
  const Json& function_name = GetMember(GetMember(call, "function"), "name");
  if (!function_name.is_string())
    return MakeParameterError(name + ".function.name", "a string", function_name);
  // Clients send a JSON text, as in OpenAI's API, or else the object itself.
  const Json& value = GetMember(call["function"], "arguments");
  const std::string text = value.is_null() || value == Json("") ? "{}"
                           : value.is_string()                  ? value.get<std::string>()
                                                                : FormatJson(value);
  Result<OrderedJson> arguments = ParseOrderedJson(text);
  if (!arguments.IsOk() || !arguments->is_object()) {
    return MakeParameterError(name + ".function.arguments", "the JSON text of an object", value);
  }
  return ToolCall{ConvertCallId(GetMember(call, "id"), format), function_name.get<std::string>(),
                  *std::move(arguments)};
}

Result<ChatMessage> ParseMessage(const std::string& name, const Json& value, ToolCallFormat format,
                                 bool is_continued) {
  if (!value.is_object()) return MakeParameterError(name, "an object", value);
  const Json& role = GetMember(value, "role");
  if (role != "system" && role != "developer" && role != "user" && role != "assistant" &&
      role != "tool") {
    return MakeParameterError(name + ".role", "system, developer, user, assistant or tool", role);
  }
  for (const char* key : {"function_call", "audio"}) {
    if (!GetMember(value, key).empty()) {
      return MakeParameterError(fmt::format("{}.{}", name, key), "is not implemented");
    }
  }
  ChatMessage message{role == "developer" ? "system" : role.get<std::string>()};
  CODEDLM_ASSIGN_OR_RETURN(message.content,
                           ParseContent(name + ".content", GetMember(value, "content")));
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
  const auto copy_member = [&](const char* key) {
    if (GetMember(value, key).is_string()) message.members[key] = value[key];
  };
  if (role == "tool") {
    message.members["tool_call_id"] = ConvertCallId(GetMember(value, "tool_call_id"), format);
    copy_member("name");
  }
  // The model needs its earlier reasoning only while it is still working on the same question.
  if (!calls.empty() || is_continued) copy_member("reasoning_content");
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
    const bool is_continued = ending == Ending::kContinuation && index + 1 == value.size();
    CODEDLM_ASSIGN_OR_RETURN(
        messages.emplace_back(),
        ParseMessage(fmt::format("messages[{}]", index), value[index], format, is_continued));
    if (is_continued &&
        (messages.back().role != "assistant" || !messages.back().tool_calls.empty())) {
      return MakeParameterError("continue_final_message",
                                "needs a last message of the assistant, without tool calls");
    }
  }
  return messages;
}

// Llama's templates accept one call in a message, so each call gets a message and then its result.
std::vector<ChatMessage> SplitParallelCalls(std::vector<ChatMessage> messages) {
  std::vector<ChatMessage> result;
  for (size_t index = 0; index < messages.size();) {
    ChatMessage& message = messages[index++];
    if (message.tool_calls.size() <= 1) {
      result.push_back(std::move(message));
      continue;
    }
    std::multimap<std::string, size_t> result_indexes;
    for (; index < messages.size() && messages[index].role == "tool"; ++index) {
      result_indexes.emplace(messages[index].members["tool_call_id"], index);
    }
    for (const ToolCall& call : message.tool_calls) {
      result.push_back({message.role, std::exchange(message.content, {}), {call}});
      const auto entry = result_indexes.lower_bound(call.id);
      if (entry == result_indexes.end() || entry->first != call.id) continue;
      result.push_back(std::move(messages[entry->second]));
      result_indexes.erase(entry);
    }
    for (const auto& [id, result_index] : result_indexes)
      result.push_back(std::move(messages[result_index]));
  }
  return result;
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

// Sets where the answer starts relative to the model's reasoning.
void LocateReasoning(const TextCodec& codec, std::span<const TokenId> prompt,
                     const ChatMessage& last_message, ResponseOptions& response) {
  if (response.continues_message) {
    const size_t start = last_message.content.rfind(kReasoningStartTag);
    response.is_in_reasoning =
        start != std::string::npos &&
        last_message.content.find(kReasoningEndTag, start) == std::string::npos;
    return;
  }
  constexpr size_t kTailTokenCount = 16;
  std::string tail;
  for (const TokenId token : prompt.last(std::min(prompt.size(), kTailTokenCount)))
    tail += codec.GetTokenSpelling(token);
  boost::algorithm::trim_right(tail);
  response.is_in_reasoning = tail.ends_with(kReasoningStartTag);
  response.may_start_reasoning = !response.is_in_reasoning && !tail.ends_with(kReasoningEndTag);
}

}  // namespace

Result<std::vector<TokenId>> ReadChat(ParameterReader& reader, const TextCodec& codec,
                                      const ToolOffer& offer, ResponseOptions& response) {
  const ChatFormat& format = codec.GetChatFormat();
  ToolCallFormat call_format = format.GetToolCallFormat();
  ChatOptions options;
  CODEDLM_ASSIGN_OR_RETURN(options.ending, ReadEnding(reader));
  CODEDLM_ASSIGN_OR_RETURN(options.variables, ReadTemplateVariables(reader));
  CODEDLM_ASSIGN_OR_RETURN(auto messages, ReadMessages(reader, call_format, options.ending));
  if (call_format == ToolCallFormat::kNone) {
    WriteToolsAsText(offer.tools, format.HasSystemRole(), messages);
    call_format = ToolCallFormat::kTagged;
  } else {
    options.tools = offer.tools;
  }
  if (call_format == ToolCallFormat::kLlama) messages = SplitParallelCalls(std::move(messages));
  CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> prompt, codec.EncodeChat(messages, options));

  response.continues_message = options.ending == Ending::kContinuation;
  if (format.HasReasoning()) LocateReasoning(codec, prompt, messages.back(), response);
  if (!offer.functions.empty()) {
    response.tool_call_format = call_format;
    response.keeps_one_tool_call = !offer.allows_parallel_calls;
  }
  return prompt;
}

}  // namespace codedlm::model
