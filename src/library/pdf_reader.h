#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace codedlm::library {

// Returns the text of a PDF as valid UTF-8 with a form feed after each page, by the rules of the
// chat page's pdf_reader.js. It runs the programs of poppler-utils, and stops reading their output
// once the text exceeds `max_text_bytes`. An error's message is written for the operator.
Result<std::string> ExtractPdfText(const std::filesystem::path& path, size_t max_text_bytes);

}  // namespace codedlm::library
