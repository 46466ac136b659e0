#pragma once

#include <string>
#include <string_view>

namespace codedlm::schema {

// Returns a pattern for the strings of a JSON Schema `format`, or an empty string if the format is
// an annotation.
std::string GetFormatPattern(std::string_view format);

// Checks what the pattern of `format` does not, for a `text` that matches it.
bool MeetsFormatConditions(std::string_view format, std::string_view text);

}  // namespace codedlm::schema
