#include "model/import/error_feedback.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/random.h"
#include "kernels/instruction_set.h"
#include "model/import/float_vector.h"

namespace codedlm::model {
namespace {

constexpr size_t kRank = ErrorFeedback::kRank;
constexpr size_t kLaneCount = ErrorFeedback::kMaxRowCount;
constexpr size_t kTileSize = 16;
constexpr int kSubspaceIterationCount = 3;
// The part of the inputs' energy that is added to every direction, for text unlike the calibration.
constexpr float kDamping = 0.3F;

struct StridedMatrix {
  const float* values;
  size_t row_count;
  size_t column_count;
  size_t row_stride;
  size_t column_stride;
};

// Returns `left` times `right`. Both `right` and the result have kRank columns.
Buffer<float> MultiplyByBasis(const StridedMatrix& left, std::span<const float> right,
                              ThreadPool& pool) {
  Buffer<float> product(left.row_count * kRank);
  pool.ParallelFor(DivideRoundingUp(left.row_count, kTileSize), [&](size_t tile, size_t) {
    const size_t first_row = tile * kTileSize;
    const size_t row_count = std::min(kTileSize, left.row_count - first_row);
    kernels::RunVectorized([=, output = &product[first_row * kRank]] {
      std::array<float, kTileSize * kRank> sums{};
      for (size_t column = 0; column < left.column_count; ++column) {
        for (size_t row = 0; row < row_count; ++row) {
          const float factor =
              left.values[(first_row + row) * left.row_stride + column * left.column_stride];
          for (size_t i = 0; i < kRank; ++i) {
            sums[row * kRank + i] += factor * right[column * kRank + i];
          }
        }
      }
      std::copy_n(sums.begin(), row_count * kRank, output);
    });
  });
  return product;
}

// Applies Gram-Schmidt to the columns of `basis`, shaped [row][kRank]. A column that depends on the
// earlier ones becomes zero.
void OrthonormalizeColumns(std::span<float> basis) {
  const size_t size = basis.size() / kRank;
  std::vector<std::vector<float>> columns(kRank, std::vector<float>(size));
  for (size_t index = 0; index < kRank; ++index) {
    const std::span<float> column = columns[index];
    for (size_t i = 0; i < size; ++i) column[i] = basis[i * kRank + index];
    NormalizeVector(column);
    for (size_t earlier = 0; earlier < index; ++earlier) {
      const float* other = columns[earlier].data();
      const float overlap = SumTerms(size, [=](size_t i) { return column[i] * other[i]; });
      for (size_t i = 0; i < size; ++i) column[i] -= overlap * other[i];
    }
    if (SumSquares(column) < 1e-9F) std::ranges::fill(column, 0);
    NormalizeVector(column);
    for (size_t i = 0; i < size; ++i) basis[i * kRank + index] = column[i];
  }
}

// The state of rounding kLaneCount rows, one column at a time.
struct RoundingState {
  // Adds the previous column's errors to the sums, and rounds `values` in place.
  void RoundColumn(const float* previous_direction, const float* gain, int32_t max_level,
                   std::array<float, kLaneCount>& values) {
    std::array<float, kLaneCount> targets = values;
    for (size_t i = 0; i < kRank; ++i) {
      const float direction_element = previous_direction[i];
      const float gain_element = gain[i];
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        error_sums[i][lane] += direction_element * errors[lane];
        targets[lane] += gain_element * error_sums[i][lane];
      }
    }
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const auto level = static_cast<float>(RoundToLevel(targets[lane], max_level));
      errors[lane] = values[lane] - level;
      values[lane] = level;
    }
  }

  alignas(64) std::array<std::array<float, kLaneCount>, kRank> error_sums{};  // U^T errors.
  std::array<float, kLaneCount> errors{};
};

}  // namespace

Buffer<float> ErrorFeedback::FindInputDirections(std::span<const float> inputs, size_t column_count,
                                                 ThreadPool& pool) {
  const size_t token_count = inputs.size() / column_count;
  const StridedMatrix matrix = {inputs.data(), token_count, column_count, column_count, 1};
  const StridedMatrix transpose = {inputs.data(), column_count, token_count, 1, column_count};
  // Subspace iteration. With orthonormal P, U = X^T P never claims more energy than X has.
  SplitMix64 random(1);
  Buffer<float> directions(column_count * kRank);
  for (float& value : directions) value = static_cast<float>(random.DrawFraction() - 0.5);
  for (int iteration = 0; iteration < kSubspaceIterationCount; ++iteration) {
    Buffer<float> token_basis = MultiplyByBasis(matrix, directions, pool);
    OrthonormalizeColumns(token_basis);
    directions = MultiplyByBasis(transpose, token_basis, pool);
  }
  float total_energy = 0;
  for (size_t token = 0; token < token_count; ++token) {
    total_energy += SumSquares(inputs.subspan(token * column_count, column_count));
  }
  const float remaining_energy =
      std::max(total_energy - SumSquares(directions), 0.0F) + kDamping * total_energy;
  const float factor =
      total_energy > 0 ? std::sqrt(static_cast<float>(column_count) / remaining_energy) : 0;
  MultiplyVector(factor, directions);
  return directions;
}

// With u the row of U for a column, its gain is (I + sum of u u^T from this column on)^-1 u.
ErrorFeedback::ErrorFeedback(std::span<const float> directions)
    : directions_(directions), gains_(directions.size()) {
  kernels::RunVectorized([directions, gains = gains_.data()] {
    std::vector<std::array<double, kRank>> inverse(kRank);
    for (size_t i = 0; i < kRank; ++i) inverse[i][i] = 1;
    for (size_t column = directions.size() / kRank; column-- > 0;) {
      const float* direction = &directions[column * kRank];
      std::array<double, kRank> product{};
      for (size_t i = 0; i < kRank; ++i) {
        for (size_t j = 0; j < kRank; ++j) product[j] += inverse[i][j] * direction[i];
      }
      // The Sherman-Morrison formula.
      const double divisor = std::inner_product(product.begin(), product.end(), direction, 1.0);
      for (size_t i = 0; i < kRank; ++i) {
        const double gain = product[i] / divisor;
        gains[column * kRank + i] = static_cast<float>(gain);
        for (size_t j = 0; j < kRank; ++j) inverse[i][j] -= gain * product[j];
      }
    }
  });
}

void ErrorFeedback::RoundRows(std::span<const float> values, int32_t max_level,
                              std::span<int8_t> levels) const {
  const size_t column_count = directions_.size() / kRank;
  const size_t row_count = values.size() / column_count;
  kernels::RunVectorized([=, directions = directions_.data(), gains = gains_.data()] {
    RoundingState state;
    for (size_t first = 0; first < column_count; first += kTileSize) {
      const size_t count = std::min(kTileSize, column_count - first);
      std::array<std::array<float, kLaneCount>, kTileSize> tile{};
      for (size_t row = 0; row < row_count; ++row) {
        for (size_t i = 0; i < count; ++i) tile[i][row] = values[row * column_count + first + i];
      }
      for (size_t column = first; column < first + count; ++column) {
        // The errors before column 0 are zero, so any direction serves for them.
        state.RoundColumn(&directions[(std::max<size_t>(column, 1) - 1) * kRank],
                          &gains[column * kRank], max_level, tile[column - first]);
      }
      for (size_t row = 0; row < row_count; ++row) {
        for (size_t i = 0; i < count; ++i) {
          levels[row * column_count + first + i] = static_cast<int8_t>(tile[i][row]);
        }
      }
    }
  });
}

}  // namespace codedlm::model
