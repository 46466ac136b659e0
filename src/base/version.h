#pragma once

#include <string>
#include <string_view>

namespace codedlm {

// Returns the release of this program, such as "0.1.0".
std::string_view GetVersion();

// The earliest release whose nodes can run beside this one.
inline constexpr const char* kMinRollingVersion = "0.5.0";
// How a station of an earlier release gets to this one.
inline constexpr std::string_view kOfflineUpgradeSteps =
    "stop the nodes of all boards, install the package on each, and then start them";

// An empty `version` is before every release.
bool IsBeforeMinRollingVersion(const std::string& version);

}  // namespace codedlm
