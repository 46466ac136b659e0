#include "text/answer_decoder.h"

#include <utility>

#include "text/text_search.h"

namespace codedlm::text {

AnswerDecoder::AnswerDecoder(const TextCodec& codec, DecodingOptions options)
    : codec_(codec), options_(std::move(options)) {
  if (options_.reasoning_start == ReasoningStart::kInAnswer) state_ = State::kStart;
  if (options_.reasoning_start != ReasoningStart::kInPrompt) return;
  state_ = State::kReasoning;
  if (const auto& tokens = codec_.GetReasoningTokens()) reasoning_end_token_ = tokens->end;
}

std::string_view AnswerDecoder::GetText(TextRange range) const {
  const std::string_view text = text_;
  return text.substr(range.begin, std::max(range.begin, range.end) - range.begin);
}

void AnswerDecoder::DecodeToken(TokenId token, bool is_last) {
  last_token_ = token;
  const size_t begin = text_.size();
  const size_t searched_size = stop_candidate_.size();
  const std::string_view bytes = codec_.GetTokenBytes(token);
  // The U+FFFD of a character that this token does not continue belongs to the earlier tokens.
  const bool starts_character = !bytes.empty() && !IsContinuationByte(bytes[0]);
  if (starts_character && options_.flushes_incomplete_characters)
    text_ += utf8_decoder_.FinishStream();
  const size_t token_begin = text_.size();
  text_ += utf8_decoder_.DecodeBytes(bytes);
  if (begin == 0 && text_.starts_with(' ') && options_.is_new_text && codec_.AddsLeadingSpace())
    reasoning_.begin = content_.begin = 1;
  if (codec_.GetSpecialTokens().contains(token)) AppendSpecialToken(codec_.GetTokenSpelling(token));
  // A token that ends inside a character is part of that character too.
  const bool is_partial = !bytes.empty() && !Utf8Decoder(utf8_decoder_).FinishStream().empty();
  token_ranges_.push_back({token_begin, text_.size() + (is_partial ? 1 : 0)});
  if (is_last && !has_stop_string_ && options_.flushes_incomplete_characters)
    text_ += utf8_decoder_.FinishStream();
  ScanText(is_last);
  if (state_ == State::kContent && !has_stop_string_) ReleaseContent(searched_size, is_last);
  if (is_last && !has_stop_string_) {
    text_ += utf8_decoder_.FinishStream();
    (IsInReasoning() ? reasoning_ : content_).end = text_.size();
  }
}

void AnswerDecoder::AppendSpecialToken(std::string_view name) {
  const ReasoningTags& tags = codec_.GetReasoningTags();
  const bool is_reasoning_tag = (state_ == State::kStart && name == tags.start) ||
                                (state_ == State::kReasoning && name == tags.end);
  if (is_reasoning_tag || options_.spells_special_tokens) text_ += utf8_decoder_.FinishStream();
  if (is_reasoning_tag) {
    text_ += name;
    return;
  }
  ScanText(/*is_boundary=*/true);
  if (options_.spells_special_tokens && state_ == State::kContent) {
    stop_candidate_ += name;
    stop_candidate_offsets_.resize(stop_candidate_.size(), text_.size());
  }
  if (std::ranges::count(options_.visible_tags, name) > 0) text_ += name;
  if (state_ == State::kContent) scan_offset_ = text_.size();
}

void AnswerDecoder::ScanText(bool is_boundary) {
  const std::string_view text = text_;
  if (state_ == State::kStart) {
    scan_offset_ = SkipWhitespace(text, scan_offset_);
    const std::string_view tag = codec_.GetReasoningTags().start;
    if (text.substr(scan_offset_).starts_with(tag)) {
      reasoning_.begin = scan_offset_ += tag.size();
      state_ = State::kReasoning;
      if (const auto& tokens = codec_.GetReasoningTokens(); tokens && last_token_ == tokens->start)
        reasoning_end_token_ = tokens->end;
    } else if (is_boundary || !tag.starts_with(text.substr(scan_offset_))) {
      state_ = State::kContent;
      if (options_.searches_leading_whitespace) scan_offset_ = 0;
    }
  }
  if (state_ == State::kReasoning) ScanReasoning(is_boundary);
  if (state_ == State::kAfterReasoning) {
    content_.begin = scan_offset_ = SkipWhitespace(text, scan_offset_);
    if (is_boundary || scan_offset_ < text.size()) state_ = State::kContent;
  }
  for (; state_ == State::kContent && scan_offset_ < text.size(); ++scan_offset_) {
    stop_candidate_ += text[scan_offset_];
    stop_candidate_offsets_.push_back(scan_offset_);
  }
}

size_t AnswerDecoder::FindReasoningEnd() const {
  if (reasoning_end_token_ && last_token_ != reasoning_end_token_) return text_.size();
  return FindTagStart(text_, scan_offset_, codec_.GetReasoningTags().end);
}

// Whitespace inside the tags, next to them, is not part of the reasoning.
void AnswerDecoder::ScanReasoning(bool is_boundary) {
  const std::string_view text = text_;
  if (options_.reasoning_start == ReasoningStart::kInAnswer)
    reasoning_.begin = SkipWhitespace(text, reasoning_.begin);
  const std::string_view tag = codec_.GetReasoningTags().end;
  size_t end = FindReasoningEnd();
  const bool has_tag = text.substr(end).starts_with(tag);
  if (is_boundary && !has_tag) end = text.size();
  reasoning_.end = FindTrimmedEnd(text.substr(0, end), scan_offset_, reasoning_.end);
  scan_offset_ = has_tag ? end + tag.size() : end;
  if (has_tag) state_ = State::kAfterReasoning;
}

// Each byte is compared with each stop string a bounded number of times, however long it is held.
void AnswerDecoder::ReleaseContent(size_t searched_size, bool is_last) {
  const std::string_view text = stop_candidate_;
  size_t size = text.size();
  for (const std::string& stop : options_.stop_strings)
    size = std::min(size, text.find(stop, searched_size - std::min(searched_size, stop.size())));
  has_stop_string_ = size < text.size();
  for (size_t offset = 0; !is_last && !has_stop_string_ && offset < size; ++offset) {
    const auto is_started = [&](const std::string& stop) {
      return stop.starts_with(text.substr(offset));
    };
    if (std::ranges::any_of(options_.stop_strings, is_started)) size = offset;
  }
  content_.end = size < text.size() ? stop_candidate_offsets_[size] : text_.size();
  stop_candidate_.erase(0, size);
  stop_candidate_offsets_.erase(stop_candidate_offsets_.begin(),
                                stop_candidate_offsets_.begin() + static_cast<ptrdiff_t>(size));
}

void AnswerDecoder::TakeContentTokens(size_t begin, size_t end,
                                      std::vector<size_t>& token_indexes) {
  for (; taken_token_count_ < token_ranges_.size(); ++taken_token_count_) {
    const TextRange range = token_ranges_[taken_token_count_];
    if (range.begin >= content_.begin + end) return;
    if (range.end > std::max(range.begin, content_.begin + begin))
      token_indexes.push_back(taken_token_count_);
  }
}

}  // namespace codedlm::text
