#pragma once

#include <filesystem>

#include "base/status.h"
#include "model/import/safetensors_reader.h"

namespace codedlm::model {

// Fails unless the base `tensors` in `directory` equal those of the model that its
// adapter_config.json names, which must be a local directory or be in the Hugging Face cache.
Status CheckAdapterBase(const std::filesystem::path& directory, const SourceTensors& tensors);

}  // namespace codedlm::model
