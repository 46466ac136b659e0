#include "model/import/tensor_importer.h"

#include <algorithm>
#include <iterator>

#include "kernels/packed_matrix.h"
#include "model/default_precision.h"
#include "model/import/layer_conversion.h"
#include "model/model_sections.h"

namespace codedlm::model {
namespace {

class TensorImporter {
 public:
  TensorImporter(const SourceConfig& config, std::span<const MatrixCalibration> calibrations,
                 ThreadPool& pool, ProgressReporter& progress, ModelFileWriter& writer)
      : config_(config),
        calibrations_(calibrations),
        pool_(pool),
        progress_(progress),
        writer_(writer) {}

  Status ImportTensors(const Checkpoint& checkpoint) {
    for (const RopeSettings& rope : config_.rope_tables) {
      std::ranges::copy(rope.frequencies, std::back_inserter(parameters_.rope_frequencies));
    }
    CODEDLM_RETURN_IF_ERROR(ImportEmbeddings(checkpoint.embeddings));
    for (const SourceLayer& layer : checkpoint.layers) {
      LayerGains gains;
      for (uint32_t kind = 0; kind < gains.size(); ++kind) {
        gains[kind] = GetInputGains(GetNextMatrixIndex() + kind);
      }
      CODEDLM_ASSIGN_OR_RETURN(ConvertedLayer converted,
                               ConvertLayer(config_, layer, gains, random_, pool_));
      parameters_.layers.push_back(std::move(converted.parameters));
      for (const MatrixRecipe& recipe : converted.matrices) {
        CODEDLM_RETURN_IF_ERROR(ImportNextMatrix(recipe));
      }
    }
    MatrixRecipe head = {.tensors = {checkpoint.language_model_head},
                         .row_factors = std::vector<float>(config_.model.vocabulary_size, 1)};
    parameters_.final_norm =
        ConvertNorm(checkpoint.final_norm, GetInputGains(GetNextMatrixIndex()), random_, head);
    CODEDLM_RETURN_IF_ERROR(ImportNextMatrix(head));
    return WriteModelParameters(config_.model, parameters_, writer_);
  }

 private:
  uint32_t GetNextMatrixIndex() const {
    return static_cast<uint32_t>(parameters_.row_scales.size());
  }

  std::vector<float> GetInputGains(uint32_t matrix_index) const {
    if (!calibrations_.empty()) return calibrations_[matrix_index].input_gains;
    std::vector<float> ones(config_.model.GetMatrixShape(matrix_index).column_count, 1);
    return ones;
  }

  Status ImportEmbeddings(const SourceTensor& embeddings) {
    const MatrixRecipe recipe = {
        .tensors = {embeddings},
        .row_factors =
            std::vector<float>(config_.model.vocabulary_size, config_.GetEmbeddingScale()),
        .column_factors = std::vector<float>(config_.model.hidden_size, 1)};
    CODEDLM_ASSIGN_OR_RETURN(QuantizedMatrix matrix, QuantizeMatrix(recipe, {}, pool_));
    parameters_.embedding_scales = std::move(matrix.row_scales);
    return writer_.AddSection(kEmbeddingSection, ViewBytes(matrix.weights));
  }

  Status ImportNextMatrix(MatrixRecipe recipe) {
    const ModelConfig& model = config_.model;
    const uint32_t index = GetNextMatrixIndex();
    progress_.ReportProgress(static_cast<double>(index) / model.GetMatrixCount());
    RoundingRule rule = {.max_level = model.GetMaxWeightMagnitude() - 1};
    if (model.weight_bits == 5) rule.deviation = GetWeightDeviation(model.GetWeightBits(index));
    for (uint32_t block = 0; block < model.GetInputBlockCount(index); ++block) {
      recipe.rotated_blocks.push_back(model.GetInputBlock(index, block));
    }
    Buffer<float> directions;
    if (!calibrations_.empty()) {
      directions = ConvertInputDirections(recipe, calibrations_[index].input_directions);
    }
    rule.input_directions = directions;
    CODEDLM_ASSIGN_OR_RETURN(QuantizedMatrix matrix, QuantizeMatrix(recipe, rule, pool_));
    parameters_.row_scales.push_back(std::move(matrix.row_scales));
    const MatrixShape shape = model.GetMatrixShape(index);
    return writer_.AddSection(
        GetMatrixSectionName(index),
        kernels::PackMatrix<int8_t>(shape.row_count, shape.column_count,
                                    std::span<const int8_t>(matrix.weights),
                                    {.min_value_bits = model.GetMinValueBits()}));
  }

  const SourceConfig& config_;
  std::span<const MatrixCalibration> calibrations_;
  ThreadPool& pool_;
  ProgressReporter& progress_;
  ModelFileWriter& writer_;
  // The signs must be the same in every conversion, since the calibration depends on them.
  SplitMix64 random_{1};
  ModelParameters parameters_;
};

}  // namespace

Status ImportTensors(const SourceConfig& config, const Checkpoint& checkpoint,
                     std::span<const MatrixCalibration> calibrations, ThreadPool& pool,
                     ProgressReporter& progress, ModelFileWriter& writer) {
  return TensorImporter(config, calibrations, pool, progress, writer).ImportTensors(checkpoint);
}

}  // namespace codedlm::model
