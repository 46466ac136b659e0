#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "model/import/safetensors_reader.h"

namespace codedlm::model {

// Compares the base `tensors` in `directory` with the model that its adapter_config.json names, if
// that is a local directory or is in the Hugging Face cache, and fails if they differ. Returns the
// model's name if it is not on this machine, and otherwise an empty string.
Result<std::string> CheckAdapterBase(const std::filesystem::path& directory,
                                     const SourceTensors& tensors);

}  // namespace codedlm::model
