#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/utf8.h"
#include "text/reasoning_start.h"
#include "text/text_codec.h"

namespace codedlm::text {

struct DecodingOptions {
  // Searched in the content only, and not in the whitespace that precedes or follows reasoning.
  std::vector<std::string> stop_strings;
  // Whether stop strings also match the names of special tokens.
  bool spells_special_tokens = false;
  ReasoningStart reasoning_start = ReasoningStart::kNone;
  // Whether stop strings are searched in the whitespace at the start of an answer that could have
  // had reasoning. Up to version 0.3.0 they were not, and an answer stored then must not be cut.
  bool searches_leading_whitespace = true;
  // A chat reply is a new text rather than a continuation, so it loses the space that the tokenizer
  // puts before a first word.
  bool is_new_text = false;
  // The special tokens that add their names to the text. The others add nothing.
  std::vector<std::string_view> visible_tags;
  // Whether an incomplete character becomes U+FFFD before the next token's text begins, and before
  // the last search for stop strings. Up to version 0.3.0, it did so after them.
  bool flushes_incomplete_characters = true;
};

// Turns an answer's tokens into its reasoning and its content. Both are valid UTF-8, only ever
// grow, and depend only on the options and the tokens so far, so a resumed stream repeats them.
class AnswerDecoder {
 public:
  // `codec` must outlive this object.
  AnswerDecoder(const TextCodec& codec, DecodingOptions options);

  // An incomplete character and a possible start of a tag or of a stop string are held back. The
  // last token releases everything before the first stop string.
  void DecodeToken(TokenId token, bool is_last);

  // Both are valid until the next DecodeToken.
  std::string_view GetReasoning() const { return GetText(reasoning_); }
  std::string_view GetContent() const { return GetText(content_); }
  bool IsInReasoning() const { return state_ == State::kReasoning; }
  bool HasStopString() const { return has_stop_string_; }

  // Appends the index of each token that has a byte from `begin` to `end` in GetContent, except
  // those that an earlier call has passed.
  void TakeContentTokens(size_t begin, size_t end, std::vector<size_t>& token_indexes);

 private:
  enum class State { kStart, kReasoning, kAfterReasoning, kContent };
  struct TextRange {
    size_t begin = 0;
    size_t end = 0;
  };

  std::string_view GetText(TextRange range) const;
  void AppendSpecialToken(std::string_view name);
  // Processes text_ from scan_offset_ on. No tag continues past a boundary.
  void ScanText(bool is_boundary);
  void ScanReasoning(bool is_boundary);
  // Returns the offset of the reasoning's end tag, or of the end of text_ that may become it.
  size_t FindReasoningEnd() const;
  // The first `searched_size` bytes of stop_candidate_ contain no stop string.
  void ReleaseContent(size_t searched_size, bool is_last);

  const TextCodec& codec_;
  DecodingOptions options_;
  State state_ = State::kContent;
  std::optional<TokenId> last_token_;
  // Set if a token or the prompt has opened the reasoning. Text that spells its tag is a quotation.
  std::optional<TokenId> reasoning_end_token_;
  Utf8Decoder utf8_decoder_;
  std::string text_;  // Of all tokens. Each offset and range below refers to it.
  size_t scan_offset_ = 0;
  TextRange reasoning_;
  TextRange content_;
  std::vector<TextRange> token_ranges_;
  size_t taken_token_count_ = 0;
  std::string stop_candidate_;                  // The bytes that are, or may become, a stop string.
  std::vector<size_t> stop_candidate_offsets_;  // One for each of those bytes.
  bool has_stop_string_ = false;
};

}  // namespace codedlm::text
