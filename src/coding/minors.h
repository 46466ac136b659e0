#pragma once

#include <cstdint>
#include <vector>

#include "coding/parity_matrix.h"

// Exhaustive checks of a parity matrix, in about 7 ns for each of its C(n, k) square submatrices.

namespace codedlm::coding {

// Bit masks of equally many rows and columns.
struct Submatrix {
  uint32_t rows = 0;
  uint32_t columns = 0;
};

// Returns the square submatrices whose determinant is a multiple of 2^exponent, for an exponent
// from 1 to 64. That includes all singular ones.
std::vector<Submatrix> FindMinorsDivisibleByPowerOfTwo(const ParityMatrix& matrix, int exponent);

// Returns true only if every square submatrix is invertible.
inline bool AreAllMinorsNonZero(const ParityMatrix& matrix) {
  return FindMinorsDivisibleByPowerOfTwo(matrix, 64).empty();
}

}  // namespace codedlm::coding
