#pragma once

#include <string>
#include <string_view>

#include "model/text/chat_format.h"

namespace codedlm::model {

// Options that change how an answer is presented, never its tokens.
struct ResponseOptions {
  bool is_chat = false;
  bool is_streamed = false;
  bool includes_token_ids = false;
  bool includes_stream_usage = false;
  bool continues_message = false;    // The answer continues the last message of a chat.
  bool may_start_reasoning = false;  // The answer may open with kReasoningStartTag.
  bool is_in_reasoning = false;      // The prompt has opened the reasoning.
  bool keeps_one_tool_call = false;
  ToolCallFormat tool_call_format = ToolCallFormat::kNone;  // kNone leaves all text as content.

  bool operator==(const ResponseOptions&) const = default;
};

// Converts to and from the form that the request log stores.
std::string EncodeResponseOptions(const ResponseOptions& options);
ResponseOptions DecodeResponseOptions(std::string_view bytes);

}  // namespace codedlm::model
