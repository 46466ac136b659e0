#pragma once

#include <span>
#include <vector>

#include "model/import/checkpoint.h"
#include "model/import/source_config.h"

namespace codedlm::model {

// For arithmetic version 1. Returns `layer`'s key bias without the parts that add nearly the same
// amount to all scores of a query, which the softmax cancels. Those lie in RoPE pairs that hardly
// turn over the model's context, and would only enlarge the step of the 8-bit keys
// (journal/query-key-biases.md). `query_deviations` has the standard deviation of each query
// channel.
std::vector<float> RemoveConstantKeyBias(const SourceConfig& config, const SourceLayer& layer,
                                         std::span<const float> query_deviations);

// For arithmetic version 2, which needs no approximation. Moves the RoPE pairs of `layer`'s key
// bias that would cause noticeable rounding errors to the returned vector of the same size.
std::vector<float> SeparateLargeKeyBias(const SourceConfig& config, SourceLayer& layer,
                                        std::span<const float> query_deviations,
                                        std::span<const float> key_deviations);

}  // namespace codedlm::model
