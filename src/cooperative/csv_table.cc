#include "cooperative/csv_table.h"

#include <iconv.h>

#include <algorithm>

#include "base/utf8.h"
#include "cooperative/member_key.h"

namespace codedlm::cooperative {
namespace {

bool ConsumeLineEnd(std::string_view& text) {
  if (!text.starts_with('\r') && !text.starts_with('\n')) return false;
  text.remove_prefix(text.starts_with("\r\n") ? 2 : 1);
  return true;
}

// Consumes one cell of RFC 4180, without its delimiter. Returns nullopt if a quote is not closed.
std::optional<std::string> TakeCell(std::string_view& text, char delimiter, size_t& line_number) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(' ')));
  std::string cell;
  bool is_quoted = text.starts_with('"');
  if (is_quoted) text.remove_prefix(1);
  while (is_quoted) {
    if (text.empty()) return std::nullopt;
    if (ConsumeLineEnd(text)) {
      ++line_number;
      cell += ' ';
      continue;
    }
    const bool is_escape = text.starts_with("\"\"");
    is_quoted = is_escape || text.front() != '"';
    if (is_quoted) cell += text.front();
    text.remove_prefix(is_escape ? 2 : 1);
  }
  const std::string_view rest =
      text.substr(0, text.find_first_of(std::string{delimiter, '\r', '\n'}));
  text.remove_prefix(rest.size());
  return *NormalizeText(cell.append(rest));
}

}  // namespace

Result<std::string> ConvertToUtf8(std::string bytes, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return MakeError(StatusCode::kInvalidArgument, "--encoding {} is unknown", encoding);
  }
  std::string text(4 * bytes.size(), '\0');
  char* input = bytes.data();
  char* output = text.data();
  size_t input_size = bytes.size();
  size_t output_size = text.size();
  iconv(converter, &input, &input_size, &output, &output_size);
  iconv_close(converter);
  text.resize(text.size() - output_size);
  if (input_size == 0 && IsValidUtf8(text) && text.find('\0') == std::string::npos) return text;
  return MakeError(StatusCode::kInvalidArgument,
                   "line {} is not {} text. Save the sheet as \"CSV UTF-8\", or pass --encoding "
                   "windows-1252 for Excel's plain CSV, or --encoding utf-16 for its Unicode text",
                   std::ranges::count(text.substr(0, text.find('\0')), '\n') + 1, encoding);
}

CsvTable SplitCsv(std::string_view text, char delimiter) {
  CsvTable table;
  bool follows_empty_row = false;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    CsvRow row{line_number, follows_empty_row};
    while (true) {
      const bool is_quoted = text.starts_with('"');
      std::optional<std::string> cell = TakeCell(text, delimiter, line_number);
      if (!cell) {
        table.unclosed_quote_line_number = row.line_number;
        return table;
      }
      row.cells.push_back(*std::move(cell));
      if (text.empty() || ConsumeLineEnd(text)) break;
      text.remove_prefix(1);
      row.has_space_after_delimiter.push_back(text.starts_with(' '));
      row.may_continue_after_delimiter.push_back(delimiter == ',' && !is_quoted);
    }
    row.last_line_number = line_number;
    while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
    follows_empty_row = row.cells.empty();
    if (!row.cells.empty()) table.rows.push_back(std::move(row));
  }
  return table;
}

}  // namespace codedlm::cooperative
