#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sampling/former_answer_parser.h"
#include "sampling/inference_parameters.h"
#include "sampling/response_options.h"
#include "sampling/tool_call_scanner.h"
#include "text/answer_decoder.h"

namespace codedlm::sampling {

// What some tokens add to an answer.
struct AnswerDelta {
  std::string content;
  std::string reasoning;
  std::vector<text::ToolCall> tool_calls;  // Without ids.
  // The indexes in the answer of the tokens whose first byte of content is in `content`.
  std::vector<size_t> content_token_indexes;
};

// Splits an answer into reasoning, content and tool calls. Nothing is ever retracted, and each
// token's delta depends only on the tokens up to it, so a resumed stream repeats it exactly. A call
// is released once it is complete, or with `holds_tool_calls` by the last token, with its arguments
// as the model spelled them. Whatever cannot be returned as a call is released as text.
class AnswerParser {
 public:
  // `codec` must outlive this object.
  AnswerParser(const text::TextCodec& codec, const InferenceParameters& parameters,
               const ResponseOptions& response);

  // Appends what `token` releases to `delta`. The last token releases everything.
  void ParseToken(TokenId token, bool is_last, AnswerDelta& delta);
  // For an answer that failed its validation: appends the text of the held calls to the content.
  void ReleaseCallsAsText(AnswerDelta& delta);
  // Of the released calls.
  size_t GetToolCallCount() const { return tool_call_count_ - held_calls_.size(); }

 private:
  void ParseReasoning(TokenId token, bool is_last, AnswerDelta& delta);
  // Returns whether `part` is a call that the request permits, which it then holds.
  bool TryAddToolCall(TextPart& part);

  std::optional<FormerAnswerParser> former_parser_;  // If set, it parses every token.
  ResponseOptions response_;
  std::vector<TokenId> stop_token_ids_;
  text::AnswerDecoder decoder_;
  ToolCallScanner reasoning_scanner_;
  ToolCallScanner content_scanner_;
  size_t released_reasoning_size_ = 0;
  std::vector<TextPart> held_reasoning_parts_;  // From the first call in the reasoning on.
  std::vector<TextPart> held_calls_;
  size_t tool_call_count_ = 0;  // Including the held ones.
};

}  // namespace codedlm::sampling
