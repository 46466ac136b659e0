#include "cooperative/member_list.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <map>
#include <span>

#include "base/file.h"
#include "base/json.h"
#include "base/utf8.h"
#include "cooperative/csv_table.h"
#include "cooperative/member_key.h"

namespace codedlm::cooperative {
namespace {

using namespace std::string_view_literals;

// These headers only propose columns. FindColumnAmbiguity decides whether the proposal is certain.
constexpr std::array kFullNameHeaders = {"fullname"sv, "nombrecompleto"sv, "nomecompleto"sv,
                                         "nomcomplet"sv};
// Each of these is the whole name in one list, and a part of it in another.
constexpr std::array kNameHeaders = {"name"sv, "nombre"sv, "nombres"sv, "nome"sv, "nom"sv};
constexpr std::array kGivenNameHeaders = {"firstname"sv, "givenname"sv, "prénom"sv};
constexpr std::array kFamilyNameHeaders = {"lastname"sv, "familyname"sv, "surname"sv,
                                           "apellido"sv, "apellidos"sv,  "sobrenome"sv};
constexpr std::array kUserHeaders = {"user"sv, "username"sv, "usuario"sv};
constexpr std::string_view kStationHeader = "station";

struct LineRange {
  size_t first = 0;
  size_t last = SIZE_MAX;
};

struct MemberTable {
  std::vector<CsvRow> title_rows;  // Above the header.
  CsvRow header;
  std::vector<size_t> name_columns;
  std::vector<CsvRow> rows;  // Without repetitions of the header.
  std::optional<size_t> unclosed_quote_line_number;
};

enum class CellType : uint8_t { kEmpty, kText, kEmailAddress, kNumber };

CellType GetCellType(const std::string& cell) {
  if (cell.empty()) return CellType::kEmpty;
  if (cell.find('@') != std::string::npos) return CellType::kEmailAddress;
  return ContainsDigit(cell) ? CellType::kNumber : CellType::kText;
}

bool HaveSameCellTypes(const CsvRow& first, const CsvRow& second) {
  return std::ranges::equal(first.cells, second.cells, {}, GetCellType, GetCellType);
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

std::string FoldHeader(std::string_view header) {
  std::string folded = FoldName(header);
  std::erase_if(folded, [](char byte) { return byte == ' ' || byte == '_' || byte == '-'; });
  return folded;
}

// Returns the indexes of the columns that give a name, or none if `row` is not the header.
std::vector<size_t> FindNameColumns(const CsvRow& row, const std::vector<std::string>& requested) {
  std::vector<std::string> headers(row.cells.size());
  std::ranges::transform(row.cells, headers.begin(), FoldHeader);
  std::vector<size_t> columns;
  const auto add_column = [&](const auto& candidates) {
    const auto header = std::ranges::find_first_of(headers, candidates);
    if (header == headers.end()) return false;
    columns.push_back(header - headers.begin());
    *header = "-";  // No folded header equals this, so a repeated --column selects the next one.
    return true;
  };
  for (const std::string& header : requested) {
    if (!add_column(std::array{header})) return {};
  }
  if (!requested.empty() || add_column(kFullNameHeaders)) return columns;
  const bool has_given_name = add_column(kGivenNameHeaders);
  if (!has_given_name) add_column(kNameHeaders);
  if (!add_column(kFamilyNameHeaders) && has_given_name) add_column(kNameHeaders);
  if (columns.empty()) add_column(kUserHeaders);
  return columns;
}

// The header is the last candidate up to `first_line_number`, or the first one if that is 0. The
// table has no `name_columns` if there is no candidate.
MemberTable SplitMemberTable(CsvTable csv, const std::vector<std::string>& requested,
                             size_t first_line_number) {
  MemberTable table{.unclosed_quote_line_number = csv.unclosed_quote_line_number};
  for (const CsvRow& row : csv.rows) {
    if (first_line_number > 0 ? row.line_number > first_line_number : !table.name_columns.empty()) {
      break;
    }
    if (auto columns = FindNameColumns(row, requested); !columns.empty()) {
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
    return std::tuple(table.name_columns.empty(), table.header.line_number,
                      -std::ssize(table.header.cells));
  };
  MemberTable best;
  for (const char delimiter : {'\t', ';', ','}) {
    MemberTable table = SplitMemberTable(SplitCsv(text, delimiter), requested, first_line_number);
    if (get_rank(table) < get_rank(best)) best = std::move(table);
  }
  return best;
}

// Returns why another column may be a part of the names, or an empty string.
std::string FindColumnAmbiguity(const MemberTable& table, bool has_requested_columns) {
  const std::vector<std::string>& headers = table.header.cells;
  std::vector<bool> has_text(headers.size());
  for (const CsvRow& row : table.rows) {
    for (size_t column = 0; column < row.cells.size(); ++column) {
      if (GetCellType(row.cells[column]) == CellType::kText) has_text[column] = true;
    }
  }
  std::vector<std::string> name_headers;
  for (const size_t column : table.name_columns) {
    name_headers.push_back(FoldHeader(headers[column]));
    has_text[column] = false;
  }
  const bool is_complete =
      has_requested_columns || std::ranges::count(kFullNameHeaders, name_headers[0]) > 0;
  for (size_t column = 0; column < headers.size(); ++column) {
    const std::string header = FoldHeader(headers[column]);
    if (!has_text[column] || header == kStationHeader) continue;
    if (is_complete && std::ranges::count(name_headers, header) == 0) continue;
    return fmt::format(
        "the column {} may be a part of the names; pass --column HEADER for each part, in order",
        AbbreviateJson(headers[column]));
  }
  return {};
}

// Returns why the row with `index` may be a total, a heading, a note or a field of a form.
std::string_view FindRowAmbiguity(const MemberTable& table, size_t index,
                                  const std::vector<std::string>& requested) {
  const CsvRow& row = table.rows[index];
  if (!FindNameColumns(row, requested).empty()) return "may be the header";
  if (index > 0 && row.follows_empty_row) return "follows an empty row";
  if (!HaveSameCellTypes(row, table.rows[0])) {
    return "has other types of cells than the first row";
  }
  for (size_t column = 0; column < row.cells.size(); ++column) {
    const std::string& cell = row.cells[column];
    if (std::ranges::count(table.name_columns, column) > 0) {
      if (FoldName(cell).find("total") != std::string::npos) return "may be a total";
    } else if (GetCellType(cell) == CellType::kNumber &&
               (column > table.name_columns[0] || cell != std::to_string(index + 1))) {
      return "has a number, so any row may be a total";
    }
  }
  return {};
}

// Returns why the rows below the header may not be exactly the members, or an empty string.
std::string FindLineAmbiguity(const MemberTable& table, const std::vector<std::string>& requested) {
  const auto format_ambiguity = [](const CsvRow& row, std::string_view reason) {
    return fmt::format("line {} {}; pass --lines FIRST-LAST for the lines that are members",
                       row.line_number, reason);
  };
  for (size_t index = 0; index < table.rows.size(); ++index) {
    const std::string_view reason = FindRowAmbiguity(table, index, requested);
    if (!reason.empty()) return format_ambiguity(table.rows[index], reason);
  }
  // In a single column, only its length sets a capitalized heading apart from the names.
  const auto has_words = [](const CsvRow& row) {
    return row.cells[0].find(' ') != std::string::npos;
  };
  if (table.header.cells.size() == 1 && std::ranges::any_of(table.rows, has_words)) {
    for (const CsvRow& row : table.rows) {
      if (!has_words(row) && FoldName(row.cells[0]) != row.cells[0]) {
        return format_ambiguity(row, "has only one word, so it may be a heading");
      }
    }
  }
  // Sorting a sheet can move its header between the members.
  if (!table.title_rows.empty() && !table.header.follows_empty_row &&
      HaveSameCellTypes(table.title_rows.back(), table.rows[0]) &&
      ParseMemberName(table.title_rows.back().cells.back()).IsOk()) {
    return format_ambiguity(table.title_rows.back(), "may be a member above the header");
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
      const std::vector<size_t> columns = FindNameColumns(row, requested);
      if (!columns.empty() && columns != table.name_columns)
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
  std::map<std::string, size_t> line_numbers;  // By folded name.
  for (const CsvRow& row : table.rows) {
    const Result<std::string> name = ReadRowName(row, table.header, table.name_columns);
    CODEDLM_RETURN_IF_ERROR(name.GetStatus().AddContext(fmt::format("line {}", row.line_number)));
    const auto [first, is_new] = line_numbers.emplace(FoldNameLoosely(*name), row.line_number);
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
  if (table.name_columns.empty()) {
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
  list.ambiguities = {FindColumnAmbiguity(table, !requested.empty()),
                      ranges.empty() ? FindLineAmbiguity(table, requested) : "", layout_ambiguity};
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
