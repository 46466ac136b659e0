#include "sampling/answer_parser.h"

#include <algorithm>
#include <utility>

namespace codedlm::sampling {
namespace {

text::DecodingOptions MakeDecodingOptions(const InferenceParameters& parameters,
                                          const ResponseOptions& response) {
  text::DecodingOptions options{
      .stop_strings = parameters.stop_strings,
      .spells_special_tokens = parameters.spells_special_tokens,
      .reasoning_start = response.reasoning_start,
      .searches_leading_whitespace = parameters.searches_leading_whitespace,
      .is_new_text = response.is_chat && !response.continues_message,
      .visible_tags = {GetToolCallTag(response.tool_call_format)},
      .flushes_incomplete_characters = response.has_strict_decoding};
  if (response.tool_call_format == text::ToolCallFormat::kTagged)
    options.visible_tags.push_back(text::kToolCallEndTag);
  return options;
}

}  // namespace

AnswerParser::AnswerParser(const text::TextCodec& codec, const InferenceParameters& parameters,
                           const ResponseOptions& response)
    : response_(response),
      stop_token_ids_(parameters.stop_token_ids),
      decoder_(codec, MakeDecodingOptions(parameters, response)) {
  if (NeedsFormerAnswerParser(parameters, response))
    former_parser_.emplace(codec, parameters, response);
}

void AnswerParser::ParseToken(TokenId token, bool is_last, AnswerDelta& delta) {
  if (former_parser_) {
    former_parser_->ParseToken(token, is_last, delta);
    tool_call_count_ = former_parser_->GetToolCallCount();
    return;
  }
  decoder_.DecodeToken(token, is_last);
  ParseReasoning(token, is_last, delta);
  const std::string_view content = decoder_.GetContent();
  for (TextPart& part : content_scanner_.ScanText(response_, content, is_last)) {
    if (TryAddToolCall(part)) continue;
    delta.content += content.substr(part.begin, part.end - part.begin);
    decoder_.TakeContentTokens(part.begin, part.end, delta.content_token_indexes);
  }
  if (response_.holds_tool_calls && !is_last) return;
  for (TextPart& part : std::exchange(held_calls_, {})) {
    if (part.call) delta.tool_calls.push_back(*std::move(part.call));
  }
}

void AnswerParser::ReleaseCallsAsText(AnswerDelta& delta) {
  tool_call_count_ -= held_calls_.size();
  // Calls in the reasoning are found only at the last token, so these are in the content.
  for (const TextPart& part : std::exchange(held_calls_, {}))
    delta.content += decoder_.GetContent().substr(part.begin, part.end - part.begin);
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
  return true;
}

}  // namespace codedlm::sampling
