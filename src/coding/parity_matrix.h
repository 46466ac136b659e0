#pragma once

#include <cstdint>
#include <vector>

namespace codedlm::coding {

// [row][column]
using ParityMatrix = std::vector<std::vector<int8_t>>;

// Returns a matrix of small integers whose square submatrices are all invertible, so that the
// identity above it generates an MDS code. Requires row_count + column_count <= 32.
ParityMatrix MakeParityMatrix(uint32_t row_count, uint32_t column_count);

// The measure of a matrix's size: the variance of coded values is proportional to it.
uint32_t SumSquares(const ParityMatrix& matrix);

}  // namespace codedlm::coding
