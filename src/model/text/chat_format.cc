#include "model/text/chat_format.h"

#include <algorithm>
#include <array>
#include <cctype>

namespace codedlm {

using jinja::Value;

Result<ChatFormat> ChatFormat::Create(std::string_view chat_template,
                                      const std::map<std::string, std::string>& special_tokens) {
  CODEDLM_ASSIGN_OR_RETURN(jinja::Template parsed_template, jinja::Template::Parse(chat_template));
  // strftime_now stays undefined: the same request must give the same tokens on any day.
  jinja::Mapping variables = {{"add_generation_prompt", Value::MakeBoolean(true)},
                              {"tools", Value::MakeNone()},
                              {"documents", Value::MakeNone()}};
  for (const auto& [name, text] : special_tokens) variables[name] = Value::MakeMarkup(text);
  ChatFormat format(std::move(parsed_template), std::move(variables));

  const std::array<ChatMessage, 3> conversation = {
      {{"user", "first question"}, {"assistant", "first answer"}, {"user", "second question"}}};
  CODEDLM_ASSIGN_OR_RETURN(const MarkedText prompt, format.RenderMessages(conversation));
  if (prompt.GetText().find(conversation.back().content) == std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument, "its output omits the user's message");
  }
  format.markup_ = std::string(chat_template) + prompt.GetText();
  for (const char* role : {"system", "tool"}) {
    const std::array<ChatMessage, 2> messages = {{{role, "text"}, {"user", "text"}}};
    const Result<MarkedText> sample = format.RenderMessages(messages);
    if (sample.IsOk()) format.markup_ += sample->GetText();
  }
  for (const auto& [name, text] : special_tokens) format.markup_ += text;
  return format;
}

bool ChatFormat::IsTurnMarker(std::string_view name) const {
  // These delimit parts of the assistant's own text, which clients send back as content.
  constexpr std::array<std::string_view, 4> kContentTags = {"<think>", "</think>", "<tool_call>",
                                                            "</tool_call>"};
  // Words, indentation and runs of punctuation are ordinary text.
  const auto is_punctuation = [](uint8_t byte) { return std::ispunct(byte) != 0; };
  const auto is_word_byte = [](uint8_t byte) { return byte >= 0x80 || std::isalpha(byte) != 0; };
  return std::ranges::any_of(name, is_punctuation) && std::ranges::any_of(name, is_word_byte) &&
         std::ranges::count(kContentTags, name) == 0 && markup_.find(name) != std::string::npos;
}

Result<MarkedText> ChatFormat::RenderMessages(std::span<const ChatMessage> messages) const {
  jinja::List message_values;
  for (const ChatMessage& message : messages) {
    message_values.push_back(Value::MakeMapping(
        {{"role", Value::MakeMarkup(message.role)},
         {"content", Value::MakeString(MarkedText::FromContent(message.content))}}));
  }
  jinja::Mapping variables = variables_;
  variables["messages"] = Value::MakeList(std::move(message_values));
  return template_.RenderText(std::move(variables));
}

}  // namespace codedlm
