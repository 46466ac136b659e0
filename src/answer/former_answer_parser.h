#pragma once

#include <string>
#include <string_view>

#include "answer/response_options.h"
#include "answer/stop_options.h"
#include "text/answer_decoder.h"

namespace codedlm::answer {

struct AnswerDelta;

// Returns whether the options have a form that only version 0.2.0 stored: tools without
// `function_names`, or stop strings that also end the reasoning.
bool NeedsFormerAnswerParser(const StopOptions& stop, const ResponseOptions& response);

// Splits an answer by the rules of version 0.2.0. The store has only tokens, so these rules must
// not change: they keep the content, the calls and each stream event of that version's requests.
class FormerAnswerParser {
 public:
  // `codec` must outlive this object.
  FormerAnswerParser(const text::TextCodec& codec, const StopOptions& stop,
                     const ResponseOptions& response);

  // As AnswerParser::ParseToken, but `content_token_indexes` gets every token.
  void ParseToken(TokenId token, bool is_last, AnswerDelta& delta);
  size_t GetToolCallCount() const { return tool_call_count_; }

 private:
  enum class State { kStart, kReasoning, kContent, kToolCall };

  // Each consumes a part of held_text_, and returns whether state_ has changed.
  bool ParseHeldText(AnswerDelta& delta);
  bool ParseStart();
  bool ParseReasoning(AnswerDelta& delta);
  bool ParseContent(AnswerDelta& delta);
  bool ParseToolCall(AnswerDelta& delta);

  // Moves the text before `tag` to `output`, and returns whether held_text_ now starts with
  // whitespace and `tag`. Holds back what may become that.
  bool ReleaseUntilTag(std::string_view tag, std::string& output);
  // Returns whether `text` is one call or an array of calls, which it then adds to `delta`.
  bool TryAddToolCalls(std::string_view text, AnswerDelta& delta);
  // Discards held_text_ up to `tag_end` and any whitespace that follows, and enters `state`.
  void SkipTag(size_t tag_end, State state);

  const text::TextCodec& codec_;
  ResponseOptions response_;
  std::string_view call_tag_;
  text::AnswerDecoder decoder_;  // Applies the stop strings to the whole text.
  State state_;
  bool has_content_;
  std::string held_text_;
  bool is_last_ = false;
  bool skips_whitespace_ = false;
  // Offsets into held_text_, in State::kToolCall.
  size_t json_begin_ = 0;
  size_t end_tag_search_offset_ = 0;
  size_t rejected_end_tag_count_ = 0;
  size_t token_count_ = 0;
  size_t tool_call_count_ = 0;
};

}  // namespace codedlm::answer
