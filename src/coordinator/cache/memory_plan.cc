#include "coordinator/cache/memory_plan.h"

#include <algorithm>

#include "coding/cache_share.h"
#include "coding/freivalds.h"
#include "coding/weight_shard.h"
#include "coordinator/cache/block_metadata.h"
#include "model/kv_block.h"
#include "protocol/device_memory.h"
#include "protocol/frames.h"
#include "protocol/shard_transfer.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;
// The process, its connections, the etcd member and the request log.
constexpr uint64_t kCoordinatorBaseBytes = 300 * kMegabyte;
// Bounds the block tables of small models, whose blocks take almost no memory.
constexpr uint64_t kMaxBlockCapacity = 1 << 15;
constexpr uint64_t kMaxSessionCapacity = 1 << 10;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Returns the size of the largest int32 result of a weight round.
uint64_t GetLargestResultBytes(const model::ModelConfig& config) {
  uint64_t row_count = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    row_count = std::max<uint64_t>(row_count, config.GetMatrixShape(index).row_count);
  }
  return row_count * protocol::kMaxRoundInputRows * sizeof(int32_t);
}

// Returns the size of the shards that wait for their devices, and of the one being encoded.
uint64_t GetProvisioningBytes(const model::ModelConfig& config, const coding::Code& code) {
  uint64_t shard_bytes = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    for (uint32_t role = 0; role < code.GetDeviceCount(); ++role) {
      shard_bytes =
          std::max(shard_bytes, coding::EstimateRoleShardBytes(code, config, index, role));
    }
  }
  return shard_bytes + std::min(protocol::kMaxUnsentShardBytes,
                                shard_bytes * code.GetDeviceCount() * protocol::kMaxShardDownloads);
}

}  // namespace

uint32_t CountReservedBlocks(uint64_t token_count) {
  return static_cast<uint32_t>(token_count / model::kBlockPositions);
}

uint64_t MemoryPlan::GetResidentBudget(uint64_t block_count, uint64_t open_block_count) const {
  const uint64_t used_bytes = write_back_bytes + block_count * block_metadata_bytes +
                              open_block_count * (block_value_bytes + block_metadata_bytes);
  return std::min(resident_limit_bytes, SubtractSaturating(cache_bytes, used_bytes));
}

uint64_t MemoryPlan::GetMaxSessionTokenCount() const {
  return (uint64_t{block_capacity} / coordinator_count + 1) * model::kBlockPositions - 1;
}

Status MemoryPlan::CheckSessionFits(uint64_t token_count) const {
  if (token_count <= GetMaxSessionTokenCount()) return {};
  const uint64_t block_count = CountReservedBlocks(token_count);
  return MakeError(StatusCode::kResourceExhausted,
                   "the prompt and max_tokens total {} tokens, whose {} cache blocks need {} bytes "
                   "on each device and {} bytes on a coordinator; this station's memory allows one "
                   "request {} blocks, or {} tokens",
                   token_count, block_count, block_count * block_share_bytes,
                   block_count * block_metadata_bytes, block_capacity / coordinator_count,
                   GetMaxSessionTokenCount());
}

Result<MemoryPlan> MakeMemoryPlan(const model::ModelConfig& config, const coding::Code& code,
                                  const MemoryLimits& limits) {
  const model::KvLayout layout(config);
  MemoryPlan plan{.coordinator_count = limits.coordinator_count};

  for (uint32_t slot = 0; slot < code.GetDeviceCount(); ++slot) {
    plan.shard_bytes =
        std::max(plan.shard_bytes, coding::EstimateWeightShardBytes(code, config, slot));
  }
  plan.block_share_bytes = coding::CacheCodec(code, config).GetBlockShareSizeBound() +
                           protocol::kDeviceBlockOverheadBytes;
  const uint64_t device_fixed_bytes = plan.shard_bytes + protocol::kDeviceOverheadBytes;
  plan.device_cache_bytes = SubtractSaturating(limits.device_bytes, device_fixed_bytes);
  const uint64_t device_block_count = plan.device_cache_bytes / plan.block_share_bytes;
  if (device_block_count < limits.coordinator_count) {
    return MakeError(StatusCode::kResourceExhausted,
                     "device_memory_bytes is {}, but a device needs at least {} bytes, of which {} "
                     "are weight shards",
                     limits.device_bytes,
                     device_fixed_bytes + limits.coordinator_count * plan.block_share_bytes,
                     plan.shard_bytes);
  }

  plan.block_value_bytes = layout.GetBlockValueSize();
  plan.block_metadata_bytes = BlockMetadataLayout(code, config).GetSize();
  plan.write_back_bytes = 8 * plan.block_value_bytes;
  // The activations, open rounds and accepted rounds of all passes take about ten times the largest
  // result; see journal/round-review.md.
  plan.fixed_bytes = kCoordinatorBaseBytes + 10 * GetLargestResultBytes(config) +
                     model::Model::ComputeMemoryBytes(config) + GetProvisioningBytes(config, code) +
                     coding::WeightKeys::ComputeMemoryBytes(code, config);
  plan.cache_bytes = SubtractSaturating(limits.coordinator_bytes, plan.fixed_bytes);
  plan.resident_limit_bytes = limits.resident_cache_bytes.value_or(plan.cache_bytes);

  // At worst, open blocks take one third of the cache memory and metadata takes two thirds.
  const uint64_t third = SubtractSaturating(plan.cache_bytes, plan.write_back_bytes) / 3;
  const uint64_t open_block_bytes = plan.block_value_bytes + plan.block_metadata_bytes;
  plan.session_capacity = std::min(kMaxSessionCapacity, third / open_block_bytes);
  plan.block_capacity =
      std::min({kMaxBlockCapacity, device_block_count, 2 * third / plan.block_metadata_bytes});
  if (plan.session_capacity < limits.coordinator_count) {
    return MakeError(
        StatusCode::kResourceExhausted,
        "memory_bytes is {}, but a coordinator needs at least {} bytes for this model",
        limits.coordinator_bytes,
        plan.fixed_bytes + plan.write_back_bytes + 3 * open_block_bytes * limits.coordinator_count);
  }
  return plan;
}

}  // namespace codedlm::coordinator
