#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "coordinator/cache/memory_plan.h"
#include "coordinator/generator/device_records.h"

namespace codedlm::coordinator {

// The limits of one coordinator's memory plan.
struct CacheCapacity {
  uint32_t GetMaxRunningTokenCount() const {
    return std::max(max_request_token_count, max_acknowledged_token_count);
  }

  // For the whole station.
  uint32_t block_count = UINT32_MAX;
  uint32_t session_count = UINT32_MAX;
  uint32_t max_request_token_count = UINT32_MAX;  // The prompt and the answer together.
  // A request that was acknowledged before the devices lowered the capacity may take all its
  // blocks.
  uint32_t max_acknowledged_token_count = 0;
  std::optional<MemoryPlan> plan = std::nullopt;  // Only of this coordinator's own capacity.
};

CacheCapacity GetCacheCapacity(const MemoryPlan& plan);

// Returns `capacity`, lowered to the memory budgets that `devices` report.
//
// A device may lie, so the `max_faulty_count` smallest budgets together remove at most a quarter of
// the blocks. A budget without room for one block of each coordinator is ignored.
CacheCapacity FitCapacityToDevices(CacheCapacity capacity, std::span<const DeviceReport> devices,
                                   uint32_t max_faulty_count);

}  // namespace codedlm::coordinator
