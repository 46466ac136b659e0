#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace codedlm::model {

// The weight matrices of a layer in the order of use, then the one after the last layer.
enum class MatrixKind { kQueryKeyValue, kAttentionOutput, kGateUp, kDown, kLanguageModelHead };

struct MatrixShape {
  uint32_t row_count = 0;     // Outputs.
  uint32_t column_count = 0;  // Inputs.
  bool operator==(const MatrixShape&) const = default;
};

struct MatrixPrecision {
  // 4: the weights are in [-8, 7]. 5 to 8: they are any int8 values, and all but about 1 in 1,024
  // fit this many bits.
  uint32_t weight_bits = 8;
  // The input is quantized to [-input_limit, input_limit]. From 1 to 127. An input of several
  // blocks can exceed the limit, up to 127.
  uint32_t input_limit = 127;
  bool operator==(const MatrixPrecision&) const = default;
};

// Consecutive columns of a matrix's input that are rotated together.
struct InputBlock {
  uint32_t first_column = 0;
  uint32_t column_count = 0;
  bool operator==(const InputBlock&) const = default;
};

// How one layer attends. The default is a layer of arithmetic versions 1 and 2.
struct LayerDescription {
  // Below ModelConfig::rope_table_count. A layer without RoPE has a table of zeros.
  uint32_t rope_table = 0;
  // A query attends to this many positions, which end with its own. 0 means all.
  uint32_t attention_window = 0;
  // Positions per element of LayerParameters::query_scales. 0 means that queries are not scaled.
  uint32_t query_scale_period = 0;
  bool operator==(const LayerDescription&) const = default;

  uint32_t GetWindowStart(uint32_t position) const {
    return attention_window == 0 || position < attention_window ? 0
                                                                : position + 1 - attention_window;
  }
};

// Only a model that needs layer descriptions has the latest version.
inline constexpr uint32_t kDefaultArithmeticVersion = 2;
inline constexpr uint32_t kLatestArithmeticVersion = 3;

// The dimensions of a Llama-style transformer.
struct ModelConfig {
  static constexpr uint32_t kMatricesPerLayer = 4;
  static constexpr uint32_t kMaxLayerCount = 256;
  static constexpr uint32_t kMaxContextLength = 1U << 17;
  static constexpr uint32_t kMaxRopeTableCount = 4;
  static constexpr int kNormEpsilonFractionBits = 40;

  uint32_t layer_count = 0;
  uint32_t hidden_size = 0;
  uint32_t head_count = 0;
  uint32_t kv_head_count = 0;  // Query head h uses KV head h / GetHeadsPerKvHead().
  uint32_t head_size = 0;
  uint32_t feed_forward_size = 0;
  uint32_t vocabulary_size = 0;
  uint32_t context_length = 0;
  uint32_t weight_bits = 0;   // 4, 5 or 8. GetWeightBits gives the width of each matrix.
  uint32_t norm_epsilon = 0;  // In units of 2^-kNormEpsilonFractionBits.
  bool has_qkv_bias = false;
  bool has_qk_norm = false;
  // [matrix] if weight_bits is 5, and otherwise empty. Read it through GetMatrixPrecision.
  std::vector<MatrixPrecision> matrix_precisions;
  // 1 to 3, as docs/reference/arithmetic.md defines them.
  uint32_t arithmetic_version = 1;
  uint32_t feed_forward_block_size = 0;  // 0 in version 1, and otherwise a multiple of 32.
  // Whether full cache blocks after the first have 5-bit keys and 4-bit values. Not in version 1.
  bool has_narrow_cache = false;
  // The following members differ from their defaults only in version 3.
  uint32_t rope_table_count = 1;
  bool has_gelu = false;          // The gated unit has GELU instead of SiLU.
  bool has_output_norms = false;  // Each branch's output is normalized before it is added.
  std::vector<LayerDescription>
      layer_descriptions;  // [layer]. Read it through GetLayerDescription.

  bool operator==(const ModelConfig&) const = default;

  uint32_t GetHeadsPerKvHead() const { return head_count / kv_head_count; }
  uint32_t GetQuerySize() const { return head_count * head_size; }
  uint32_t GetKeySize() const { return kv_head_count * head_size; }
  // Returns the value channel, below GetKeySize(), that a column of the attention output reads.
  size_t GetValueChannel(size_t column) const {
    return column / head_size / GetHeadsPerKvHead() * head_size + column % head_size;
  }

  LayerDescription GetLayerDescription(uint32_t layer) const {
    return layer_descriptions.empty() ? LayerDescription() : layer_descriptions[layer];
  }
  // Returns the size of LayerParameters::query_scales.
  uint32_t GetQueryScaleCount(uint32_t layer) const {
    const uint32_t period = GetLayerDescription(layer).query_scale_period;
    return period == 0 ? 0 : (context_length - 1) / period + 1;
  }

  // Matrix kMatricesPerLayer * layer + kind belongs to `layer`; the last matrix is the LM head.
  uint32_t GetMatrixCount() const { return kMatricesPerLayer * layer_count + 1; }
  MatrixKind GetMatrixKind(uint32_t matrix_index) const;
  MatrixShape GetMatrixShape(uint32_t matrix_index) const;

  // Returns 1, except for a down matrix after version 1 whose input limit is at most 63.
  uint32_t GetInputBlockCount(uint32_t matrix_index) const;
  // Each block has feed_forward_block_size columns, and the last one also takes the remainder.
  InputBlock GetInputBlock(uint32_t matrix_index, uint32_t block_index) const;

  MatrixPrecision GetMatrixPrecision(uint32_t matrix_index) const;
  uint32_t GetWeightBits(uint32_t matrix_index) const {
    return GetMatrixPrecision(matrix_index).weight_bits;
  }
  int GetInputLimit(uint32_t matrix_index) const {
    return static_cast<int>(GetMatrixPrecision(matrix_index).input_limit);
  }
  // Returns PackingOptions::min_value_bits for the model's matrices and shards.
  int GetMinValueBits() const { return weight_bits == 5 ? 5 : 4; }
  // Bounds the magnitude of every weight of the model.
  int GetMaxWeightMagnitude() const { return weight_bits == 4 ? 8 : 128; }
};

// Checks the limits on which the overflow bounds of docs/reference/arithmetic.md depend. The error
// names the field and its value.
Status ValidateModelConfig(const ModelConfig& config);

// The serialized form is the JSON object of docs/reference/model-format.md. Parsing also validates,
// and accepts untrusted text.
std::string SerializeModelConfig(const ModelConfig& config);
Result<ModelConfig> ParseModelConfig(std::string_view text);

}  // namespace codedlm::model
