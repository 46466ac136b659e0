#include "testing/faulty_coordinator/miscomputation.h"

#include <atomic>
#include <memory>
#include <vector>

#include "base/random.h"

namespace codedlm::testing {
namespace {

constexpr uint64_t kRareStepCount = 1000;

bool IsInFullPromptBlock(const coordinator::LaneChunk& chunk) {
  const uint32_t block_count = chunk.session->job.prompt_token_count / model::kBlockPositions;
  return !chunk.session->is_replay && chunk.first_position < block_count * model::kBlockPositions;
}

}  // namespace

coordinator::ProductFilter MakeMiscomputingFilter(Miscomputation kind, uint64_t seed) {
  return [=, step_count = std::make_shared<std::atomic<uint64_t>>()](
             const coordinator::LaneChunk& chunk, uint32_t matrix_index,
             coordinator::RoundResult products) {
    const bool is_wrong =
        kind == Miscomputation::kRare
            ? SplitMix64::ComputeOutput(seed, (*step_count)++) % kRareStepCount == 0
            : matrix_index == 0 && (kind == Miscomputation::kAlways || IsInFullPromptBlock(chunk));
    if (!is_wrong) return products;
    // A negated query and a negated key give the same score, so in the first matrix only the
    // values change.
    thread_local std::vector<int32_t> values;
    values.assign(products.values.begin(), products.values.end());
    for (int32_t& value : values) value = -value;
    return coordinator::RoundResult{values, products.stride};
  };
}

}  // namespace codedlm::testing
