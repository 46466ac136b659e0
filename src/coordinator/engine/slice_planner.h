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

// Divides up to `max_row_count` rows so that all coordinators need the same time, and returns the
// row count for each of `capacities`. The first is the owner's. The others get at least
// `min_row_count` rows or none; the slowest are left out first.
std::vector<uint32_t> DivideAmongCoordinators(std::span<const SliceCapacity> capacities,
                                              uint32_t max_row_count, uint32_t min_row_count);

}  // namespace codedlm::coordinator
