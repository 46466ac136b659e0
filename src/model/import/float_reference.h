#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "base/token_id.h"
#include "model/import/checkpoint.h"
#include "model/import/progress_reporter.h"

namespace codedlm::model {

// Runs the unconverted checkpoint in float32, reading each matrix once. Returns narrow logits,
// shaped [token][vocabulary]. Each token must be in the vocabulary.
Result<std::vector<int32_t>> ComputeFloatLogits(const SourceConfig& config,
                                                const Checkpoint& checkpoint,
                                                std::span<const TokenId> tokens, ThreadPool& pool,
                                                ProgressReporter& progress);

}  // namespace codedlm::model
