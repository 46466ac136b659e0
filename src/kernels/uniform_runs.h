#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "kernels/packed_input.h"

// AVX2 products whose 16-bit lanes stay in registers for long runs of equal length. Internal to
// this module.
//
// The lanes wrap, and start from a value that cancels the matrix's bias, so only the true sum of a
// run must fit them. With 5-bit values that follows from the magnitudes of the inputs. With 8-bit
// values it follows from the Cauchy-Schwarz inequality, and so needs the matrix's GetLaneSquareSum.

namespace codedlm::kernels::internal {

// A run is a whole number of units, which start at multiples of this column.
inline constexpr size_t kUnitColumns = 64;
inline constexpr size_t kMaxRunUnits = 8;

// Returns the largest sum of the squares of one lane's values in one unit of an 8-bit plane, or
// kUnknownLaneSquareSum if its rows are not whole units or the instruction set has no use for it.
uint32_t MeasureLaneSquareSum(const PlaneLayout& plane, ByteView matrix, size_t panel_count);

// One panel, from the input's first column.
struct RunPanel {
  const int8_t* lines;
  uintptr_t next_address;  // Of the next panel's `lines`, for prefetching.
};

// Keeps its memory from one Assign to the next.
class UniformRuns {
 public:
  // Consecutive input rows, whose lanes fit the registers.
  struct RowBlock {
    static constexpr size_t kMinRowCount = 4;
    static constexpr size_t kMaxRowCount = 6;

    const int8_t* steps;
    size_t step_size;
    size_t row_count;
  };

  // Stays empty if the micro-kernels are faster for this shape or instruction set, or if the values
  // are too large. `input` must not change until the next Assign or Clear.
  void Assign(const PackedInput& input, const PackedMatrixView& matrix);
  void Clear() { row_blocks_.clear(); }
  bool IsEmpty() const { return row_blocks_.empty(); }
  // Returns whether MultiplyPanel is exact for `matrix`, from `first_column` on.
  bool CanMultiply(const PackedMatrixView& matrix, size_t first_column) const {
    return !IsEmpty() && matrix.GetValueBits() == value_bits_ &&
           matrix.GetLaneSquareSum() <= lane_square_sum_ && first_column % kUnitColumns == 0;
  }

  // Overwrites `output`, shaped [input row][kPanelRows] with `output_stride` between rows.
  void MultiplyPanel(const RunPanel& panel, int32_t* output, size_t output_stride) const;

  // What the kernel in micro_kernel_avx2.cc reads.
  struct View {
    std::span<const RowBlock> row_blocks;  // At least two.
    size_t row_count;
    size_t unit_count;
    size_t run_units;              // The last run may be shorter.
    const int16_t* initial_lanes;  // Shaped [run][input row][2].
  };

 private:
  int value_bits_ = 0;
  uint32_t lane_square_sum_ = 0;
  std::vector<RowBlock> row_blocks_;
  Buffer<int16_t> lane_sums_;
  size_t row_count_ = 0;
  size_t unit_count_ = 0;
  size_t run_units_ = 0;
};

#if defined(__x86_64__)
void MultiplyUniformRuns(int value_bits, const UniformRuns::View& runs, const RunPanel& panel,
                         int32_t* output, size_t output_stride);
#endif

}  // namespace codedlm::kernels::internal
