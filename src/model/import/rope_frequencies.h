#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/json.h"
#include "base/status.h"

namespace codedlm::model {

struct RopeSettings {
  std::vector<uint64_t> frequencies;  // As in ModelParameters.
  double attention_factor = 1;        // Multiplies both queries and keys.
  double context_length = 0;          // Positions for which the frequencies are valid.
};

// Merges the RoPE keys of `config` into one object. An unknown key, or one with two values, is an
// error.
Result<Json> CollectRopeKeys(const Json& config);

// Reads the RoPE keys of a Hugging Face config.json, in the forms of transformers 4 and 5.
// `stated_length` is the context length that another key of the checkpoint states.
Result<RopeSettings> ParseRopeSettings(const Json& config, uint32_t head_size,
                                       uint32_t max_position_count,
                                       std::optional<double> stated_length);

}  // namespace codedlm::model
