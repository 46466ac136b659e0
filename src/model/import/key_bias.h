#pragma once

#include <span>
#include <vector>

#include "model/import/checkpoint.h"
#include "model/import/source_config.h"

namespace codedlm::model {

// Returns `layer`'s key bias without the parts that add nearly the same amount to all scores of a
// query, which the softmax cancels. Those lie in RoPE pairs that hardly turn over the model's
// context, and would only enlarge the step of the 8-bit keys (journal/query-key-biases.md).
// `query_deviations` has the standard deviation of each query channel.
std::vector<float> RemoveConstantKeyBias(const SourceConfig& config, const SourceLayer& layer,
                                         std::span<const float> query_deviations);

}  // namespace codedlm::model
