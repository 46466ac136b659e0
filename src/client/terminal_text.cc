#include "client/terminal_text.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace codedlm::client {

std::string ReplaceControlCharacters(std::string_view text) {
  std::string result;
  for (const char byte : text) {
    const auto value = static_cast<uint8_t>(byte);
    const bool is_c0 = (value < 0x20 && byte != '\t' && byte != '\n') || value == 0x7f;
    const bool is_c1 = result.ends_with('\xc2') && value < 0xa0;
    if (is_c1) result.pop_back();
    result += is_c0 || is_c1 ? "\xef\xbf\xbd" : std::string_view(&byte, 1);
  }
  return result;
}

std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string table;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      table += fmt::format("{:{}}", row[column], widths[column] + 2);
    }
    while (table.ends_with(' ')) table.pop_back();
    table += '\n';
  }
  return ReplaceControlCharacters(table);
}

std::string FormatUnixTime(int64_t unix_seconds) {
  return fmt::format("{:%F %R} UTC", fmt::gmtime(static_cast<std::time_t>(unix_seconds)));
}

}  // namespace codedlm::client
