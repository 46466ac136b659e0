#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"
#include "model/import/safetensors_reader.h"
#include "model/import/source_config.h"
#include "model/import/weight_files.h"

namespace codedlm::model {

inline constexpr const char* kEmbeddingsName = "model.embed_tokens.weight";
inline constexpr const char* kLanguageModelHeadName = "lm_head.weight";

// Vectors that the configuration does not have are empty.
struct SourceLayer {
  uint32_t index = 0;
  SourceTensor query, key, value, output, gate, up, down;
  std::vector<float> attention_norm, feed_forward_norm, query_norm, key_norm;
  std::vector<float> attention_output_norm, feed_forward_output_norm;
  std::vector<float> query_bias, key_bias, value_bias;
};

// A Hugging Face model's tensors, with the shapes that its configuration implies. Vectors are
// loaded and matrices are not.
struct Checkpoint {
  SourceTensor embeddings;
  SourceTensor language_model_head;
  std::vector<float> final_norm;
  std::vector<SourceLayer> layers;
  bool has_adapter = false;
};

// Applies any adapter of `files`. A missing, misshapen or unknown tensor is an error that names it.
Result<Checkpoint> OpenCheckpoint(const std::filesystem::path& directory, const WeightFiles& files,
                                  const SourceConfig& config, bool trusts_adapter_base);

}  // namespace codedlm::model
