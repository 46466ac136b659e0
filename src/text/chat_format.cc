#include "text/chat_format.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "base/bytes.h"
#include "base/parameter_error.h"
#include "text/jinja/serialization.h"
#include "text/text_search.h"

namespace codedlm::text {
namespace {

using jinja::Value;

// Appended to the content that is to be continued, to find its end in the template's output. The
// final space shows whether the template trims content.
constexpr std::string_view kContinuationMark = "CODEDLM_CONTENT_END ";

Value MakeContent(std::string text) {
  return Value::MakeString(MarkedText::FromContent(std::move(text)));
}

// `json` nests at most kMaxJsonDepth levels, which a Value can hold.
Value ConvertToValue(const OrderedJson& json) {
  if (json.is_string()) return MakeContent(json.get<std::string>());
  if (json.is_boolean()) return Value::MakeBoolean(json.get<bool>());
  if (json.is_number_float()) return Value::MakeFloat(json.get<double>());
  if (json.is_number_unsigned() && json.get<uint64_t>() > INT64_MAX)
    return Value::MakeLongInteger(json.dump());
  if (json.is_binary()) return Value::MakeLongInteger(std::string(ViewText(json.get_binary())));
  if (json.is_number()) return Value::MakeInteger(json.get<int64_t>());
  if (json.is_null()) return Value::MakeNone();
  if (json.is_array()) {
    jinja::List elements;
    for (const OrderedJson& element : json) elements.push_back(ConvertToValue(element));
    return Value::MakeList(std::move(elements));
  }
  jinja::Mapping members;
  for (const auto& [name, member] : json.items()) members[name] = ConvertToValue(member);
  return Value::MakeMapping(std::move(members));
}

Value ConvertJsonText(std::string_view text) { return ConvertToValue(*ParseOrderedJson(text)); }

Value ConvertToValue(const ChatMessage& message, std::string_view content_suffix) {
  jinja::Mapping members = {
      {"role", Value::MakeMarkup(message.role)},
      {"content", MakeContent(message.content + std::string(content_suffix))}};
  if (!message.name.empty()) members["name"] = MakeContent(message.name);
  for (const char* key : {"reasoning_content", "reasoning"}) {
    if (!message.reasoning.empty()) members[key] = MakeContent(message.reasoning);
  }
  if (message.role == "tool") members["tool_call_id"] = MakeContent(message.tool_call_id);
  jinja::List calls;
  for (const ToolCall& call : message.tool_calls) {
    const Value function = Value::MakeMapping(
        {{"name", MakeContent(call.name)}, {"arguments", ConvertJsonText(call.arguments)}});
    calls.push_back(Value::MakeMapping(
        {{"id", MakeContent(call.id)}, {"type", MakeContent("function")}, {"function", function}}));
  }
  if (!calls.empty()) members["tool_calls"] = Value::MakeList(std::move(calls));
  return Value::MakeMapping(std::move(members));
}

Result<MarkedText> CutAtContinuationMark(const MarkedText& prompt) {
  const std::string_view text = prompt.GetText();
  const size_t offset = text.rfind(kContinuationMark.substr(0, kContinuationMark.size() - 1));
  if (offset == std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument, "its output omits the message to be continued");
  }
  const bool is_trimmed = !text.substr(offset).starts_with(kContinuationMark);
  // The client appends the answer to its own text, so the model must see that text's last spaces.
  const bool ends_with_content = offset > 0 && !prompt.IsMarkup(offset - 1, 1);
  return prompt.GetSubstring(0, offset).StripCharacters(false, is_trimmed && !ends_with_content);
}

// Returns `reply` as content, except for the tags that start and end its reasoning.
MarkedText MarkReasoningTags(std::string_view reply, const ReasoningTags& tags) {
  MarkedText text;
  for (const std::string_view tag : {tags.start, tags.end}) {
    const size_t offset = reply.find(tag);
    if (offset == std::string_view::npos) break;
    text.AppendText(MarkedText::FromContent(std::string(reply.substr(0, offset))));
    text.AppendText(MarkedText::FromMarkup(std::string(tag)));
    reply.remove_prefix(offset + tag.size());
  }
  text.AppendText(MarkedText::FromContent(std::string(reply)));
  return text;
}

}  // namespace

std::time_t ReadTemplateTime() {
  constexpr std::time_t kStartOf2026 = 1'767'225'600;
  const std::time_t time = std::time(nullptr);
  return time < kStartOf2026 ? jinja::kUnknownTime : time;
}

std::string FormatSpacedJson(std::string_view text) {
  return jinja::SerializeAsJson(ConvertJsonText(text)).GetText();
}

std::string FormatSpacedValue(const OrderedJson& value) {
  return jinja::SerializeAsJson(ConvertToValue(value)).GetText();
}

Status MakeTemplateError(const Status& status) {
  return MakeParameterError("messages",
                            "does not fit the model's chat template: " + status.GetMessage());
}

Result<ChatFormat> ChatFormat::Create(std::string_view chat_template,
                                      const std::map<std::string, std::string>& special_tokens,
                                      std::string_view tool_template, bool has_token_rules) {
  CODEDLM_ASSIGN_OR_RETURN(jinja::Template parsed_template, jinja::Template::Parse(chat_template));
  jinja::Mapping variables = {{"documents", Value::MakeNone()}};
  for (const auto& [name, text] : special_tokens) variables[name] = Value::MakeMarkup(text);
  ChatFormat format(std::move(parsed_template), std::move(variables));

  const std::array<ChatMessage, 3> conversation = {
      {{"user", "first question"}, {"assistant", "first answer"}, {"user", "second question"}}};
  CODEDLM_ASSIGN_OR_RETURN(const MarkedText prompt, format.RenderMessages(conversation));
  if (prompt.GetText().find(conversation.back().content) == std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument, "its output omits the user's message");
  }
  format.markup_ = fmt::format("{}{}{}", chat_template, tool_template, prompt.GetText());
  for (const auto& [name, text] : special_tokens) format.markup_ += text;
  format.has_system_role_ =
      format.RenderSample({{"system", "system text"}, {"user", "question"}}).find("system text") !=
      std::string::npos;
  // An unsupported tool template leaves the model without a tool format, but with chats.
  Result<jinja::Template> parsed_tool_template = jinja::Template::Parse(tool_template);
  if (!tool_template.empty() && parsed_tool_template.IsOk())
    format.tool_template_ = *std::move(parsed_tool_template);
  format.DetectToolCallFormat(has_token_rules);
  if (has_token_rules && !format.HasReasoning() &&
      format.markup_.find(kMistralReasoningTags.end) != std::string::npos) {
    format.reasoning_tags_ = kMistralReasoningTags;
  }
  const std::array<ChatMessage, 2> turn = {
      {{"user", "question"},
       {.role = "assistant", .content = "answer", .reasoning = "sample_text"}}};
  const Result<MarkedText> sample =
      format.RenderMessages(turn, {.ending = ChatOptions::Ending::kClosedTurn});
  format.writes_last_reasoning_ =
      sample.IsOk() && sample->GetText().find(turn.back().reasoning) != std::string::npos;
  return format;
}

std::string ChatFormat::RenderSample(const std::vector<ChatMessage>& messages,
                                     const ChatOptions& options) {
  const Result<MarkedText> sample = RenderMessages(messages, options);
  if (!sample.IsOk()) return {};
  markup_ += sample->GetText();
  return sample->GetText();
}

// A model writes new calls as its template writes earlier ones.
void ChatFormat::DetectToolCallFormat(bool has_token_rules) {
  const OrderedJson tools = OrderedJson::parse(R"([{"type": "function", "function": {
    "name": "f", "description": "tool_description", "parameters": {"type": "object",
    "properties": {"x": {"type": "integer", "description": "x"}}, "required": ["x"]}}}])");
  std::string sample = RenderSample(
      {{"user", "question"},
       {"assistant", "", {{"123456789", "f", R"({"x": 7})"}}},
       {.role = "tool", .content = "tool_result", .name = "f", .tool_call_id = "123456789"}},
      {.tools = tools});
  std::erase_if(sample, [](char byte) { return byte == ' ' || byte == '\n'; });
  const auto has_text = [&](const char* text) { return sample.find(text) != std::string::npos; };
  if (!has_text("tool_description") || !has_text("tool_result")) return;
  if (has_text(R"(<tool_call>{"name":"f","arguments":{"x":7}})")) {
    tool_call_format_ = ToolCallFormat::kTagged;
  } else if (has_text(R"([TOOL_CALLS][{"name":"f","arguments":{"x":7})")) {
    tool_call_format_ = ToolCallFormat::kMistral;
  } else if (has_text(R"({"name":"f","parameters":{"x":7}})")) {
    tool_call_format_ = ToolCallFormat::kLlama;
  } else if (has_token_rules && (has_text(R"([TOOL_CALLS]f[ARGS]{"x":7})") ||
                                 has_text(R"([TOOL_CALLS]f[CALL_ID]123456789[ARGS]{"x":7})"))) {
    tool_call_format_ = ToolCallFormat::kMinistral;
  }
}

std::vector<std::string> ChatFormat::ListTurnSeparators() const {
  std::vector<ChatMessage> messages = {{"system", "system text"},
                                       {"user", "first question"},
                                       {"assistant", "first answer"},
                                       {"user", "second question"}};
  if (!has_system_role_) messages.erase(messages.begin());
  const Result<MarkedText> sample = RenderMessages(messages);
  if (!sample.IsOk()) return {};
  const std::string& text = sample->GetText();
  std::vector<std::string> separators;
  for (size_t index = 1; index < messages.size(); ++index) {
    const std::string& previous_content = messages[index - 1].content;
    const size_t previous_offset = text.find(previous_content);
    const size_t end = text.find(messages[index].content, previous_offset);
    if (end == std::string::npos) continue;
    const size_t start = previous_offset + previous_content.size();
    separators.push_back(text.substr(start, end - start));
  }
  return separators;
}

bool ChatFormat::IsTurnMarker(std::string_view name) const {
  // These delimit parts of the assistant's own text, which clients send back as content.
  constexpr std::array<std::string_view, 4> kContentTags = {kReasoningStartTag, kReasoningEndTag,
                                                            kToolCallStartTag, kToolCallEndTag};
  // Words, indentation and runs of punctuation are ordinary text.
  const auto is_punctuation = [](uint8_t byte) { return std::ispunct(byte) != 0; };
  const auto is_word_byte = [](uint8_t byte) { return byte >= 0x80 || std::isalpha(byte) != 0; };
  return std::ranges::any_of(name, is_punctuation) && std::ranges::any_of(name, is_word_byte) &&
         std::ranges::count(kContentTags, name) == 0 && markup_.find(name) != std::string::npos;
}

// Templates write a message as a finished turn: they close its reasoning, or leave it out.
std::optional<MarkedText> ChatFormat::RenderContinuedReasoning(
    std::span<const ChatMessage> messages, ChatOptions options) const {
  if (!HasReasoning() || messages.size() < 2 || !messages.back().name.empty()) return std::nullopt;
  const ChatMessage& message = messages.back();
  std::string reply = message.content;
  if (SkipWhitespace(message.reasoning, 0) < message.reasoning.size()) {
    if (writes_last_reasoning_) return std::nullopt;
    reply = fmt::format(
        "{}\n{}\n{}\n\n{}", reasoning_tags_.start,
        MarkedText::FromContent(message.reasoning).StripCharacters(true, true, "\n").GetText(),
        reasoning_tags_.end, message.content);
  }
  if (reply.find(reasoning_tags_.start) != SkipWhitespace(reply, 0)) return std::nullopt;
  options.ending = ChatOptions::Ending::kReplyStart;
  Result<MarkedText> prompt = RenderMessages(messages.first(messages.size() - 1), options);
  if (!prompt.IsOk()) return std::nullopt;
  // The start of a reply may switch the reasoning off, or may already open it.
  const std::string text = prompt->StripCharacters(false, true).GetText();
  if (text.ends_with(reasoning_tags_.end)) return std::nullopt;
  if (text.ends_with(reasoning_tags_.start))
    prompt = prompt->GetSubstring(0, text.size() - reasoning_tags_.start.size());
  prompt->AppendText(MarkReasoningTags(reply, reasoning_tags_));
  return *std::move(prompt);
}

Result<MarkedText> ChatFormat::RenderMessages(std::span<const ChatMessage> messages,
                                              const ChatOptions& options) const {
  const bool is_continued = options.ending == ChatOptions::Ending::kContinuation;
  if (is_continued) {
    if (auto prompt = RenderContinuedReasoning(messages, options)) return *std::move(prompt);
  }
  bool has_tools = !options.tools.is_null();
  jinja::List message_values;
  for (const ChatMessage& message : messages) {
    const bool is_marked = is_continued && &message == &messages.back();
    message_values.push_back(ConvertToValue(message, is_marked ? kContinuationMark : ""));
    has_tools |= !message.tool_calls.empty();
  }
  const bool uses_tool_template = has_tools && tool_template_;
  jinja::Mapping variables = variables_;
  for (const auto& [name, value] : options.variables.items())
    variables[name] = ConvertToValue(value);
  variables[jinja::kTimeFunctionName] = Value::MakeInteger(options.time);
  variables["messages"] = Value::MakeList(std::move(message_values));
  variables["tools"] = uses_tool_template && options.tools.is_null()
                           ? Value::MakeList({})
                           : ConvertToValue(options.tools);
  variables["add_generation_prompt"] =
      Value::MakeBoolean(options.ending == ChatOptions::Ending::kReplyStart);
  CODEDLM_ASSIGN_OR_RETURN(
      MarkedText prompt,
      (uses_tool_template ? *tool_template_ : template_).RenderText(std::move(variables)));
  return is_continued ? CutAtContinuationMark(prompt) : prompt;
}

}  // namespace codedlm::text
