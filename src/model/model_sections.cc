#include "model/model_sections.h"

#include <cstdlib>
#include <cstring>

namespace codedlm::model {
namespace {

constexpr int32_t kMaxExponentMagnitude = 256;

// Calls visit(section name, element count, tensor) for each tensor, until one call fails.
template <typename Parameters, typename Visitor>
Status VisitParameters(const ModelConfig& config, Parameters& parameters, const Visitor& visit) {
  Status status;
  const auto visit_tensor = [&](const std::string& name, size_t count, auto& tensor) {
    if (status.IsOk()) status = visit(name, count, tensor);
  };
  visit_tensor("embedding_scales", config.vocabulary_size, parameters.embedding_scales);
  visit_tensor("rope_frequencies", config.rope_table_count * config.head_size / 2,
               parameters.rope_frequencies);
  visit_tensor("final_norm", config.hidden_size, parameters.final_norm);
  for (uint32_t index = 0; index < config.layer_count; ++index) {
    auto& layer = parameters.layers[index];
    const std::string prefix = fmt::format("layer.{}.", index);
    visit_tensor(prefix + "attention_norm", config.hidden_size, layer.attention_norm);
    visit_tensor(prefix + "feed_forward_norm", config.hidden_size, layer.feed_forward_norm);
    if (config.has_qk_norm) {
      visit_tensor(prefix + "query_norm", config.head_size, layer.query_norm);
      visit_tensor(prefix + "key_norm", config.head_size, layer.key_norm);
    }
    if (config.has_qkv_bias) {
      visit_tensor(prefix + "qkv_bias", config.GetMatrixShape(0).row_count, layer.qkv_bias);
    }
    if (config.has_qkv_bias && config.arithmetic_version >= 2) {
      visit_tensor(prefix + "separate_key_bias", config.GetKeySize(), layer.separate_key_bias);
    }
    if (config.has_output_norms) {
      visit_tensor(prefix + "attention_output_norm", config.hidden_size,
                   layer.attention_output_norm);
      visit_tensor(prefix + "feed_forward_output_norm", config.hidden_size,
                   layer.feed_forward_output_norm);
    }
    if (const uint32_t count = config.GetQueryScaleCount(index); count > 0) {
      visit_tensor(prefix + "query_scales", count, layer.query_scales);
    }
  }
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    visit_tensor(fmt::format("row_scales.{}", index), config.GetMatrixShape(index).row_count,
                 parameters.row_scales[index]);
  }
  return status;
}

template <typename T>
Bytes EncodeTensor(const std::vector<T>& values, size_t count) {
  CODEDLM_CHECK(values.size() == count);
  return CopyBytes(ViewBytes(values));
}

Bytes EncodeTensor(const ScaledVector& vector, size_t count) {
  Bytes bytes = CopyBytes(ViewBytes(std::span(&vector.exponent, 1)));
  AppendBytes(bytes, EncodeTensor(vector.mantissas, count));
  return bytes;
}

template <typename T>
bool DecodeTensor(ByteView bytes, size_t count, std::vector<T>& values) {
  if (bytes.size() != count * sizeof(T)) return false;
  values.resize(count);
  std::memcpy(values.data(), bytes.data(), bytes.size());
  return true;
}

bool DecodeTensor(ByteView bytes, size_t count, ScaledVector& vector) {
  if (bytes.size() < sizeof(vector.exponent)) return false;
  std::memcpy(&vector.exponent, bytes.data(), sizeof(vector.exponent));
  return std::abs(int64_t{vector.exponent}) <= kMaxExponentMagnitude &&
         DecodeTensor(bytes.subspan(sizeof(vector.exponent)), count, vector.mantissas);
}

template <typename T>
void ListTensorMemory(std::vector<T>& values, std::vector<std::span<std::byte>>& ranges) {
  ranges.push_back(std::as_writable_bytes(std::span(values)));
}

void ListTensorMemory(ScaledVector& vector, std::vector<std::span<std::byte>>& ranges) {
  ranges.push_back(std::as_writable_bytes(std::span(&vector.exponent, 1)));
  ListTensorMemory(vector.mantissas, ranges);
}

}  // namespace

std::string GetMatrixSectionName(uint32_t matrix_index) {
  return fmt::format("matrix.{}", matrix_index);
}

Status WriteModelParameters(const ModelConfig& config, const ModelParameters& parameters,
                            ModelFileWriter& writer) {
  CODEDLM_CHECK(parameters.layers.size() == config.layer_count);
  CODEDLM_CHECK(parameters.row_scales.size() == config.GetMatrixCount());
  const auto write_tensor = [&](const std::string& name, size_t count, const auto& tensor) {
    return writer.AddSection(name, EncodeTensor(tensor, count));
  };
  return VisitParameters(config, parameters, write_tensor);
}

Result<ModelParameters> ReadModelParameters(const ModelFileReader& reader) {
  const ModelConfig& config = reader.GetIndex().config;
  ModelParameters parameters;
  parameters.layers.resize(config.layer_count);
  parameters.row_scales.resize(config.GetMatrixCount());
  const auto read_tensor = [&](const std::string& name, size_t count, auto& tensor) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, reader.ReadSection(name));
    if (DecodeTensor(bytes, count, tensor)) return {};
    return reader.MakeSectionError(name, fmt::format("does not hold {} valid elements", count));
  };
  CODEDLM_RETURN_IF_ERROR(VisitParameters(config, parameters, read_tensor));
  return parameters;
}

std::vector<std::span<std::byte>> ListParameterMemory(const ModelConfig& config,
                                                      ModelParameters& parameters) {
  std::vector<std::span<std::byte>> ranges;
  const auto list_tensor = [&](const std::string& /*name*/, size_t /*count*/, auto& tensor) {
    ListTensorMemory(tensor, ranges);
    return Status();
  };
  CODEDLM_CHECK(VisitParameters(config, parameters, list_tensor).IsOk());
  return ranges;
}

}  // namespace codedlm::model
