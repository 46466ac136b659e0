#include "library/pdf_reader.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <fstream>
#include <set>
#include <span>
#include <sstream>

#include "base/child_process.h"
#include "base/file.h"
#include "base/temporary_directory.h"
#include "base/utf8.h"

namespace codedlm::library {
namespace {

// Less text than this beside an image is a scanner's stamp or a page number.
constexpr ptrdiff_t kMinImagePageLetterCount = 40;
// These distances are in heights of a word.
constexpr double kMinLineDistance = 0.7;
constexpr double kMinCellDistance = 1;
constexpr double kMaxRowDistance = 2.5;

// A word, or the words of a table's cell.
struct PdfText {
  double left = 0;
  double top = 0;
  double right = 0;
  double bottom = 0;
  std::string text;
};

using PdfLine = std::vector<PdfText>;  // Its cells. Only a table's row has more than one.

// Parses a line of `pdftotext -bbox`. Returns nullopt if it has no word.
std::optional<PdfText> ParsePdfWord(const std::string& line) {
  PdfText word;
  std::istringstream stream(line);
  for (double* coordinate : {&word.left, &word.top, &word.right, &word.bottom}) {
    stream.ignore(std::ssize(line), '"') >> *coordinate;
    stream.ignore();
  }
  std::getline(stream.ignore(), word.text, '<');
  if (!stream || !line.ends_with("</word>") || word.text.empty()) return std::nullopt;
  for (const auto& [entity, character] : {std::pair("&lt;", "<"),
                                          {"&gt;", ">"},
                                          {"&quot;", "\""},
                                          {"&apos;", "'"},
                                          {"&#34;", "\""},
                                          {"&amp;", "&"}}) {
    boost::algorithm::replace_all(word.text, entity, character);
  }
  std::ranges::replace(word.text, '\f', '\x01');  // An unmapped character ends no page.
  return word;
}

// The plain output of pdftotext would join "10" and a raised "3" to "103".
std::string_view FindWordSeparator(const PdfText& previous, const PdfText& word) {
  const double height = std::max(previous.bottom - previous.top, word.bottom - word.top);
  const double rise = (previous.bottom - word.bottom) / height;
  // A line can be close to a heading in a larger font.
  const bool moves_left = word.left < previous.left;
  if (std::abs(rise) > (moves_left ? kMinLineDistance / 2 : kMinLineDistance)) return "\n";
  if (word.left - previous.right > kMinCellDistance * height) return "|";
  if (std::abs(word.left - previous.right) > 0.1 * height) return " ";
  const bool is_number = std::isdigit(static_cast<uint8_t>(word.text.back())) != 0;
  const bool follows_number = std::isdigit(static_cast<uint8_t>(previous.text.back())) != 0;
  return rise > 0.15 && is_number && follows_number ? "^" : "";
}

std::vector<PdfLine> GroupPdfWords(const std::vector<PdfText>& words) {
  std::vector<PdfLine> lines;
  for (size_t index = 0; index < words.size(); ++index) {
    const PdfText& word = words[index];
    const std::string_view separator =
        index == 0 ? "\n" : FindWordSeparator(words[index - 1], word);
    if (separator == "\n") lines.emplace_back();
    if (separator == "\n" || separator == "|") {
      lines.back().push_back(word);
    } else {
      lines.back().back().text.append(separator).append(word.text);
      lines.back().back().right = word.right;
    }
  }
  return lines;
}

// A PDF has no empty cells. They are restored if each cell of `row` lies below exactly one of
// `columns`, and a row that is still shorter is marked, because its values would change columns.
std::string FormatPdfRow(const PdfLine& row, const PdfLine& columns) {
  std::vector<std::string> texts(columns.size());
  size_t aligned_count = 0;
  for (const PdfText& cell : row) {
    const auto overlaps_cell = [&](const PdfText& column) {
      return column.left < cell.right && cell.left < column.right;
    };
    if (std::ranges::count_if(columns, overlaps_cell) != 1) break;
    std::string& text = texts[std::ranges::find_if(columns, overlaps_cell) - columns.begin()];
    if (!text.empty()) break;
    text = cell.text;
    ++aligned_count;
  }
  if (aligned_count == row.size()) return fmt::format("{}", fmt::join(texts, " | "));
  texts.clear();
  for (const PdfText& cell : row) texts.push_back(cell.text);
  return fmt::format("{}{}", fmt::join(texts, " | "),
                     row.size() < columns.size() ? " [columns unclear]" : "");
}

// Returns the horizontal extent of each column, in the rows that have the most cells.
PdfLine MeasurePdfColumns(std::span<const PdfLine> rows) {
  PdfLine columns;
  for (const PdfLine& row : rows) {
    if (row.size() > columns.size()) columns = row;
    for (size_t index = 0; row.size() == columns.size() && index < row.size(); ++index) {
      columns[index].left = std::min(columns[index].left, row[index].left);
      columns[index].right = std::max(columns[index].right, row[index].right);
    }
  }
  return columns;
}

bool ContinuesPdfTable(const PdfLine& previous, const PdfLine& line) {
  const double distance = (line[0].bottom - previous[0].bottom) / (line[0].bottom - line[0].top);
  return previous.size() > 1 && line.size() > 1 && distance > 0 && distance < kMaxRowDistance;
}

std::string FormatPdfPage(const std::vector<PdfText>& words) {
  const std::vector<PdfLine> lines = GroupPdfWords(words);
  std::vector<std::string> texts;
  for (size_t end = 1; end <= lines.size(); ++end) {
    if (end < lines.size() && ContinuesPdfTable(lines[end - 1], lines[end])) continue;
    const auto rows = std::span(lines).first(end).subspan(texts.size());
    const PdfLine columns = MeasurePdfColumns(rows);
    for (const PdfLine& row : rows) texts.push_back(FormatPdfRow(row, columns));
  }
  return fmt::format("{}", fmt::join(texts, "\n"));
}

// Returns the numbers of the pages that have an image.
Result<std::set<size_t>> ListImagePages(const std::filesystem::path& path,
                                        const std::filesystem::path& output) {
  CODEDLM_ASSIGN_OR_RETURN(const std::filesystem::path program, FindExecutable("pdfimages"));
  CODEDLM_ASSIGN_OR_RETURN(const pid_t pid,
                           StartProcess({program, "-q", "-list", absolute(path)}, output));
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  std::set<size_t> pages;
  std::ifstream input(output);
  for (std::string line; std::getline(input, line);) {
    if (size_t page = 0; std::istringstream(line) >> page) pages.insert(page);
  }
  return pages;
}

bool HasFewLetters(std::string_view text) {
  return std::ranges::count_if(text, [](uint8_t byte) {
           return byte >= 0xc0 || std::isalnum(byte) != 0;
         }) < kMinImagePageLetterCount;
}

}  // namespace

// The order of the content stream keeps the rows of a table, which the default order separates.
Result<std::string> ExtractPdfText(const std::filesystem::path& path, size_t max_text_bytes) {
  if (!FindExecutable("pdftotext").IsOk()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "reading a PDF needs pdftotext; install the package poppler-utils");
  }
  const TemporaryDirectory directory;
  const std::filesystem::path output = directory.GetPath() / "text";
  const Status status = RunProcess(
      {"pdftotext", "-raw", "-bbox", "-enc", "UTF-8", absolute(path).string(), output.string()});
  if (status.GetMessage().find("Incorrect password") != std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the PDF is encrypted; save a copy without a password");
  }
  CODEDLM_RETURN_IF_ERROR(status.AddContext("the PDF is damaged"));
  CODEDLM_ASSIGN_OR_RETURN(const std::set<size_t> image_pages,
                           ListImagePages(path, directory.GetPath() / "images"));
  std::ifstream input(output);
  if (!input) return MakeFileError("read", output);
  std::string text;
  std::vector<PdfText> words;
  size_t page_number = 0;
  for (std::string line; text.size() <= max_text_bytes && std::getline(input, line);) {
    if (line.ends_with("</page>")) {
      const std::string page = FormatPdfPage(std::exchange(words, {}));
      if (!image_pages.contains(++page_number) || !HasFewLetters(page)) text += page;
      text += '\f';
    } else if (std::optional<PdfText> word = ParsePdfWord(line)) {
      words.push_back(*std::move(word));
    }
  }
  return Utf8Decoder().DecodeBytes(text);
}

}  // namespace codedlm::library
