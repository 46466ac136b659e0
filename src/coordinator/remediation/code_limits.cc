#include "coordinator/remediation/code_limits.h"

#include <algorithm>

#include "protocol/device_memory.h"

namespace codedlm::coordinator {
namespace {

// FitCapacityToDevices ignores a smaller budget.
uint64_t GetMinDeviceBytes(const MemoryPlan& plan) {
  return plan.shard_bytes + protocol::kDeviceOverheadBytes +
         plan.coordinator_count * plan.first_block.share_bytes;
}

}  // namespace

CodeLimits FindCodeLimits(const model::ModelConfig& config, const coding::Code& code,
                          const MemoryLimits& limits) {
  const MemoryPlan configured_plan = *MakeMemoryPlan(config, code, limits);
  const uint64_t request_token_count =
      std::min<uint64_t>(configured_plan.GetMaxSessionTokenCount(), config.context_length);
  CodeLimits result{code.GetDataShardCount(), code.GetDataShardCount()};
  result.context_length = config.context_length;
  result.plans[code.GetDataShardCount()] = configured_plan;
  result.min_device_bytes[code.GetDataShardCount()] = GetMinDeviceBytes(configured_plan);
  for (uint32_t count = code.GetDataShardCount() - 1; count > 0; --count) {
    const Result<MemoryPlan> plan = MakeMemoryPlan(config, LowerCode(code, count), limits);
    if (!plan.IsOk()) break;
    result.min_data_shard_count = count;
    result.plans[count] = *plan;
    if (result.min_lossless_count == count + 1 &&
        plan->GetMaxSessionTokenCount() >= request_token_count) {
      result.min_lossless_count = count;
    }
    result.min_device_bytes[count] = GetMinDeviceBytes(*plan);
  }
  return result;
}

coding::Code LowerCode(const coding::Code& code, uint32_t data_shard_count) {
  return *coding::Code::Create(code.GetDeviceCount(), data_shard_count, code.GetMaxFaultyCount());
}

}  // namespace codedlm::coordinator
