#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/json.h"
#include "base/status.h"

namespace codedlm::model {

// A model_type of transformers. The defaults are those of its configuration class.
struct Family {
  std::string_view model_type;
  std::string_view architecture;
  uint32_t default_max_position_count = 0;
  std::optional<uint32_t> default_head_size;
  bool has_qkv_bias = false;
  bool has_qk_norm = false;
  bool has_fused_matrices = false;
  double default_norm_epsilon = 1e-6;
  // GELU, output norms, norm weights that are stored less 1, and scaled embeddings.
  bool has_gemma_layers = false;
  std::string_view other_defaults = "{}";  // A JSON object with values for absent keys.
  std::string_view other_keys;  // Of config.json, that only this family has. Space-separated.
  // Of the model that combines this text model with a vision model. Empty if there is none.
  std::string_view multimodal_type;
  std::string_view multimodal_architecture;
};

struct TextModel {
  Family family;
  Json config;  // The text model's own keys, with Family::other_defaults.
  bool is_multimodal = false;
};

// `config` is the object in config.json. An unsupported family is an error that names it.
Result<TextModel> FindTextModel(const Json& config);

// Fails with the name of a key that is set, and that the import neither reads nor knows as
// harmless.
Status RefuseUnknownKeys(const TextModel& model);

}  // namespace codedlm::model
