#include "cooperative/member_list.h"

#include <fmt/ranges.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <optional>
#include <span>

#include "base/file.h"
#include "base/utf8.h"
#include "cooperative/member_key.h"

namespace codedlm::cooperative {
namespace {

using namespace std::string_view_literals;

constexpr std::array kFullNameHeaders = {"fullname"sv, "nombrecompleto"sv, "nomecompleto"sv,
                                         "nomcomplet"sv};
// Each of these is the whole name in one list, and a part of it in another.
constexpr std::array kNameHeaders = {"name"sv, "nombre"sv, "nombres"sv, "nome"sv, "nom"sv};
constexpr std::array kGivenNameHeaders = {"firstname"sv, "givenname"sv, "prénom"sv};
constexpr std::array kFamilyNameHeaders = {"lastname"sv, "familyname"sv, "surname"sv,
                                           "apellido"sv, "apellidos"sv,  "sobrenome"sv};
constexpr std::array kUserHeaders = {"user"sv, "username"sv, "usuario"sv};
constexpr std::array kTotalRowLabels = {"total"sv, "subtotal"sv, "grandtotal"sv};

struct CsvRow {
  size_t line_number = 0;
  std::vector<std::string> cells;  // Normalized, without the empty ones at the end.
};

struct CsvTable {
  std::vector<CsvRow> rows;  // Without the empty ones.
  std::optional<size_t> unclosed_quote_line_number;
};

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

CsvTable SplitCsv(std::string_view text, char delimiter) {
  CsvTable table;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    CsvRow row{line_number};
    while (true) {
      std::optional<std::string> cell = TakeCell(text, delimiter, line_number);
      if (!cell) {
        table.unclosed_quote_line_number = row.line_number;
        return table;
      }
      row.cells.push_back(*std::move(cell));
      if (text.empty() || ConsumeLineEnd(text)) break;
      text.remove_prefix(1);
    }
    while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
    if (!row.cells.empty()) table.rows.push_back(std::move(row));
  }
  return table;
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
    if (header != headers.end()) columns.push_back(header - headers.begin());
    return header != headers.end();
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

// Returns the rows from the header on, split by the delimiter that gives the earliest header, and
// then the widest. With one column, a comma is therefore part of a name.
CsvTable FindTable(std::string_view text, const std::vector<std::string>& requested) {
  const auto get_rank = [](const CsvTable& table) {
    if (table.rows.empty()) return std::pair(SIZE_MAX, ptrdiff_t{0});
    return std::pair(table.rows[0].line_number, -std::ssize(table.rows[0].cells));
  };
  CsvTable best;
  for (const char delimiter : {';', '\t', ','}) {
    CsvTable table = SplitCsv(text, delimiter);
    table.rows.erase(table.rows.begin(), std::ranges::find_if(table.rows, [&](const CsvRow& row) {
                       return !FindNameColumns(row, requested).empty();
                     }));
    if (get_rank(table) < get_rank(best)) best = std::move(table);
  }
  return best;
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
  if (text.empty()) return MakeError(StatusCode::kInvalidArgument, "the row has no name");
  return ParseMemberName(text);
}

}  // namespace

Result<std::vector<std::string>> ParseMemberList(std::string bytes,
                                                 const MemberListOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string text,
                           ConvertToUtf8(std::move(bytes), options.encoding));
  std::vector<std::string> requested;
  for (const std::string& column : options.name_columns) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string header, NormalizeText(column));
    requested.push_back(FoldHeader(header));
  }
  const CsvTable table = FindTable(SkipByteOrderMark(text), requested);
  if (table.rows.empty() && requested.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "no row has a header such as \"name\"; add one, or pass --column HEADER");
  }
  if (table.rows.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "no row has the headers {}",
                     options.name_columns);
  }
  if (table.unclosed_quote_line_number) {
    return MakeError(StatusCode::kInvalidArgument, "line {}: a quote is never closed",
                     *table.unclosed_quote_line_number);
  }
  const CsvRow& header = table.rows[0];
  const std::vector<size_t> columns = FindNameColumns(header, requested);
  std::vector<std::string> names;
  std::map<std::string, size_t> line_numbers;  // By folded name.
  for (const CsvRow& row : table.rows) {
    if (row.cells == header.cells) continue;
    const Result<std::string> name = ReadRowName(row, header, columns);
    CODEDLM_RETURN_IF_ERROR(name.GetStatus().AddContext(fmt::format("line {}", row.line_number)));
    if (std::ranges::count(kTotalRowLabels, FoldHeader(*name)) > 0) continue;
    const auto [first, is_new] = line_numbers.emplace(FoldName(*name), row.line_number);
    if (!is_new) {
      return MakeError(StatusCode::kInvalidArgument,
                       "lines {} and {} both have the name \"{}\"; delete one, or make them differ",
                       first->second, row.line_number, *name);
    }
    names.push_back(*name);
  }
  if (names.empty()) return MakeError(StatusCode::kInvalidArgument, "no row follows the header");
  return names;
}

Result<std::vector<std::string>> ReadMemberList(const std::filesystem::path& path,
                                                const MemberListOptions& options) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes(kMaxMemberListBytes + 1, '\0');
  if (!file || file.read(bytes.data(), std::ssize(bytes)).bad()) return MakeFileError("read", path);
  bytes.resize(file.gcount());
  if (bytes.size() > kMaxMemberListBytes) {
    return MakeError(StatusCode::kResourceExhausted, "{} has more than {} bytes", path.string(),
                     kMaxMemberListBytes);
  }
  Result<std::vector<std::string>> names = ParseMemberList(std::move(bytes), options);
  CODEDLM_RETURN_IF_ERROR(names.GetStatus().AddContext(path.string()));
  return names;
}

}  // namespace codedlm::cooperative
