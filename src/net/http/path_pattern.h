#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace codedlm::net {

// Matches `path` against `pattern`, which may have one wildcard: "*" for a non-empty segment, or a
// final "**" for the non-empty rest. Returns the percent-decoded text that the wildcard matched, or
// nullopt if `path` does not match.
std::optional<std::string> MatchPath(std::string_view pattern, std::string_view path);

}  // namespace codedlm::net
