#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/model_config.h"

namespace codedlm::model {

// `name` is "tiny", "small", "13b" or "14b", and `weight_bits` is 4, 5 or 8.
Result<ModelConfig> GetPresetConfig(std::string_view name, uint32_t weight_bits = 4,
                                    uint32_t arithmetic_version = kDefaultArithmeticVersion);

// If `config` has arithmetic version 3, gives it every feature of that version, for its layer
// count.
void SetPresetLayerDescriptions(ModelConfig& config);

// Writes a model with random weights and an empty text bundle to `directory`, which is created if
// necessary. The bytes depend only on `name`, `config` and `seed`. Tests may pass any valid
// `config`.
Status GenerateModel(std::string_view name, const ModelConfig& config, uint64_t seed,
                     const std::filesystem::path& directory, ThreadPool& pool);

}  // namespace codedlm::model
