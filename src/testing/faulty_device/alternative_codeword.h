#pragma once

#include <cstdint>
#include <vector>

#include "coding/code.h"

namespace codedlm::testing {

// Returns, by slot, the shares of a non-zero integer result whose shares are zero in k - 1 slots.
// Adding them to correct shares gives the shares of one wrong result that k - 1 correct shares
// agree with. `seed` selects those slots, outside `colluders` as far as possible.
std::vector<int64_t> ComputeAlternativeCodeword(const coding::Code& code, uint32_t rotation,
                                                coding::SlotMask colluders, uint64_t seed);

}  // namespace codedlm::testing
