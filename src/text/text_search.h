#pragma once

#include <algorithm>
#include <string_view>

// Searches in a text that is still growing. Each reads only the bytes from `offset` on.

namespace codedlm::text {

inline constexpr std::string_view kAsciiWhitespace = " \t\r\n";

// Returns the offset of the next byte that is not whitespace, or the size of `text`.
inline size_t SkipWhitespace(std::string_view text, size_t offset) {
  return std::min(text.find_first_not_of(kAsciiWhitespace, offset), text.size());
}

// Returns the offset after the last byte that is not whitespace, or `fallback` if there is none.
inline size_t FindTrimmedEnd(std::string_view text, size_t offset, size_t fallback) {
  const size_t index = text.substr(offset).find_last_not_of(kAsciiWhitespace);
  return index == std::string_view::npos ? fallback : offset + index + 1;
}

// Returns the offset of `tag`, or else of the longest end of `text` that is a start of `tag`.
inline size_t FindTagStart(std::string_view text, size_t offset, std::string_view tag) {
  if (const size_t start = text.find(tag, offset); start != std::string_view::npos) return start;
  offset = std::max(offset, text.size() - std::min(text.size(), tag.size()));
  while (!tag.starts_with(text.substr(offset))) ++offset;
  return offset;
}

}  // namespace codedlm::text
