#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "kernels/packed_matrix.h"

namespace codedlm::kernels::internal {

// Finds the overflow entries of a part of a matrix without a search. Internal to this module.
// Thread-safe.
class OverflowIndex {
 public:
  // The width of the column blocks that FindBlockEntries knows.
  static constexpr size_t kBlockColumns = 1024;

  // `entries` must be valid for the shape, and outlive the index.
  OverflowIndex(std::span<const OverflowEntry> entries, size_t panel_count, size_t column_count);

  // Returns the entries of the panels [first_panel, end_panel).
  std::span<const OverflowEntry> GetPanelEntries(size_t first_panel, size_t end_panel) const;
  // Returns the indexes in GetEntries() of those that lie in one column block. Few matrices are
  // multiplied in blocks, so the first call builds that list, of 4 bytes for each entry.
  std::span<const uint32_t> FindBlockEntries(size_t first_panel, size_t end_panel,
                                             size_t block) const;
  std::span<const OverflowEntry> GetEntries() const { return entries_; }

 private:
  void SortByBlock() const;

  std::span<const OverflowEntry> entries_;
  size_t panel_count_;
  size_t block_count_;
  std::vector<uint32_t> panel_offsets_;  // Of each panel in entries_, then the entry count.
  mutable std::once_flag sorting_flag_;
  mutable std::vector<uint32_t> indexes_by_block_;  // Sorted by block, then by panel.
  mutable std::vector<uint32_t> block_offsets_;     // Into those, shaped [block][panel].
};

}  // namespace codedlm::kernels::internal
