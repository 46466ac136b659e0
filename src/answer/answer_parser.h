#pragma once

#include <optional>
#include <string>
#include <vector>

#include "answer/answer_format.h"
#include "answer/former_answer_parser.h"
#include "answer/json_extractor.h"
#include "answer/response_options.h"
#include "answer/stop_options.h"
#include "answer/tool_call_scanner.h"
#include "text/answer_decoder.h"

namespace codedlm::answer {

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
// has its arguments as the model spelled them.
class AnswerParser {
 public:
  // For a request with an AnswerFormat. Only the last token releases calls, and text that can only
  // make the answer invalid is withheld. `codec` must outlive this object.
  AnswerParser(const text::TextCodec& codec, const StopOptions& stop, const AnswerFormat& format);
  // For any other request. Only those of version 0.4.0 or earlier have tools. Their calls are
  // released once they are complete, unless `holds_tool_calls`, and whatever cannot be returned as
  // a call is released as text.
  AnswerParser(const text::TextCodec& codec, const StopOptions& stop,
               const ResponseOptions& response);

  // Appends what `token` releases to `delta`. The last token releases everything.
  void ParseToken(TokenId token, bool is_last, AnswerDelta& delta);
  // For an answer that failed its validation. Without an AnswerFormat, appends the text of the held
  // calls to the content.
  void DiscardHeldCalls(AnswerDelta& delta);
  // Of the released calls.
  size_t GetToolCallCount() const { return tool_call_count_ - held_calls_.size(); }
  bool IsInReasoning() const { return decoder_.IsInReasoning(); }

  // These need an AnswerFormat. The whole text has the opening and all that follows the reasoning.
  std::string_view GetWholeText() const { return text_; }
  std::string_view GetWithheldText() const { return withheld_text_; }
  bool IsJsonClosed() const { return json_extractor_ && json_extractor_->IsClosed(); }

 private:
  AnswerParser(const text::TextCodec& codec, const StopOptions& stop, ResponseOptions response,
               bool is_new_text);

  void AddText(const TextPart& part, AnswerDelta& delta);
  // Releases the range from `begin` to `end` of text_.
  void ReleaseContent(size_t begin, size_t end, AnswerDelta& delta);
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

  AnswerFormat format_;  // The default one, which has no rule, unless `has_format_`.
  bool has_format_ = false;
  std::string text_;  // The opening, and then the decoder's content.
  std::optional<JsonExtractor> json_extractor_;
  size_t json_text_size_ = 0;       // Of the start of text_ that the extractor may read.
  bool is_content_closed_ = false;  // Any further text is withheld.
  std::string withheld_text_;       // Without leading white space.
};

}  // namespace codedlm::answer
