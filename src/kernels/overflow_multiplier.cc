#include "kernels/overflow_multiplier.h"

#include <type_traits>

namespace codedlm::kernels::internal {

void OverflowMultiplier::ForEachEntry(RowRange rows, const auto& function) const {
  if (index_ == nullptr) return;
  const size_t first_panel = rows.first_row / kPanelRows;
  const size_t end_panel = DivideRoundingUp(rows.first_row + rows.row_count, kPanelRows);
  if (has_all_columns_) {
    for (const OverflowEntry& entry : index_->GetPanelEntries(first_panel, end_panel)) {
      function(entry);
    }
    return;
  }
  const OverflowEntry* const entries = index_->GetEntries().data();
  const size_t end_column = columns_.first_column + columns_.column_count;
  for (size_t block = columns_.first_column / OverflowIndex::kBlockColumns;
       block * OverflowIndex::kBlockColumns < end_column; ++block) {
    for (const uint32_t index : index_->FindBlockEntries(first_panel, end_panel, block)) {
      function(entries[index]);
    }
  }
}

void OverflowMultiplier::PrefetchEntries(RowRange rows) const {
  ForEachEntry(rows, [](const OverflowEntry& entry) { PrefetchLine(&entry); });
}

template <typename Output>
void OverflowMultiplier::AddProducts(RowRange rows, Output* output) const {
  using Unsigned = std::make_unsigned_t<Output>;
  if (index_ == nullptr) return;
  for (size_t row = 0; row < input_.GetRowCount();) {
    const PackedInput::GroupView group = input_.GetGroup(row);
    auto* const group_sums = reinterpret_cast<Unsigned*>(output + row * kMaxRowCount);
    ForEachEntry(rows, [=, columns = columns_](OverflowEntry entry) {
      const size_t column = entry.column - columns.first_column;
      if (column >= columns.column_count) return;
      const int8_t* const values = group.GetStep(column / kStepColumns) + column % kStepColumns;
      Unsigned* const sums = group_sums + (entry.row - rows.first_row);
      _Pragma("GCC unroll 4") for (size_t i = 0; i < group.row_count; ++i) {
        sums[i * kMaxRowCount] +=
            static_cast<Unsigned>(entry.excess) * static_cast<Unsigned>(values[i * kStepColumns]);
      }
    });
    row += group.row_count;
  }
}

template void OverflowMultiplier::AddProducts(RowRange, int32_t*) const;
template void OverflowMultiplier::AddProducts(RowRange, int64_t*) const;

}  // namespace codedlm::kernels::internal
