#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/status.h"
#include "kernels/panel_layout.h"

// The first bytes of a packed matrix. Internal to this module.

namespace codedlm::kernels::internal {

inline constexpr std::array<int, 5> kValueBitChoices = {4, 5, 8, 12, 16};

struct MatrixHeader {
  std::array<char, 4> magic = {'C', 'L', 'M', 'X'};
  uint32_t version = 1;
  uint32_t row_count = 0;
  uint32_t column_count = 0;
  int32_t value_bits = 0;
  uint32_t overflow_count = 0;
  std::array<uint32_t, 10> reserved = {};

  MatrixLayout GetLayout() const { return {row_count, column_count, value_bits}; }
};
static_assert(sizeof(MatrixHeader) == kMatrixHeaderSize && sizeof(OverflowEntry) == 12);

bool IsSupportedMatrixShape(size_t row_count, size_t column_count);

// `prefix` is the start of a matrix that has `matrix_size` bytes. Failures are kCorruption.
Result<MatrixHeader> ParseMatrixHeader(ByteView prefix, size_t matrix_size);

template <typename... Args>
Status MakePackedMatrixError(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(StatusCode::kCorruption, format, std::forward<Args>(args)...)
      .AddContext("packed matrix");
}

}  // namespace codedlm::kernels::internal
