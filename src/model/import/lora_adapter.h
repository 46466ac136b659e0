#pragma once

#include <filesystem>

#include "base/status.h"
#include "model/import/safetensors_reader.h"

namespace codedlm::model {

// Applies the PEFT adapter in `directory` to the base model's `tensors`, so that they give the
// outputs of the adapted model. With `has_tied_embeddings`, `tensors` may lack the LM head. Every
// tensor of the adapter is applied, or is an error that names it.
Status ApplyLoraAdapter(const std::filesystem::path& directory, bool has_tied_embeddings,
                        SourceTensors& tensors);

}  // namespace codedlm::model
