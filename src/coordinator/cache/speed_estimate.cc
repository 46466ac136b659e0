#include "coordinator/cache/speed_estimate.h"

#include <algorithm>

namespace codedlm {

SpeedEstimate EstimateSpeed(const ModelConfig& config, const Code& code, const MemoryPlan& plan,
                            uint32_t session_count, const BoardSpeed& board) {
  double weight_count = 0;
  double input_bytes = 0;
  double output_count = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    const MatrixShape shape = config.GetMatrixShape(index);
    weight_count += static_cast<double>(shape.row_count) * shape.column_count;
    input_bytes += shape.column_count;
    output_count += shape.row_count;
  }
  const double k = code.GetDataShardCount();
  const double owner_count = std::min(session_count, plan.coordinator_count);
  const double owner_link_bytes = owner_count * board.link_bytes_per_second;
  // A round goes to a quorum and one spare device. A packed share value has about 12 bits more
  // than a weight.
  const double target_count = std::min(code.GetDeviceCount(), code.GetQuorumSize(0) + 1);
  double reply_bytes = output_count / k * target_count * (config.weight_bits + 12) / 8;
  // The share of the board's own device uses no link, but the other owners' requests to it do.
  if (board.has_both_roles) {
    reply_bytes += (owner_count - 1) * input_bytes - reply_bytes / code.GetDeviceCount();
  }
  return {.compute_limit = board.multiply_adds_per_second / (weight_count / k),
          .memory_limit =
              board.memory_bytes_per_second / plan.shard_bytes * session_count / owner_count,
          .unicast_request_limit = owner_link_bytes / (input_bytes * target_count),
          .multicast_request_limit = board.link_bytes_per_second / input_bytes,
          .reply_limit = owner_link_bytes / reply_bytes};
}

}  // namespace codedlm
