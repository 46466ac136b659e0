#include "model/model_config.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "kernels/attention.h"
#include "kernels/packed_matrix.h"

namespace codedlm::model {
namespace {

constexpr size_t kMaxSerializedSize = 16384;
// A larger limit leaves later blocks too little range above the first block's magnitudes.
constexpr int kMaxBlockedInputLimit = 63;
constexpr uint32_t kFourBitDownInputLimit = 55;  // In version 2.

struct IntegerField {
  const char* name;
  uint32_t ModelConfig::*member;
  uint32_t minimum;
  uint32_t maximum;
  uint32_t multiple;
  // The arithmetic versions whose serialized form has the key `name`.
  uint32_t first_version = 1;
  uint32_t last_version = kLatestArithmeticVersion;

  bool IsInVersion(uint32_t version) const {
    return first_version <= version && version <= last_version;
  }
};

constexpr const char* kVersionKey = "arithmetic_version";

// Release 0.4.0 ignores unknown keys. Version 2 lacks the key feed_forward_size, so that release
// refuses it instead of computing version 1.
constexpr std::array<IntegerField, 13> kIntegerFields = {{
    {"layer_count", &ModelConfig::layer_count, 1, ModelConfig::kMaxLayerCount, 1},
    {"hidden_size", &ModelConfig::hidden_size, 2, kernels::kMaxMatrixColumns, 2},
    {"head_count", &ModelConfig::head_count, 1, 256, 1},
    {"kv_head_count", &ModelConfig::kv_head_count, 1, 256, 1},
    {"head_size", &ModelConfig::head_size, kernels::kHeadSizeMultiple, kernels::kMaxHeadSize,
     kernels::kHeadSizeMultiple},
    {"feed_forward_size", &ModelConfig::feed_forward_size, 2, kernels::kMaxMatrixColumns, 2, 1, 1},
    {"feed_forward_total_size", &ModelConfig::feed_forward_size, 2, kernels::kMaxMatrixColumns, 2,
     2},
    {"feed_forward_block_size", &ModelConfig::feed_forward_block_size, 32,
     kernels::kMaxMatrixColumns, 32, 2},
    {"vocabulary_size", &ModelConfig::vocabulary_size, 2, 1U << 20, 1},
    {"context_length", &ModelConfig::context_length, 2, ModelConfig::kMaxContextLength, 1},
    {"weight_bits", &ModelConfig::weight_bits, 4, 8, 1},
    {"norm_epsilon", &ModelConfig::norm_epsilon, 0, UINT32_MAX, 1},
    {"rope_table_count", &ModelConfig::rope_table_count, 1, ModelConfig::kMaxRopeTableCount, 1, 3},
}};

struct BooleanField {
  const char* name;
  bool ModelConfig::*member;
  uint32_t first_version = 1;
};

constexpr std::array<BooleanField, 5> kBooleanFields = {{
    {"has_qkv_bias", &ModelConfig::has_qkv_bias},
    {"has_qk_norm", &ModelConfig::has_qk_norm},
    {"has_narrow_cache", &ModelConfig::has_narrow_cache, 2},
    {"has_gelu", &ModelConfig::has_gelu, 3},
    {"has_output_norms", &ModelConfig::has_output_norms, 3},
}};

struct PrecisionField {
  const char* name;
  uint32_t MatrixPrecision::*member;
  uint32_t minimum;
  uint32_t maximum;
};

constexpr std::array<PrecisionField, 2> kPrecisionFields = {{
    {"matrix_weight_bits", &MatrixPrecision::weight_bits, 5, 8},
    {"matrix_input_limits", &MatrixPrecision::input_limit, 1, 127},
}};

struct LayerField {
  const char* name;
  uint32_t LayerDescription::*member;
};

constexpr std::array<LayerField, 3> kLayerFields = {{
    {"layer_rope_tables", &LayerDescription::rope_table},
    {"layer_attention_windows", &LayerDescription::attention_window},
    {"layer_query_scale_periods", &LayerDescription::query_scale_period},
}};

Status MakeFieldError(std::string_view name, std::string_view expected_type) {
  return MakeError(StatusCode::kInvalidArgument, "model configuration: {} is missing or not {}",
                   name, expected_type);
}

bool IsUnsigned32(const nlohmann::json& value) {
  return value.is_number_unsigned() && value.get<uint64_t>() <= UINT32_MAX;
}

Status ValidateArithmeticVersion(const ModelConfig& config) {
  if (config.arithmetic_version < 1 || config.arithmetic_version > kLatestArithmeticVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "arithmetic_version is {}, and this program computes versions 1 to {}",
                     config.arithmetic_version, kLatestArithmeticVersion);
  }
  if (config.arithmetic_version == 1 && config.feed_forward_block_size != 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "feed_forward_block_size is {}; arithmetic_version 1 requires 0",
                     config.feed_forward_block_size);
  }
  if (config.arithmetic_version == 1 && config.has_narrow_cache) {
    return MakeError(StatusCode::kInvalidArgument,
                     "has_narrow_cache requires arithmetic_version 2");
  }
  return {};
}

Status ValidateLayerDescriptions(const ModelConfig& config) {
  if (config.arithmetic_version < 3) {
    if (config.layer_descriptions.empty() && config.rope_table_count == 1 && !config.has_gelu &&
        !config.has_output_norms) {
      return {};
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "layer descriptions, rope_table_count, has_gelu and has_output_norms require "
                     "arithmetic_version 3");
  }
  if (config.has_qkv_bias) {
    return MakeError(StatusCode::kInvalidArgument,
                     "has_qkv_bias is true; arithmetic_version 3 requires false");
  }
  if (config.layer_descriptions.size() != config.layer_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "layer_rope_tables has {} elements; layer_count is {}",
                     config.layer_descriptions.size(), config.layer_count);
  }
  for (const LayerField& field : kLayerFields) {
    const uint32_t maximum = field.member == &LayerDescription::rope_table
                                 ? config.rope_table_count - 1
                                 : ModelConfig::kMaxContextLength;
    for (uint32_t layer = 0; layer < config.layer_count; ++layer) {
      const uint32_t value = config.layer_descriptions[layer].*field.member;
      if (value <= maximum) continue;
      return MakeError(StatusCode::kInvalidArgument, "{}[{}] is {}, outside the range 0 to {}",
                       field.name, layer, value, maximum);
    }
  }
  return {};
}

Status ValidatePrecisions(const ModelConfig& config) {
  if (config.weight_bits != 4 && config.weight_bits != 5 && config.weight_bits != 8) {
    return MakeError(StatusCode::kInvalidArgument, "weight_bits is {}; expected 4, 5 or 8",
                     config.weight_bits);
  }
  const size_t expected_count = config.weight_bits == 5 ? config.GetMatrixCount() : 0;
  if (config.matrix_precisions.size() != expected_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "matrix_input_limits has {} elements; weight_bits {} requires {}",
                     config.matrix_precisions.size(), config.weight_bits, expected_count);
  }
  for (const PrecisionField& field : kPrecisionFields) {
    for (size_t index = 0; index < expected_count; ++index) {
      const uint32_t value = config.matrix_precisions[index].*field.member;
      if (value < field.minimum || value > field.maximum) {
        return MakeError(StatusCode::kInvalidArgument, "{}[{}] is {}, outside the range {} to {}",
                         field.name, index, value, field.minimum, field.maximum);
      }
    }
  }
  return {};
}

Status ParseIntegerFields(const nlohmann::json& object, ModelConfig& config) {
  if (const auto version = object.find(kVersionKey); version != object.end()) {
    if (!IsUnsigned32(*version)) return MakeFieldError(kVersionKey, "a 32-bit unsigned integer");
    config.arithmetic_version = version->get<uint32_t>();
  }
  for (const IntegerField& field : kIntegerFields) {
    if (!field.IsInVersion(config.arithmetic_version)) continue;
    const auto value = object.find(field.name);
    if (value == object.end() || !IsUnsigned32(*value)) {
      return MakeFieldError(field.name, "a 32-bit unsigned integer");
    }
    config.*field.member = value->get<uint32_t>();
  }
  return {};
}

// A missing array leaves zeros, which validation refuses.
Result<std::vector<MatrixPrecision>> ParsePrecisions(const nlohmann::json& object) {
  std::vector<MatrixPrecision> precisions;
  for (const PrecisionField& field : kPrecisionFields) {
    const auto values = object.find(field.name);
    if (values == object.end()) continue;
    if (!values->is_array() || !std::all_of(values->begin(), values->end(), IsUnsigned32)) {
      return MakeFieldError(field.name, "an array of 32-bit unsigned integers");
    }
    precisions.resize(std::max(precisions.size(), values->size()), {0, 0});
    for (size_t index = 0; index < values->size(); ++index) {
      precisions[index].*field.member = (*values)[index].get<uint32_t>();
    }
  }
  return precisions;
}

Status ParseLayerDescriptions(const nlohmann::json& object, ModelConfig& config) {
  if (config.arithmetic_version != 3) return {};
  for (const LayerField& field : kLayerFields) {
    const auto values = object.find(field.name);
    if (values == object.end() || !values->is_array() || values->size() != config.layer_count ||
        !std::all_of(values->begin(), values->end(), IsUnsigned32)) {
      return MakeFieldError(field.name, "an array of layer_count 32-bit unsigned integers");
    }
    config.layer_descriptions.resize(config.layer_count);
    for (uint32_t layer = 0; layer < config.layer_count; ++layer) {
      config.layer_descriptions[layer].*field.member = (*values)[layer].get<uint32_t>();
    }
  }
  return {};
}

}  // namespace

MatrixKind ModelConfig::GetMatrixKind(uint32_t matrix_index) const {
  CODEDLM_CHECK(matrix_index < GetMatrixCount());
  if (matrix_index == GetMatrixCount() - 1) return MatrixKind::kLanguageModelHead;
  return static_cast<MatrixKind>(matrix_index % kMatricesPerLayer);
}

MatrixShape ModelConfig::GetMatrixShape(uint32_t matrix_index) const {
  switch (GetMatrixKind(matrix_index)) {
    case MatrixKind::kQueryKeyValue:
      return {GetQuerySize() + 2 * GetKeySize(), hidden_size};
    case MatrixKind::kAttentionOutput:
      return {hidden_size, GetQuerySize()};
    case MatrixKind::kGateUp:
      return {2 * feed_forward_size, hidden_size};
    case MatrixKind::kDown:
      return {hidden_size, feed_forward_size};
    case MatrixKind::kLanguageModelHead:
      break;
  }
  return {vocabulary_size, hidden_size};
}

uint32_t ModelConfig::GetInputBlockCount(uint32_t matrix_index) const {
  if (arithmetic_version == 1 || GetMatrixKind(matrix_index) != MatrixKind::kDown ||
      GetInputLimit(matrix_index) > kMaxBlockedInputLimit) {
    return 1;
  }
  return std::max(feed_forward_size / feed_forward_block_size, 1U);
}

InputBlock ModelConfig::GetInputBlock(uint32_t matrix_index, uint32_t block_index) const {
  const uint32_t block_count = GetInputBlockCount(matrix_index);
  CODEDLM_CHECK(block_index < block_count);
  const uint32_t first_column = block_index * feed_forward_block_size;
  if (block_index + 1 < block_count) return {first_column, feed_forward_block_size};
  return {first_column, GetMatrixShape(matrix_index).column_count - first_column};
}

MatrixPrecision ModelConfig::GetMatrixPrecision(uint32_t matrix_index) const {
  if (!matrix_precisions.empty()) return matrix_precisions[matrix_index];
  if (arithmetic_version >= 2 && weight_bits == 4 &&
      GetMatrixKind(matrix_index) == MatrixKind::kDown) {
    return {weight_bits, kFourBitDownInputLimit};
  }
  return {weight_bits};
}

Status ValidateModelConfig(const ModelConfig& config) {
  CODEDLM_RETURN_IF_ERROR(ValidateArithmeticVersion(config));
  for (const IntegerField& field : kIntegerFields) {
    if (!field.IsInVersion(config.arithmetic_version)) continue;
    const uint32_t value = config.*field.member;
    if (value < field.minimum || value > field.maximum) {
      return MakeError(StatusCode::kInvalidArgument, "{} is {}, outside the range {} to {}",
                       field.name, value, field.minimum, field.maximum);
    }
    if (value % field.multiple != 0) {
      return MakeError(StatusCode::kInvalidArgument, "{} is {}, which is not a multiple of {}",
                       field.name, value, field.multiple);
    }
  }
  if (config.head_count % config.kv_head_count != 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "head_count is {}, which is not a multiple of kv_head_count {}",
                     config.head_count, config.kv_head_count);
  }
  CODEDLM_RETURN_IF_ERROR(ValidateLayerDescriptions(config));
  return ValidatePrecisions(config);
}

std::string SerializeModelConfig(const ModelConfig& config) {
  nlohmann::json object;
  if (config.arithmetic_version != 1) object[kVersionKey] = config.arithmetic_version;
  for (const IntegerField& field : kIntegerFields) {
    if (field.IsInVersion(config.arithmetic_version)) object[field.name] = config.*field.member;
  }
  for (const BooleanField& field : kBooleanFields) {
    if (config.arithmetic_version >= field.first_version) object[field.name] = config.*field.member;
  }
  for (const MatrixPrecision& precision : config.matrix_precisions) {
    for (const PrecisionField& field : kPrecisionFields) {
      object[field.name].push_back(precision.*field.member);
    }
  }
  for (const LayerDescription& layer : config.layer_descriptions) {
    for (const LayerField& field : kLayerFields) object[field.name].push_back(layer.*field.member);
  }
  return object.dump();
}

Result<ModelConfig> ParseModelConfig(std::string_view text) {
  if (text.size() > kMaxSerializedSize) {
    return MakeError(StatusCode::kInvalidArgument,
                     "model configuration has {} bytes; the limit is {}", text.size(),
                     kMaxSerializedSize);
  }
  const auto object = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) {
    return MakeError(StatusCode::kInvalidArgument, "model configuration is not a JSON object");
  }
  ModelConfig config;
  CODEDLM_RETURN_IF_ERROR(ParseIntegerFields(object, config));
  for (const BooleanField& field : kBooleanFields) {
    if (config.arithmetic_version < field.first_version) continue;
    const auto value = object.find(field.name);
    if (value == object.end() || !value->is_boolean()) {
      return MakeFieldError(field.name, "a boolean");
    }
    config.*field.member = value->get<bool>();
  }
  CODEDLM_ASSIGN_OR_RETURN(config.matrix_precisions, ParsePrecisions(object));
  CODEDLM_RETURN_IF_ERROR(ParseLayerDescriptions(object, config));
  CODEDLM_RETURN_IF_ERROR(ValidateModelConfig(config).AddContext("model configuration"));
  return config;
}

}  // namespace codedlm::model
