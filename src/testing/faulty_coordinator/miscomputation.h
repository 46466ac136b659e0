#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "coordinator/engine/row_group.h"

namespace codedlm::testing {

// A step is the use of one weight round's products for one group of rows.
enum class Miscomputation {
  kAlways,      // Each step of the first matrix, also in audits.
  kRare,        // One random step in 1,000, also in audits.
  kCacheBlocks  // Only the values that prompts leave in full blocks. Its audits are right.
};
inline constexpr std::array<std::string_view, 3> kMiscomputationNames = {"always", "rare",
                                                                         "cache-blocks"};

// The errors arise after a round's checks and before any checksum, so only an audit finds them.
coordinator::ProductFilter MakeMiscomputingFilter(Miscomputation kind, uint64_t seed);

}  // namespace codedlm::testing
