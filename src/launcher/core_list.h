#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace codedlm::launcher {

// Parses a list such as "0-3,8", in its order. Every core must be in `allowed_cores`. An empty
// `text` selects all of those.
Result<std::vector<uint32_t>> ParseCoreList(std::string_view text,
                                            const std::vector<uint32_t>& allowed_cores);

}  // namespace codedlm::launcher
