#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "model/import/safetensors_reader.h"
#include "model/import/value_rotation.h"
#include "model/model_config.h"
#include "model/model_parameters.h"

// Streams floating-point matrices a few rows at a time. No result depends on the thread count.

namespace codedlm::model {

// The rows of `tensors`, stacked, times a factor for each row and each column.
struct MatrixRecipe {
  std::vector<SourceTensor> tensors;  // Two-dimensional, with equal column counts.
  std::vector<float> row_factors;
  std::vector<float> column_factors;
  // The graph rotates these parts of the input, which the matrix undoes. Empty for the embeddings.
  std::vector<InputBlock> rotated_blocks;
  // These follow the factors. The first mixes the rows of each head of the last tensor, and the
  // second the columns of each head. Every tensor then has whole heads.
  std::optional<ValueRotation> row_rotation;
  std::optional<ValueRotation> column_rotation;
};

struct QuantizedMatrix {
  Buffer<int8_t> weights;  // [row][column]
  ScaledVector row_scales;
};

struct RoundingRule {
  int32_t max_level = INT8_MAX;  // The weights are in [-max_level - 1, max_level].
  // The root mean square of each row in steps, as far as max_level allows it without clipping. 0
  // selects the step with the least squared error.
  double deviation = 0;
  // For ErrorFeedback. Empty rounds each weight to the nearest level.
  std::span<const float> input_directions;
};

// `directions` is [column][direction], from a model that rotates whole rows and no value heads.
// Returns them for the input of `recipe`.
Buffer<float> ConvertInputDirections(const MatrixRecipe& recipe, Buffer<float> directions);

Result<QuantizedMatrix> QuantizeMatrix(const MatrixRecipe& recipe, const RoundingRule& rule,
                                       ThreadPool& pool);

ScaledVector QuantizeVector(std::span<const float> values);

// Returns the Euclidean norm of each row after multiplying the columns by `column_factors`.
Result<std::vector<float>> ComputeRowNorms(const SourceTensor& matrix,
                                           std::span<const float> column_factors, ThreadPool& pool);
// Returns the Euclidean norm of each column after scaling every row to norm 1.
Result<std::vector<float>> ComputeColumnNorms(const SourceTensor& matrix, ThreadPool& pool);

using RowVisitor = std::function<void(size_t row, std::span<float> values, size_t thread_index)>;

// Visits groups of up to `group_size` rows of the stacked `tensors` in parallel. The visitor may
// overwrite `values`.
Status VisitRowGroups(std::span<const SourceTensor> tensors, size_t group_size, ThreadPool& pool,
                      const RowVisitor& visit);

}  // namespace codedlm::model
