#include "coordinator/cache/memory_plan.h"

#include <algorithm>

#include "coding/cache_share.h"
#include "coding/freivalds.h"
#include "coding/weight_shard.h"
#include "coordinator/cache/block_metadata.h"
#include "coordinator/cache/open_block.h"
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
// The most blocks that one spread pass completes.
constexpr uint64_t kWriteBackBlockCount = 8;
// A row in the LM head has shares, a result, logits and the sampler's copy. A session has at most
// one.
constexpr uint64_t kLogitCopyCount = 4;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Returns the size of the largest int32 result of a weight round within a layer.
uint64_t GetLargestResultBytes(const model::ModelConfig& config) {
  uint64_t row_count = 0;
  for (uint32_t index = 0; index < model::ModelConfig::kMatricesPerLayer; ++index) {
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

BlockSizes ComputeBlockSizes(const model::ModelConfig& config, const coding::Code& code,
                             uint32_t block_index) {
  const BlockMetadataLayout layout(code, config, block_index);
  return {.share_bytes = coding::CacheCodec(code, config).GetBlockShareSizeBound(block_index) +
                         protocol::kDeviceBlockOverheadBytes,
          .value_bytes = layout.GetKvLayout().GetBlockValueSize(),
          .metadata_bytes = layout.GetSize(),
          .trimmed_metadata_bytes = layout.GetTrimmedSize()};
}

}  // namespace

uint64_t CountDeviceBlocks(const MemoryPlan& plan) {
  const uint64_t surplus_bytes =
      plan.session_capacity * (plan.first_block.share_bytes - plan.block.share_bytes);
  return std::max(
      plan.device_cache_bytes / plan.first_block.share_bytes,
      SubtractSaturating(plan.device_cache_bytes, surplus_bytes) / plan.block.share_bytes);
}

uint32_t CountReservedBlocks(uint64_t token_count) {
  return static_cast<uint32_t>(token_count / model::kBlockPositions);
}

uint64_t MemoryPlan::GetResidentBudget(uint64_t metadata_bytes, uint64_t open_block_count) const {
  return std::min(resident_limit_bytes, GetSpareBytes(metadata_bytes, open_block_count));
}

uint64_t MemoryPlan::GetSpareBytes(uint64_t metadata_bytes, uint64_t open_block_count) const {
  const uint64_t used_bytes = write_back_bytes + metadata_bytes + open_block_count * session_bytes;
  return SubtractSaturating(cache_bytes, used_bytes);
}

uint64_t MemoryPlan::GetReplayBytes(uint64_t token_count) const {
  return session_bytes +
         token_count / model::kBlockPositions * (block.value_bytes + block.trimmed_metadata_bytes);
}

LoadEstimate MemoryPlan::EstimateLoad(uint64_t session_count, uint64_t token_count) const {
  const uint64_t block_count = std::max(1U, CountReservedBlocks(token_count));
  const auto sum_blocks = [&](uint64_t BlockSizes::*size) {
    return first_block.*size + (block_count - 1) * (block.*size);
  };
  const uint64_t owned_count = std::min<uint64_t>(
      {DivideRoundingUp(session_count, coordinator_count), session_capacity / coordinator_count,
       block_capacity / coordinator_count / block_count});
  const uint64_t standby_count = coordinator_count > 1 ? owned_count : 0;
  LoadEstimate load{.admitted_count = std::min(session_count, owned_count * coordinator_count),
                    .value_bytes = owned_count * sum_blocks(&BlockSizes::value_bytes)};
  load.share_bytes = load.admitted_count * sum_blocks(&BlockSizes::share_bytes);
  const auto set_metadata = [&](uint64_t trimmed_bytes) {
    load.metadata_bytes =
        (owned_count + standby_count) * sum_blocks(&BlockSizes::metadata_bytes) - trimmed_bytes;
    load.resident_budget_bytes =
        GetResidentBudget(load.metadata_bytes, owned_count + standby_count);
  };
  set_metadata(0);
  // Resident blocks give up as many sketches as the others need room.
  const uint64_t sketch_bytes = block.metadata_bytes - block.trimmed_metadata_bytes;
  const uint64_t resident_count =
      load.resident_budget_bytes /
      std::max<uint64_t>(SubtractSaturating(block.value_bytes, sketch_bytes), 1);
  set_metadata(std::min(SubtractSaturating(std::min(load.value_bytes, resident_limit_bytes),
                                           load.resident_budget_bytes),
                        std::min(resident_count, owned_count * block_count) * sketch_bytes));
  return load;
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
                   token_count, block_count, block_count * block.share_bytes,
                   block_count * block.metadata_bytes, block_capacity / coordinator_count,
                   GetMaxSessionTokenCount());
}

Result<MemoryPlan> MakeMemoryPlan(const model::ModelConfig& config, const coding::Code& code,
                                  const MemoryLimits& limits) {
  MemoryPlan plan{.coordinator_count = limits.coordinator_count,
                  .first_block = ComputeBlockSizes(config, code, 0),
                  .block = ComputeBlockSizes(config, code, 1)};

  for (uint32_t slot = 0; slot < code.GetDeviceCount(); ++slot) {
    plan.shard_bytes =
        std::max(plan.shard_bytes, coding::EstimateWeightShardBytes(code, config, slot));
  }
  const uint64_t device_fixed_bytes = plan.shard_bytes + protocol::kDeviceOverheadBytes;
  plan.device_cache_bytes = SubtractSaturating(limits.device_bytes, device_fixed_bytes);
  if (plan.device_cache_bytes / plan.first_block.share_bytes < limits.coordinator_count) {
    return MakeError(StatusCode::kResourceExhausted,
                     "device_memory_bytes is {}, but a device needs at least {} bytes, of which {} "
                     "are weight shards",
                     limits.device_bytes,
                     device_fixed_bytes + limits.coordinator_count * plan.first_block.share_bytes,
                     plan.shard_bytes);
  }

  plan.head_row_bytes = kLogitCopyCount * config.vocabulary_size * sizeof(int32_t);
  plan.session_bytes =
      OpenBlock::GetSerializedSize(model::KvLayout(config), model::kBlockPositions) +
      plan.head_row_bytes;
  plan.write_back_bytes = kWriteBackBlockCount * plan.block.value_bytes;
  const uint64_t sealing_bytes =
      kWriteBackBlockCount * code.GetDeviceCount() * plan.block.share_bytes;
  // The activations, open rounds and accepted rounds of all passes take about ten times the largest
  // result; see journal/round-review.md.
  plan.fixed_bytes = kCoordinatorBaseBytes + 10 * GetLargestResultBytes(config) + sealing_bytes +
                     model::Model::ComputeMemoryBytes(config) + GetProvisioningBytes(config, code) +
                     coding::WeightKeys::ComputeMemoryBytes(code, config);
  plan.cache_bytes = SubtractSaturating(limits.coordinator_bytes, plan.fixed_bytes);
  plan.resident_limit_bytes = limits.resident_cache_bytes.value_or(plan.cache_bytes);

  // At worst, sessions take one third of the cache memory and metadata takes two thirds.
  const uint64_t third = SubtractSaturating(plan.cache_bytes, plan.write_back_bytes) / 3;
  plan.session_capacity = std::min(kMaxSessionCapacity, third / plan.session_bytes);
  plan.block_capacity =
      std::min({kMaxBlockCapacity, CountDeviceBlocks(plan), 2 * third / plan.block.metadata_bytes});
  if (plan.session_capacity < limits.coordinator_count) {
    return MakeError(StatusCode::kResourceExhausted,
                     "memory_bytes is {}, but a coordinator needs at least {} bytes for this model",
                     limits.coordinator_bytes,
                     plan.fixed_bytes + plan.write_back_bytes +
                         3 * plan.session_bytes * limits.coordinator_count);
  }
  return plan;
}

}  // namespace codedlm::coordinator
