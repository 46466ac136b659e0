#include "library/passage.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/utf8.h"
#include "cooperative/csv_table.h"
#include "library/passage_packer.h"

namespace codedlm::library {
namespace {

constexpr size_t kDelimiterSampleBytes = 20'000;
constexpr size_t kMinAlignedRowCount = 4;
constexpr size_t kMaxTableRowDistance = 3;  // In lines.

// Returns the lines of `text`, in which a space replaces each control character but a tab. Other
// spaces stay, because they may align a table's columns.
std::vector<std::string> SplitTextLines(std::string_view text) {
  std::vector<std::string> lines(1);
  for (size_t index = 0; index < text.size(); ++index) {
    const char byte = text[index];
    if (byte == '\n' || (byte == '\r' && !text.substr(index).starts_with("\r\n"))) {
      lines.emplace_back();
    } else if (byte != '\r') {
      const bool is_control = (static_cast<uint8_t>(byte) < ' ' && byte != '\t') || byte == '\x7f';
      lines.back() += is_control ? ' ' : byte;
    }
  }
  for (std::string& line : lines) line.erase(line.find_last_not_of(" \t") + 1);
  return lines;
}

// Two spaces separate cells, unless they follow a sentence.
std::vector<std::string> SplitAlignedCells(std::string_view line) {
  std::vector<std::string> cells;
  line.remove_prefix(line.find_first_not_of(' '));
  for (size_t index = line.find("  "); index != std::string_view::npos;) {
    const size_t next = line.find_first_not_of(' ', index);
    const bool follows_sentence = next == index + 2 && boost::is_any_of(".!?:")(line[index - 1]);
    if (!follows_sentence) {
      cells.emplace_back(line.substr(0, index));
      line.remove_prefix(next);
    }
    index = line.find("  ", follows_sentence ? next : 0);
  }
  cells.emplace_back(line);
  return cells;
}

bool HasCellBars(const std::string& line) {
  const bool is_markdown_row = line.starts_with('|') && line.ends_with('|');
  return is_markdown_row || (" " + line + " ").find(" | ") != std::string::npos;
}

// `line` has a character other than white space at its end.
TableRow ParseTextLine(std::string line) {
  TableRow row;
  const bool has_bars = HasCellBars(line);
  if (has_bars) {
    boost::trim_left(line);
    const auto is_repeated_space = [](char a, char b) { return a == ' ' && b == ' '; };
    line.erase(std::unique(line.begin(), line.end(), is_repeated_space), line.end());
  }
  if (has_bars || line.find('\t') != std::string::npos) {
    boost::split(row.cells, line, boost::is_any_of(has_bars ? "|" : "\t"));
    for (std::string& cell : row.cells) boost::trim(cell);
    while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
    // A tab also indents a paragraph.
    if (!has_bars && std::ranges::count(row.cells, "") + 1 == std::ssize(row.cells)) row.cells = {};
  } else {
    row.cells = SplitAlignedCells(line);
  }
  row.text = std::move(line);
  return row;
}

// Prose has tabs and runs of spaces too. They separate cells only in several adjacent lines, and in
// the lines near those, such as a header or the rows after a subheading.
void ClearProseCells(std::vector<TableRow>& rows) {
  std::vector<bool> is_table_row(rows.size());
  size_t adjacent_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].follows_empty_row) adjacent_count = 0;
    adjacent_count = rows[index].cells.size() > 1 ? adjacent_count + 1 : 0;
    is_table_row[index] = adjacent_count >= kMinAlignedRowCount || HasCellBars(rows[index].text);
  }
  for (const bool is_reversed : {false, true}) {
    size_t distance = kMaxTableRowDistance;
    for (size_t step = 0; step < rows.size(); ++step) {
      const size_t index = is_reversed ? rows.size() - 1 - step : step;
      if (distance < kMaxTableRowDistance && rows[index].cells.size() > 1)
        is_table_row[index] = true;
      distance = is_table_row[index] ? 0 : distance + 1;
    }
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!is_table_row[index]) rows[index].cells.clear();
  }
}

// Returns the delimiter that gives the most rows one number of cells. A tie goes against the
// comma, which may be a decimal separator.
char DetectCsvDelimiter(std::string_view text) {
  std::pair<size_t, char> best = {0, ','};
  for (const char delimiter : {'\t', ';', '|', ','}) {
    std::map<size_t, size_t> row_counts;
    const auto table = cooperative::SplitCsv(TruncateUtf8(text, kDelimiterSampleBytes), delimiter);
    for (const cooperative::CsvRow& row : table.rows) {
      if (row.cells.size() > 1 && ++row_counts[row.cells.size()] > best.first)
        best = {row_counts[row.cells.size()], delimiter};
    }
  }
  return best.second;
}

}  // namespace

std::vector<std::string> SplitTable(std::string_view text) {
  const std::vector<std::string> lines = SplitTextLines(text);
  std::string content = boost::join(lines, "\n");
  cooperative::CsvTable table = cooperative::SplitCsv(content, DetectCsvDelimiter(content));
  if (table.unclosed_quote_line_number) {
    std::ranges::replace(content, '"', '\'');
    table = cooperative::SplitCsv(content, DetectCsvDelimiter(content));
  }
  std::vector<TableRow> rows;
  for (cooperative::CsvRow& record : table.rows) {
    TableRow& row = rows.emplace_back();
    for (size_t number = record.line_number; number <= record.last_line_number; ++number) {
      if (!lines[number - 1].empty())
        row.text += (row.text.empty() ? "" : "\n") + lines[number - 1];
    }
    row.cells = std::move(record.cells);
    // A header that was pasted from a spreadsheet has tabs.
    if (row.cells.size() == 1 && row.text.find('\t') != std::string::npos)
      row.cells = ParseTextLine(row.text).cells;
    row.follows_empty_row = record.follows_empty_row;
  }
  return PackPassages(rows);
}

std::vector<std::string> SplitPage(std::string_view page_text) {
  std::vector<TableRow> rows;
  bool follows_empty_row = false;
  for (std::string& line : SplitTextLines(page_text)) {
    const bool is_empty = line.empty();
    if (!is_empty) {
      rows.push_back(ParseTextLine(std::move(line)));
      rows.back().follows_empty_row = follows_empty_row;
    }
    follows_empty_row = is_empty;
  }
  ClearProseCells(rows);
  return PackPassages(rows);
}

std::string FormatPassage(const Passage& passage) {
  if (passage.page == 0) return fmt::format("[{}]\n{}\n\n", passage.document_name, passage.text);
  return fmt::format("[{}, page {}]\n{}\n\n", passage.document_name, passage.page, passage.text);
}

std::string FormatPromptPrefix(std::span<const Passage> passages) {
  std::string text(passages.empty() ? "" : kPromptHeader);
  for (const Passage& passage : passages) text += FormatPassage(passage);
  return text;
}

}  // namespace codedlm::library
