#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace codedlm::library {

// Returns the text of the DOCX file `bytes` as valid UTF-8, by the rules of the chat page's
// docx_reader.js. An error's message is written for the operator.
Result<std::string> ExtractDocxText(std::string_view bytes);

}  // namespace codedlm::library
