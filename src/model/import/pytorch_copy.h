#pragma once

#include <filesystem>
#include <string_view>

#include "base/status.h"
#include "model/import/safetensors_reader.h"

namespace codedlm::model {

// Fails if `directory` has files `prefix`*.bin that lack the bytes of any tensor of 64 bytes or
// more in `tensors`. Those files then hold another model, or the same one in another dtype. Does
// not parse them.
Status CheckPytorchCopy(const std::filesystem::path& directory, std::string_view prefix,
                        const SourceTensors& tensors);

}  // namespace codedlm::model
