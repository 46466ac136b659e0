#pragma once

#include <cstddef>

#include "kernels/matrix_multiply.h"
#include "kernels/overflow_index.h"
#include "kernels/packed_input.h"

namespace codedlm::kernels::internal {

// Multiplies the overflow entries in some columns of a matrix by an input that has only those
// columns. Internal to this module. Thread-safe.
class OverflowMultiplier {
 public:
  static constexpr size_t kMaxRowCount = 4 * kPanelRows;

  // `matrix` and `input` must outlive the multiplier.
  OverflowMultiplier(const PackedMatrixView& matrix, ColumnRange columns, const PackedInput& input)
      : index_(matrix.GetOverflowIndex()),
        columns_(columns),
        has_all_columns_(columns.column_count == matrix.GetColumnCount()),
        input_(input) {}

  // Both take the whole panels of `rows`, which are at most kMaxRowCount.
  void PrefetchEntries(RowRange rows) const;
  // `output` is int32 or int64, shaped [input row][kMaxRowCount]. int32 sums wrap.
  template <typename Output>
  void AddProducts(RowRange rows, Output* output) const;

 private:
  // Calls function(entry) for the entries in the panels of `rows` that may lie in columns_.
  void ForEachEntry(RowRange rows, const auto& function) const;

  const OverflowIndex* index_;  // Null if the matrix has no entries.
  ColumnRange columns_;
  bool has_all_columns_;
  const PackedInput& input_;
};

}  // namespace codedlm::kernels::internal
