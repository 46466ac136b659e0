#pragma once

#include "answer/answer_parser.h"
#include "coordinator/control/state/records.h"

namespace codedlm::api {

// Turns the tokens of one request, in order, into OpenAI's "choice" objects. Every call takes the
// latest record of that request. Its output depends on the record alone, so every replica produces
// the same bytes. A choice's "logprobs" is null, or else has the pair [index, text offset] for each
// listed token, which AnswerSerializer expands.
class ChoiceFormatter {
 public:
  // `codec` must outlive this object.
  ChoiceFormatter(const text::TextCodec& codec, const coordinator::RequestRecord& record);

  // Of the tokens that have been formatted or skipped.
  size_t GetTokenCount() const { return token_count_; }
  // Advances to `end_index`, and returns what those tokens release.
  answer::AnswerDelta SkipTokens(const coordinator::RequestRecord& record, size_t end_index);
  // Returns a chunk's choice for the tokens up to `end_index`.
  Json FormatDelta(const coordinator::RequestRecord& record, size_t end_index) {
    return FormatChoice(record, end_index, /*is_streamed=*/true);
  }
  // Returns the choice of a whole answer.
  Json FormatMessage(const coordinator::RequestRecord& record) {
    return FormatChoice(record, record.answer.size(), /*is_streamed=*/false);
  }
  // Null until the last token of a complete answer has been formatted or skipped.
  Json FormatFinishReason(const coordinator::RequestRecord& record) const;
  // Of a request with an answer_format: its opening, and all tokens after the reasoning.
  std::string_view GetWholeText() const { return parser_.GetWholeText(); }
  // Returns the members "reasoning_content" and "tool_calls", each only if `delta` has any.
  // `delta` is the latest one.
  Json FormatChatMembers(const coordinator::RequestRecord& record, const answer::AnswerDelta& delta,
                         bool is_streamed) const;

 private:
  Json FormatChoice(const coordinator::RequestRecord& record, size_t end_index, bool is_streamed);
  void ParseNextToken(const coordinator::RequestRecord& record, answer::AnswerDelta& delta);

  const text::TextCodec& codec_;
  answer::ResponseOptions response_;
  answer::AnswerParser parser_;
  size_t token_count_ = 0;
  size_t character_count_ = 0;  // Of the tokens' texts, for "text_offset".
};

}  // namespace codedlm::api
