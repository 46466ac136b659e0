#pragma once

#include <cmath>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/status.h"
#include "model/import/rope_frequencies.h"
#include "model/model_config.h"

namespace codedlm::model {

struct SourceConfig {
  const RopeSettings& GetRope(uint32_t layer) const {
    return rope_tables[layers[layer].rope_table];
  }
  // Returns the factor of a query at `position`.
  double GetQueryScale(uint32_t layer, size_t position) const {
    const uint32_t period = layers[layer].query_scale_period;
    const size_t step = period == 0 ? 0 : position / period;
    return 1 + query_scale_growth * std::log1p(static_cast<double>(step));
  }
  float GetEmbeddingScale() const {
    return has_gemma_layers ? std::sqrt(static_cast<float>(model.hidden_size)) : 1;
  }

  ModelConfig model;  // Valid. It has arithmetic version 1 until ChooseArithmeticVersion.
  std::vector<RopeSettings> rope_tables;
  std::vector<LayerDescription> layers;
  double score_divisor_square = 0;  // Attention scores are divided by its square root.
  double query_scale_growth = 0;
  bool has_gemma_layers = false;  // As in Family.
  bool is_multimodal = false;  // The checkpoint also holds a vision model, which is not imported.
  bool has_tied_embeddings = false;
  bool has_fused_matrices = false;  // qkv_proj and gate_up_proj.
  bool rotates_values = false;      // By ValueRotation. The importer sets it.
};

// Reads the config.json of a Hugging Face directory. Any setting that would change the model's
// output and is not implemented is an error that names it.
Result<SourceConfig> ReadSourceConfig(const std::filesystem::path& directory, uint32_t weight_bits);

}  // namespace codedlm::model
