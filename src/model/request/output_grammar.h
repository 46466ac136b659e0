#pragma once

#include <string>

#include "model/request/tool_offer.h"
#include "model/sampling/response_options.h"

namespace codedlm::model {

// Reads response_format and token_grammar. Returns the grammar (token_matcher.h) that enforces
// them, a required tool call and strict functions, or an empty string if the answer is
// unconstrained. Sets `response.holds_tool_calls`.
Result<std::string> ReadOutputGrammar(ParameterReader& reader, const TextCodec& codec,
                                      const ToolOffer& offer, ResponseOptions& response);

}  // namespace codedlm::model
