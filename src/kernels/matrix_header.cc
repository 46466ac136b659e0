#include "kernels/matrix_header.h"

#include <cstring>

namespace codedlm::kernels::internal {

bool IsSupportedMatrixShape(size_t row_count, size_t column_count) {
  return row_count >= 1 && row_count <= kMaxMatrixRows && column_count >= 1 &&
         column_count <= kMaxMatrixColumns;
}

Result<MatrixHeader> ParseMatrixHeader(ByteView prefix, size_t matrix_size) {
  constexpr MatrixHeader kExpected;
  MatrixHeader header;
  if (prefix.size() < sizeof(header)) {
    return MakePackedMatrixError("{} bytes are fewer than the header's {}", prefix.size(),
                                 sizeof(header));
  }
  std::memcpy(&header, prefix.data(), sizeof(header));
  if (header.magic != kExpected.magic) return MakePackedMatrixError("wrong magic number");
  if (header.version != kExpected.version) {
    return MakePackedMatrixError("format version is {}, expected {}", header.version,
                                 kExpected.version);
  }
  if (!IsSupportedMatrixShape(header.row_count, header.column_count)) {
    return MakePackedMatrixError("shape {} x {} is outside 1 x 1 to {} x {}", header.row_count,
                                 header.column_count, kMaxMatrixRows, kMaxMatrixColumns);
  }
  if (std::ranges::count(kValueBitChoices, header.value_bits) == 0) {
    return MakePackedMatrixError("value_bits is {}, expected 4, 5, 8, 12 or 16", header.value_bits);
  }
  const size_t expected_size = ComputePackedMatrixSize(header.row_count, header.column_count,
                                                       header.value_bits, header.overflow_count);
  if (matrix_size != expected_size) {
    return MakePackedMatrixError("size is {} bytes, expected {}", matrix_size, expected_size);
  }
  return header;
}

}  // namespace codedlm::kernels::internal
