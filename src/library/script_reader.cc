#include "library/script_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "api/pages/page_assets.h"
#include "base/child_process.h"
#include "base/file.h"
#include "base/json.h"
#include "base/temporary_directory.h"
#include "library/keywords.h"

namespace codedlm::library {
namespace {

Status WriteReaderFile(const std::filesystem::path& path, std::string_view content) {
  std::error_code error;  // A missing directory also fails the write.
  std::filesystem::create_directories(path.parent_path(), error);
  std::ofstream output(path, std::ios::binary);
  output << content << std::flush;
  return output ? Status() : MakeFileError("write", path);
}

Status WriteReaderScripts(const std::filesystem::path& directory) {
  for (const api::PageAsset& asset : api::ListPageAssets()) {
    if (asset.path.ends_with(".js"))
      CODEDLM_RETURN_IF_ERROR(WriteReaderFile(directory / asset.path.substr(1), asset.content));
  }
  return WriteReaderFile(directory / "assets/package.json", R"({"type": "module"})");
}

// `reason` is that of a DocumentError in document_text.js.
std::string DescribeReaderError(const Json& reason, DocumentFormat format) {
  const bool is_pdf = format == DocumentFormat::kPdf;
  if (reason == "encrypted")
    return fmt::format("{} is encrypted; save a copy without a password",
                       is_pdf ? "the PDF" : "it");
  if (reason == "scanned")
    return "the PDF has no readable text; if it is scanned, run text recognition (OCR) first";
  if (reason == "tooLong") return "it has too much text; split it into several files";
  if (reason == "unsupported") return "it is not a DOCX file; save it as a PDF";
  return is_pdf ? "the PDF is damaged" : "the DOCX file is damaged";
}

std::string DescribeReaderNotice(const Json& notice) {
  const std::string mark = notice.value("mark", "");
  if (notice.contains("excerpts")) return mark + " near " + notice.value("excerpts", "");
  const std::string pages = notice.value("pages", "");
  const bool is_plural = pages.find_first_of(",-") != std::string::npos;
  return fmt::format("{} on page{} {}", mark, is_plural ? "s" : "", pages);
}

Result<DocumentText> ParseReaderResult(const Json& result, DocumentFormat format) {
  if (result.contains("error")) {
    const std::string detail = result.value("detail", "");
    return MakeError(StatusCode::kInvalidArgument, "{}{}",
                     DescribeReaderError(result["error"], format),
                     detail.empty() ? "" : " (" + detail + ")");
  }
  DocumentText document;
  for (const Json& page : GetMember(result, "pages"))
    document.pages.push_back(NormalizeText(page.get<std::string>()));
  const auto has_text = [](const std::string& page) {
    return page.find_first_not_of(" \t\n|") != std::string::npos;
  };
  if (std::ranges::none_of(document.pages, has_text))
    return MakeError(StatusCode::kInvalidArgument, "it has no text");
  document.unreadable_pages = result.value("unreadablePages", "");
  for (const Json& notice : GetMember(result, "notices"))
    document.notices.push_back(DescribeReaderNotice(notice));
  document.has_page_numbers = format == DocumentFormat::kPdf;
  return document;
}

}  // namespace

Result<DocumentText> RunDocumentReader(DocumentFormat format, const std::filesystem::path& path,
                                       size_t max_text_bytes) {
  if (!FindExecutable("node").IsOk()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "reading a PDF or DOCX file needs Node.js 18 or later; install the package "
                     "nodejs");
  }
  const TemporaryDirectory directory;
  CODEDLM_RETURN_IF_ERROR(WriteReaderScripts(directory.GetPath()));
  const std::filesystem::path output = directory.GetPath() / "result.json";
  const Status status = RunProcess({"node", directory.GetPath() / "assets/node_reader.js",
                                    format == DocumentFormat::kPdf ? "pdf" : "docx", absolute(path),
                                    output, std::to_string(max_text_bytes)});
  CODEDLM_RETURN_IF_ERROR(status.AddContext("its reader, which needs Node.js 18 or later, failed"));
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(output));
  CODEDLM_ASSIGN_OR_RETURN(const Json result, ParseJsonObject(ViewText(bytes)));
  return ParseReaderResult(result, format);
}

}  // namespace codedlm::library
