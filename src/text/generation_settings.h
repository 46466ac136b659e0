#pragma once

#include <filesystem>
#include <vector>

#include "base/json.h"
#include "base/status.h"
#include "base/token_id.h"

namespace codedlm::text {

struct GenerationSettings {
  std::vector<TokenId> end_tokens;
  Json sampling_defaults;  // Request parameters, or null.
};

// Reads the generation_config.json of a Hugging Face directory, or else the same keys of
// config.json and its text_config, as `transformers` does. A decoding rule that the sampler lacks
// is an error that names it. May throw Json::exception.
Result<GenerationSettings> ReadGenerationSettings(const std::filesystem::path& directory);

// Returns whether ReadGenerationSettings uses, ignores or refuses the key `name` of config.json.
bool IsGenerationKey(const std::string& name);

}  // namespace codedlm::text
