#include "coordinator/control/state/cache_capacity.h"

#include <algorithm>
#include <vector>

#include "protocol/device_memory.h"

namespace codedlm::coordinator {

CacheCapacity GetCacheCapacity(const MemoryPlan& plan) {
  return {.block_count = plan.block_capacity,
          .session_count = plan.session_capacity,
          .max_request_token_count = static_cast<uint32_t>(plan.GetMaxSessionTokenCount()),
          .plan = plan};
}

CacheCapacity FitCapacityToDevices(CacheCapacity capacity, std::span<const DeviceReport> devices,
                                   uint32_t max_faulty_count) {
  if (!capacity.plan) return capacity;
  MemoryPlan plan = *capacity.plan;
  const uint64_t fixed_bytes = plan.shard_bytes + protocol::kDeviceOverheadBytes;
  std::vector<uint64_t> block_counts;
  for (const DeviceReport& device : devices) {
    const uint64_t memory_bytes = device.board.memory_bytes.value_or(0);
    if (device.state == DeviceState::kExcluded || memory_bytes < fixed_bytes) continue;
    plan.device_cache_bytes = memory_bytes - fixed_bytes;
    const uint64_t block_count = CountDeviceBlocks(plan);
    if (block_count >= plan.coordinator_count) block_counts.push_back(block_count);
  }
  // The configured capacity stands in for the devices that have not reported.
  block_counts.resize(std::max<size_t>(block_counts.size(), max_faulty_count + 1), UINT64_MAX);
  std::ranges::sort(block_counts);
  const uint64_t trusted_count =
      std::min<uint64_t>(capacity.block_count, block_counts[max_faulty_count]);
  const uint64_t block_count = std::max(block_counts[0], trusted_count - trusted_count / 4);
  if (block_count >= capacity.block_count) return capacity;
  plan.block_capacity = static_cast<uint32_t>(block_count);
  CacheCapacity lowered = GetCacheCapacity(plan);
  plan.coordinator_count = 1;  // One owner's part is then the whole capacity.
  lowered.max_acknowledged_token_count =
      std::min<uint64_t>(capacity.max_request_token_count, plan.GetMaxSessionTokenCount());
  return lowered;
}

}  // namespace codedlm::coordinator
