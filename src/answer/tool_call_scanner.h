#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "answer/response_options.h"
#include "text/json_text.h"

namespace codedlm::answer {

// A run of plain text, or one call.
struct TextPart {
  size_t begin = 0;
  size_t end = 0;
  std::optional<text::ToolCall> call;  // Without an id. The range is then that of its JSON object.
};

// Finds the tool calls in a growing text. Everything except the calls, their tags and the
// whitespace that only separates them stays text. Each byte is read a bounded number of times.
class ToolCallScanner {
 public:
  // Returns the parts that no further text can change. `text` extends that of the previous call,
  // and `response` is the same. With `is_last`, the parts reach to the end of the text.
  std::vector<TextPart> ScanText(const ResponseOptions& response, std::string_view text,
                                 bool is_last);

 private:
  // A tag, or in the format kLlama a bracket, that may start calls.
  struct Candidate {
    size_t tag_end = 0;
    size_t json_begin = 0;
    std::optional<std::string> name;  // In the format kMinistral, once the text has it.
    text::JsonNesting nesting;
    bool is_deep = false;         // It has exceeded kMaxJsonDepth.
    std::vector<TextPart> calls;  // Set once the JSON is complete.
  };

  // These return false if they need more text.
  bool FindCandidate(const ResponseOptions& response, std::string_view text, bool is_last);
  bool ReadCandidateName(std::string_view text, bool is_last, Candidate& candidate);
  bool ReadCandidateJson(const ResponseOptions& response, std::string_view text, bool is_last,
                         Candidate& candidate);
  bool ReadCandidateEnd(const ResponseOptions& response, std::string_view text, bool is_last,
                        Candidate& candidate);
  // Releases the candidate as text up to `end`, where the search continues.
  void RejectCandidate(std::string_view text, size_t end);
  void ReleaseText(std::string_view text, size_t end);

  std::vector<TextPart> parts_;  // Of the running ScanText.
  size_t released_size_ = 0;
  size_t scan_offset_ = 0;
  std::optional<Candidate> candidate_;
  size_t deep_rejection_count_ = 0;
  bool has_text_ = false;
  bool follows_call_ = false;
};

// Returns the tag before a call, which is empty in the formats kNone and kLlama.
std::string_view GetToolCallTag(text::ToolCallFormat format);

// Returns every tag that is part of a call in `format`.
std::vector<std::string_view> ListToolCallTags(text::ToolCallFormat format);

// Returns the text of a call from its first member up to the value of its arguments.
std::string FormatCallHead(text::ToolCallFormat format, std::string_view function_name);

}  // namespace codedlm::answer
