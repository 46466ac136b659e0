#pragma once

#include <string_view>

#include "base/json.h"
#include "text/text_codec.h"

namespace codedlm::request {

// Returns the response to a body of POST /tokenize, in llama-server's format.
Result<Json> TokenizeContent(std::string_view body, const text::TextCodec& codec);

}  // namespace codedlm::request
