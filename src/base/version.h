#pragma once

#include <string_view>

namespace codedlm {

// Returns the release of this program, such as "0.1.0".
std::string_view GetVersion();

}  // namespace codedlm
