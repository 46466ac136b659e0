#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace codedlm::client {

// Replaces each control character of UTF-8 `text`, except tab and newline, with U+FFFD, so that a
// model's output cannot send commands to a terminal.
std::string ReplaceControlCharacters(std::string_view text);

// Returns `rows` with left-aligned columns, one line per row.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

// Returns a time such as "2027-01-06 06:35 UTC".
std::string FormatUnixTime(int64_t unix_seconds);

}  // namespace codedlm::client
