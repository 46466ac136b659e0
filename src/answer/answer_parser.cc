#include "answer/answer_parser.h"

#include <algorithm>
#include <utility>

#include "answer/call_remnant.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

text::DecodingOptions MakeDecodingOptions(const StopOptions& stop, const ResponseOptions& response,
                                          bool is_new_text) {
  return {.stop_strings = stop.stop_strings,
          .spells_special_tokens = stop.spells_special_tokens,
          .reasoning_start = response.reasoning_start,
          .searches_leading_whitespace = stop.searches_leading_whitespace,
          .is_new_text = is_new_text,
          .visible_tags = ListToolCallTags(response.tool_call_format),
          .flushes_incomplete_characters = response.has_strict_decoding};
}

ResponseOptions MakeScannerOptions(const AnswerFormat& format) {
  ResponseOptions options{.reasoning_start = format.reasoning_start,
                          .holds_tool_calls = true,
                          .tool_call_format = format.tool_call_format};
  for (const AnswerFormat::Function& function : format.functions)
    options.function_names.push_back(function.name);
  return options;
}

}  // namespace

AnswerParser::AnswerParser(const text::TextCodec& codec, const StopOptions& stop,
                           ResponseOptions response, bool is_new_text)
    : response_(std::move(response)),
      stop_token_ids_(stop.stop_token_ids),
      decoder_(codec, MakeDecodingOptions(stop, response_, is_new_text)) {}

AnswerParser::AnswerParser(const text::TextCodec& codec, const StopOptions& stop,
                           const AnswerFormat& format)
    : AnswerParser(codec, stop, MakeScannerOptions(format), format.is_new_text) {
  format_ = format;
  has_format_ = true;
  text_ = format.opening;
  if (!format.content_schema.empty()) json_extractor_.emplace(format.is_wrapped);
  is_content_closed_ = format.is_call_required && !format.opening.empty();
}

AnswerParser::AnswerParser(const text::TextCodec& codec, const StopOptions& stop,
                           const ResponseOptions& response)
    : AnswerParser(codec, stop, response, response.is_chat && !response.continues_message) {
  if (NeedsFormerAnswerParser(stop, response)) former_parser_.emplace(codec, stop, response);
}

void AnswerParser::ParseToken(TokenId token, bool is_last, AnswerDelta& delta) {
  if (former_parser_) {
    former_parser_->ParseToken(token, is_last, delta);
    tool_call_count_ = former_parser_->GetToolCallCount();
    return;
  }
  decoder_.DecodeToken(token, is_last);
  ParseReasoning(token, is_last, delta);
  text_ += decoder_.GetContent().substr(text_.size() - format_.opening.size());
  for (TextPart& part : content_scanner_.ScanText(response_, text_, is_last)) {
    if (!TryAddToolCall(part)) AddText(part, delta);
  }
  if (json_extractor_) {
    const size_t released_size = json_extractor_->GetEnd() - json_extractor_->GetBegin();
    json_extractor_->ScanText(GetWholeText().substr(0, json_text_size_), is_last);
    ReleaseContent(json_extractor_->GetBegin() + released_size, json_extractor_->GetEnd(), delta);
  }
  if (response_.holds_tool_calls && !is_last) return;
  for (TextPart& part : std::exchange(held_calls_, {})) {
    if (part.call) delta.tool_calls.push_back(*std::move(part.call));
  }
}

void AnswerParser::AddText(const TextPart& part, AnswerDelta& delta) {
  is_content_closed_ = is_content_closed_ || FindCallRemnant(format_, text_, part.begin, part.end);
  if (is_content_closed_) {
    const std::string_view text = GetWholeText().substr(part.begin, part.end - part.begin);
    withheld_text_ += text.substr(withheld_text_.empty() ? text::SkipWhitespace(text, 0) : 0);
  } else if (json_extractor_) {
    json_text_size_ = part.end;
  } else {
    ReleaseContent(part.begin, part.end, delta);
  }
}

void AnswerParser::ReleaseContent(size_t begin, size_t end, AnswerDelta& delta) {
  if (end <= begin) return;
  delta.content += GetWholeText().substr(begin, end - begin);
  const size_t opening_size = format_.opening.size();
  decoder_.TakeContentTokens(begin - std::min(begin, opening_size),
                             end - std::min(end, opening_size), delta.content_token_indexes);
}

void AnswerParser::DiscardHeldCalls(AnswerDelta& delta) {
  tool_call_count_ -= held_calls_.size();
  // Calls in the reasoning are found only at the last token, so these are in the content.
  for (const TextPart& part : std::exchange(held_calls_, {})) {
    if (!has_format_) delta.content += GetWholeText().substr(part.begin, part.end - part.begin);
  }
}

// A call in the reasoning is a draft, unless the model ends its turn without closing the reasoning.
void AnswerParser::ParseReasoning(TokenId token, bool is_last, AnswerDelta& delta) {
  const std::string_view reasoning = decoder_.GetReasoning();
  const auto release_text = [&](size_t end) {
    delta.reasoning += reasoning.substr(0, end).substr(released_reasoning_size_);
    released_reasoning_size_ = end;
  };
  if (!decoder_.IsInReasoning() || (is_last && std::ranges::count(stop_token_ids_, token) == 0))
    return release_text(reasoning.size());
  for (TextPart& part : reasoning_scanner_.ScanText(response_, reasoning, is_last)) {
    if (part.call || !held_reasoning_parts_.empty()) {
      held_reasoning_parts_.push_back(std::move(part));
    } else {
      release_text(part.end);
    }
  }
  if (!is_last) return;
  for (TextPart& part : held_reasoning_parts_) {
    released_reasoning_size_ = part.begin;
    if (!TryAddToolCall(part)) release_text(part.end);
  }
}

bool AnswerParser::TryAddToolCall(TextPart& part) {
  if (!part.call || (response_.keeps_one_tool_call && tool_call_count_ > 0)) return false;
  held_calls_.push_back(std::move(part));
  ++tool_call_count_;
  is_content_closed_ |= format_.is_call_required || json_extractor_.has_value();
  return true;
}

}  // namespace codedlm::answer
