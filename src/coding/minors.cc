#include "coding/minors.h"

#include <bit>
#include <cstddef>
#include <utility>

namespace codedlm::coding {
namespace {

// Visits the row subsets depth first. Laplace expansion along the newest row gives the minors of a
// subset, modulo 2^64, from those of the subset without that row.
class MinorEnumerator {
 public:
  MinorEnumerator(const ParityMatrix& matrix, int exponent)
      : matrix_(matrix),
        mask_(UINT64_MAX >> (64 - exponent)),
        column_sets_(matrix[0].size() + 1),
        minors_(size_t{1} << matrix[0].size(), 1) {
    for (uint32_t columns = 0; columns < minors_.size(); ++columns) {
      column_sets_[std::popcount(columns)].push_back(columns);
    }
  }

  void AddRows(uint32_t previous_rows, std::vector<Submatrix>& divisible_minors) {
    const size_t size = std::popcount(previous_rows) + 1;
    if (size == column_sets_.size()) return;
    for (size_t row = std::bit_width(previous_rows); row < matrix_.size(); ++row) {
      const uint32_t rows = previous_rows | 1U << row;
      for (const uint32_t columns : column_sets_[size]) {
        uint64_t minor = 0;
        for (uint32_t rest = columns; rest != 0; rest &= rest - 1) {
          const int column = std::countr_zero(rest);
          minor = matrix_[row][column] * minors_[columns ^ 1U << column] - minor;
        }
        minors_[columns] = minor;
        if ((minor & mask_) == 0) divisible_minors.push_back({rows, columns});
      }
      AddRows(rows, divisible_minors);
    }
  }

 private:
  const ParityMatrix& matrix_;
  uint64_t mask_;
  std::vector<std::vector<uint32_t>> column_sets_;  // By size.
  std::vector<uint64_t> minors_;                    // By column set, of the first so many rows.
};

ParityMatrix TransposeMatrix(const ParityMatrix& matrix) {
  ParityMatrix transposed(matrix[0].size());
  for (const auto& row : matrix) {
    for (size_t column = 0; column < row.size(); ++column)
      transposed[column].push_back(row[column]);
  }
  return transposed;
}

}  // namespace

std::vector<Submatrix> FindMinorsDivisibleByPowerOfTwo(const ParityMatrix& matrix, int exponent) {
  std::vector<Submatrix> minors;
  if (matrix.empty()) return minors;
  if (matrix[0].size() <= matrix.size()) {
    MinorEnumerator(matrix, exponent).AddRows(0, minors);
    return minors;
  }
  // Memory grows exponentially with the column count.
  minors = FindMinorsDivisibleByPowerOfTwo(TransposeMatrix(matrix), exponent);
  for (Submatrix& minor : minors) std::swap(minor.rows, minor.columns);
  return minors;
}

}  // namespace codedlm::coding
