#pragma once

#include <string>
#include <string_view>

#include "sampling/response_options.h"
#include "schema/token_matcher.h"

namespace codedlm::sampling {

// Returns the root of a grammar, which tells the sampler how `response` splits the answer.
// `expression` is JSON text.
std::string FormatAnswerGrammar(std::string_view expression, ResponseOptions response,
                                schema::ContentKind content_kind);

// Adds what CheckDelivery needs to a grammar that release 0.2.0 or 0.3.0 made of a response_format
// or of tools. Returns any other grammar unchanged. The masks stay the same.
std::string UpgradeGrammar(const std::string& grammar, const ResponseOptions& response);

}  // namespace codedlm::sampling
