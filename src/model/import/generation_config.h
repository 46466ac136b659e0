#pragma once

#include <filesystem>

#include "base/status.h"

namespace codedlm::model {

// Fails with the key's name if `directory`'s generation_config.json, which is optional, selects a
// decoding rule that the sampler does not have. text::ImportTextBundle reads the other keys.
Status CheckGenerationConfig(const std::filesystem::path& directory);

}  // namespace codedlm::model
