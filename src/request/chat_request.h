#pragma once

#include <vector>

#include "answer/response_options.h"
#include "request/completion_request.h"
#include "request/tool_offer.h"

namespace codedlm::request {

struct ChatPrompt {
  std::vector<TokenId> tokens;
  bool is_reply_started = false;  // False if `tokens` end with a closed turn.
};

// Reads the messages and the parameters of the chat template, and adds `instructions`, unless they
// are empty, to the system message. Sets the members of `response` that say how the answer starts.
// The model must support chats.
Result<ChatPrompt> ReadChat(ParameterReader& reader, const text::TextCodec& codec,
                            const ToolOffer& offer, const std::string& instructions,
                            const RequestParserOptions& parser_options,
                            answer::ResponseOptions& response);

}  // namespace codedlm::request
