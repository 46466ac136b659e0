#include "text/json_text.h"

#include "text/text_search.h"

namespace codedlm::text {

bool JsonNesting::AcceptByte(char byte) {
  if (is_in_string) {
    is_in_string = is_escaped || byte != '"';
    is_escaped = !is_escaped && byte == '\\';
    return static_cast<uint8_t>(byte) >= ' ';
  }
  is_in_string = byte == '"';
  if (byte == '{' || byte == '[') ++depth;
  if (byte == '}' || byte == ']') --depth;
  constexpr std::string_view kSyntaxBytes = "{}[]\",: \t\r\n+-.0123456789Eaeflnrstu";
  return kSyntaxBytes.find(byte) != std::string_view::npos;
}

size_t CountJsonValues(std::string_view text) {
  size_t value_count = 1;
  JsonNesting nesting;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    nesting.AcceptByte(byte);
    if (nesting.is_in_string || (byte != ',' && byte != '[' && byte != '{')) continue;
    const std::string_view rest = text.substr(SkipWhitespace(text, offset + 1));
    if (!rest.starts_with(']') && !rest.starts_with('}')) ++value_count;
  }
  return value_count;
}

std::vector<std::string_view> SplitJsonContainer(std::string_view text) {
  std::vector<std::string_view> parts;
  JsonNesting nesting;
  size_t start = SkipWhitespace(text, 1);
  for (size_t offset = start; offset < text.size(); ++offset) {
    nesting.AcceptByte(text[offset]);
    const bool is_separator =
        !nesting.is_in_string && nesting.depth == 0 && (text[offset] == ',' || text[offset] == ':');
    if (offset <= start || (!is_separator && nesting.depth >= 0)) continue;
    parts.push_back(text.substr(start, FindTrimmedEnd(text.substr(0, offset), start, 0) - start));
    start = SkipWhitespace(text, offset + 1);
  }
  return parts;
}

}  // namespace codedlm::text
