#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace codedlm::coordinator {

// What one coordinator can contribute to a pass.
struct SliceCapacity {
  uint32_t max_row_count = 0;
  double speed = 1;  // Rows per time, in any unit that all capacities share. Positive.
};

// Divides as many of `total_row_count` rows as one pass takes, so that all coordinators need the
// same time, and returns the row count for each of `capacities`. The first is the owner's. Another
// is left out, the slowest first, if its part of all the rows is below `min_row_count`.
std::vector<uint32_t> DivideAmongCoordinators(std::span<const SliceCapacity> capacities,
                                              uint32_t total_row_count, uint32_t min_row_count);

}  // namespace codedlm::coordinator
