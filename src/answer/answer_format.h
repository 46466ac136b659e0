#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "text/chat_format.h"
#include "text/reasoning_start.h"

namespace codedlm::answer {

// How the answer to a request with a response_format or tools is split, and when it is valid. The
// validation and the delivery both follow this alone, so a client gets exactly what was validated.
struct AnswerFormat {
  // Of all schemas together.
  static constexpr size_t kMaxSchemaBytes = 128 << 10;
  static constexpr size_t kMaxFunctionCount = 128;

  struct Function {
    std::string name;
    std::string schema;  // JSON text with exact numbers, for the arguments.
  };

  // The end of the prompt that counts as the start of the answer's content.
  std::string opening;
  bool is_new_text = false;  // See text::DecodingOptions.
  text::ReasoningStart reasoning_start = text::ReasoningStart::kNone;
  std::string content_schema;  // JSON text with exact numbers; empty if the content is free text.
  bool is_wrapped = false;     // See schema::SchemaOutline.
  text::ToolCallFormat tool_call_format = text::ToolCallFormat::kNone;
  std::vector<Function> functions;
  bool is_call_required = false;
  bool allows_parallel_calls = true;
};

// Converts to and from the JSON text that a stored request, a peer's job and a replay body hold.
// Decoding takes untrusted text, and fails on a missing or unknown member.
std::string EncodeAnswerFormat(const AnswerFormat& format);
Result<AnswerFormat> DecodeAnswerFormat(std::string_view text);

// Fails if the schemas of `format` exceed a limit or have an unsupported keyword. A replayed
// format allows misspelled keywords, because an earlier release may have accepted it.
Status CheckSchemas(const AnswerFormat& format, bool allows_misspellings);

// Returns whether `name` has 1 to kMaxFunctionNameSize letters, digits or characters of "_-.:".
bool IsValidFunctionName(std::string_view name);
inline constexpr size_t kMaxFunctionNameSize = 128;

}  // namespace codedlm::answer
