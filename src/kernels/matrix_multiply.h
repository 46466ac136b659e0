#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/thread_pool.h"
#include "kernels/packed_matrix.h"

namespace codedlm::kernels {

// Reading a value from memory takes about as long as multiplying it by this many input rows.
inline constexpr size_t kMemoryBoundInputCount = 8;

// Multiplies `matrix` by each row of `input`, which is shaped [input row][matrix column]:
//
//   output[i * output_stride + r] = sum over c of matrix[r][c] * input[i][c]
//
// `output_stride` is at least the matrix's row count, and the elements between output rows are not
// written. With a null `pool` the calling thread does all the work. Thread-safe, given distinct
// outputs and pools. The result is the same for every instruction set and thread count.
//
// The int64 result is always exact. The int32 result is the exact one modulo 2^32, so it is exact
// if matrix.DoResultsFitInt32(), and it is faster.
void MultiplyMatrix(const PackedMatrixView& matrix, std::span<const int8_t> input,
                    std::span<int32_t> output, size_t output_stride, ThreadPool* pool = nullptr);
void MultiplyMatrix(const PackedMatrixView& matrix, std::span<const int8_t> input,
                    std::span<int64_t> output, size_t output_stride, ThreadPool* pool = nullptr);

struct RowRange {
  size_t first_row = 0;
  size_t row_count = 0;
};

struct ColumnRange {
  size_t first_column = 0;
  size_t column_count = 0;
};

// As MultiplyMatrix, as if the matrix had only `rows`, which start at a multiple of kPanelRows.
void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows,
                        std::span<const int8_t> input, std::span<int64_t> output,
                        size_t output_stride);

namespace internal {
class PackedInput;
class UniformRuns;
}  // namespace internal

// Input rows that are packed once, for any number of products. Keeps its memory from one Assign to
// the next. Const methods are thread-safe.
class MatrixInput {
 public:
  MatrixInput();
  MatrixInput(MatrixInput&&) noexcept;
  MatrixInput& operator=(MatrixInput&&) noexcept;
  ~MatrixInput();

  // Copies `column_count` values from each of `rows`. Products with any matrix are exact, and those
  // with `matrix` are the fastest.
  void AssignRows(std::span<const int8_t* const> rows, size_t column_count,
                  const PackedMatrixView* matrix = nullptr, ThreadPool* pool = nullptr);
  // As AssignRows, from `values` shaped [input row][column_count].
  void Assign(std::span<const int8_t> values, size_t column_count,
              const PackedMatrixView* matrix = nullptr, ThreadPool* pool = nullptr);

  size_t GetRowCount() const;
  size_t GetColumnCount() const;
  const internal::PackedInput& GetPackedInput() const { return *packed_input_; }
  const internal::UniformRuns& GetUniformRuns() const { return *uniform_runs_; }

 private:
  std::unique_ptr<internal::PackedInput> packed_input_;
  std::unique_ptr<internal::UniformRuns> uniform_runs_;
};

// Multiplies the block of `matrix` in `rows` and `columns` by `input`, which has only `columns`, on
// the calling thread. rows.first_row is a multiple of kPanelRows, and columns.first_column of 32.
// outputs[i][r] is set to, or with `adds` increased by, the product of input row i and matrix row
// rows.first_row + r; int32 sums wrap. At its end it prefetches `columns` from `next_row`, where
// the caller's next block starts. The default is the row after `rows`.
void MultiplyMatrixBlock(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                         const MatrixInput& input, std::span<int32_t* const> outputs, bool adds,
                         std::optional<size_t> next_row = std::nullopt);
void MultiplyMatrixBlock(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                         const MatrixInput& input, std::span<int64_t* const> outputs, bool adds,
                         std::optional<size_t> next_row = std::nullopt);

}  // namespace codedlm::kernels
