#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace codedlm::library {

// Returns the start of a reader's mark that encloses text, such as "[struck out: " or "[in red: ",
// if `text` starts with one. Returns an empty text otherwise.
std::string_view MatchEnclosingMark(std::string_view text);

// A line of a document, or a record of a CSV file.
struct TableRow {
  std::string text;                // Not empty.
  std::vector<std::string> cells;  // Without the empty ones at the end. Prose has at most one.
  bool follows_empty_row = false;
};

// Follows the rows of a document, and knows which of them a passage must repeat before the next
// one: the title and header of its own table, the latest subheading, and the rows that name its
// group.
class TableContext {
 public:
  // The context keeps a pointer to `row`, which `next_rows` follow. All rows are in one array.
  void AddRow(const TableRow& row, std::span<const TableRow> next_rows);

  // Returns the rows that precede and explain `row`, which is the last one added.
  std::vector<const TableRow*> ListRows(const TableRow& row, bool includes_titles) const;
  // Returns the lines of all those rows, with only the name in place of each row that names a
  // group.
  std::string FormatShortContext(const TableRow& row, bool includes_ended_subheadings,
                                 bool includes_titles = true) const;
  // Returns the titles, the latest subheading, and the name of each group that contains `row`.
  std::string FormatTitles(const TableRow& row) const;
  // Whether a row of the body may be the header of `row`, so that its headings are uncertain.
  bool HasInnerHeader(const TableRow& row) const;
  // Returns the headings of the column at `index`, or an empty text.
  std::string FormatHeading(const TableRow& row, size_t index) const;

 private:
  bool IsEndedSubheading(const TableRow& row) const;
  void AddSingleCell(const TableRow& row);
  bool IsBodyRowAfterSubheading(const TableRow& row) const;
  void StartTable(const TableRow& row);
  bool ExtendsHeader(const TableRow& row, std::span<const TableRow> next_rows) const;
  void AddBodyRow(const TableRow& row);
  void UpdateGroupRows(const TableRow& row, bool is_separated);

  std::vector<const TableRow*> titles_;
  std::vector<const TableRow*> header_;
  // Rows within the body that may be a subheading, or the header of the rows after them.
  std::vector<const TableRow*> inner_headers_;
  // For each of `inner_headers_` that may be a row of a group, its subheading and the rows that
  // name that group.
  std::map<const TableRow*, std::vector<const TableRow*>> group_rows_by_inner_header_;
  // The last row of the body, after the rows that have text above its leading empty cells.
  std::vector<const TableRow*> group_rows_;
  std::vector<const TableRow*> recent_lines_;  // Those of one cell since the last row of several.
  const TableRow* previous_row_ = nullptr;     // Of several cells.
  size_t recent_line_bytes_ = 0;  // Also of the lines that `recent_lines_` has dropped.
  size_t column_count_ = 0;
  bool is_in_header_ = false;
  bool has_empty_row_ = false;  // Since `previous_row_`.
};

}  // namespace codedlm::library
