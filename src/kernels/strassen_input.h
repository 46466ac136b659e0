#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "kernels/packed_input.h"

// One level of Strassen's algorithm for 5-bit matrices with AVX2, where the count of vector
// instructions bounds large batches. Internal to this module.
//
// A11 and A12 are the two steps of a block of one panel, and A21 and A22 those of the next panel.
// B11 and B21 are the same steps of one input row, and B12 and B22 those of its partner row.
//
//   M1 = (A11 + A22) (B11 + B22)    M5 = (A11 + A12) B22            C11 = M1 + M4 - M5 + M7
//   M2 = (A21 + A22) B11            M6 = (A21 - A11) (B11 + B12)    C12 = M3 + M5
//   M3 = A11 (B12 - B22)            M7 = (A12 - A22) (B21 + B22)    C21 = M2 + M4
//   M4 = A22 (B21 - B11)                                            C22 = M1 - M2 + M3 + M6
//
// The products are summed modulo 2^16 over a run of blocks, so only the four results of a run must
// fit their 16-bit lanes. Sums of 8-bit matrix values would not fit a byte.

namespace codedlm::kernels::internal {

inline constexpr size_t kStrassenProductCount = 7;
// Makes the differences of matrix values unsigned.
inline constexpr int kStrassenDifferenceBias = 31;

// Two groups of a PackedInput. If `partners` has one row less, the last partner is zeros.
struct StrassenGroup {
  static constexpr size_t kMinPairCount = 9;
  static constexpr size_t kMaxPairCount = 18;

  // The initial values of the two 16-bit lanes of each product, which cancel the matrix's biases.
  using InitialLanes = std::array<uint32_t, kStrassenProductCount>;

  size_t GetRowCount() const { return rows.row_count + partners.row_count; }

  PackedInput::GroupView rows;
  PackedInput::GroupView partners;
  std::vector<uint32_t> run_lengths;   // In blocks.
  Buffer<InitialLanes> initial_lanes;  // Shaped [run][pair].
};

// Two consecutive panels, from the input's first column.
struct PanelPair {
  const int8_t* lines;
  size_t panel_stride;
  uintptr_t next_address;  // Of the next pair's `lines`, for prefetching.
};

// The runs of an input. Keeps its memory from one Assign to the next.
class StrassenInput {
 public:
  // Returns whether the algorithm is faster for this shape, with the current instruction set.
  static bool IsShapeSupported(size_t row_count, size_t column_count);

  // `packed` holds `rows` in an even count of groups, has a supported shape, and must not change
  // until Clear. Stays empty if the values are too large.
  void Assign(std::span<const int8_t* const> rows, const PackedInput& packed);
  void Clear() { group_count_ = 0; }
  bool IsEmpty() const { return group_count_ == 0; }

  // Overwrites `output`, shaped [input row][2 * kPanelRows] with `output_stride` between rows.
  void MultiplyPanels(const PanelPair& panels, int32_t* output, size_t output_stride) const;

 private:
  size_t group_count_ = 0;
  std::vector<StrassenGroup> groups_;  // At least group_count_.
};

#if defined(__x86_64__)
// StrassenInput::MultiplyPanels for one group, in micro_kernel_avx2.cc.
void MultiplyStrassenGroup(const StrassenGroup& group, const PanelPair& panels, int32_t* output,
                           size_t output_stride);
#endif

}  // namespace codedlm::kernels::internal
