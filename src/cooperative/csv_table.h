#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace codedlm::cooperative {

struct CsvRow {
  size_t line_number = 0;
  bool follows_empty_row = false;
  std::vector<std::string> cells;  // Normalized, without the empty ones at the end.
  size_t last_line_number = 0;     // Above `line_number` if a quoted cell has a line break.
  std::vector<bool> has_space_after_delimiter;     // By the index of the cell before it.
  std::vector<bool> may_continue_after_delimiter;  // Likewise: a comma ends a cell without quotes.
};

struct CsvTable {
  std::vector<CsvRow> rows;  // Without the empty ones.
  std::optional<size_t> unclosed_quote_line_number;
};

// `encoding` is a name that iconv knows.
Result<std::string> ConvertToUtf8(std::string bytes, const std::string& encoding);

// `text` is valid UTF-8.
CsvTable SplitCsv(std::string_view text, char delimiter);

}  // namespace codedlm::cooperative
