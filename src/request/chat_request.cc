#include "request/chat_request.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <map>
#include <utility>

#include "base/digest.h"
#include "base/utf8.h"
#include "request/body_converter.h"
#include "request/prompt_completeness.h"
#include "request/tool_results.h"
#include "text/json_text.h"
#include "text/text_search.h"

namespace codedlm::request {
namespace {

using Ending = text::ChatOptions::Ending;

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
    const char* text_key = is_text_part ? "text" : "refusal";
    const Json& part_text = is_text_part || type == "refusal" ? GetMember(part, text_key) : part;
    const std::string part_name = fmt::format("{}[{}]", name, index);
    if (!part_text.is_string()) {
      return MakeParameterError(part_name, R"(a part of the form {"type": "text", "text": STRING})",
                                part);
    }
    if (part.is_object())
      CODEDLM_RETURN_IF_ERROR(SourceValue(part, part_name).CheckTextPart(text_key));
    if (index > 0) text += '\n';
    text += part_text.get_ref<const std::string&>();
  }
  return text;
}

std::string ParseCallId(const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  return value.is_null() ? "" : FormatJson(value);
}

// Mistral's templates accept only ids of 9 letters or digits, whichever server made them.
void ConvertToMistralIds(std::vector<text::ChatMessage>& messages) {
  constexpr size_t kMistralIdSize = 9;
  const auto convert_id = [](std::string& id) {
    const bool is_valid = id.size() == kMistralIdSize && std::ranges::all_of(id, [](uint8_t byte) {
                            return std::isalnum(byte) != 0;
                          });
    if (!is_valid) id = FormatHex(ComputeDigest(ViewBytes(id))).substr(0, kMistralIdSize);
  };
  for (text::ChatMessage& message : messages) {
    if (message.role == "tool") convert_id(message.tool_call_id);
    for (text::ToolCall& call : message.tool_calls) convert_id(call.id);
  }
}

// Null is an empty string.
Result<std::string> ParseText(const std::string& name, const Json& object, std::string_view key) {
  const Json& value = GetMember(object, key);
  if (value.is_null()) return std::string();
  if (value.is_string()) return value.get<std::string>();
  return MakeParameterError(fmt::format("{}.{}", name, key), "a string", value);
}

Status CheckCallMembers(const SourceValue& call) {
  static const Json kCallRules = Json::parse(R"({
    "type": ["function"], "id": "any", "call_id": "any", "function": "any", "index": "any",
    "extra_content": "any", "provider_specific_fields": "any"})");
  static const Json kFunctionRules = Json::parse(R"({
    "name": "any", "arguments": "any", "parsed_arguments": "any", "description": "any",
    "index": "any"})");
  CODEDLM_RETURN_IF_ERROR(call.CheckMembers(kCallRules));
  const SourceValue function = call.GetChild("function");
  CODEDLM_RETURN_IF_ERROR(function.CheckMembers(kFunctionRules));
  if (!function.GetChild("arguments").IsNull()) return {};
  return function.GetChild("parsed_arguments").CheckRule(nullptr);
}

// Leaves the arguments to ReadArguments.
Result<text::ToolCall> ParseToolCall(const std::string& name, const Json& call) {
  const Json& function = GetMember(call, "function");
  if (!function.is_object()) return MakeParameterError(name + ".function", "an object", function);
  CODEDLM_RETURN_IF_ERROR(CheckCallMembers(SourceValue(call, name)));
  text::ToolCall result{.id = ParseCallId(GetMember(call, "id"))};
  if (result.id.empty()) result.id = ParseCallId(GetMember(call, "call_id"));
  CODEDLM_ASSIGN_OR_RETURN(result.name, ParseText(name + ".function", function, "name"));
  return result;
}

// The members of a message that are read, and then the records that SDKs and front ends add.
const Json& GetMessageRules() {
  static const Json kRules = Json::parse(R"({
    "role": "any", "content": "any", "refusal": "any", "name": "any", "tool_calls": "any",
    "reasoning_content": "any", "reasoning": "any", "thinking": "any", "tool_name": "any",
    "tool_call_id": "any", "call_id": "any", "tool_use_id": "any", "id": "any",

    "annotations": "any", "cache_control": "any", "created": "any", "createdAt": "any",
    "created_at": "any", "extra_content": "any", "finish_reason": "any", "index": "any",
    "logprobs": "any", "metadata": "any", "model": "any", "parsed": "any", "phase": "any",
    "provider_specific_fields": "any", "response_metadata": "any", "timestamp": "any",
    "type": "any", "usage": "any", "usage_metadata": "any",
    "is_error": [false], "prefix": [false], "status": ["completed", "success"]})");
  return kRules;
}

// Reads DeepSeek's, vLLM's and Ollama's names. Some clients send the same text under several.
Result<std::string> ParseReasoning(const std::string& name, const Json& message) {
  std::string reasoning;
  for (const char* key : {"reasoning_content", "reasoning", "thinking"}) {
    CODEDLM_ASSIGN_OR_RETURN(std::string text, ParseText(name, message, key));
    if (reasoning.empty()) {
      reasoning = std::move(text);
    } else if (!text.empty() && text != reasoning) {
      return MakeParameterError(fmt::format("{}.{}", name, key),
                                "differs from the message's reasoning under another name");
    }
  }
  return reasoning;
}

Result<text::ChatMessage> ParseMessage(const std::string& name, const Json& value) {
  if (!value.is_object()) return MakeParameterError(name, "an object", value);
  const Json& role = GetMember(value, "role");
  if (role != "system" && role != "developer" && role != "user" && role != "assistant" &&
      role != "tool") {
    return MakeParameterError(name + ".role", "system, developer, user, assistant or tool", role);
  }
  text::ChatMessage message{role == "developer" ? "system" : role.get<std::string>()};
  CODEDLM_ASSIGN_OR_RETURN(message.content,
                           ParseContent(name + ".content", GetMember(value, "content")));
  CODEDLM_ASSIGN_OR_RETURN(const std::string refusal, ParseText(name, value, "refusal"));
  message.content += (message.content.empty() || refusal.empty() ? "" : "\n") + refusal;
  CODEDLM_ASSIGN_OR_RETURN(message.name, ParseText(name, value, "name"));
  CODEDLM_ASSIGN_OR_RETURN(message.reasoning, ParseReasoning(name, value));
  const Json& calls = GetMember(value, "tool_calls");
  if (!calls.empty() && (!calls.is_array() || role != "assistant")) {
    return MakeParameterError(name + ".tool_calls", "an array in a message of the assistant",
                              calls);
  }
  for (size_t index = 0; index < calls.size(); ++index) {
    CODEDLM_ASSIGN_OR_RETURN(
        message.tool_calls.emplace_back(),
        ParseToolCall(fmt::format("{}.tool_calls[{}]", name, index), calls[index]));
  }
  if (role == "tool") message.tool_call_id = ParseCallId(GetMember(value, "tool_call_id"));
  if (role == "tool" && message.name.empty()) {  // Ollama's name.
    CODEDLM_ASSIGN_OR_RETURN(message.name, ParseText(name, value, "tool_name"));
  }
  CODEDLM_RETURN_IF_ERROR(SourceValue(value, name).CheckMembers(GetMessageRules()));
  return message;
}

// Sets the arguments of each call of `messages`, which were parsed from the array `values`. Clients
// send a JSON text, as in OpenAI's API, or else the value itself. Throws as FormatSpacedValue.
Status ReadArguments(ParameterReader& reader, const Json& values,
                     std::vector<text::ChatMessage>& messages) {
  OrderedJson ordered_values;
  size_t value_count = 0;
  for (size_t index = 0; index < messages.size(); ++index) {
    for (size_t call_index = 0; call_index < messages[index].tool_calls.size(); ++call_index) {
      const Json& value =
          GetMember(values[index]["tool_calls"][call_index]["function"], "arguments");
      std::string text = "{}";
      if (value.is_string()) {
        if (value != Json("")) text = value.get<std::string>();
      } else if (!value.is_null()) {
        // `values` has sorted names and rounded numbers, and may start with the system prompt.
        if (ordered_values.is_null()) {
          CODEDLM_ASSIGN_OR_RETURN(ordered_values, reader.ReadOrderedValue("messages"));
        }
        OrderedJson& ordered_message =
            ordered_values[index + ordered_values.size() - values.size()];
        text = text::FormatSpacedValue(
            ordered_message["tool_calls"][call_index]["function"]["arguments"]);
      }
      value_count += text::CountJsonValues(text);
      if (value_count > text::kMaxRequestValueCount) {
        return MakeParameterError(
            "messages", fmt::format("has more than {} JSON values in the arguments of its calls",
                                    text::kMaxRequestValueCount));
      }
      // Malformed arguments become a string, so the model sees what its tool has rejected.
      messages[index].tool_calls[call_index].arguments =
          ParseOrderedJson(text).IsOk() ? SkipByteOrderMark(text) : FormatJson(text);
    }
  }
  return {};
}

// Gives each result without a tool_call_id the id that it has under the Responses API's or
// Anthropic's name. Its `id` may be the message's own, so that counts only if a call has it.
void ReadAlternativeCallIds(const Json& values, std::vector<text::ChatMessage>& messages) {
  std::map<std::string, std::string> call_ids;  // By each call's `id` and `call_id`.
  for (size_t index = 0; index < messages.size(); ++index) {
    text::ChatMessage& message = messages[index];
    if (index > 0 && !message.tool_calls.empty() && messages[index - 1].tool_calls.empty())
      call_ids.clear();
    for (size_t call_index = 0; call_index < message.tool_calls.size(); ++call_index) {
      for (const char* key : {"id", "call_id"}) {
        call_ids[ParseCallId(GetMember(values[index]["tool_calls"][call_index], key))] =
            message.tool_calls[call_index].id;
      }
    }
    if (message.role != "tool") continue;
    for (const std::string_view key : {"call_id", "tool_use_id", "id"}) {
      const std::string id = ParseCallId(GetMember(values[index], key));
      if (id.empty() || !message.tool_call_id.empty()) continue;
      if (const auto call = call_ids.find(id); call != call_ids.end()) {
        message.tool_call_id = call->second;
      } else if (key != "id") {
        message.tool_call_id = id;
      }
    }
  }
}

Result<std::vector<text::ChatMessage>> ReadMessages(ParameterReader& reader, Ending ending,
                                                    const text::ChatFormat& format) {
  const Json& value = reader.ReadValue("messages");
  if (value.is_null()) return MakeParameterError("messages", "is required");
  if (!value.is_array() || value.empty())
    return MakeParameterError("messages", "a non-empty array", value);
  std::vector<text::ChatMessage> messages;
  for (size_t index = 0; index < value.size(); ++index) {
    CODEDLM_ASSIGN_OR_RETURN(messages.emplace_back(),
                             ParseMessage(fmt::format("messages[{}]", index), value[index]));
  }
  ReadAlternativeCallIds(value, messages);
  try {
    CODEDLM_RETURN_IF_ERROR(ReadArguments(reader, value, messages));
  } catch (const text::jinja::TemplateError& error) {
    return text::MakeTemplateError(Status(StatusCode::kInvalidArgument, error.what()));
  }
  if (ending == Ending::kContinuation &&
      (messages.back().role != "assistant" || !messages.back().tool_calls.empty())) {
    return MakeParameterError("continue_final_message",
                              "needs a last message of the assistant, without tool calls");
  }
  // A character that max_tokens truncated was delivered as U+FFFD. Without that, the model
  // generates the character again.
  constexpr std::string_view kTruncatedCharacter = "\ufffd";
  text::ChatMessage& last_message = messages.back();
  if (std::string& text =
          last_message.content.empty() ? last_message.reasoning : last_message.content;
      ending == Ending::kContinuation && text.ends_with(kTruncatedCharacter)) {
    text.resize(text.size() - kTruncatedCharacter.size());
    // A template would close `reasoning`. In `content`, it stays open.
    if (&text == &last_message.reasoning && format.HasReasoning())
      last_message.content =
          fmt::format("{}\n{}", format.GetReasoningTags().start, std::exchange(text, {}));
  }
  for (size_t index = messages.size(); index-- > 0 && messages[index].role != "user";)
    messages[index].needs_reasoning = true;
  return messages;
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

text::ReasoningStart LocateReasoning(const text::TextCodec& codec, std::span<const TokenId> prompt,
                                     const text::ChatMessage& last_message, bool is_continued) {
  const text::ReasoningTags& tags = codec.GetReasoningTags();
  // A blank message is continued like a new reply.
  if (is_continued && text::SkipWhitespace(last_message.content, 0) < last_message.content.size()) {
    const size_t start = last_message.content.rfind(tags.start);
    const bool is_open = start != std::string::npos &&
                         last_message.content.find(tags.end, start) == std::string::npos;
    return is_open ? text::ReasoningStart::kInPrompt : text::ReasoningStart::kNone;
  }
  constexpr size_t kTailTokenCount = 16;
  std::string tail;
  for (const TokenId token : prompt.last(std::min(prompt.size(), kTailTokenCount)))
    tail += codec.GetTokenSpelling(token);
  boost::algorithm::trim_right(tail);
  if (tail.ends_with(tags.start)) return text::ReasoningStart::kInPrompt;
  return tail.ends_with(tags.end) ? text::ReasoningStart::kNone : text::ReasoningStart::kInAnswer;
}

// Masks the separators of turns in the start of `first_message` that the operator wrote. Returns
// whether it had one.
bool MaskOperatorPrefix(const text::TextCodec& codec, const RequestParserOptions& options,
                        text::ChatMessage& first_message) {
  if (first_message.role != "system") return false;
  std::string prefix(options.system_prompt);
  for (const std::string& text : options.shared_prefixes) {
    std::string candidate =
        options.system_prompt.empty() ? text : fmt::format("{}\n\n{}", options.system_prompt, text);
    if (candidate.size() > prefix.size() && first_message.content.starts_with(candidate))
      prefix = std::move(candidate);
  }
  const size_t prefix_size = prefix.size();
  if (!codec.MaskSeparators(prefix)) return false;
  first_message.content.replace(0, prefix_size, prefix);
  return true;
}

// As MaskOperatorPrefix, for the strings of `value` that equal the operator's `default_value`.
bool MaskOperatorVariables(const text::TextCodec& codec, const Json& default_value,
                           OrderedJson& value) {
  if (value.is_string()) {
    auto& text = value.get_ref<std::string&>();
    return default_value == Json(text) && codec.MaskSeparators(text);
  }
  bool has_separator = false;
  if (value.is_object() && default_value.is_object()) {
    for (const auto& [name, member] : default_value.items()) {
      if (value.contains(name)) has_separator |= MaskOperatorVariables(codec, member, value[name]);
    }
  } else if (value.is_array() && default_value.is_array()) {
    for (size_t index = 0; index < std::min(value.size(), default_value.size()); ++index)
      has_separator |= MaskOperatorVariables(codec, default_value[index], value[index]);
  }
  return has_separator;
}

// Rewrites `messages` so that the template omits no part of them, and returns their prompt.
Result<std::vector<TokenId>> EncodeWholeChat(const text::TextCodec& codec, const ToolOffer& offer,
                                             const std::string& instructions,
                                             text::ChatOptions options, bool checks_separators,
                                             std::vector<text::ChatMessage>& messages) {
  const text::ChatFormat& format = codec.GetChatFormat();
  if (format.GetToolCallFormat() == text::ToolCallFormat::kNone) {
    try {
      WriteToolsAsText(offer.tools, format.HasSystemRole(), messages);
    } catch (const text::jinja::TemplateError& error) {
      return text::MakeTemplateError(Status(StatusCode::kInvalidArgument, error.what()));
    }
  } else {
    options.tools = offer.tools;
  }
  if (!instructions.empty()) AppendInstructions(instructions, format.HasSystemRole(), messages);
  CODEDLM_RETURN_IF_ERROR(MoveOmittedParts(format, options, messages));
  return codec.EncodeChat(messages, options, checks_separators);
}

}  // namespace

Result<ChatPrompt> ReadChat(ParameterReader& reader, const text::TextCodec& codec,
                            const ToolOffer& offer, const std::string& instructions,
                            const RequestParserOptions& parser_options,
                            answer::ResponseOptions& response) {
  const text::ChatFormat& format = codec.GetChatFormat();
  const text::ToolCallFormat call_format = format.GetToolCallFormat();
  text::ChatOptions options{.time = parser_options.time};
  CODEDLM_ASSIGN_OR_RETURN(options.ending, ReadEnding(reader));
  CODEDLM_ASSIGN_OR_RETURN(options.variables, ReadTemplateVariables(reader));
  CODEDLM_ASSIGN_OR_RETURN(auto messages, ReadMessages(reader, options.ending, format));
  CODEDLM_ASSIGN_OR_RETURN(
      messages, OrderToolResults(std::move(messages), call_format == text::ToolCallFormat::kLlama));
  if (call_format == text::ToolCallFormat::kMistral ||
      call_format == text::ToolCallFormat::kMinistral)
    ConvertToMistralIds(messages);
  // A client cannot know the model's tags, and continues any reasoning after <think>.
  if (std::string& content = messages.back().content;
      options.ending == Ending::kContinuation && content.starts_with(text::kReasoningStartTag) &&
      content.find(text::kReasoningEndTag) == std::string::npos) {
    content.replace(0, text::kReasoningStartTag.size(), codec.GetReasoningTags().start);
  }

  // The operator may write separators of turns, so the chat is checked with those masked.
  text::ChatMessage masked_message = messages.front();
  text::ChatOptions masked_options = options;
  bool has_operator_separator = MaskOperatorPrefix(codec, parser_options, masked_message);
  has_operator_separator |= MaskOperatorVariables(codec, reader.GetDefault("chat_template_kwargs"),
                                                  masked_options.variables);
  if (has_operator_separator) {
    std::vector<text::ChatMessage> masked_messages = messages;
    masked_messages.front() = std::move(masked_message);
    CODEDLM_RETURN_IF_ERROR(
        EncodeWholeChat(codec, offer, instructions, masked_options, true, masked_messages)
            .GetStatus());
  }
  CODEDLM_ASSIGN_OR_RETURN(
      std::vector<TokenId> prompt,
      EncodeWholeChat(codec, offer, instructions, options, !has_operator_separator, messages));

  response.continues_message = options.ending == Ending::kContinuation;
  // A model may have tokens for reasoning that its template does not mention. It cannot write them
  // after a prefilled opening.
  const bool has_opening = offer.is_call_required || !instructions.empty();
  if (format.HasReasoning() || (codec.GetReasoningTokens() && !has_opening)) {
    response.reasoning_start =
        LocateReasoning(codec, prompt, messages.back(), response.continues_message);
  }
  return ChatPrompt{std::move(prompt), options.ending != Ending::kClosedTurn};
}

}  // namespace codedlm::request
