#pragma once

#include <cstdint>
#include <filesystem>

#include "base/status.h"
#include "library/document_reader.h"

namespace codedlm::library {

enum class DocumentFormat : uint8_t { kPdf, kDocx };

// Reads `path` with the chat page's own reader, which a child process runs under Node.js. The
// result has no name. It blocks, and is thread-safe. An error's message is written for the
// operator.
Result<DocumentText> RunDocumentReader(DocumentFormat format, const std::filesystem::path& path,
                                       size_t max_text_bytes);

}  // namespace codedlm::library
