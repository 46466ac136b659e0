#include "model/import/lora_adapter.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "model/import/checkpoint.h"
#include "model/import/float_vector.h"
#include "model/import/json_file.h"
#include "model/import/lora_config.h"
#include "model/import/pytorch_copy.h"
#include "model/import/weight_files.h"

namespace codedlm::model {
namespace {

constexpr std::string_view kAdapterTensorPrefix = "base_model.model.";

// PEFT's names for the factors of one kind of module. An embedding adds the transpose of B A.
struct FactorSuffixes {
  std::string_view a;
  std::string_view b;
};

constexpr FactorSuffixes kLinearSuffixes = {".lora_A.weight", ".lora_B.weight"};
constexpr FactorSuffixes kEmbeddingSuffixes = {".lora_embedding_A", ".lora_embedding_B"};

// Estimates by least squares how many times the base weights already contain the adapter's updates.
// journal/import-completeness.md has the measured coefficients.
class MergeDetector {
 public:
  Status AddMatrix(const SourceTensor& base, const LowRankUpdate& update) {
    const size_t row_count = std::min<size_t>(base.shape[0], kMaxSampledRowCount);
    std::vector<float> weights(row_count * base.shape[1]);
    std::vector<float> changes(weights.size());
    CODEDLM_RETURN_IF_ERROR(base.ReadValues(0, weights));
    update.AddRows(0, changes);
    product_sum_ += SumTerms(weights.size(), [&](size_t i) { return weights[i] * changes[i]; });
    variance_ += SumSquares(weights.size(), [&](size_t i) { return weights[i] * changes[i]; });
    square_sum_ += SumSquares(changes);
    return {};
  }

  bool IsMerged() const {
    return std::sqrt(variance_) < kMaxStandardError * square_sum_ &&
           std::abs(product_sum_ - square_sum_) < kMaxDeviation * square_sum_;
  }

 private:
  static constexpr size_t kMaxSampledRowCount = 256;
  static constexpr double kMaxStandardError = 0.15;
  static constexpr double kMaxDeviation = 0.35;  // Of the coefficient from 1.

  double product_sum_ = 0;
  double variance_ = 0;  // Of product_sum_, for independent weights.
  double square_sum_ = 0;
};

Result<std::vector<float>> ReadFactor(const SourceTensor& factor, bool transposes) {
  const size_t row_count = factor.shape[0];
  const size_t column_count = factor.shape[1];
  std::vector<float> values(row_count * column_count);
  CODEDLM_RETURN_IF_ERROR(factor.ReadValues(0, values));
  if (!transposes) return values;
  std::vector<float> transposed(values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    transposed[i % column_count * row_count + i / column_count] = values[i];
  }
  return transposed;
}

// Each method removes the tensors that it applies from the adapter.
class AdapterMerger {
 public:
  AdapterMerger(LoraConfig config, SourceTensors adapter, SourceTensors& tensors)
      : config_(std::move(config)), adapter_(std::move(adapter)), tensors_(tensors) {}

  Status MergeAdapter(bool has_tied_embeddings) {
    // A wrapped module's own weights stay tied, whereas copies and updates affect one module.
    ReplaceTensors(".base_layer.");
    ReplaceTensors(".original_module.");
    const auto embeddings = tensors_.find(kEmbeddingsName);
    if (has_tied_embeddings && embeddings != tensors_.end()) {
      tensors_.emplace(kLanguageModelHeadName, embeddings->second);
      ReplaceTensors(".base_layer.");
      ReplaceTensors(".original_module.");
    }
    ReplaceTensors(".modules_to_save.");
    // PEFT loads this copy last.
    ReplaceTensors(".");
    for (auto& [name, tensor] : tensors_) {
      if (name.ends_with(".weight") && tensor.shape.size() == 2 && tensor.shape[1] > 0) {
        CODEDLM_RETURN_IF_ERROR(AttachUpdate(name, tensor));
      }
    }
    if (!adapter_.empty()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "tensor {} is neither a LoRA factor of a base model's matrix nor a "
                       "replacement of one of its tensors",
                       AbbreviateJson(adapter_.begin()->first));
    }
    if (!merge_detector_.IsMerged()) return {};
    return Status(
        StatusCode::kInvalidArgument,
        "the model's weights already contain this adapter; move the adapter's files out "
        "of the directory, or it would be applied twice. If they are the base model's, merge "
        "the adapter with PEFT first");
  }

 private:
  // `separator` replaces the last dot in a tensor's name.
  void ReplaceTensors(std::string_view separator) {
    for (auto& [name, tensor] : tensors_) {
      auto node = adapter_.extract(std::string(kAdapterTensorPrefix) +
                                   boost::replace_last_copy(name, ".", separator));
      if (!node.empty()) tensor = std::move(node.mapped());
    }
  }

  Result<std::vector<float>> TakeFactor(const std::string& name, const std::vector<uint64_t>& shape,
                                        bool transposes) {
    const auto node = adapter_.extract(name);
    if (node.empty()) return MakeError(StatusCode::kNotFound, "tensor {} is missing", name);
    if (node.mapped().shape != shape) {
      return MakeError(StatusCode::kInvalidArgument,
                       "tensor {} has shape {}, and {} and the base model imply {}", name,
                       AbbreviateJson(node.mapped().shape), kAdapterConfigName,
                       AbbreviateJson(shape));
    }
    return ReadFactor(node.mapped(), transposes);
  }

  Status AttachUpdate(const std::string& name, SourceTensor& matrix) {
    const bool is_embedding = name == kEmbeddingsName;
    const FactorSuffixes suffixes = is_embedding ? kEmbeddingSuffixes : kLinearSuffixes;
    const std::string module = name.substr(0, name.rfind('.'));
    const std::string a_name = fmt::format("{}{}{}", kAdapterTensorPrefix, module, suffixes.a);
    const std::string b_name = fmt::format("{}{}{}", kAdapterTensorPrefix, module, suffixes.b);
    if (!adapter_.contains(a_name) && !adapter_.contains(b_name)) return {};
    CODEDLM_ASSIGN_OR_RETURN(const double rank, config_.rank.GetValue(module));
    CODEDLM_ASSIGN_OR_RETURN(const double alpha, config_.alpha.GetValue(module));
    LowRankUpdate update{.rank = static_cast<size_t>(std::ceil(rank))};
    const uint64_t input_size = matrix.shape[is_embedding ? 0 : 1];
    const uint64_t output_size = matrix.shape[is_embedding ? 1 : 0];
    CODEDLM_ASSIGN_OR_RETURN(update.right,
                             TakeFactor(a_name, {update.rank, input_size}, is_embedding));
    CODEDLM_ASSIGN_OR_RETURN(update.left,
                             TakeFactor(b_name, {output_size, update.rank}, is_embedding));
    if (is_embedding) std::swap(update.left, update.right);
    const double scale = alpha / (config_.is_rank_stabilized ? std::sqrt(rank) : rank);
    MultiplyVector(static_cast<float>(scale), update.left);
    CODEDLM_RETURN_IF_ERROR(merge_detector_.AddMatrix(matrix, update));
    matrix.update = std::make_shared<const LowRankUpdate>(std::move(update));
    return {};
  }

  const LoraConfig config_;
  SourceTensors adapter_;
  SourceTensors& tensors_;
  MergeDetector merge_detector_;
};

}  // namespace

Status ApplyLoraAdapter(const std::filesystem::path& directory, bool has_tied_embeddings,
                        SourceTensors& tensors) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadJsonText(directory / kAdapterConfigName));
  Result<LoraConfig> config = ParseLoraConfig(ViewText(text));
  CODEDLM_RETURN_IF_ERROR(config.GetStatus().AddContext((directory / kAdapterConfigName).string()));
  CODEDLM_ASSIGN_OR_RETURN(SourceTensors adapter,
                           OpenSourceTensors(directory, {std::string(kAdapterWeightsName)}));
  CODEDLM_RETURN_IF_ERROR(CheckPytorchCopy(directory, "adapter_model", adapter));
  const std::string path = directory / kAdapterWeightsName;
  if (adapter.empty()) return MakeError(StatusCode::kCorruption, "{} has no tensors", path);
  return AdapterMerger(*std::move(config), std::move(adapter), tensors)
      .MergeAdapter(has_tied_embeddings)
      .AddContext(path);
}

}  // namespace codedlm::model
