#include "launcher/core_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace codedlm::launcher {
namespace {

bool ParseNumber(std::string_view text, uint32_t& value) {
  const auto result = std::from_chars(text.begin(), text.end(), value);
  return result.ec == std::errc() && result.ptr == text.end();
}

}  // namespace

Result<std::vector<uint32_t>> ParseCoreList(std::string_view text,
                                            const std::vector<uint32_t>& allowed_cores) {
  if (text.empty()) return allowed_cores;
  std::vector<uint32_t> cores;
  for (size_t start = 0; start <= text.size();) {
    const std::string_view range = text.substr(start, text.find(',', start) - start);
    start += range.size() + 1;
    const size_t dash = range.find('-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (!ParseNumber(range.substr(0, dash), first) ||
        !ParseNumber(dash == std::string_view::npos ? range : range.substr(dash + 1), last) ||
        last < first) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a list of cores such as 0-3,8",
                       text);
    }
    for (uint32_t core = first; core <= last; ++core) {
      if (std::ranges::find(allowed_cores, core) == allowed_cores.end()) {
        return MakeError(StatusCode::kInvalidArgument,
                         "core {} is not available; this process may use {}", core,
                         fmt::join(allowed_cores, ","));
      }
      cores.push_back(core);
    }
  }
  return cores;
}

}  // namespace codedlm::launcher
