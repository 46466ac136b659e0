#pragma once

#include <vector>

#include "model/request/completion_request.h"
#include "model/request/tool_offer.h"
#include "model/sampling/response_options.h"

namespace codedlm::model {

// Reads the messages and the parameters of the chat template, and returns the prompt. Sets the
// members of `response` that say how to split the answer. The model must support chats.
Result<std::vector<TokenId>> ReadChat(ParameterReader& reader, const TextCodec& codec,
                                      const ToolOffer& offer,
                                      const RequestParserOptions& parser_options,
                                      ResponseOptions& response);

}  // namespace codedlm::model
