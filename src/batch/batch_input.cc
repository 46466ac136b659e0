#include "batch/batch_input.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/parameter_error.h"
#include "base/utf8.h"
#include "request/body_converter.h"

namespace codedlm::batch {
namespace {

// etcd keeps its recent log entries in memory, and limits a page of values only by their count.
constexpr size_t kMinChunkBytes = 32 << 10;
constexpr size_t kMaxCustomIdBytes = 512;
constexpr size_t kMaxFormFieldCount = 16;
constexpr size_t kMaxPartHeaderBytes = 4096;
constexpr size_t kMaxBoundaryBytes = 70;

// Returns the value of `name` in a header's list `; a=b; c="d"`, or an empty string.
std::string FindHeaderParameter(std::string_view header, std::string_view name) {
  for (size_t start = 0; (start = header.find(';')) != std::string_view::npos;) {
    header.remove_prefix(start + 1);
    const size_t key_size = header.find('=');
    if (key_size == std::string_view::npos) break;
    const std::string key = boost::trim_copy(std::string(header.substr(0, key_size)));
    header.remove_prefix(key_size + 1);
    const bool is_quoted = header.starts_with('"');
    header.remove_prefix(is_quoted ? 1 : 0);
    const std::string_view value =
        header.substr(0, header.find_first_of(is_quoted ? "\"" : "; \r"));
    if (boost::iequals(key, name)) return std::string(value);
    header.remove_prefix(value.size());
  }
  return "";
}

// Removes and returns the first line of `text` with its end, which is LF, CR LF or CR.
std::string_view TakeLine(std::string_view& text) {
  size_t size = std::min(text.find_first_of("\r\n"), text.size() - 1) + 1;
  if (text.substr(size - 1).starts_with("\r\n")) ++size;
  const std::string_view line = text.substr(0, size);
  text.remove_prefix(size);
  return line;
}

Status CheckLineSyntax(std::string_view text) {
  if (text.find('\0') != std::string_view::npos || !IsValidUtf8(text)) {
    return {StatusCode::kInvalidArgument,
            "it is not UTF-8 text; save the file as UTF-8, and do not compress it"};
  }
  const Status status = ParseJsonObject(text).GetStatus();
  if (status.IsOk()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "{}; a JSONL file has one whole JSON object on each line", status.GetMessage());
}

Status CheckLineMembers(const request::SourceValue& line) {
  const request::SourceValue id = line.GetChild("custom_id");
  if ((!id.GetJson().is_string() && !schema::IsNumber(id.GetJson())) ||
      id.FormatSource().size() > kMaxCustomIdBytes) {
    return id.MakeValueError(
        fmt::format("a string or a number of at most {} bytes", kMaxCustomIdBytes));
  }
  const request::SourceValue method = line.GetChild("method");
  if (!method.IsNull() && method.GetJson() != "POST") return method.MakeValueError("POST");
  const request::SourceValue url = line.GetChild("url");
  const auto is_url = [&](std::string_view endpoint) { return url.GetJson() == endpoint; };
  if (!url.IsNull() && std::ranges::none_of(kEndpoints, is_url))
    return url.MakeValueError(fmt::format("one of {}", fmt::join(kEndpoints, ", ")));
  const request::SourceValue body = line.GetChild("body");
  if (!body.GetJson().is_object()) return body.MakeValueError("an object");
  const request::SourceValue stream = body.GetChild("stream");
  return stream.GetJson() == true ? stream.MakeValueError("false in a batch") : Status();
}

Result<InputLine> ParseInputLine(std::string_view text, uint32_t number, bool is_stored) {
  static const Json kRules = {
      {"custom_id", "any"}, {"method", "any"}, {"url", "any"}, {"body", "any"}};
  CODEDLM_RETURN_IF_ERROR(CheckLineSyntax(text));
  schema::MemberInfo members;
  const std::optional<Json> root =
      schema::ParseExactJson(ReplaceUnpairedSurrogates(std::string(text)), kMaxJsonDepth, &members);
  if (!root) return Status(StatusCode::kInvalidArgument, "it is nested too deeply");
  const request::SourceValue line(*root, members);
  if (!is_stored) CODEDLM_RETURN_IF_ERROR(line.CheckMembers(kRules));
  CODEDLM_RETURN_IF_ERROR(CheckLineMembers(line));
  const Json& url = GetMember(*root, "url");
  return InputLine{number, line.GetChild("custom_id").FormatSource(),
                   url.is_null() ? "" : url.get<std::string>(),
                   line.GetChild("body").FormatSource()};
}

// `numbers_by_id` has the earlier lines.
Status AddInputLine(const InputLine& line, std::map<std::string, uint32_t>& numbers_by_id,
                    InputFile& file) {
  if (const auto [earlier, is_new] = numbers_by_id.emplace(line.custom_id, line.number); !is_new) {
    return MakeError(StatusCode::kInvalidArgument, "line {}: 'custom_id' is {}, as in line {}",
                     line.number, line.custom_id, earlier->second);
  }
  if (file.endpoint.empty()) file.endpoint = line.endpoint;
  if (!line.endpoint.empty() && line.endpoint != file.endpoint) {
    return MakeError(StatusCode::kInvalidArgument,
                     "line {}: 'url' is {}, but earlier lines have {}", line.number, line.endpoint,
                     file.endpoint);
  }
  if (++file.request_count <= kMaxRequestCount) return {};
  return MakeError(StatusCode::kInvalidArgument, "line {}: a file may have at most {} requests",
                   line.number, kMaxRequestCount);
}

}  // namespace

Result<Form> ParseForm(std::string_view content_type, std::string_view body) {
  const std::string boundary = FindHeaderParameter(content_type, "boundary");
  if (!boost::istarts_with(content_type, "multipart/form-data") || boundary.empty() ||
      boundary.size() > kMaxBoundaryBytes) {
    return MakeParameterError("Content-Type", "multipart/form-data with a boundary", content_type);
  }
  const std::string delimiter = "\r\n--" + boundary;
  Form form;
  size_t start = body.find(delimiter.substr(2));
  if (start != std::string_view::npos) body.remove_prefix(start + delimiter.size() - 2);
  for (size_t count = 0; start != std::string_view::npos && count <= kMaxFormFieldCount; ++count) {
    if (body.starts_with("--")) return form;
    start = body.find(delimiter);
    const std::string_view part = body.substr(0, start);
    const size_t header_size = part.find("\r\n\r\n");
    if (header_size > kMaxPartHeaderBytes) break;
    const std::string_view header = part.substr(0, header_size);
    const std::string_view disposition(boost::ifind_first(header, "\r\ncontent-disposition:").end(),
                                       header.end());
    const std::string name = FindHeaderParameter(disposition, "name");
    const FormField field{FindHeaderParameter(disposition, "filename"),
                          part.substr(header_size + 4)};
    if (!form.emplace(name, field).second) {
      return MakeError(StatusCode::kInvalidArgument, "the multipart form repeats the field {}",
                       AbbreviateJson(name));
    }
    body.remove_prefix(std::min(body.size(), part.size() + delimiter.size()));
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the multipart form is incomplete, or has more than {} fields",
                   kMaxFormFieldCount);
}

Result<std::vector<InputLine>> ParseInputLines(std::string_view text, uint32_t& line_count,
                                               bool is_stored) {
  std::vector<InputLine> lines;
  while (!text.empty()) {
    // A concatenation of files has a byte order mark at the start of each.
    std::string_view content = SkipByteOrderMark(TakeLine(text));
    content = content.substr(0, content.find_last_not_of("\r\n") + 1);
    ++line_count;
    // White space counts, because the store gets the line as it is.
    if (!is_stored && content.size() > kMaxLineBytes) {
      return MakeError(StatusCode::kInvalidArgument,
                       "line {}: it has {} bytes, but the limit is {}", line_count, content.size(),
                       kMaxLineBytes);
    }
    content = content.substr(0, content.find_last_not_of(" \t") + 1);
    if (content.empty()) continue;
    Result<InputLine> line = ParseInputLine(content, line_count, is_stored);
    if (!line.IsOk()) {
      return MakeError(StatusCode::kInvalidArgument, "line {}: {}", line_count,
                       line.GetStatus().GetMessage());
    }
    lines.push_back(*std::move(line));
  }
  return lines;
}

Result<InputFile> ParseInputFile(std::string_view text) {
  if (text.size() > kMaxFileBytes) {
    return MakeError(StatusCode::kInvalidArgument, "the file has {} bytes, but the limit is {}",
                     text.size(), kMaxFileBytes);
  }
  InputFile file;
  std::map<std::string, uint32_t> numbers_by_id;
  uint32_t line_count = 0;
  while (!text.empty()) {
    std::string& chunk = file.chunks.emplace_back();
    while (!text.empty() && chunk.size() < kMinChunkBytes) chunk += TakeLine(text);
    CODEDLM_ASSIGN_OR_RETURN(const auto lines,
                             ParseInputLines(chunk, line_count, /*is_stored=*/false));
    for (const InputLine& line : lines)
      CODEDLM_RETURN_IF_ERROR(AddInputLine(line, numbers_by_id, file));
  }
  if (file.request_count == 0)
    return Status(StatusCode::kInvalidArgument, "the file has no request");
  return file;
}

}  // namespace codedlm::batch
