#include "coordinator/engine/slice_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace codedlm::coordinator {

std::vector<uint32_t> DivideAmongCoordinators(std::span<const SliceCapacity> capacities,
                                              uint32_t total_row_count, uint32_t min_row_count) {
  std::vector<size_t> indices(capacities.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::stable_sort(indices.begin() + 1, indices.end(), [&](size_t left, size_t right) {
    return capacities[left].speed > capacities[right].speed;
  });
  double time = 0;
  for (;; indices.pop_back()) {
    double total_speed = 0;
    time = INFINITY;
    for (const size_t index : indices) {
      total_speed += capacities[index].speed;
      time = std::min(time, capacities[index].max_row_count / capacities[index].speed);
    }
    const double total_time = total_row_count / total_speed;
    time = std::min(time, total_time);
    if (indices.size() == 1 || total_time * capacities[indices.back()].speed >= min_row_count)
      break;
  }

  // Rounding the running sum keeps the total exact.
  std::vector<uint32_t> row_counts(capacities.size());
  double exact_sum = 0;
  uint32_t sum = 0;
  for (const size_t index : indices) {
    exact_sum += time * capacities[index].speed;
    row_counts[index] =
        std::min<uint32_t>(std::lround(exact_sum) - sum, capacities[index].max_row_count);
    sum += row_counts[index];
  }
  return row_counts;
}

}  // namespace codedlm::coordinator
