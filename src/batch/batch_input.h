#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

// Parses what users upload. All errors are kInvalidArgument.

namespace codedlm::batch {

inline constexpr size_t kMaxFileBytes = 8 << 20;
inline constexpr size_t kMaxLineBytes = 512 << 10;
inline constexpr uint32_t kMaxRequestCount = 10000;
inline constexpr std::array<std::string_view, 4> kEndpoints = {
    "/v1/chat/completions", "/v1/responses", "/v1/completions", "/v1/messages"};

struct FormField {
  std::string filename;
  std::string_view content;  // Points into the body.
};
using Form = std::map<std::string, FormField, std::less<>>;  // By name.

// Parses a body of the type multipart/form-data (RFC 7578).
Result<Form> ParseForm(std::string_view content_type, std::string_view body);

struct InputLine {
  uint32_t number = 0;    // From 1; empty lines count.
  std::string custom_id;  // JSON: a string or a number.
  std::string endpoint;   // Empty if the line has no "url".
  std::string body;       // JSON, with the line's order of members and digits of numbers.
};

// Returns the requests in the whole lines `text`, and adds all its lines to `line_count`.
// A stored line may have further members and any padding, which release 0.5.0 accepted.
Result<std::vector<InputLine>> ParseInputLines(std::string_view text, uint32_t& line_count,
                                               bool is_stored = true);

struct InputFile {
  std::vector<std::string> chunks;  // Whole lines; together they are the file.
  uint32_t request_count = 0;
  std::string endpoint;  // Of all lines that have one.
};

// Checks all of a JSONL file but the parameters of its bodies. An error names its line.
Result<InputFile> ParseInputFile(std::string_view text);

}  // namespace codedlm::batch
