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
      if (!collapsed.empty() || separator.starts_with('\t')) collapsed += separator;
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

// Returns the lines up to the first one with two values, which may follow a title, or else nothing.
std::string_view FindTableHeader(std::string_view text) {
  constexpr std::string_view kDelimiters = ",;\t\"\n";
  for (size_t start = 0, end = 0; (end = text.find('\n', start)) < kMaxPassageBytes / 2;
       start = end + 1) {
    const size_t value_end =
        text.find_first_of(kDelimiters, text.find_first_not_of(kDelimiters, start));
    if (text.find_first_not_of(kDelimiters, value_end) < end) return text.substr(0, end + 1);
  }
  return {};
}

}  // namespace

std::vector<std::string> SplitTable(std::string_view text) {
  const std::string table = CollapseWhitespace(text);
  const std::string_view header = FindTableHeader(table);
  std::vector<std::string> texts = {std::string(header)};
  std::string_view rest = table;
  for (rest.remove_prefix(header.size()); !rest.empty();) {
    const std::string_view row = rest.substr(0, std::min(rest.find('\n'), rest.size() - 1) + 1);
    if (texts.back() != header && texts.back().size() + row.size() > kMaxPassageBytes)
      texts.emplace_back(header);
    texts.back() += row;
    rest.remove_prefix(row.size());
  }
  return texts;
}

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
  if (passage.page == 0) return fmt::format("[{}]\n{}\n\n", passage.document_name, passage.text);
  return fmt::format("[{}, page {}]\n{}\n\n", passage.document_name, passage.page, passage.text);
}

std::string FormatPromptPrefix(std::span<const Passage> passages) {
  std::string text(passages.empty() ? "" : kPromptHeader);
  for (const Passage& passage : passages) text += FormatPassage(passage);
  return text;
}

}  // namespace codedlm::library
