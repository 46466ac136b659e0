#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "kernels/packed_input.h"
#include "kernels/packed_matrix.h"

namespace codedlm::kernels::internal {

// Multiplies overflow entries by the rows of a PackedInput. Internal to this module. AddProducts is
// thread-safe.
class OverflowMultiplier {
 public:
  static constexpr size_t kMaxRowCount = MicroKernelSet::kPanelCountLimit * kPanelRows;

  // `input` must outlive the multiplier.
  explicit OverflowMultiplier(const PackedInput& input) : input_(input) {}
  // Call whenever the input has changed.
  void Reset() { transposition_flag_.emplace(); }

  // `entries` lie in the kMaxRowCount matrix rows from `first_row`. Their products are added to
  // `output`, shaped [input row][matrix row - first_row]; int32 sums wrap.
  void AddProducts(std::span<const OverflowEntry> entries, size_t first_row, int32_t* output,
                   size_t output_stride) const;
  void AddProducts(std::span<const OverflowEntry> entries, size_t first_row, int64_t* output,
                   size_t output_stride) const;

 private:
  void TransposeInput() const;

  const PackedInput& input_;
  // Many matrices have no entries, so the input is transposed at its first use.
  mutable std::optional<std::once_flag> transposition_flag_;
  mutable Buffer<int8_t> columns_;  // Shaped [input row / 16][padded column][input row % 16].
};

}  // namespace codedlm::kernels::internal
