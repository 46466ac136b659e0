#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/event_loop.h"
#include "protocol/frames.h"

namespace codedlm::device {

// How far each coordinator has come in each merged lane, by the requests that have arrived. It
// tells whether a round should wait for the rows of other coordinators.
class LanePositions {
 public:
  static constexpr uint32_t kAllBlocks = UINT32_MAX;

  struct Position {
    uint32_t matrix_index = 0;
    uint32_t block_count = 0;  // Of its input, or kAllBlocks once that is complete.
    TimePoint time = TimePoint::min();
  };

  explicit LanePositions(uint32_t coordinator_count) : positions_(coordinator_count) {}

  // `lane` is a merged_lane of a request, from 1 to protocol::kMergedLaneCount.
  void RecordPosition(uint32_t coordinator_id, uint32_t lane, const Position& position) {
    positions_[coordinator_id][lane - 1] = position;
  }
  void RemoveCoordinator(uint32_t coordinator_id) { positions_[coordinator_id] = {}; }

  // Returns the fewest input blocks for `matrix_index` among the other coordinators that are at
  // that matrix or will soon be, or kAllBlocks if none is awaited.
  uint32_t CountCommonBlocks(uint32_t coordinator_id, uint32_t lane, uint32_t matrix_index,
                             uint32_t matrix_count, TimePoint now) const;
  // Returns whether any coordinator is more than one round, and less than half of a pass, past
  // `matrix_index`.
  bool IsLeftBehind(uint32_t lane, uint32_t matrix_index, uint32_t matrix_count,
                    TimePoint now) const;

 private:
  std::vector<std::array<Position, protocol::kMergedLaneCount>> positions_;  // By coordinator.
};

}  // namespace codedlm::device
