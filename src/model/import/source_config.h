#pragma once

#include <cstdint>
#include <filesystem>

#include "base/status.h"
#include "model/import/rope_frequencies.h"
#include "model/model_config.h"

namespace codedlm::model {

struct SourceConfig {
  ModelConfig model;  // Valid.
  RopeSettings rope;
  bool has_tied_embeddings = false;
  bool has_fused_matrices = false;  // qkv_proj and gate_up_proj.
  bool rotates_values = false;      // By ValueRotation. The importer sets it.
};

// Reads the config.json of a Hugging Face directory. Any setting that would change the model's
// output and is not implemented is an error that names it.
Result<SourceConfig> ReadSourceConfig(const std::filesystem::path& directory, uint32_t weight_bits);

}  // namespace codedlm::model
