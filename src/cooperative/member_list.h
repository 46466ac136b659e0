#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace codedlm::cooperative {

inline constexpr size_t kMaxMemberListBytes = 4 << 20;

struct MemberListOptions {
  std::string encoding = "UTF-8";  // A name that iconv knows.
  // The headers of the columns that together give a name. Empty selects them by the usual headers.
  std::vector<std::string> name_columns;
};

// Returns the distinct, normalized names of a CSV file with commas, semicolons or tabs. Rows above
// the header, empty rows, rows of totals and other columns are ignored. An error names its line.
Result<std::vector<std::string>> ParseMemberList(std::string bytes,
                                                 const MemberListOptions& options);
Result<std::vector<std::string>> ReadMemberList(const std::filesystem::path& path,
                                                const MemberListOptions& options);

}  // namespace codedlm::cooperative
