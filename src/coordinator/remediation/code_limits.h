#pragma once

#include <cstdint>
#include <map>

#include "coordinator/cache/memory_plan.h"

namespace codedlm::coordinator {

// How far the boards' memory lets a station lower k. A smaller k means larger shards.
struct CodeLimits {
  uint32_t min_data_shard_count = 0;  // 0 while it is unknown.
  // The smallest k that still admits the longest request that the configured k admits.
  uint32_t min_lossless_count = 0;
  // By k, up to the configured one: the memory that a device needs with one block of each
  // coordinator.
  std::map<uint32_t, uint64_t> min_device_bytes;
  std::map<uint32_t, MemoryPlan> plans;  // By k, for the configured memory.
  uint32_t context_length = 0;
};

// `code` is the configured one, which must fit `limits`.
CodeLimits FindCodeLimits(const model::ModelConfig& config, const coding::Code& code,
                          const MemoryLimits& limits);

// Returns `code` with the lower k `data_shard_count`.
coding::Code LowerCode(const coding::Code& code, uint32_t data_shard_count);

}  // namespace codedlm::coordinator
