#pragma once

#include <optional>
#include <string_view>

#include "answer/answer_format.h"

namespace codedlm::answer {

// Returns the offset of the first start or end of a tool call from `begin` to `end` in `text`. In
// text that ToolCallScanner did not take as a call, that is the remnant of a malformed call, or of
// one that the request does not offer. The bytes after `end` are read as context.
std::optional<size_t> FindCallRemnant(const AnswerFormat& format, std::string_view text,
                                      size_t begin, size_t end);

}  // namespace codedlm::answer
