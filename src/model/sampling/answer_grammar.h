#pragma once

#include <string>
#include <string_view>

#include "model/grammar/token_matcher.h"
#include "model/sampling/response_options.h"

namespace codedlm::model {

// Returns the root of a grammar, which tells the sampler how `response` splits the answer.
// `expression` is JSON text.
std::string FormatAnswerGrammar(std::string_view expression, ResponseOptions response,
                                ContentKind content_kind);

// Adds what CheckDelivery needs to a grammar that release 0.2.0 or 0.3.0 made of a response_format
// or of tools. Returns any other grammar unchanged. The masks stay the same.
std::string UpgradeGrammar(const std::string& grammar, const ResponseOptions& response);

}  // namespace codedlm::model
