#include "coordinator/sizing/speed_estimate.h"

#include <algorithm>
#include <cmath>

#include "coordinator/rounds/weight_round.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {

SpeedEstimate EstimateSpeed(const model::ModelConfig& config, const coding::Code& code,
                            const MemoryPlan& plan, uint32_t session_count,
                            const BoardSpeed& board) {
  double weight_count = 0;
  double input_bytes = 0;
  double reply_bytes = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    const model::MatrixShape shape = config.GetMatrixShape(index);
    weight_count += static_cast<double>(shape.row_count) * shape.column_count;
    input_bytes += shape.column_count * std::log2(2.0 * config.GetInputLimit(index)) / 8;
    // Some of the k shares are parity shares, whose values have 3 more bits.
    reply_bytes += shape.row_count * (EstimateProductBits(config, index) + 1) / 8;
  }
  const double k = code.GetDataShardCount();
  const double owner_count = std::min(session_count, plan.coordinator_count);
  // The devices read their shards once for each lane.
  const double lane_count = std::min(session_count, protocol::kMergedLaneCount);
  const double owner_link_bytes = owner_count * board.link_bytes_per_second;
  // Each tile goes to a quorum, and the devices divide the tiles.
  const double work_fraction = static_cast<double>(code.GetQuorumSize(0)) / code.GetDeviceCount();
  // The share of the board's own device uses no link, but the other owners' requests to it do.
  if (board.has_both_roles) {
    reply_bytes += (owner_count - 1) * input_bytes - reply_bytes / code.GetDeviceCount();
  }
  return {.compute_limit = board.multiply_adds_per_second / (work_fraction * weight_count / k),
          .memory_limit = board.memory_bytes_per_second / (work_fraction * plan.shard_bytes) *
                          session_count / lane_count,
          .unicast_request_limit = owner_link_bytes / (input_bytes * code.GetDeviceCount()),
          .multicast_request_limit = board.link_bytes_per_second / input_bytes,
          .reply_limit = owner_link_bytes / reply_bytes};
}

}  // namespace codedlm::coordinator
