#include "library/passage.h"

#include <fmt/core.h>

#include "base/utf8.h"

namespace codedlm::library {
namespace {

// Replaces each run of spaces and control characters with a line break if it has one, and otherwise
// with a tab if it has one, or a space. Empty cells of a table keep their tabs.
std::string CollapseWhitespace(std::string_view text) {
  std::string collapsed;
  std::string separator;
  for (const char byte : text) {
    if (byte == '\n' || byte == '\r') {
      separator = "\n";
    } else if (byte == '\t') {
      if (separator == " ") separator.clear();
      separator += byte;
    } else if (static_cast<uint8_t>(byte) <= ' ' || byte == '\x7f') {
      if (separator.empty()) separator = " ";
    } else {
      if (!collapsed.empty()) collapsed += separator;
      collapsed += byte;
      separator.clear();
    }
  }
  return collapsed;
}

// Prefers the end of a sentence, then of a line, then of a word, in the second half of a passage.
size_t FindPassageEnd(std::string_view text) {
  if (text.size() <= kMaxPassageBytes) return text.size();
  const std::string_view window = TruncateUtf8(text, kMaxPassageBytes);
  for (const std::string_view separator : {".\n", ". ", "\n", " ", "\t"}) {
    const size_t index = window.rfind(separator);
    if (index != std::string_view::npos && index >= window.size() / 2)
      return index + separator.size() - 1;
  }
  return window.size();
}

}  // namespace

std::vector<std::string> SplitPage(std::string_view page_text) {
  const std::string text = CollapseWhitespace(page_text);
  std::vector<std::string> passages;
  for (std::string_view rest = text; !rest.empty();) {
    const size_t end = FindPassageEnd(rest);
    passages.emplace_back(rest.substr(0, end));
    rest.remove_prefix(std::min(rest.size(), rest.find_first_not_of(" \n", end)));
  }
  return passages;
}

std::string FormatPassage(const Passage& passage) {
  return fmt::format("[{}, page {}]\n{}\n\n", passage.document_name, passage.page, passage.text);
}

std::string FormatPromptPrefix(std::span<const Passage> passages) {
  std::string text(passages.empty() ? "" : kPromptHeader);
  for (const Passage& passage : passages) text += FormatPassage(passage);
  return text;
}

}  // namespace codedlm::library
