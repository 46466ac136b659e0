#include "library/document_reader.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/file.h"
#include "base/utf8.h"
#include "cooperative/csv_table.h"
#include "library/keywords.h"
#include "library/passage.h"
#include "library/script_reader.h"

namespace codedlm::library {
namespace {

constexpr uint64_t kMaxDocumentFileBytes = 500'000'000;
constexpr size_t kMaxDocumentTextBytes = 100'000'000;
// A PDF's header may follow other bytes.
constexpr size_t kPdfHeaderSearchBytes = 1024;

Status MakeDocumentError(std::string message) {
  return {StatusCode::kInvalidArgument, std::move(message)};
}

// Whether `text` has what Windows-1252 makes of the UTF-8 of a sign or an accented letter.
bool HasMisreadUtf8(std::string_view text) {
  for (const std::string_view start : {"â€", "âˆ", "â‰", "Â\xc2", "Ã\xc2", "Î\xc2"}) {
    if (text.find(start) != std::string_view::npos) return true;
  }
  return false;
}

Result<std::string> DecodeTextFile(std::string_view bytes, const std::string& encoding) {
  if (bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff"))
    return cooperative::ConvertToUtf8(std::string(bytes), "UTF-16");
  if (bytes.find('\0') != std::string_view::npos || bytes.starts_with("{\\rtf")) {
    return MakeDocumentError("it is no PDF, DOCX or text file; save it as a PDF");
  }
  if (IsValidUtf8(bytes)) return std::string(SkipByteOrderMark(bytes));
  if (encoding.empty())
    return MakeDocumentError("it is not UTF-8; name its encoding, as in --encoding windows-1252");
  CODEDLM_ASSIGN_OR_RETURN(std::string text,
                           cooperative::ConvertToUtf8(std::string(bytes), encoding));
  if (HasMisreadUtf8(text))
    return MakeDocumentError(
        "it mixes UTF-8 with another encoding; correct it, and save it as UTF-8");
  return text;
}

// Binary data has control characters or U+FFFD.
bool IsReadable(std::string_view page) {
  size_t invalid_count = 0;
  for (std::string_view rest = page; !rest.empty();) {
    const std::string_view character = TakeCharacter(rest);
    const auto byte = static_cast<uint8_t>(character[0]);
    if (character == "\ufffd" || (byte < ' ' && std::isspace(byte) == 0)) ++invalid_count;
  }
  return invalid_count * 10 <= page.size() && !ListKeywords(page).empty();
}

// Removes each sequence such as "\x1b[1;31m", whose digits would read as text.
std::string RemoveColorCodes(std::string_view text) {
  constexpr std::string_view kStart = "\x1b[";
  std::string result;
  for (size_t start = 0; (start = text.find(kStart)) != std::string_view::npos;) {
    const size_t end =
        std::min(text.find_first_not_of("0123456789;", start + kStart.size()), text.size());
    const bool is_color_code = text.substr(end).starts_with('m');
    result += text.substr(0, is_color_code ? start : end);
    text.remove_prefix(is_color_code ? end + 1 : end);
  }
  return result.append(text);
}

Result<DocumentText> SplitDocument(const std::string& text) {
  if (text.size() > kMaxDocumentTextBytes) {
    return MakeDocumentError(fmt::format("its text has {} bytes, and the limit is {}", text.size(),
                                         kMaxDocumentTextBytes));
  }
  DocumentText document;
  boost::algorithm::split(document.pages, text, [](char byte) { return byte == '\f'; });
  if (document.pages.back().empty()) document.pages.pop_back();
  if (std::ranges::none_of(document.pages, IsReadable)) return MakeDocumentError("it has no text");
  for (std::string& page : document.pages) page = NormalizeText(page);
  return document;
}

Result<DocumentText> ExtractDocument(const std::filesystem::path& path, std::string_view bytes,
                                     const std::string& encoding) {
  if (bytes.starts_with("PK\3\4"))
    return RunDocumentReader(DocumentFormat::kDocx, path, kMaxDocumentTextBytes);
  if (bytes.substr(0, kPdfHeaderSearchBytes).find("%PDF-") != std::string_view::npos)
    return RunDocumentReader(DocumentFormat::kPdf, path, kMaxDocumentTextBytes);
  // The container of Office's encrypted files, and of its formats before 2007.
  if (bytes.starts_with("\xd0\xcf\x11\xe0")) {
    return MakeDocumentError(
        "it is encrypted, or in an older format of Office; save it as a PDF without a password");
  }
  // A failed download is often a web page under the document's name.
  const std::string extension = boost::to_lower_copy(path.extension().string());
  if (extension == ".pdf" || extension == ".docx")
    return MakeDocumentError(
        fmt::format("it is damaged: its content is not that of a {} file", extension));
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, DecodeTextFile(bytes, encoding));
  CODEDLM_ASSIGN_OR_RETURN(DocumentText document, SplitDocument(RemoveColorCodes(text)));
  if ((extension == ".csv" || extension == ".tsv") && document.pages.size() == 1) {
    document.pages = SplitTable(document.pages[0]);
    document.has_page_numbers = false;
  }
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
  CODEDLM_ASSIGN_OR_RETURN(DocumentText document, ExtractDocument(path, ViewText(bytes), encoding));
  document.name = NormalizeText(name);
  return document;
}

}  // namespace codedlm::library
