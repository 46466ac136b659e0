#include "coordinator/remediation/code_limits.h"

#include <algorithm>

namespace codedlm::coordinator {

CodeLimits FindCodeLimits(const model::ModelConfig& config, const coding::Code& code,
                          const MemoryLimits& limits) {
  // Returns 0 if the code does not fit.
  const auto count_request_tokens = [&](uint32_t data_shard_count) -> uint64_t {
    const Result<MemoryPlan> plan =
        MakeMemoryPlan(config, LowerCode(code, data_shard_count), limits);
    if (!plan.IsOk()) return 0;
    return std::min<uint64_t>(plan->GetMaxSessionTokenCount(), config.context_length);
  };
  const auto find_min_count = [&](uint64_t min_token_count) {
    uint32_t count = code.GetDataShardCount();
    while (count > 1 && count_request_tokens(count - 1) >= min_token_count) --count;
    return count;
  };
  return {find_min_count(1), find_min_count(count_request_tokens(code.GetDataShardCount()))};
}

coding::Code LowerCode(const coding::Code& code, uint32_t data_shard_count) {
  return *coding::Code::Create(code.GetDeviceCount(), data_shard_count, code.GetMaxFaultyCount());
}

}  // namespace codedlm::coordinator
