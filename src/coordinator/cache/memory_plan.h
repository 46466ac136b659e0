#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "coding/code.h"
#include "model/model_config.h"

namespace codedlm::coordinator {

struct MemoryLimits {
  uint32_t coordinator_count = 0;
  uint64_t coordinator_bytes = 0;  // For one coordinator and its etcd member.
  uint64_t device_bytes = 0;
  std::optional<uint64_t> resident_cache_bytes;  // Lowers the resident budget.
};

// The sizes of one sealed block.
struct BlockSizes {
  uint64_t share_bytes = 0;  // On each device.
  uint64_t value_bytes = 0;
  uint64_t metadata_bytes = 0;
  uint64_t trimmed_metadata_bytes = 0;
};

// What equally long sessions need, when they are divided evenly among the coordinators.
struct LoadEstimate {
  uint64_t admitted_count = 0;
  uint64_t share_bytes = 0;  // On each device.
  // On a coordinator with the most sessions, which is also the standby of as many.
  uint64_t metadata_bytes = 0;
  uint64_t value_bytes = 0;
  uint64_t resident_budget_bytes = 0;
};

// How a station divides its memory. Admission keeps the cache within it even if every block is
// non-resident and one coordinator holds the metadata of all sessions, as owner or as standby.
struct MemoryPlan {
  uint32_t coordinator_count = 0;
  // A session's first block is larger than the others if the model has a narrow cache.
  BlockSizes first_block;
  BlockSizes block;

  // One device.
  uint64_t shard_bytes = 0;
  uint64_t device_cache_bytes = 0;

  // One coordinator.
  uint64_t fixed_bytes = 0;       // etcd, buffers, parameters, keys and shards in transit.
  uint64_t cache_bytes = 0;       // Metadata, sessions, resident blocks and write_back_bytes.
  uint64_t session_bytes = 0;     // An open block, and a row in the LM head.
  uint64_t head_row_bytes = 0;    // That row.
  uint64_t write_back_bytes = 0;  // Sealed blocks over the resident budget, not yet on devices.
  uint64_t resident_limit_bytes = 0;

  // The whole station.
  uint32_t block_capacity = 0;
  uint32_t session_capacity = 0;

  // Returns the resident budget of a coordinator that holds `metadata_bytes` and so many open
  // blocks.
  uint64_t GetResidentBudget(uint64_t metadata_bytes, uint64_t open_block_count) const;
  // Returns that budget without resident_limit_bytes.
  uint64_t GetSpareBytes(uint64_t metadata_bytes, uint64_t open_block_count) const;
  // Returns the memory of an audit's replay, whose blocks all stay on its coordinator.
  uint64_t GetReplayBytes(uint64_t token_count) const;
  LoadEstimate EstimateLoad(uint64_t session_count, uint64_t token_count) const;
  // Returns the most tokens, prompt and answer together, that one request can have.
  uint64_t GetMaxSessionTokenCount() const;
  // Fails, with the numbers, if a request of `token_count` tokens can never be admitted.
  Status CheckSessionFits(uint64_t token_count) const;
};

// Returns how many blocks a device holds, of which at most one for each session is a first block.
uint64_t CountDeviceBlocks(const MemoryPlan& plan);

// Returns the blocks that admission reserves for a session of up to `token_count` tokens.
uint32_t CountReservedBlocks(uint64_t token_count);

// Fails, with the numbers, if the limits cannot hold the model and one session per coordinator.
Result<MemoryPlan> MakeMemoryPlan(const model::ModelConfig& config, const coding::Code& code,
                                  const MemoryLimits& limits);

}  // namespace codedlm::coordinator
