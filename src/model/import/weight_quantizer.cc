#include "model/import/weight_quantizer.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

#include "kernels/fixed_point.h"
#include "kernels/instruction_set.h"
#include "model/import/error_feedback.h"
#include "model/import/float_vector.h"

namespace codedlm::model {
namespace {

constexpr size_t kRowsPerRead = 16;
// Treating smaller magnitudes as this one keeps reciprocals finite.
constexpr float kMinMagnitude = 0x1p-80F;

// As VisitRowGroups, one row at a time.
Status VisitRows(std::span<const SourceTensor> tensors, ThreadPool& pool, const RowVisitor& visit) {
  const size_t column_count = tensors[0].shape[1];
  const auto visit_group = [&](size_t first_row, std::span<float> values, size_t thread_index) {
    for (size_t row = 0; row < values.size() / column_count; ++row) {
      visit(first_row + row, values.subspan(row * column_count, column_count), thread_index);
    }
  };
  return VisitRowGroups(tensors, kRowsPerRead, pool, visit_group);
}

float FindMaxMagnitude(std::span<const float> values) {
  return kernels::RunVectorized([=] {
    // Finite magnitudes order as their bit patterns do, and integer maxima vectorize.
    auto maximum = std::bit_cast<int32_t>(kMinMagnitude);
    for (const float value : values) {
      maximum = std::max(maximum, std::bit_cast<int32_t>(value) & INT32_MAX);
    }
    return std::bit_cast<float>(maximum);
  });
}

void TransformRow(const MatrixRecipe& recipe, size_t row, std::span<float> values) {
  kernels::RunVectorized(
      [=, factors = recipe.column_factors.data(), row_factor = recipe.row_factors[row]] {
        for (size_t i = 0; i < values.size(); ++i) values[i] = values[i] * factors[i] * row_factor;
      });
  if (recipe.column_rotation) recipe.column_rotation->RotateHeads(values);
  // With H the rotation of `passes` passes, W x = (W H^T / 2^passes) (H x).
  for (const InputBlock block : recipe.rotated_blocks) {
    const std::span part = values.subspan(block.first_column, block.column_count);
    MultiplyVector(std::ldexp(1.0F, -kernels::GetRotationPassCount(part.size())), part);
    RotateFloats(part);
  }
}

// As VisitRowGroups, for the matrix that `recipe` describes.
Status VisitTransformedRows(const MatrixRecipe& recipe, size_t group_size, ThreadPool& pool,
                            const RowVisitor& visit) {
  const size_t column_count = recipe.column_factors.size();
  const size_t first_value_row = recipe.row_factors.size() - recipe.tensors.back().shape[0];
  const auto visit_rows = [&](size_t first_row, std::span<float> values, size_t thread_index) {
    const size_t row_count = values.size() / column_count;
    for (size_t row = 0; row < row_count; ++row) {
      TransformRow(recipe, first_row + row, values.subspan(row * column_count, column_count));
    }
    if (recipe.row_rotation && first_row >= first_value_row) {
      recipe.row_rotation->RotateColumns(values);
    }
    for (size_t row = 0; row < row_count; row += group_size) {
      visit(
          first_row + row,
          values.subspan(row * column_count, std::min(group_size, row_count - row) * column_count),
          thread_index);
    }
  };
  const size_t read_size =
      recipe.row_rotation ? recipe.row_rotation->GetHeadSize() : std::max(group_size, kRowsPerRead);
  return VisitRowGroups(recipe.tensors, read_size, pool, visit_rows);
}

float ChooseRowScale(std::span<const float> values, const RoundingRule& rule) {
  const int32_t max_level = rule.max_level;
  const float full_scale = FindMaxMagnitude(values) / static_cast<float>(max_level);
  if (rule.deviation > 0) {
    const float square_sum = SumSquares(values.size(), [=, reciprocal = 1 / full_scale](size_t i) {
      return values[i] * reciprocal;
    });
    const double deviation = std::sqrt(square_sum / static_cast<double>(values.size()));
    return full_scale * static_cast<float>(std::max(deviation / rule.deviation, 1.0));
  }
  if (max_level == INT8_MAX) return full_scale;
  // At 4 bits, clipping the largest values of a row lowers its squared error.
  float best_scale = full_scale;
  float best_error = INFINITY;
  for (const float fraction : {1.0F, 0.9F, 0.8F, 0.7F, 0.65F, 0.6F, 0.55F, 0.5F}) {
    const float scale = full_scale * fraction;
    const float error = SumSquares(values.size(), [=, reciprocal = 1 / scale](size_t i) {
      const float levels = values[i] * reciprocal;
      return (levels - static_cast<float>(RoundToLevel(levels, max_level))) * fraction;
    });
    if (error < best_error) {
      best_error = error;
      best_scale = scale;
    }
  }
  return best_scale;
}

}  // namespace

Status VisitRowGroups(std::span<const SourceTensor> tensors, size_t group_size, ThreadPool& pool,
                      const RowVisitor& visit) {
  std::vector<Buffer<float>> values_by_thread(pool.GetThreadCount());
  size_t first_row = 0;
  for (const SourceTensor& tensor : tensors) {
    const size_t row_count = tensor.shape[0];
    const size_t column_count = tensor.shape[1];
    std::vector<Status> statuses(DivideRoundingUp(row_count, group_size));
    pool.ParallelFor(statuses.size(), [&](size_t task_index, size_t thread_index) {
      const size_t begin = task_index * group_size;
      Buffer<float>& values = values_by_thread[thread_index];
      values.resize(std::min(group_size, row_count - begin) * column_count);
      statuses[task_index] = tensor.ReadValues(begin * column_count, values);
      if (statuses[task_index].IsOk()) visit(first_row + begin, values, thread_index);
    });
    for (const Status& status : statuses) CODEDLM_RETURN_IF_ERROR(status);
    first_row += row_count;
  }
  return {};
}

Buffer<float> ConvertInputDirections(const MatrixRecipe& recipe, Buffer<float> directions) {
  if (recipe.rotated_blocks.size() == 1 && !recipe.column_rotation) return directions;
  std::vector<float> values(recipe.column_factors.size());
  const size_t count = directions.size() / values.size();
  for (size_t index = 0; index < count; ++index) {
    for (size_t i = 0; i < values.size(); ++i) values[i] = directions[i * count + index];
    const float norm = std::sqrt(SumSquares(values));
    UnrotateFloats(values);
    if (recipe.column_rotation) recipe.column_rotation->RotateHeads(values);
    for (const InputBlock block : recipe.rotated_blocks) {
      RotateFloats(std::span(values).subspan(block.first_column, block.column_count));
    }
    NormalizeVector(values);
    for (size_t i = 0; i < values.size(); ++i) directions[i * count + index] = values[i] * norm;
  }
  return directions;
}

Result<QuantizedMatrix> QuantizeMatrix(const MatrixRecipe& recipe, const RoundingRule& rule,
                                       ThreadPool& pool) {
  const size_t column_count = recipe.column_factors.size();
  std::vector<float> scales(recipe.row_factors.size());
  const auto choose_scale = [&](size_t row, std::span<float> values, size_t /*thread_index*/) {
    scales[row] = ChooseRowScale(values, rule);
  };
  CODEDLM_RETURN_IF_ERROR(VisitTransformedRows(recipe, 1, pool, choose_scale));

  // The scales share an exponent, so a second pass divides by the ones that can be stored.
  QuantizedMatrix matrix = {Buffer<int8_t>(scales.size() * column_count), QuantizeVector(scales)};
  const int exponent = matrix.row_scales.exponent;
  std::optional<ErrorFeedback> feedback;
  if (!rule.input_directions.empty()) feedback.emplace(rule.input_directions);
  const auto round_rows = [&](size_t first_row, std::span<float> values, size_t /*thread_index*/) {
    for (size_t offset = 0, row = first_row; offset < values.size();
         offset += column_count, ++row) {
      const std::span<float> row_values = values.subspan(offset, column_count);
      const float mantissa =
          std::clamp(std::ceil(std::ldexp(scales[row], -exponent)), 1.0F, 32767.0F);
      matrix.row_scales.mantissas[row] = static_cast<int16_t>(mantissa);
      MultiplyVector(1 / std::ldexp(mantissa, exponent), row_values);
    }
    const std::span levels(&matrix.weights[first_row * column_count], values.size());
    if (feedback) return feedback->RoundRows(values, rule.max_level, levels);
    kernels::RunVectorized([values, levels, max_level = rule.max_level] {
      for (size_t i = 0; i < values.size(); ++i) {
        levels[i] = static_cast<int8_t>(RoundToLevel(values[i], max_level));
      }
    });
  };
  const size_t group_size = feedback ? ErrorFeedback::kMaxRowCount : kRowsPerRead;
  CODEDLM_RETURN_IF_ERROR(VisitTransformedRows(recipe, group_size, pool, round_rows));
  return matrix;
}

ScaledVector QuantizeVector(std::span<const float> values) {
  ScaledVector vector = {.exponent = std::ilogb(FindMaxMagnitude(values)) - 14};
  for (const float value : values) {
    vector.mantissas.push_back(
        static_cast<int16_t>(RoundToLevel(std::ldexp(value, -vector.exponent), INT16_MAX)));
  }
  return vector;
}

Result<std::vector<float>> ComputeRowNorms(const SourceTensor& matrix,
                                           std::span<const float> column_factors,
                                           ThreadPool& pool) {
  std::vector<float> norms(matrix.shape[0]);
  const auto compute_norm = [&](size_t row, std::span<float> values, size_t /*thread_index*/) {
    norms[row] = std::sqrt(
        SumSquares(values.size(), [=](size_t i) { return values[i] * column_factors[i]; }));
  };
  CODEDLM_RETURN_IF_ERROR(VisitRows({&matrix, 1}, pool, compute_norm));
  return norms;
}

Result<std::vector<float>> ComputeColumnNorms(const SourceTensor& matrix, ThreadPool& pool) {
  // Integer sums do not depend on which thread takes which row.
  constexpr float kUnitsPerOne = 0x1p30F;
  const size_t column_count = matrix.shape[1];
  std::vector<int64_t> sums_by_thread(pool.GetThreadCount() * column_count);
  const auto add_row = [&](size_t /*row*/, std::span<float> values, size_t thread_index) {
    const float square_sum = SumSquares(values);
    kernels::RunVectorized([values, factor = kUnitsPerOne / std::max(square_sum, kMinMagnitude),
                            sums = &sums_by_thread[thread_index * column_count]] {
      for (size_t i = 0; i < values.size(); ++i) {
        sums[i] += static_cast<int32_t>(values[i] * values[i] * factor);
      }
    });
  };
  CODEDLM_RETURN_IF_ERROR(VisitRows({&matrix, 1}, pool, add_row));
  std::vector<float> norms(column_count);
  for (size_t column = 0; column < column_count; ++column) {
    int64_t sum = 0;
    for (size_t i = column; i < sums_by_thread.size(); i += column_count) sum += sums_by_thread[i];
    norms[column] = std::sqrt(static_cast<float>(sum) / kUnitsPerOne);
  }
  return norms;
}

}  // namespace codedlm::model
