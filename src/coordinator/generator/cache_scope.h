#pragma once

#include <fmt/core.h>

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace codedlm::coordinator {

// A cache scope may start with "shared COUNT ". All users then share the cache of the job's first
// COUNT tokens. A release that does not know this prefix keeps those tokens private.
struct CacheScope {
  uint32_t shared_token_count = 0;
  std::string_view name;
};

inline std::string FormatCacheScope(const CacheScope& scope) {
  if (scope.shared_token_count == 0) return std::string(scope.name);
  return fmt::format("shared {} {}", scope.shared_token_count, scope.name);
}

// The result refers to `text`.
inline CacheScope ParseCacheScope(std::string_view text) {
  constexpr std::string_view kPrefix = "shared ";
  if (!text.starts_with(kPrefix)) return {0, text};
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin() + kPrefix.size(), text.end(), count);
  if (error != std::errc() || end == text.end() || *end != ' ') return {0, text};
  return {count, {end + 1, text.end()}};
}

}  // namespace codedlm::coordinator
