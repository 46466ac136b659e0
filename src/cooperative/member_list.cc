#include "cooperative/member_list.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <map>
#include <regex>
#include <set>
#include <span>

#include "base/file.h"
#include "base/json.h"
#include "base/utf8.h"
#include "cooperative/csv_table.h"
#include "cooperative/member_headers.h"
#include "cooperative/member_key.h"

namespace codedlm::cooperative {
namespace {

struct LineRange {
  size_t first = 0;
  size_t last = SIZE_MAX;
};

struct MemberTable {
  std::vector<CsvRow> title_rows;  // Above the header.
  CsvRow header;
  NameColumns name_columns;
  std::vector<CsvRow> rows;  // Without repetitions of the header.
  std::optional<size_t> unclosed_quote_line_number;
};

enum class CellType : uint8_t { kEmpty, kText, kEmailAddress, kNumber };

std::string_view GetCell(const CsvRow& row, size_t column) {
  return column < row.cells.size() ? std::string_view{row.cells[column]} : "";
}

CellType GetCellType(std::string_view cell) {
  if (cell.empty()) return CellType::kEmpty;
  if (cell.find('@') != std::string::npos) return CellType::kEmailAddress;
  return ContainsDigit(cell) ? CellType::kNumber : CellType::kText;
}

Result<LineRange> ParseLineRange(const std::string& text) {
  LineRange range;
  const char* end = text.data() + text.size();
  const char* next = std::from_chars(text.data(), end, range.first).ptr;
  if (next == end) range.last = range.first;
  if (*next == '-') next = std::from_chars(next + 1, end, range.last).ptr;
  if (next == end && range.first > 0 && range.first <= range.last) return range;
  return MakeError(StatusCode::kInvalidArgument, "--lines {}: expected a range such as 2-40 or 2-",
                   AbbreviateJson(text));
}

// The header is the last candidate up to `first_line_number`, or the first one if that is 0. The
// table has no `name_columns` if there is no candidate.
MemberTable SplitMemberTable(CsvTable csv, const std::vector<std::string>& requested,
                             size_t first_line_number) {
  MemberTable table{.unclosed_quote_line_number = csv.unclosed_quote_line_number};
  for (const CsvRow& row : csv.rows) {
    if (first_line_number > 0 ? row.line_number > first_line_number
                              : !table.name_columns.indices.empty()) {
      break;
    }
    if (auto columns = FindNameColumns(row.cells, requested); !columns.indices.empty()) {
      table.header = row;
      table.name_columns = std::move(columns);
    }
  }
  for (CsvRow& row : csv.rows) {
    if (row.cells == table.header.cells) continue;
    auto& rows = row.line_number < table.header.line_number ? table.title_rows : table.rows;
    rows.push_back(std::move(row));
  }
  return table;
}

// Chooses the delimiter that gives the earliest header, and then the widest. With one column, a
// comma is therefore part of a name.
MemberTable FindMemberTable(std::string_view text, const std::vector<std::string>& requested,
                            size_t first_line_number) {
  const auto get_rank = [](const MemberTable& table) {
    return std::tuple(table.name_columns.indices.empty(), table.header.line_number,
                      -std::ssize(table.header.cells));
  };
  MemberTable best;
  for (const char delimiter : {'\t', ';', ','}) {
    MemberTable table = SplitMemberTable(SplitCsv(text, delimiter), requested, first_line_number);
    if (get_rank(table) < get_rank(best)) best = std::move(table);
  }
  return best;
}

bool HasSeveralWords(const ListedMember& member) {
  return member.name.find(' ') != std::string::npos;
}

bool HaveMostNamesSeveralWords(std::span<const ListedMember> members) {
  return 2 * std::ranges::count_if(members, HasSeveralWords) >= std::ssize(members);
}

bool IsNameColumn(const MemberTable& table, size_t column) {
  return std::ranges::count(table.name_columns.indices, column) > 0;
}

// Returns why another column may be a part of the names, or an empty string.
std::string FindColumnAmbiguity(const MemberTable& table, std::span<const ListedMember> members) {
  const NameColumns& names = table.name_columns;
  const std::vector<std::string>& headers = table.header.cells;
  const bool are_names_whole = !names.is_given_name && HaveMostNamesSeveralWords(members);
  for (size_t column = 0; column < headers.size(); ++column) {
    const ColumnKind kind = ClassifyHeader(headers[column]);
    const auto has_same_header = [&](size_t name_column) {
      return FoldHeader(headers[name_column]) == FoldHeader(headers[column]);
    };
    const auto has_text = [&](const CsvRow& row) {
      return GetCellType(GetCell(row, column)) == CellType::kText;
    };
    const bool may_be_part =
        names.is_full_name
            ? std::ranges::any_of(names.indices, has_same_header)
            : kind == ColumnKind::kNamePart || (kind != ColumnKind::kRemarks && !are_names_whole);
    if (!may_be_part || IsNameColumn(table, column) || std::ranges::none_of(table.rows, has_text))
      continue;
    return fmt::format(
        "the column {} may be a part of the names; pass --column HEADER for each part, in order",
        AbbreviateJson(headers[column]));
  }
  return {};
}

std::string FormatLineAmbiguity(size_t line_number, std::string_view reason) {
  return fmt::format("line {} {}; pass --lines FIRST-LAST for the lines that are members",
                     line_number, reason);
}

// Free text can have any number, but a count of rows is unusual unless the first row has one too.
std::string FindCountAmbiguity(const MemberTable& table, size_t column) {
  const auto has_count = [&](const CsvRow& row) {
    const std::string_view cell = GetCell(row, column);
    size_t count = SIZE_MAX;
    return std::from_chars(cell.begin(), cell.end(), count).ptr == cell.end() &&
           count < table.rows.size();
  };
  const auto row = std::ranges::find_if(table.rows, has_count);
  if (row == table.rows.begin() || row == table.rows.end()) return {};
  return FormatLineAmbiguity(row->line_number, "has a number that may count the members");
}

// Returns why a cell of `column` may belong to a total or a note, or an empty string.
std::string FindCellAmbiguity(const MemberTable& table, size_t column) {
  const bool is_name = IsNameColumn(table, column);
  const ColumnKind kind = ClassifyHeader(table.header.cells[column]);
  if (!is_name && (kind == ColumnKind::kRemarks || kind == ColumnKind::kAttribute))
    return FindCountAmbiguity(table, column);
  CellType column_type = CellType::kEmpty;
  std::set<std::string_view> numbers;
  for (const CsvRow& row : table.rows) {
    const std::string_view cell = GetCell(row, column);
    const CellType type = GetCellType(cell);
    if (type == CellType::kEmpty) continue;
    if (column_type == CellType::kEmpty) column_type = type;
    if (type != column_type)
      return FormatLineAmbiguity(row.line_number, "has other types of cells than the first row");
    if (is_name || type != CellType::kNumber) continue;
    const bool is_row_number =
        column < table.name_columns.indices[0] && cell == std::to_string(numbers.size() + 1);
    if (!numbers.insert(cell).second || (kind != ColumnKind::kMemberNumber && !is_row_number))
      return FormatLineAmbiguity(row.line_number, "has a number, so any row may be a total");
  }
  return {};
}

// Returns whether each row has a cell other than its name and its remarks.
std::vector<bool> FindRowsWithAttributes(const MemberTable& table) {
  std::vector<bool> has_attributes(table.rows.size());
  for (size_t column = 0; column < table.header.cells.size(); ++column) {
    if (IsNameColumn(table, column) ||
        ClassifyHeader(table.header.cells[column]) == ColumnKind::kRemarks) {
      continue;
    }
    for (size_t index = 0; index < table.rows.size(); ++index) {
      if (!GetCell(table.rows[index], column).empty()) has_attributes[index] = true;
    }
  }
  return has_attributes;
}

// A script without case also writes whole names without spaces.
bool IsSingleWord(const ListedMember& member) {
  const auto is_lower_case = [](char byte) { return byte >= 'a' && byte <= 'z'; };
  return !HasSeveralWords(member) &&
         (FoldName(member.name) != member.name || std::ranges::any_of(member.name, is_lower_case));
}

// Headings, notes and signatures are set apart by empty rows, whatever their words are. A list
// whose rows all have the same distance sets none apart.
std::string FindGapAmbiguity(const MemberTable& table) {
  const auto row = std::find_if(table.rows.begin() + 1, table.rows.end(),
                                std::mem_fn(&CsvRow::follows_empty_row));
  const size_t distance = table.rows[0].line_number - table.header.line_number;
  const auto has_other_distance = [&](const CsvRow& upper, const CsvRow& lower) {
    return lower.line_number - upper.line_number != distance;
  };
  if (row == table.rows.end() ||
      std::ranges::adjacent_find(table.rows, has_other_distance) == table.rows.end()) {
    return {};
  }
  return FormatLineAmbiguity(
      row->line_number, "follows an empty row, so one of the two parts may be a heading or a note");
}

// Sorting a sheet can move its header between the members.
std::string FindTitleAmbiguity(const MemberTable& table) {
  if (table.title_rows.empty() || table.header.follows_empty_row) return {};
  const CsvRow& title = table.title_rows.back();
  if (std::ranges::equal(title.cells, table.rows[0].cells, {}, GetCellType, GetCellType) &&
      ParseMemberName(title.cells.back()).IsOk()) {
    return FormatLineAmbiguity(title.line_number, "may be a member above the header");
  }
  return {};
}

// Returns why the rows below the header may not be exactly `members`, or an empty string.
std::string FindLineAmbiguity(const MemberTable& table, std::span<const ListedMember> members,
                              const std::vector<std::string>& requested) {
  const std::vector<bool> has_attributes = FindRowsWithAttributes(table);
  const bool expects_several_words = HaveMostNamesSeveralWords(members);
  for (size_t index = 0; index < members.size(); ++index) {
    const CsvRow& row = table.rows[index];
    std::string_view reason;
    if (!FindNameColumns(row.cells, requested).indices.empty()) {
      reason = "may be the header";
    } else if (ContainsGroupWord(members[index].name)) {
      reason = "may be a total or a heading";
    } else if (members.size() > 1 && !has_attributes[index]) {
      reason = "has only a name, as a heading or a note has";
    } else if (expects_several_words && IsSingleWord(members[index])) {
      reason = "has only one word, so it may be a heading or a total";
    }
    if (!reason.empty()) return FormatLineAmbiguity(row.line_number, reason);
  }
  for (size_t column = 0; column < table.header.cells.size(); ++column) {
    if (std::string text = FindCellAmbiguity(table, column); !text.empty()) return text;
  }
  return FindTitleAmbiguity(table);
}

// Returns why the name in a member's row may be incomplete or have a prefix, or an empty string.
std::string FindNameAmbiguity(const MemberTable& table, std::span<const ListedMember> members) {
  static const std::regex kRowNumber(R"(^[0-9]+ ?[-.)]+ )");
  for (size_t index = 0; index < members.size(); ++index) {
    const CsvRow& row = table.rows[index];
    if (std::regex_search(members[index].name, kRowNumber)) {
      return fmt::format("the name in line {} starts with a number; move it to its own column",
                         row.line_number);
    }
    const std::vector<bool>& spaces = row.has_space_after_delimiter;
    const auto is_split = [&](size_t column) {
      return column + 1 < row.cells.size() && spaces[column] &&
             row.may_continue_after_delimiter[column] && !IsNameColumn(table, column + 1) &&
             row.cells[column + 1].find_first_of("0123456789") != 0 &&
             std::count(spaces.begin(), spaces.begin() + std::ssize(row.cells) - 1, false) > 0;
    };
    if (std::ranges::any_of(table.name_columns.indices, is_split)) {
      return fmt::format(
          "line {} has a space after only some delimiters, so one may belong to the name; put "
          "quotes around the name, or remove the space",
          row.line_number);
    }
  }
  return {};
}

bool SelectsLines(std::span<const LineRange> ranges, size_t first, size_t last) {
  return ranges.empty() || std::ranges::any_of(ranges, [&](const LineRange& range) {
           return range.first <= last && first <= range.last;
         });
}

// A stray quote or a ditto mark makes one cell of several rows.
std::string FindQuoteAmbiguity(const CsvRow& row, std::span<const LineRange> ranges) {
  if (row.last_line_number <= row.line_number ||
      !SelectsLines(ranges, row.line_number + 1, row.last_line_number)) {
    return {};
  }
  return fmt::format(
      "a quote in line {} ends only in line {}; correct it, or pass --lines without the lines that "
      "continue the cell",
      row.line_number, row.last_line_number);
}

// Returns why a selected line may be misread although it is a member's, or an empty string.
std::string FindLayoutAmbiguity(const MemberTable& table, const std::vector<std::string>& requested,
                                std::span<const LineRange> ranges) {
  std::optional<size_t> other_header_line_number;
  if (std::string text = FindQuoteAmbiguity(table.header, ranges); !text.empty()) return text;
  for (const CsvRow& row : table.rows) {
    if (std::string text = FindQuoteAmbiguity(row, ranges); !text.empty()) return text;
    if (!SelectsLines(ranges, row.line_number, row.line_number)) {
      const std::vector<size_t> columns = FindNameColumns(row.cells, requested).indices;
      if (!columns.empty() && columns != table.name_columns.indices)
        other_header_line_number = row.line_number;
    } else if (other_header_line_number) {
      return fmt::format(
          "line {} may be the header of a table with other columns; import each "
          "table with its own --lines",
          *other_header_line_number);
    }
  }
  return {};
}

Result<std::string> ReadRowName(const CsvRow& row, const CsvRow& header,
                                std::span<const size_t> columns) {
  if (row.cells.size() > header.cells.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the row has {} cells, but the header has {}; give every column a header, and "
                     "put quotes around a cell that contains the delimiter",
                     row.cells.size(), header.cells.size());
  }
  std::string text;
  for (const size_t column : columns) {
    if (column < row.cells.size() && !row.cells[column].empty()) text += row.cells[column] + ' ';
  }
  if (text.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the row has no name; --lines can skip it");
  }
  return ParseMemberName(text);
}

Result<std::vector<ListedMember>> ReadMembers(const MemberTable& table) {
  std::vector<ListedMember> members;
  std::map<std::string, size_t> line_numbers;  // By member id.
  for (const CsvRow& row : table.rows) {
    const Result<std::string> name = ReadRowName(row, table.header, table.name_columns.indices);
    CODEDLM_RETURN_IF_ERROR(name.GetStatus().AddContext(fmt::format("line {}", row.line_number)));
    const auto [first, is_new] = line_numbers.emplace(GetMemberId(*name), row.line_number);
    if (!is_new) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "lines {} and {} both have the name \"{}\"; delete one, make them differ, or "
          "pass --column for each part of the names",
          first->second, row.line_number, *name);
    }
    members.push_back({row.line_number, *name});
  }
  if (members.empty()) return MakeError(StatusCode::kInvalidArgument, "no row follows the header");
  return members;
}

}  // namespace

Result<MemberList> ParseMemberList(std::string bytes, const MemberListOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string text,
                           ConvertToUtf8(std::move(bytes), options.encoding));
  std::vector<std::string> requested;
  for (const std::string& column : options.name_columns) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string header, NormalizeText(column));
    requested.push_back(FoldHeader(header));
  }
  std::vector<LineRange> ranges;
  for (const std::string& range : options.line_ranges) {
    CODEDLM_ASSIGN_OR_RETURN(ranges.emplace_back(), ParseLineRange(range));
  }
  std::ranges::sort(ranges, {}, &LineRange::first);
  MemberTable table =
      FindMemberTable(SkipByteOrderMark(text), requested, ranges.empty() ? 0 : ranges[0].first);
  if (table.name_columns.indices.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "no row {}has {}",
                     ranges.empty() ? "" : fmt::format("above line {} ", ranges[0].first),
                     requested.empty()
                         ? "a header such as \"name\"; add one, or pass --column HEADER"
                         : fmt::format("the headers {}", options.name_columns));
  }
  if (table.unclosed_quote_line_number) {
    return MakeError(StatusCode::kInvalidArgument, "line {}: a quote is never closed",
                     *table.unclosed_quote_line_number);
  }
  const std::string layout_ambiguity = FindLayoutAmbiguity(table, requested, ranges);
  std::erase_if(table.rows, [&](const CsvRow& row) {
    return !SelectsLines(ranges, row.line_number, row.line_number);
  });
  MemberList list;
  CODEDLM_ASSIGN_OR_RETURN(list.members, ReadMembers(table));
  list.ambiguities = {FindColumnAmbiguity(table, list.members),
                      ranges.empty() ? FindLineAmbiguity(table, list.members, requested) : "",
                      ranges.empty() ? FindGapAmbiguity(table) : "",
                      FindNameAmbiguity(table, list.members), layout_ambiguity};
  std::erase(list.ambiguities, "");
  return list;
}

Result<MemberList> ReadMemberList(const std::filesystem::path& path,
                                  const MemberListOptions& options) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes(kMaxMemberListBytes + 1, '\0');
  if (!file || file.read(bytes.data(), std::ssize(bytes)).bad()) return MakeFileError("read", path);
  bytes.resize(file.gcount());
  if (bytes.size() > kMaxMemberListBytes) {
    return MakeError(StatusCode::kResourceExhausted, "{} has more than {} bytes", path.string(),
                     kMaxMemberListBytes);
  }
  Result<MemberList> list = ParseMemberList(std::move(bytes), options);
  CODEDLM_RETURN_IF_ERROR(list.GetStatus().AddContext(path.string()));
  return list;
}

}  // namespace codedlm::cooperative
