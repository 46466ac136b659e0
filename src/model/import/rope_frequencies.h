#pragma once

#include <cstdint>
#include <vector>

#include "base/json.h"
#include "base/status.h"

namespace codedlm::model {

struct RopeSettings {
  std::vector<uint64_t> frequencies;  // As in ModelParameters.
  double attention_factor = 1;        // Multiplies both queries and keys.
  double context_length = 0;          // Positions for which the frequencies are valid.
};

// Reads the RoPE keys of a Hugging Face config.json, in the forms of transformers 4 and 5.
Result<RopeSettings> ParseRopeSettings(const Json& config, uint32_t head_size,
                                       uint32_t max_position_count);

}  // namespace codedlm::model
