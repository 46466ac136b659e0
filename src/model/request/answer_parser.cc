#include "model/request/answer_parser.h"

#include <algorithm>
#include <utility>

namespace codedlm::model {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";
// A string argument may contain the end tag. Each attempt parses the whole call, hence the limit.
constexpr size_t kMaxRejectedEndTagCount = 8;

std::string_view SkipWhitespace(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of(kWhitespace), text.size()));
}

// Returns the offset of the longest end of `text` that is a start of `tag`.
size_t FindPartialTag(std::string_view text, std::string_view tag) {
  size_t offset = text.size() - std::min(text.size(), tag.size());
  while (!tag.starts_with(text.substr(offset))) ++offset;
  return offset;
}

// Without tags, only the exact shape tells a call from an answer that is JSON.
std::optional<ToolCall> ConvertToToolCall(const OrderedJson& value, bool is_tagged) {
  if (!value.is_object() || !value.value("name", OrderedJson()).is_string()) return std::nullopt;
  OrderedJson arguments = value.value("arguments", value.value("parameters", OrderedJson()));
  if (!is_tagged && (arguments.is_null() || value.size() != 2 + value.count("type")))
    return std::nullopt;
  if (arguments.is_null()) arguments = OrderedJson::object();
  if (arguments.is_string()) {
    Result<OrderedJson> parsed = ParseOrderedJson(arguments.get_ref<const std::string&>());
    if (parsed.IsOk()) arguments = *std::move(parsed);
  }
  if (!arguments.is_object()) return std::nullopt;
  return ToolCall{.name = value["name"].get<std::string>(), .arguments = std::move(arguments)};
}

}  // namespace

AnswerParser::AnswerParser(const TextCodec& codec, const InferenceParameters& parameters,
                           const ResponseOptions& response)
    : codec_(codec),
      response_(response),
      decoder_(codec, parameters.stop_strings, response.is_chat && !response.continues_message,
               parameters.spells_special_tokens),
      state_(response.is_in_reasoning ? State::kReasoning : State::kStart),
      has_content_(response.continues_message) {}

void AnswerParser::ParseToken(TokenId token, bool is_last, AnswerDelta& delta) {
  is_last_ = is_last;
  held_text_ += decoder_.DecodeToken(token, is_last);
  // A tag that is a special token has no text of its own.
  if (codec_.GetTokenBytes(token).empty()) {
    const std::string_view name = codec_.GetTokenSpelling(token);
    const bool is_expected =
        (state_ == State::kStart && response_.may_start_reasoning && name == kReasoningStartTag) ||
        (state_ == State::kReasoning && name == kReasoningEndTag) ||
        (state_ == State::kToolCall ? name == kToolCallEndTag : name == GetToolCallTag());
    if (is_expected) held_text_ += name;
  }
  for (bool has_changed = true; has_changed;) {
    SkipWhitespaceIfPending();
    switch (state_) {
      case State::kStart:
        has_changed = ParseStart();
        break;
      case State::kReasoning:
        has_changed = ParseReasoning(delta);
        break;
      case State::kContent:
        has_changed = ParseContent(delta);
        break;
      case State::kToolCall:
        has_changed = ParseToolCall(delta);
        break;
    }
  }
}

void AnswerParser::SkipWhitespaceIfPending() {
  if (!skips_whitespace_) return;
  held_text_.erase(0, held_text_.find_first_not_of(kWhitespace));
  skips_whitespace_ = held_text_.empty();
}

std::string_view AnswerParser::GetToolCallTag() const {
  if (response_.tool_call_format == ToolCallFormat::kTagged) return kToolCallStartTag;
  return response_.tool_call_format == ToolCallFormat::kMistral ? kMistralToolCallTag : "";
}

bool AnswerParser::ParseStart() {
  const std::string_view text = SkipWhitespace(held_text_);
  if (response_.may_start_reasoning && text.starts_with(kReasoningStartTag)) {
    held_text_ = std::string(text.substr(kReasoningStartTag.size()));
    skips_whitespace_ = true;
    state_ = State::kReasoning;
    return true;
  }
  if (response_.may_start_reasoning && !is_last_ && kReasoningStartTag.starts_with(text))
    return false;
  state_ = State::kContent;
  return true;
}

bool AnswerParser::ReleaseUntilTag(std::string_view tag, std::string& output) {
  const size_t tag_offset = held_text_.find(tag);
  const bool has_tag = tag_offset != std::string::npos;
  size_t size = held_text_.size();
  if (has_tag || !is_last_) {
    const std::string_view text = held_text_;
    size = text.substr(0, has_tag ? tag_offset : FindPartialTag(text, tag))
               .find_last_not_of(kWhitespace) +
           1;
  }
  output.append(held_text_, 0, size);
  held_text_.erase(0, size);
  return has_tag;
}

bool AnswerParser::ParseReasoning(AnswerDelta& delta) {
  if (!ReleaseUntilTag(kReasoningEndTag, delta.reasoning)) return false;
  held_text_ = std::string(SkipWhitespace(held_text_).substr(kReasoningEndTag.size()));
  skips_whitespace_ = true;
  state_ = State::kContent;
  return true;
}

bool AnswerParser::ParseContent(AnswerDelta& delta) {
  bool starts_call = false;
  if (!GetToolCallTag().empty()) {
    starts_call = ReleaseUntilTag(GetToolCallTag(), delta.content);
  } else {
    if (response_.tool_call_format == ToolCallFormat::kLlama && !has_content_) {
      const std::string_view text = SkipWhitespace(held_text_);
      if (text.empty() && !is_last_) return false;
      starts_call = text.starts_with('{');
      has_content_ = true;
    }
    if (!starts_call) delta.content += std::exchange(held_text_, {});
  }
  if (!starts_call) return false;
  end_tag_search_offset_ = 0;
  rejected_end_tag_count_ = 0;
  state_ = State::kToolCall;
  return true;
}

bool AnswerParser::ParseToolCall(AnswerDelta& delta) {
  const std::string_view text = SkipWhitespace(held_text_).substr(GetToolCallTag().size());
  while (response_.tool_call_format == ToolCallFormat::kTagged &&
         rejected_end_tag_count_ < kMaxRejectedEndTagCount) {
    const size_t end = text.find(kToolCallEndTag, end_tag_search_offset_);
    if (end == std::string::npos) break;
    end_tag_search_offset_ = end + kToolCallEndTag.size();
    if (TryAddToolCalls(text.substr(0, end), delta)) {
      held_text_ = std::string(text.substr(end_tag_search_offset_));
      skips_whitespace_ = true;
      state_ = State::kContent;
      return true;
    }
    ++rejected_end_tag_count_;
  }
  if (is_last_ && !TryAddToolCalls(text, delta)) delta.content += held_text_;
  return false;
}

bool AnswerParser::TryAddToolCalls(std::string_view text, AnswerDelta& delta) {
  const Result<OrderedJson> value = ParseOrderedJson(text);
  if (!value.IsOk()) return false;
  std::vector<ToolCall> calls;
  for (const OrderedJson& element : value->is_array() ? *value : OrderedJson::array({*value})) {
    std::optional<ToolCall> call = ConvertToToolCall(element, !GetToolCallTag().empty());
    if (!call) return false;
    calls.push_back(*std::move(call));
  }
  for (ToolCall& call : calls) {
    if (response_.keeps_one_tool_call && tool_call_count_ > 0) break;
    delta.tool_calls.push_back(std::move(call));
    ++tool_call_count_;
  }
  return true;
}

}  // namespace codedlm::model
