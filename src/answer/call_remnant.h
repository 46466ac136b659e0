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

// Returns the first call of an offered function in valid UTF-8 `text` that has the form of another
// model family or of a programming language, or an empty string. It decides an answer's finish
// reason, which audits and receipts repeat, so a new form needs a new version of the text bundle.
Result<std::string> FindForeignCall(const AnswerFormat& format, std::string_view text);

// Returns whether the special token `name` marks a call, and the text of `format` omits it.
bool IsHiddenCallTag(const AnswerFormat& format, std::string_view name);

}  // namespace codedlm::answer
