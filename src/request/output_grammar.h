#pragma once

#include <string>

#include "request/tool_offer.h"
#include "sampling/response_options.h"

namespace codedlm::request {

// Reads response_format and token_grammar. Returns the grammar (token_matcher.h) that enforces
// them, a required tool call and strict functions, or an empty string if the answer is
// unconstrained. Sets `response.holds_tool_calls`.
Result<std::string> ReadOutputGrammar(ParameterReader& reader, const text::TextCodec& codec,
                                      const ToolOffer& offer, sampling::ResponseOptions& response);

}  // namespace codedlm::request
