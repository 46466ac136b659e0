#include "coding/parity_matrix.h"

#include <algorithm>
#include <array>
#include <optional>

namespace codedlm::coding {
namespace {

// Matrices for (n, k) = (14, 8), (14, 9), (14, 10), (24, 16) and (32, 20), found by the searches of
// journal/integer-code.md. Every submatrix of one is valid too, so each also serves smaller shapes.
std::vector<ParityMatrix> ListSearchedMatrices() {
  return {
      {{-4, 2, -3, 4, 3, 2, -1, 3},
       {3, 1, 2, 4, 1, -2, 3, -4},
       {-3, 2, 1, -1, -4, 1, -4, -3},
       {1, 3, -4, -2, 2, -3, -2, 3},
       {1, 1, 1, -3, -3, 2, 4, 2},
       {-2, -3, 3, 1, 2, 4, -1, 1}},
      {{-2, -1, -3, 4, 2, -2, 1, 3, 1},
       {-1, -4, 2, -3, -1, -3, -1, 2, 3},
       {-2, -2, -1, 1, -3, -1, 3, 2, -3},
       {1, 3, 1, 2, -3, -3, -4, -4, 1},
       {-3, 3, 3, -1, -1, -2, 3, -1, -2}},
      {{-3, 3, -2, -1, 2, 1, 1, 2, -3, 3},
       {-1, 2, -1, 3, 2, -1, 2, 3, 1, -2},
       {-2, -2, -3, 1, 1, 2, -3, 2, 1, 1},
       {-2, -1, 2, 2, -3, 3, 1, -1, -1, -2}},
      {{-4, -3, 1, -1, -1, -7, 9, -5, 4, 5, 2, 2, -1, 2, -3, 6},
       {-2, 3, 4, -5, 5, -2, 8, -1, -1, 3, -1, -7, -3, 3, -6, -4},
       {-1, -2, -3, -5, -4, -9, 7, 1, -4, 1, 3, 2, 5, 6, 1, 2},
       {3, 5, 2, -3, 1, -4, 6, -5, 7, -1, 3, 1, 2, -3, -8, -4},
       {-5, -1, 6, 3, 2, 8, -2, -3, -1, -5, 3, 7, -1, 4, -4, -3},
       {-1, -1, -7, -3, -5, 1, -3, -1, 2, -2, -5, 4, -4, 2, 9, -6},
       {5, -5, -9, -2, 1, -3, 1, -4, 2, -3, -1, -4, -1, 6, 7, -2},
       {-1, 3, 8, -1, -3, 6, -4, 2, 7, -3, 5, -1, -5, 4, -2, 3}},
      {{3, 9, 1, -10, -10, 4, -8, 2, 4, -7, -1, -1, 3, 7, -8, 1, 6, -10, 5, 2},
       {-8, 3, 4, 1, -1, 3, 8, -10, 2, -3, -7, 6, 5, 4, -2, -12, 5, 5, -8, -3},
       {2, 1, -8, -4, -7, -9, -10, 12, -5, -2, -13, 3, -2, 5, -9, 1, -5, 8, -2, 1},
       {-4, 6, -3, 5, -10, -3, -2, 5, 11, -5, -3, -4, 1, -5, 13, -8, -11, -3, 3, 7},
       {-2, -2, -3, 2, 8, 4, 3, -1, 7, -1, -2, 4, -10, 2, 5, 4, -1, -6, -12, -3},
       {-2, -8, -1, -7, 4, 1, 4, 4, 10, 5, 5, -7, 1, 4, -4, 9, 6, 8, 8, 6},
       {1, -7, -2, 5, -1, 6, -6, -3, -4, 1, -10, -9, -5, 2, -9, 3, 6, -8, 11, 4},
       {-1, 9, -4, -6, 3, 1, -4, 8, -3, -6, 2, -2, -2, -5, 10, -6, 2, -1, -5, -3},
       {-3, 7, -6, -6, -4, -9, 10, -8, 9, -4, 8, -1, 10, 1, -7, 4, -3, -5, 4, 6},
       {-3, -2, -2, 4, 5, -6, -5, 2, 1, -6, 7, -5, -8, 10, 3, -4, 4, 3, 1, -10},
       {9, -5, -10, 4, 2, -3, -1, 3, -1, 11, 1, 2, -2, 8, 11, 5, 8, -6, -4, -9},
       {-2, 2, -7, 1, 5, -3, 9, -4, 4, -8, 3, 8, 4, -6, -1, 6, 7, -4, -7, 1}},
  };
}

// Returns the top left corner of `matrix` or else of its transpose, if either is large enough.
std::optional<ParityMatrix> CropMatrix(const ParityMatrix& matrix, uint32_t row_count,
                                       uint32_t column_count) {
  const bool fits = row_count <= matrix.size() && column_count <= matrix[0].size();
  const bool fits_transposed = column_count <= matrix.size() && row_count <= matrix[0].size();
  if (!fits && !fits_transposed) return std::nullopt;
  ParityMatrix corner(row_count, std::vector<int8_t>(column_count));
  for (uint32_t row = 0; row < row_count; ++row) {
    for (uint32_t column = 0; column < column_count; ++column) {
      corner[row][column] = fits ? matrix[row][column] : matrix[column][row];
    }
  }
  return corner;
}

// Returns the residue of `value` modulo the odd `prime` that is closest to 0.
int8_t LiftResidue(int32_t value, int32_t prime) {
  return static_cast<int8_t>((value % prime + prime + prime / 2) % prime - prime / 2);
}

int8_t InvertResidue(int32_t value, int32_t prime) {
  int32_t inverse = 1;
  while (inverse * value % prime != 1) ++inverse;
  return LiftResidue(inverse, prime);
}

// Multiplies `entries` by the residue that minimizes their sum of squares. Returns whether that
// changed them.
bool ScaleEntries(const std::vector<int8_t*>& entries, int32_t prime) {
  int32_t best_factor = 0;
  int32_t best_sum = INT32_MAX;
  for (int32_t factor = 1; factor <= prime / 2; ++factor) {
    int32_t sum = 0;
    for (const int8_t* entry : entries) {
      const int32_t scaled = LiftResidue(*entry * factor, prime);
      sum += scaled * scaled;
    }
    if (sum >= best_sum) continue;
    best_sum = sum;
    best_factor = factor;
  }
  for (int8_t* entry : entries) *entry = LiftResidue(*entry * best_factor, prime);
  return best_factor != 1;
}

// Returns the parity part of an extended Reed-Solomon code over the smallest sufficient prime
// field: a row of ones above the Cauchy matrix 1 / (row + column). A minor that is non-zero modulo
// the prime is non-zero over the integers, and scaling a row or a column keeps it so.
ParityMatrix MakeLiftedCauchyMatrix(int32_t row_count, int32_t column_count) {
  constexpr std::array kPrimes = {3, 5, 7, 11, 13, 17, 19, 23, 29, 31};
  const int32_t prime = *std::ranges::lower_bound(kPrimes, row_count + column_count - 1);
  ParityMatrix matrix(row_count, std::vector<int8_t>(column_count, 1));
  std::vector<std::vector<int8_t*>> lines(column_count + row_count);
  for (int32_t row = 0; row < row_count; ++row) {
    for (int32_t column = 0; column < column_count; ++column) {
      if (row > 0) matrix[row][column] = InvertResidue(row + column, prime);
      lines[column].push_back(&matrix[row][column]);
      lines[column_count + row].push_back(&matrix[row][column]);
    }
  }
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (const auto& line : lines) has_changed |= ScaleEntries(line, prime);
  }
  return matrix;
}

}  // namespace

ParityMatrix MakeParityMatrix(uint32_t row_count, uint32_t column_count) {
  ParityMatrix best = MakeLiftedCauchyMatrix(row_count, column_count);
  for (const ParityMatrix& searched : ListSearchedMatrices()) {
    const std::optional<ParityMatrix> corner = CropMatrix(searched, row_count, column_count);
    if (corner && SumSquares(*corner) < SumSquares(best)) best = *corner;
  }
  return best;
}

uint32_t SumSquares(const ParityMatrix& matrix) {
  uint32_t sum = 0;
  for (const auto& row : matrix) {
    for (const int8_t entry : row) sum += entry * entry;
  }
  return sum;
}

}  // namespace codedlm::coding
