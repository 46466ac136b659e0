#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "text/text_codec.h"

namespace codedlm::request {

// Returns the JSON response to a body of POST /tokenize, in llama-server's format.
Result<std::string> TokenizeContent(std::string_view body, const text::TextCodec& codec);

}  // namespace codedlm::request
