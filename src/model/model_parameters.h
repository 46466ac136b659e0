#pragma once

#include <cstdint>
#include <vector>

namespace codedlm::model {

// Element i is the real number mantissas[i] * 2^exponent.
struct ScaledVector {
  std::vector<int16_t> mantissas;
  int32_t exponent = 0;
};

struct LayerParameters {
  ScaledVector attention_norm;     // [hidden_size]
  ScaledVector feed_forward_norm;  // [hidden_size]
  ScaledVector query_norm;         // [head_size] with has_qk_norm, otherwise empty.
  ScaledVector key_norm;           // [head_size] with has_qk_norm, otherwise empty.
  // [QKV row] in units of 2^-16 with has_qkv_bias, otherwise empty.
  std::vector<int32_t> qkv_bias;
  // [KV head][head_size] in units of 2^-16 with has_qkv_bias in version 2, otherwise empty. It adds
  // to the attention logits directly, and not to the stored keys.
  std::vector<int32_t> separate_key_bias;
  // Both are [hidden_size] with has_output_norms, otherwise empty.
  ScaledVector attention_output_norm;
  ScaledVector feed_forward_output_norm;
  ScaledVector query_scales;  // [ModelConfig::GetQueryScaleCount]
};

// The small tensors of a model. docs/reference/arithmetic.md defines their use.
struct ModelParameters {
  ScaledVector embedding_scales;  // [vocabulary_size]
  // [rope_table_count][head_size / 2]: the rotation per position, in units of 2^-64 turns.
  std::vector<uint64_t> rope_frequencies;
  std::vector<LayerParameters> layers;
  ScaledVector final_norm;               // [hidden_size]
  std::vector<ScaledVector> row_scales;  // [matrix][row]
};

}  // namespace codedlm::model
