#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace codedlm::library {

struct DocumentText {
  std::string name;                // The file's name.
  std::vector<std::string> pages;  // Valid UTF-8.
  // The numbers of the pages of a PDF that have no readable text, such as "2, 5-7".
  std::string unreadable_pages;
  // Each mark in `pages` with its location, such as "[columns unclear] on pages 2, 5-7".
  std::vector<std::string> notices;
  // False for a DOCX file, whose pages depend on the program that shows it, and for a CSV file.
  bool has_page_numbers = true;
};

// Reads a PDF, a DOCX or CSV file, or a text file whose pages form feeds separate. Only the
// operator's machine does this. `encoding` applies to a text file that is neither UTF-8 nor UTF-16
// with a byte order mark, and may be empty. Fails, with the cause, if no page has text.
Result<DocumentText> ReadDocument(const std::filesystem::path& path, const std::string& encoding);

}  // namespace codedlm::library
