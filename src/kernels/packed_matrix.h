#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

// An exact integer matrix in the byte layout that the kernels of every instruction set read in
// place. docs/design/kernels.md specifies the bytes.

namespace codedlm::kernels {

// Rows are stored in panels of this many. Row ranges that start at a multiple unpack fastest.
inline constexpr size_t kPanelRows = 16;
inline constexpr size_t kMaxMatrixRows = size_t{1} << 24;
inline constexpr size_t kMaxMatrixColumns = size_t{1} << 16;
// Keeps every product with an int8 vector within int64.
inline constexpr int32_t kMaxMatrixMagnitude = 1 << 30;

template <typename T>
concept MatrixValue =
    std::same_as<T, int8_t> || std::same_as<T, int16_t> || std::same_as<T, int32_t>;

// A value that does not fit the matrix's value bits: it equals the stored value plus `excess`.
struct OverflowEntry {
  uint32_t row;
  uint32_t column;
  int32_t excess;
};

namespace internal {
class OverflowIndex;
}

// A validated view of packed bytes, which must outlive it. Cheap to copy, and thread-safe.
class PackedMatrixView {
 public:
  // Checks everything that memory safety depends on, so `bytes` may be untrusted; failures are
  // kCorruption. Reads only the header and the overflow list. `bytes` must be exactly one matrix
  // at an address that is a multiple of 4; a multiple of 64 is fastest.
  static Result<PackedMatrixView> Parse(ByteView bytes);

  ByteView GetBytes() const { return bytes_; }
  size_t GetRowCount() const { return row_count_; }
  size_t GetColumnCount() const { return column_count_; }
  // Returns 4, 5, 8, 12 or 16.
  int GetValueBits() const { return value_bits_; }
  // Returns the entries of rows [first_row, first_row + row_count), sorted by row, then by column.
  std::span<const OverflowEntry> FindOverflowEntries(size_t first_row, size_t row_count) const;
  // Returns null if the matrix has no entries.
  const internal::OverflowIndex* GetOverflowIndex() const { return overflow_index_.get(); }
  // Returns the stored bytes from where a product that starts at `first_row` begins to read.
  ByteView GetBytesFromRow(size_t first_row) const;
  // Returns an upper bound on the magnitude of a row's product with any int8 vector.
  int64_t GetResultBound() const { return result_bound_; }
  bool DoResultsFitInt32() const { return result_bound_ <= INT32_MAX; }

  // Reads all values, so that later products with this view and its copies can be faster. The
  // values must not change afterwards. Not thread-safe.
  void MeasureValues();
  // Returns an upper bound on a sum of squared values that uniform_runs.h describes.
  uint32_t GetLaneSquareSum() const { return lane_square_sum_; }
  static constexpr uint32_t kUnknownLaneSquareSum = UINT32_MAX;

  // Writes rows [first_row, first_row + row_count) to `values`, shaped [row_count][column count].
  // The rows must exist. Values that do not fit T are truncated to it.
  template <MatrixValue T>
  void UnpackRows(size_t first_row, size_t row_count, std::span<T> values) const;

 private:
  PackedMatrixView() = default;

  ByteView bytes_;
  size_t row_count_ = 0;
  size_t column_count_ = 0;
  int value_bits_ = 0;
  std::shared_ptr<const internal::OverflowIndex> overflow_index_;
  int64_t result_bound_ = 0;
  uint32_t lane_square_sum_ = kUnknownLaneSquareSum;
};

// Fills `values`, shaped [row_count][column count], with the rows from `first_row`. It receives one
// panel at a time and may receive a panel again, when it must produce the same values.
template <MatrixValue T>
using RowReader = std::function<void(size_t first_row, size_t row_count, std::span<T> values)>;

struct PackingOptions {
  // The narrowest width: 4, or 5 for the matrices and shards of a 5-bit model. The others are 8, 12
  // and 16.
  int min_value_bits = 4;
  // The count of uninitialized bytes before the matrix, for the caller's header. A multiple of 64.
  size_t prefix_size = 0;
};

// A matrix is packed more widely if more than 1 value in this many would overflow. An entry takes
// as much space as 24 4-bit values. The shards of 5-bit models have about 1 entry in 1,000 values.
constexpr size_t GetValuesPerOverflow(int min_value_bits) {
  return min_value_bits == 5 ? 256 : 1024;
}

// Packs with the fewest value bits that GetValuesPerOverflow allows (or with 16 bits).
// The bytes depend only on the shape, the values and the options, not on T or the machine, and
// their count is a multiple of 64. Both counts must be between 1 and their limits above.
template <MatrixValue T>
Bytes PackMatrix(size_t row_count, size_t column_count, const RowReader<T>& read_rows,
                 const PackingOptions& options = {});

// As above, from `values` shaped [row_count][column_count].
template <MatrixValue T>
Bytes PackMatrix(size_t row_count, size_t column_count, std::span<const T> values,
                 const PackingOptions& options = {});

// Returns the size in bytes of a packed matrix with these properties.
size_t ComputePackedMatrixSize(size_t row_count, size_t column_count, int value_bits,
                               size_t overflow_count = 0);

}  // namespace codedlm::kernels
