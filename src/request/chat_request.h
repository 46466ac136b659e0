#pragma once

#include <vector>

#include "request/completion_request.h"
#include "request/tool_offer.h"
#include "sampling/response_options.h"

namespace codedlm::request {

// Reads the messages and the parameters of the chat template, and returns the prompt. Sets the
// members of `response` that say how to split the answer. The model must support chats.
Result<std::vector<TokenId>> ReadChat(ParameterReader& reader, const text::TextCodec& codec,
                                      const ToolOffer& offer,
                                      const RequestParserOptions& parser_options,
                                      sampling::ResponseOptions& response);

}  // namespace codedlm::request
