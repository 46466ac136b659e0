#include "device/lane_positions.h"

#include <algorithm>

namespace codedlm::device {
namespace {

// A coordinator that is further behind, or has sent nothing for longer, has left the merge.
constexpr uint32_t kMaxRoundsBehind = 3;
constexpr Duration kMaxSilence = std::chrono::milliseconds(40);

}  // namespace

uint32_t LanePositions::CountCommonBlocks(uint32_t coordinator_id, uint32_t lane,
                                          uint32_t matrix_index, uint32_t matrix_count,
                                          TimePoint now) const {
  uint32_t block_count = kAllBlocks;
  for (uint32_t id = 0; id < positions_.size(); ++id) {
    const Position& position = positions_[id][lane - 1];
    if (id == coordinator_id || position.time < now - kMaxSilence) continue;
    const uint32_t distance = (matrix_index + matrix_count - position.matrix_index) % matrix_count;
    // With so few matrices, a coordinator that is ahead would seem to be behind.
    if (distance > std::min(kMaxRoundsBehind, matrix_count / 2)) continue;
    block_count = std::min(block_count, distance == 0 ? position.block_count : 0);
  }
  return block_count;
}

bool LanePositions::IsLeftBehind(uint32_t lane, uint32_t matrix_index, uint32_t matrix_count,
                                 TimePoint now) const {
  return std::ranges::any_of(positions_, [&](const auto& lane_positions) {
    const Position& position = lane_positions[lane - 1];
    const uint32_t distance = (position.matrix_index + matrix_count - matrix_index) % matrix_count;
    return position.time >= now - kMaxSilence && distance > 1 && 2 * distance < matrix_count;
  });
}

}  // namespace codedlm::device
