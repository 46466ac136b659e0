#include "model/model_config.h"

#include <array>
#include <bit>
#include <nlohmann/json.hpp>

#include "kernels/attention.h"
#include "kernels/packed_matrix.h"

namespace codedlm::model {
namespace {

constexpr size_t kMaxSerializedSize = 16384;

struct IntegerField {
  const char* name;
  uint32_t ModelConfig::*member;
  uint32_t minimum;
  uint32_t maximum;
  uint32_t multiple;
};

constexpr std::array<IntegerField, 10> kIntegerFields = {{
    {"layer_count", &ModelConfig::layer_count, 1, 256, 1},
    {"hidden_size", &ModelConfig::hidden_size, 2, kernels::kMaxMatrixColumns, 2},
    {"head_count", &ModelConfig::head_count, 1, 256, 1},
    {"kv_head_count", &ModelConfig::kv_head_count, 1, 256, 1},
    {"head_size", &ModelConfig::head_size, kernels::kHeadSizeMultiple, kernels::kMaxHeadSize,
     kernels::kHeadSizeMultiple},
    {"feed_forward_size", &ModelConfig::feed_forward_size, 2, kernels::kMaxMatrixColumns, 2},
    {"vocabulary_size", &ModelConfig::vocabulary_size, 2, 1U << 20, 1},
    {"context_length", &ModelConfig::context_length, 2, ModelConfig::kMaxContextLength, 1},
    {"weight_bits", &ModelConfig::weight_bits, 4, 8, 1},
    {"norm_epsilon", &ModelConfig::norm_epsilon, 0, UINT32_MAX, 1},
}};

struct BooleanField {
  const char* name;
  bool ModelConfig::*member;
};

constexpr std::array<BooleanField, 2> kBooleanFields = {{
    {"has_qkv_bias", &ModelConfig::has_qkv_bias},
    {"has_qk_norm", &ModelConfig::has_qk_norm},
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

Status MakeFieldError(std::string_view name, std::string_view expected_type) {
  return MakeError(StatusCode::kInvalidArgument, "model configuration: {} is missing or not {}",
                   name, expected_type);
}

bool IsUnsigned32(const nlohmann::json& value) {
  return value.is_number_unsigned() && value.get<uint64_t>() <= UINT32_MAX;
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

int ModelConfig::GetInputBits(uint32_t matrix_index) const {
  return static_cast<int>(std::bit_width(GetMatrixPrecision(matrix_index).input_limit)) + 1;
}

Status ValidateModelConfig(const ModelConfig& config) {
  for (const IntegerField& field : kIntegerFields) {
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
  return ValidatePrecisions(config);
}

std::string SerializeModelConfig(const ModelConfig& config) {
  nlohmann::json object;
  for (const IntegerField& field : kIntegerFields) object[field.name] = config.*field.member;
  for (const BooleanField& field : kBooleanFields) object[field.name] = config.*field.member;
  for (const MatrixPrecision& precision : config.matrix_precisions) {
    for (const PrecisionField& field : kPrecisionFields) {
      object[field.name].push_back(precision.*field.member);
    }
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
  for (const IntegerField& field : kIntegerFields) {
    const auto value = object.find(field.name);
    if (value == object.end() || !IsUnsigned32(*value)) {
      return MakeFieldError(field.name, "a 32-bit unsigned integer");
    }
    config.*field.member = value->get<uint32_t>();
  }
  for (const BooleanField& field : kBooleanFields) {
    const auto value = object.find(field.name);
    if (value == object.end() || !value->is_boolean()) {
      return MakeFieldError(field.name, "a boolean");
    }
    config.*field.member = value->get<bool>();
  }
  CODEDLM_ASSIGN_OR_RETURN(config.matrix_precisions, ParsePrecisions(object));
  CODEDLM_RETURN_IF_ERROR(ValidateModelConfig(config).AddContext("model configuration"));
  return config;
}

}  // namespace codedlm::model
