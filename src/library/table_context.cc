#include "library/table_context.h"

#include <algorithm>
#include <set>
#include <span>

namespace codedlm::library {
namespace {

constexpr size_t kMaxHeaderRowCount = 3;
constexpr size_t kMaxInnerHeaderCount = 2;
// More lines than this between two rows, or a longer one, end a table.
constexpr size_t kMaxTitleCount = 2;
constexpr size_t kMaxTitleBytes = 200;
// Lines before a table that have at most this size together are all its titles.
constexpr size_t kMaxTitleBlockBytes = 300;
constexpr size_t kMaxHeadingBytes = 100;
constexpr size_t kMaxLookaheadRowCount = 50;

// Any other word before a number may be a heading's, as in "Plot 2". document_text.js has the same
// currencies.
constexpr std::string_view kCurrencies =
    " Sh Shs KSh KShs Ksh Kshs TSh TShs Tsh Tshs USh UShs Ush Ushs Rs Rp Bs Gs CFA FCFA Birr BOB "
    "BRL COP ETB EUR GHS GTQ HNL INR KES MWK MXN MZN NGN PEN PHP RWF TZS UGX USD XAF XOF ZAR ZMW ";

// A number, which may have a sign, a bound or a currency before it, and a unit after it.
bool IsValueCell(std::string_view cell) {
  while (!MatchEnclosingMark(cell).empty()) cell.remove_prefix(MatchEnclosingMark(cell).size());
  const std::string_view prefix = cell.substr(0, cell.find_first_of("0123456789"));
  if (prefix.size() == cell.size()) return false;
  std::string letters(prefix);
  std::erase_if(letters, [](uint8_t byte) { return std::isalpha(byte) == 0; });
  const bool has_symbol =
      letters.size() <= 3 && (prefix.find('$') != std::string_view::npos ||
                              prefix.starts_with("S/") || prefix.starts_with("GH₵"));
  return letters.empty() || has_symbol ||
         kCurrencies.find(" " + letters + " ") != std::string_view::npos;
}

bool IsYearCell(std::string_view cell) {
  return cell.size() == 4 && (cell.starts_with("19") || cell.starts_with("20"));
}

bool HasValues(const TableRow& row) {
  return std::ranges::any_of(std::span(row.cells).subspan(1), IsValueCell);
}

bool HasOnlyYears(const TableRow& row) {
  return std::ranges::all_of(std::span(row.cells).subspan(1), [](const std::string& cell) {
    return !IsValueCell(cell) || IsYearCell(cell);
  });
}

// Whether `row` has a distinct text in each column in which `previous` has a value.
bool HasHeadingsFor(const TableRow& row, const TableRow& previous) {
  std::set<std::string> headings;
  for (size_t index = 1; index < std::min(row.cells.size(), previous.cells.size()); ++index) {
    if (!IsValueCell(previous.cells[index])) continue;
    if (row.cells[index].empty() || !headings.insert(row.cells[index]).second) return false;
  }
  return !headings.empty() && HasOnlyYears(row);
}

// Returns the text of each value without its number, such as "L" for "100 L".
std::vector<std::string> ListUnits(const TableRow& row) {
  std::vector<std::string> units;
  for (std::string cell : std::span(row.cells).subspan(1)) {
    if (!IsValueCell(cell)) continue;
    std::erase_if(cell, [](uint8_t byte) {
      return std::isdigit(byte) != 0 || byte == '.' || byte == ',' || byte == ' ';
    });
    units.push_back(std::move(cell));
  }
  return units;
}

// Whether `row` may have headings such as "100 L" and "200 L": one unit, which `previous` lacks.
bool HasQuantityHeadings(const TableRow& row, const TableRow& previous, const TableRow& header) {
  const std::vector<std::string> units = ListUnits(row);
  if (units.size() < 2 || std::ranges::count(units, units[0]) != std::ssize(units)) return false;
  return units != ListUnits(previous) || units == ListUnits(header);
}

// Whether `row` repeats or omits the first cell of `heading`, or divides one of its columns.
bool RefinesHeading(const TableRow& row, const TableRow& heading) {
  const auto cells = std::span(heading.cells).subspan(1);
  return row.cells[0].empty() || row.cells[0] == heading.cells[0] ||
         row.cells.size() > heading.cells.size() || std::ranges::count(cells, "") > 0 ||
         std::ranges::adjacent_find(cells) != cells.end();
}

// A longer cell has the text of a body row.
bool HasOnlyShortCells(const TableRow& row) {
  return std::ranges::all_of(
      row.cells, [](const std::string& cell) { return cell.size() <= kMaxHeadingBytes; });
}

bool StartsWithValues(std::span<const TableRow> rows) {
  return std::ranges::any_of(
      rows.first(std::min(rows.size(), kMaxLookaheadRowCount)),
      [](const TableRow& row) { return row.cells.size() > 1 && HasValues(row); });
}

size_t CountLeadingEmptyCells(const TableRow& row) {
  return std::ranges::find_if_not(row.cells, &std::string::empty) - row.cells.begin();
}

// Returns a line with the cells of `group_row` that are above the leading empty cells of
// `next_row`, and at least its first text.
std::string FormatGroupName(const TableRow& group_row, const TableRow& next_row) {
  const size_t start = CountLeadingEmptyCells(group_row);
  const size_t end =
      std::min(std::max(CountLeadingEmptyCells(next_row), start + 1), group_row.cells.size());
  std::string name;
  for (size_t index = start; index < end; ++index)
    name += (name.empty() ? "" : " ") + group_row.cells[index];
  return name + "\n";
}

// Whether `row` has only lowercase words, and at least two, below capitalized cells of `header`.
// Headings such as "pH" and "ml per knapsack" are no such words.
bool HasOnlyLowercaseWords(const TableRow& row, const TableRow& header) {
  const size_t cell_count = std::min(row.cells.size(), header.cells.size());
  for (size_t index = 1; index < cell_count; ++index) {
    if (row.cells[index].find_first_not_of("abcdefghijklmnopqrstuvwxyz") != std::string::npos ||
        std::isupper(static_cast<uint8_t>(header.cells[index][0])) == 0)
      return false;
  }
  return cell_count > 2;
}

bool IsSingleCellRow(const TableRow* row) { return row->cells.size() < 2; }

// Such a line only separates a header from its rows.
bool IsRuleLine(const TableRow& row) {
  return row.text.find_first_not_of(" \t-=_+|:") == std::string::npos;
}

}  // namespace

std::string_view MatchEnclosingMark(std::string_view text) {
  constexpr size_t kMaxMarkBytes = 24;
  const std::string_view head = text.substr(0, kMaxMarkBytes);
  const size_t end = head.find_first_not_of("abcdefghijklmnopqrstuvwxyz ", 1);
  if (end == std::string_view::npos || !head.substr(end).starts_with(": ")) return {};
  for (const char* start : {"[struck out:", "[comment:", "[text box:", "[in ", "[shaded "}) {
    if (head.starts_with(start)) return head.substr(0, end + 2);
  }
  return {};
}

void TableContext::AddRow(const TableRow& row, std::span<const TableRow> next_rows) {
  has_empty_row_ |= row.follows_empty_row;
  if (IsRuleLine(row)) return;
  if (row.cells.size() < 2) {
    AddSingleCell(row);
    return;
  }
  const bool is_separated = has_empty_row_ || !recent_lines_.empty();
  const bool is_wider = row.cells.size() > column_count_;
  if (is_in_header_ && ExtendsHeader(row, next_rows)) {
    header_.insert(header_.end(), recent_lines_.begin(), recent_lines_.end());
    header_.push_back(&row);
  } else if (header_.empty() || (!HasValues(row) && is_wider) ||
             (is_separated && !HasValues(row) && HasHeadingsFor(row, *previous_row_) &&
              !IsBodyRowAfterSubheading(row))) {
    StartTable(row);
  } else {
    AddBodyRow(row);
  }
  column_count_ = std::max(column_count_, row.cells.size());
  previous_row_ = &row;
  recent_lines_.clear();
  recent_line_bytes_ = 0;
  has_empty_row_ = false;
}

void TableContext::AddSingleCell(const TableRow& row) {
  recent_lines_.push_back(&row);
  recent_line_bytes_ += row.text.size() + 1;
  if (recent_lines_.size() <= kMaxTitleCount && row.text.size() <= kMaxTitleBytes) return;
  header_.clear();
  is_in_header_ = false;
  if (recent_line_bytes_ <= kMaxTitleBlockBytes) return;
  // Only the last lines of prose can be a caption.
  const size_t kept_count = row.text.size() <= kMaxTitleBytes ? kMaxTitleCount : 0;
  while (recent_lines_.size() > kept_count) recent_lines_.erase(recent_lines_.begin());
}

// In a table that has subheadings, "Tar,banned,none" after a further one is no new table's header.
bool TableContext::IsBodyRowAfterSubheading(const TableRow& row) const {
  const bool has_subheading = std::ranges::any_of(header_, IsSingleCellRow) ||
                              std::ranges::any_of(inner_headers_, IsSingleCellRow);
  return has_subheading && !has_empty_row_ && row.cells[0] != header_[0]->cells[0] &&
         HasOnlyLowercaseWords(row, *header_[0]);
}

void TableContext::StartTable(const TableRow& row) {
  titles_ = recent_lines_;
  header_ = {&row};
  inner_headers_.clear();
  group_rows_.clear();
  column_count_ = 0;
  is_in_header_ = true;
}

// A title of two cells is narrower than the header below it, and a row of units has no values.
bool TableContext::ExtendsHeader(const TableRow& row, std::span<const TableRow> next_rows) const {
  if (header_.size() >= kMaxHeaderRowCount) return false;
  if (row.cells.size() > column_count_ && HasOnlyYears(row)) return true;
  return !HasValues(row) && !HasValues(*previous_row_) && !has_empty_row_ &&
         (RefinesHeading(row, *header_[0]) ||
          (HasOnlyShortCells(row) && (header_.size() == 1 || StartsWithValues(next_rows))));
}

// An uncertain header is repeated after the table's own, which is right in both cases.
void TableContext::AddBodyRow(const TableRow& row) {
  is_in_header_ = false;
  const bool is_separated = has_empty_row_ || !recent_lines_.empty();
  if (!recent_lines_.empty()) {
    std::erase_if(inner_headers_, [](const TableRow* other) { return other->cells.size() < 2; });
    inner_headers_.insert(inner_headers_.end(), recent_lines_.begin(), recent_lines_.end());
  }
  const bool has_header_corner = row.cells[0].empty() || row.cells[0] == header_[0]->cells[0];
  const bool has_headings =
      !HasValues(row) && HasOnlyShortCells(row) && HasHeadingsFor(row, *previous_row_);
  if (has_headings || (is_separated && (has_header_corner || HasOnlyYears(row) ||
                                        HasQuantityHeadings(row, *previous_row_, *header_[0]))))
    inner_headers_.push_back(&row);
  // Only the next subheading evicts the current one.
  while (inner_headers_.size() > kMaxInnerHeaderCount + recent_lines_.size() &&
         !IsSingleCellRow(inner_headers_[0]))
    inner_headers_.erase(inner_headers_.begin());
  const size_t subheading_count = std::ranges::count_if(inner_headers_, IsSingleCellRow);
  if (inner_headers_.size() > kMaxInnerHeaderCount + subheading_count)
    inner_headers_.erase(std::ranges::find_if_not(inner_headers_, IsSingleCellRow));
  UpdateGroupRows(row, is_separated);
}

void TableContext::UpdateGroupRows(const TableRow& row, bool is_separated) {
  const bool is_inner_header = !inner_headers_.empty() && inner_headers_.back() == &row;
  // Directly within a group, such a row may only lack numbers, so it does not end the group.
  std::erase_if(group_rows_, [&](const TableRow* other) {
    return (is_inner_header && is_separated) || !recent_lines_.empty() ||
           CountLeadingEmptyCells(*other) >= CountLeadingEmptyCells(row);
  });
  if (is_inner_header) {
    std::vector<const TableRow*>& group = group_rows_by_inner_header_[&row] = group_rows_;
    for (const TableRow* other : inner_headers_) {
      if (other->cells.size() < 2) group.push_back(other);
    }
  }
  group_rows_.push_back(&row);
}

std::vector<const TableRow*> TableContext::ListRows(const TableRow& row,
                                                    bool includes_titles) const {
  std::vector<const TableRow*> rows;
  if (header_.empty() || row.cells.size() < 2) return rows;
  for (const auto* list : {&titles_, &header_, &inner_headers_}) {
    for (const TableRow* other : *list) {
      if (other != &row && (includes_titles || other->cells.size() > 1)) rows.push_back(other);
    }
  }
  for (const TableRow* other : group_rows_) {
    if (includes_titles && other != &row) rows.push_back(other);
  }
  // A row that is repeated after the end of its group must not read as one of every group.
  for (const TableRow* inner_header : inner_headers_) {
    const auto group = group_rows_by_inner_header_.find(inner_header);
    if (includes_titles && group != group_rows_by_inner_header_.end())
      rows.insert(rows.end(), group->second.begin(), group->second.end());
  }
  // An uncertain header may be a row of a group, so the rows keep the order of the document.
  std::sort(rows.begin(), rows.end());
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  return rows;
}

bool TableContext::IsEndedSubheading(const TableRow& row) const {
  return row.cells.size() < 2 && std::ranges::count(titles_, &row) == 0 &&
         std::ranges::count(header_, &row) == 0 && std::ranges::count(inner_headers_, &row) == 0;
}

std::string TableContext::FormatShortContext(const TableRow& row, bool includes_ended_subheadings,
                                             bool includes_titles) const {
  std::vector<const TableRow*> rows = ListRows(row, /*includes_titles=*/true);
  if (!includes_ended_subheadings)
    std::erase_if(rows, [&](const TableRow* other) { return IsEndedSubheading(*other); });
  if (!includes_titles) std::erase_if(rows, IsSingleCellRow);
  const std::vector<const TableRow*> headers = ListRows(row, /*includes_titles=*/false);
  std::string text;
  for (size_t index = 0; index < rows.size(); ++index) {
    const TableRow& next_row = index + 1 < rows.size() ? *rows[index + 1] : row;
    const bool is_whole =
        rows[index]->cells.size() < 2 || std::ranges::count(headers, rows[index]) > 0;
    text += is_whole ? rows[index]->text + "\n" : FormatGroupName(*rows[index], next_row);
  }
  return text;
}

std::string TableContext::FormatTitles(const TableRow& row) const {
  std::string text;
  for (const TableRow* other : ListRows(row, /*includes_titles=*/true)) {
    if (other->cells.size() < 2 && !IsEndedSubheading(*other)) text += other->text + "\n";
  }
  for (size_t index = 0; index + 1 < group_rows_.size() && group_rows_.back() == &row; ++index)
    text += FormatGroupName(*group_rows_[index], *group_rows_[index + 1]);
  return text;
}

bool TableContext::HasInnerHeader(const TableRow& row) const {
  return std::ranges::any_of(inner_headers_, [&](const TableRow* other) {
    return other != &row && other->cells.size() > 1;
  });
}

std::string TableContext::FormatHeading(const TableRow& row, size_t index) const {
  std::string heading;
  for (const TableRow* other : ListRows(row, /*includes_titles=*/false)) {
    // Numbers without a unit after a subheading, as in "Urea,120,7", are values.
    if (std::ranges::count(inner_headers_, other) > 0 && !other->cells[0].empty() &&
        other->cells[0] != header_[0]->cells[0] && !HasOnlyYears(*other) &&
        std::ranges::all_of(ListUnits(*other), &std::string::empty))
      continue;
    // A row that may be one of the body must not label the text of another.
    const bool is_heading = IsValueCell(row.cells[index]) || RefinesHeading(*other, *header_[0]);
    if (is_heading && index < other->cells.size() && !other->cells[index].empty())
      heading += (heading.empty() ? "" : " ") + other->cells[index];
  }
  return heading;
}

}  // namespace codedlm::library
