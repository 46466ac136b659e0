#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Passages, and their canonical text in a prompt.

namespace codedlm::library {

inline constexpr size_t kMaxPassageBytes = 800;

struct Passage {
  std::string document_name;
  uint32_t page = 0;  // From 1, or 0 in a document without page numbers.
  std::string text;   // Has no empty line.
};

// Returns the passages of a page with the valid UTF-8 `page_text`. They have its lines in order,
// by the rules of PackPassages. Bars, tabs or runs of spaces separate the cells of a table.
std::vector<std::string> SplitPage(std::string_view page_text);

// As SplitPage, for the records of a CSV file. SplitPage gives one passage for each result.
std::vector<std::string> SplitTable(std::string_view text);

// Returns the document's name, the page and the text, followed by an empty line.
std::string FormatPassage(const Passage& passage);
// Returns the text with which a user's message starts, which is empty without passages.
std::string FormatPromptPrefix(std::span<const Passage> passages);

// Precedes the results of FormatPassage in FormatPromptPrefix.
inline constexpr std::string_view kPromptHeader =
    "Passages from the cooperative's library follow. Use those that apply, name their document and "
    "page, and answer in the language of the question.\n\n";

}  // namespace codedlm::library
