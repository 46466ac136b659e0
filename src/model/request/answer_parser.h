#pragma once

#include <string>
#include <vector>

#include "model/request/response_options.h"
#include "model/sampling/inference_parameters.h"
#include "model/text/answer_decoder.h"

namespace codedlm::model {

// What some tokens add to an answer.
struct AnswerDelta {
  std::string content;
  std::string reasoning;
  std::vector<ToolCall> tool_calls;  // Without ids.
};

// Splits an answer into reasoning, content and tool calls. Nothing is ever retracted, and each
// token's delta depends only on the tokens up to it, so a resumed stream repeats it exactly. A call
// is released once it is complete; text that fails to parse as a call is released as content.
class AnswerParser {
 public:
  // `codec` must outlive this object.
  AnswerParser(const TextCodec& codec, const InferenceParameters& parameters,
               const ResponseOptions& response);

  // Appends what `token` releases to `delta`. The last token releases everything.
  void ParseToken(TokenId token, bool is_last, AnswerDelta& delta);
  size_t GetToolCallCount() const { return tool_call_count_; }

 private:
  enum class State { kStart, kReasoning, kContent, kToolCall };

  // Each consumes a part of held_text_, and returns whether the state has changed.
  bool ParseStart();
  bool ParseReasoning(AnswerDelta& delta);
  bool ParseContent(AnswerDelta& delta);
  bool ParseToolCall(AnswerDelta& delta);

  // Moves the text before `tag` to `output`, and returns whether held_text_ now starts with
  // whitespace and `tag`. Holds back what may become that.
  bool ReleaseUntilTag(std::string_view tag, std::string& output);
  // Returns whether `text` is one call or an array of calls, which it then adds to `delta`.
  bool TryAddToolCalls(std::string_view text, AnswerDelta& delta);
  std::string_view GetToolCallTag() const;
  void SkipWhitespaceIfPending();

  const TextCodec& codec_;
  ResponseOptions response_;
  AnswerDecoder decoder_;
  State state_;
  std::string held_text_;
  bool is_last_ = false;
  bool skips_whitespace_ = false;  // Whitespace after a tag is not part of any text.
  bool has_content_ = false;
  size_t end_tag_search_offset_ = 0;  // In held_text_, in kToolCall.
  size_t rejected_end_tag_count_ = 0;
  size_t tool_call_count_ = 0;
};

}  // namespace codedlm::model
