#include "library/document_reader.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cmath>
#include <fstream>
#include <sstream>

#include "base/child_process.h"
#include "base/file.h"
#include "base/temporary_directory.h"
#include "base/utf8.h"
#include "cooperative/csv_table.h"
#include "library/keywords.h"

namespace codedlm::library {
namespace {

constexpr uint64_t kMaxDocumentFileBytes = 500'000'000;
constexpr size_t kMaxDocumentTextBytes = 100'000'000;
// A PDF's header may follow other bytes.
constexpr size_t kPdfHeaderSearchBytes = 1024;

Status MakeDocumentError(std::string message) {
  return {StatusCode::kInvalidArgument, std::move(message)};
}

struct PdfWord {
  double left = 0;
  double top = 0;
  double right = 0;
  double bottom = 0;
  std::string text;
};

// Parses a line of `pdftotext -bbox`. Returns nullopt if it has no word.
std::optional<PdfWord> ParsePdfWord(const std::string& line) {
  PdfWord word;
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
  return word;
}

// The plain output of pdftotext would join "10" and a raised "3" to "103".
std::string_view FindWordSeparator(const PdfWord& previous, const PdfWord& word) {
  const double height = std::max(previous.bottom - previous.top, word.bottom - word.top);
  const double rise = (previous.bottom - word.bottom) / height;
  if (std::abs(rise) > 0.7) return "\n";
  if (std::abs(word.left - previous.right) > 0.1 * height) return " ";
  const bool is_number = std::isdigit(static_cast<uint8_t>(word.text.back())) != 0;
  const bool follows_number = std::isdigit(static_cast<uint8_t>(previous.text.back())) != 0;
  return rise > 0.15 && is_number && follows_number ? "^" : "";
}

// Converts the output of `pdftotext -bbox` to text with a form feed after each page.
std::string JoinPdfWords(std::istream& input) {
  std::string text;
  std::optional<PdfWord> previous;
  for (std::string line; text.size() <= kMaxDocumentTextBytes && std::getline(input, line);) {
    if (line.ends_with("</page>")) {
      text += '\f';
      previous.reset();
    } else if (std::optional<PdfWord> word = ParsePdfWord(line)) {
      if (previous) text += FindWordSeparator(*previous, *word);
      std::ranges::replace(word->text, '\f', '\x01');  // An unmapped character ends no page.
      text += word->text;
      previous = std::move(word);
    }
  }
  return text;
}

// The order of the content stream keeps the rows of a table, which the default order separates.
Result<std::string> ExtractPdfText(const std::filesystem::path& path) {
  if (!FindExecutable("pdftotext").IsOk())
    return MakeDocumentError("reading a PDF needs pdftotext; install the package poppler-utils");
  const TemporaryDirectory directory;
  const std::filesystem::path output = directory.GetPath() / "text";
  const Status status = RunProcess(
      {"pdftotext", "-raw", "-bbox", "-enc", "UTF-8", absolute(path).string(), output.string()});
  if (status.GetMessage().find("Incorrect password") != std::string::npos)
    return MakeDocumentError("the PDF is encrypted; save a copy without a password");
  if (!status.IsOk()) return MakeDocumentError("the PDF is damaged: " + status.GetMessage());
  std::ifstream input(output);
  if (!input) return MakeFileError("read", output);
  return Utf8Decoder().DecodeBytes(JoinPdfWords(input));
}

Result<std::string> DecodeTextFile(std::string_view bytes, const std::string& encoding) {
  if (bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff"))
    return cooperative::ConvertToUtf8(std::string(bytes), "UTF-16");
  if (bytes.find('\0') != std::string_view::npos || bytes.starts_with("{\\rtf")) {
    return MakeDocumentError(
        "it is neither a PDF nor a text file; save it as a PDF, which also fixes its page numbers");
  }
  if (IsValidUtf8(bytes)) return std::string(SkipByteOrderMark(bytes));
  if (!encoding.empty()) return cooperative::ConvertToUtf8(std::string(bytes), encoding);
  return MakeDocumentError("it is not UTF-8; name its encoding, as in --encoding windows-1252");
}

// A font without a Unicode mapping gives control characters or U+FFFD.
bool IsReadable(std::string_view page) {
  size_t invalid_count = 0;
  for (std::string_view rest = page; !rest.empty();) {
    const std::string_view character = TakeCharacter(rest);
    const auto byte = static_cast<uint8_t>(character[0]);
    if (character == "\ufffd" || (byte < ' ' && std::isspace(byte) == 0)) ++invalid_count;
  }
  return invalid_count * 10 <= page.size() && !ListKeywords(page).empty();
}

// `numbers` are ascending.
std::string FormatRanges(const std::vector<size_t>& numbers) {
  std::string text;
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (index == 0 || numbers[index - 1] + 1 != numbers[index]) {
      text += fmt::format("{}{}", index == 0 ? "" : ", ", numbers[index]);
    } else if (index + 1 == numbers.size() || numbers[index] + 1 != numbers[index + 1]) {
      text += fmt::format("-{}", numbers[index]);
    }
  }
  return text;
}

Result<DocumentText> SplitDocument(const std::string& text, bool is_pdf) {
  if (text.size() > kMaxDocumentTextBytes) {
    return MakeDocumentError(fmt::format("its text has {} bytes, and the limit is {}", text.size(),
                                         kMaxDocumentTextBytes));
  }
  DocumentText document;
  boost::algorithm::split(document.pages, text, [](char byte) { return byte == '\f'; });
  if (document.pages.back().empty()) document.pages.pop_back();
  std::vector<size_t> unreadable_pages;
  for (size_t index = 0; index < document.pages.size(); ++index) {
    std::string& page = document.pages[index];
    page = IsReadable(page) ? NormalizeText(page) : "";
    if (page.empty()) unreadable_pages.push_back(index + 1);
  }
  if (unreadable_pages.size() == document.pages.size()) {
    return MakeDocumentError(
        is_pdf ? "the PDF has no readable text; if it is scanned, run text recognition (OCR) first"
               : "it has no text");
  }
  if (is_pdf) document.unreadable_pages = FormatRanges(unreadable_pages);
  return document;
}

}  // namespace

Result<DocumentText> ReadDocument(const std::filesystem::path& path, const std::string& encoding) {
  const std::string name = path.filename().string();
  if (!IsValidUtf8(name) || std::ranges::any_of(name, [](uint8_t byte) { return byte < ' '; }))
    return MakeDocumentError("its name is not UTF-8, or has a control character");
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  if (size > kMaxDocumentFileBytes) {
    return MakeDocumentError(
        fmt::format("it has {} bytes, and the limit is {}", size, kMaxDocumentFileBytes));
  }
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
  const bool is_pdf =
      ViewText(bytes).substr(0, kPdfHeaderSearchBytes).find("%PDF-") != std::string_view::npos;
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, is_pdf
                                                       ? ExtractPdfText(path)
                                                       : DecodeTextFile(ViewText(bytes), encoding));
  CODEDLM_ASSIGN_OR_RETURN(DocumentText document, SplitDocument(text, is_pdf));
  document.name = NormalizeText(name);
  return document;
}

}  // namespace codedlm::library
