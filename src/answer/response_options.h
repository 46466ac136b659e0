#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "text/chat_format.h"
#include "text/reasoning_start.h"

namespace codedlm::answer {

// Options that change how an answer is presented, never its tokens.
struct ResponseOptions {
  bool is_chat = false;
  bool is_streamed = false;
  bool includes_token_ids = false;
  bool includes_stream_usage = false;
  bool continues_message = false;  // The answer continues the last message of a chat.
  text::ReasoningStart reasoning_start = text::ReasoningStart::kNone;
  // Only records of version 0.4.0 or earlier have options for tools. Later ones have an
  // AnswerFormat instead.
  bool keeps_one_tool_call = false;
  bool has_strict_functions = false;
  // The calls are validated at the end of the answer, so none is released before.
  bool holds_tool_calls = false;
  // Sets DecodingOptions::flushes_incomplete_characters, and rejects a call with a NUL byte after
  // its arguments. False in a record of version 0.3.0 or earlier.
  bool has_strict_decoding = true;
  text::ToolCallFormat tool_call_format =
      text::ToolCallFormat::kNone;  // kNone leaves all text as content.
  // The ASCII names that a call may have. Empty in a record of version 0.2.0, which permits any.
  std::vector<std::string> function_names;

  bool operator==(const ResponseOptions&) const = default;
};

// Converts to and from the form that the request log stores.
std::string EncodeResponseOptions(const ResponseOptions& options);
ResponseOptions DecodeResponseOptions(std::string_view bytes);

}  // namespace codedlm::answer
