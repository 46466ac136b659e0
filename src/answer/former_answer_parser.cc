#include "answer/former_answer_parser.h"

#include <optional>
#include <utility>

#include "answer/answer_parser.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

// A string argument may contain the end tag. Each attempt parses the whole call, hence the limit.
constexpr size_t kMaxRejectedEndTagCount = 8;

// Version 0.2.0 ignored the text from a NUL byte on.
Result<OrderedJson> ParseJsonUntilNul(std::string_view text) {
  return ParseOrderedJson(text.substr(0, text.find('\0')));
}

// Without tags, only the exact shape tells a call from an answer that is JSON.
std::optional<text::ToolCall> ConvertToFormerCall(const OrderedJson& value, bool is_tagged) {
  if (!value.is_object() || !value.value("name", OrderedJson()).is_string()) return std::nullopt;
  OrderedJson arguments = value.value("arguments", value.value("parameters", OrderedJson()));
  if (!is_tagged && (arguments.is_null() || value.size() != 2 + value.count("type")))
    return std::nullopt;
  if (arguments.is_null()) arguments = OrderedJson::object();
  if (arguments.is_string()) {
    Result<OrderedJson> parsed = ParseJsonUntilNul(arguments.get_ref<const std::string&>());
    if (parsed.IsOk()) arguments = *std::move(parsed);
  }
  if (!arguments.is_object()) return std::nullopt;
  return text::ToolCall{.name = value["name"].get<std::string>(),
                        .arguments = text::FormatSpacedValue(arguments)};
}

}  // namespace

bool NeedsFormerAnswerParser(const StopOptions& stop, const ResponseOptions& response) {
  return (response.tool_call_format != text::ToolCallFormat::kNone &&
          response.function_names.empty()) ||
         (!stop.stop_strings.empty() && response.reasoning_start != text::ReasoningStart::kNone &&
          stop.reasoning_start == text::ReasoningStart::kNone);
}

FormerAnswerParser::FormerAnswerParser(const text::TextCodec& codec, const StopOptions& stop,
                                       const ResponseOptions& response)
    : codec_(codec),
      response_(response),
      call_tag_(GetToolCallTag(response.tool_call_format)),
      decoder_(codec, {.stop_strings = stop.stop_strings,
                       .spells_special_tokens = stop.spells_special_tokens,
                       .is_new_text = response.is_chat && !response.continues_message,
                       .flushes_incomplete_characters = response.has_strict_decoding}),
      state_(response.reasoning_start == text::ReasoningStart::kInPrompt ? State::kReasoning
                                                                         : State::kStart),
      has_content_(response.continues_message) {}

void FormerAnswerParser::ParseToken(TokenId token, bool is_last, AnswerDelta& delta) {
  is_last_ = is_last;
  delta.content_token_indexes.push_back(token_count_++);
  const size_t held_size = held_text_.size();
  const size_t decoded_size = decoder_.GetContent().size();
  decoder_.DecodeToken(token, is_last);
  held_text_ += decoder_.GetContent().substr(decoded_size);
  // A tag that is a special token has no text of its own.
  if (codec_.GetTokenBytes(token).empty()) {
    const std::string_view name = codec_.GetTokenSpelling(token);
    const bool is_expected =
        (state_ == State::kStart && response_.reasoning_start == text::ReasoningStart::kInAnswer &&
         name == text::kReasoningStartTag) ||
        (state_ == State::kReasoning && name == text::kReasoningEndTag) ||
        name == (state_ == State::kToolCall ? text::kToolCallEndTag : call_tag_);
    if (is_expected) held_text_ += name;
  }
  // Further whitespace after held whitespace releases nothing, so a long run is read only once.
  if (!is_last && held_size > 0 &&
      text::SkipWhitespace(held_text_, held_size - 1) == held_text_.size())
    return;
  while (ParseHeldText(delta)) {
  }
}

bool FormerAnswerParser::ParseHeldText(AnswerDelta& delta) {
  if (skips_whitespace_) {
    held_text_.erase(0, text::SkipWhitespace(held_text_, 0));
    skips_whitespace_ = held_text_.empty();
  }
  if (state_ == State::kStart) return ParseStart();
  if (state_ == State::kReasoning) return ParseReasoning(delta);
  return state_ == State::kContent ? ParseContent(delta) : ParseToolCall(delta);
}

void FormerAnswerParser::SkipTag(size_t tag_end, State state) {
  held_text_.erase(0, tag_end);
  skips_whitespace_ = true;
  state_ = state;
}

bool FormerAnswerParser::ParseStart() {
  if (response_.reasoning_start == text::ReasoningStart::kInAnswer) {
    const size_t offset = text::SkipWhitespace(held_text_, 0);
    const std::string_view text = std::string_view{held_text_}.substr(offset);
    if (text.starts_with(text::kReasoningStartTag)) {
      SkipTag(offset + text::kReasoningStartTag.size(), State::kReasoning);
      return true;
    }
    if (!is_last_ && text::kReasoningStartTag.starts_with(text)) return false;
  }
  state_ = State::kContent;
  return true;
}

bool FormerAnswerParser::ReleaseUntilTag(std::string_view tag, std::string& output) {
  const std::string_view text = held_text_;
  const size_t offset = text::FindTagStart(text, 0, tag);
  const bool has_tag = text.substr(offset).starts_with(tag);
  const size_t size =
      has_tag || !is_last_ ? text::FindTrimmedEnd(text.substr(0, offset), 0, 0) : text.size();
  output += text.substr(0, size);
  held_text_.erase(0, size);
  return has_tag;
}

bool FormerAnswerParser::ParseReasoning(AnswerDelta& delta) {
  if (!ReleaseUntilTag(text::kReasoningEndTag, delta.reasoning)) return false;
  SkipTag(text::SkipWhitespace(held_text_, 0) + text::kReasoningEndTag.size(), State::kContent);
  return true;
}

bool FormerAnswerParser::ParseContent(AnswerDelta& delta) {
  if (call_tag_.empty()) {
    bool starts_call = false;
    if (response_.tool_call_format == text::ToolCallFormat::kLlama && !has_content_) {
      const size_t offset = text::SkipWhitespace(held_text_, 0);
      if (offset == held_text_.size() && !is_last_) return false;
      starts_call = held_text_[offset] == '{';
      has_content_ = true;
    }
    if (!starts_call) {
      delta.content += std::exchange(held_text_, {});
      return false;
    }
  } else if (!ReleaseUntilTag(call_tag_, delta.content)) {
    return false;
  }
  json_begin_ = end_tag_search_offset_ = text::SkipWhitespace(held_text_, 0) + call_tag_.size();
  rejected_end_tag_count_ = 0;
  state_ = State::kToolCall;
  return true;
}

bool FormerAnswerParser::ParseToolCall(AnswerDelta& delta) {
  const std::string_view text = held_text_;
  while (response_.tool_call_format == text::ToolCallFormat::kTagged &&
         rejected_end_tag_count_ < kMaxRejectedEndTagCount) {
    const size_t end = text::FindTagStart(text, end_tag_search_offset_, text::kToolCallEndTag);
    end_tag_search_offset_ = end;
    if (!text.substr(end).starts_with(text::kToolCallEndTag)) break;
    end_tag_search_offset_ += text::kToolCallEndTag.size();
    if (TryAddToolCalls(text.substr(0, end).substr(json_begin_), delta)) {
      SkipTag(end_tag_search_offset_, State::kContent);
      return true;
    }
    ++rejected_end_tag_count_;
  }
  if (is_last_ && !TryAddToolCalls(text.substr(json_begin_), delta)) delta.content += text;
  return false;
}

bool FormerAnswerParser::TryAddToolCalls(std::string_view text, AnswerDelta& delta) {
  const Result<OrderedJson> value = ParseJsonUntilNul(text);
  if (!value.IsOk()) return false;
  std::vector<text::ToolCall> calls;
  for (const OrderedJson& element : value->is_array() ? *value : OrderedJson::array({*value})) {
    std::optional<text::ToolCall> call = ConvertToFormerCall(element, !call_tag_.empty());
    if (!call) return false;
    calls.push_back(*std::move(call));
  }
  for (text::ToolCall& call : calls) {
    if (response_.keeps_one_tool_call && tool_call_count_ > 0) break;
    delta.tool_calls.push_back(std::move(call));
    ++tool_call_count_;
  }
  return true;
}

}  // namespace codedlm::answer
