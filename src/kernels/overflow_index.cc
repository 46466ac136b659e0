#include "kernels/overflow_index.h"

#include <numeric>

namespace codedlm::kernels::internal {
namespace {

// Returns the offset of each key's first entry if they were sorted by key, then the entry count.
std::vector<uint32_t> ComputeOffsets(std::span<const OverflowEntry> entries, size_t key_count,
                                     const auto& get_key) {
  std::vector<uint32_t> offsets(key_count + 1);
  for (const OverflowEntry& entry : entries) ++offsets[get_key(entry) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

}  // namespace

OverflowIndex::OverflowIndex(std::span<const OverflowEntry> entries, size_t panel_count,
                             size_t column_count)
    : entries_(entries),
      panel_count_(panel_count),
      block_count_(DivideRoundingUp(column_count, kBlockColumns)),
      panel_offsets_(ComputeOffsets(entries, panel_count, [](const OverflowEntry& entry) {
        return entry.row / kPanelRows;
      })) {}

std::span<const OverflowEntry> OverflowIndex::GetPanelEntries(size_t first_panel,
                                                              size_t end_panel) const {
  const uint32_t begin = panel_offsets_.at(first_panel);
  return entries_.subspan(begin, panel_offsets_.at(end_panel) - begin);
}

std::span<const uint32_t> OverflowIndex::FindBlockEntries(size_t first_panel, size_t end_panel,
                                                          size_t block) const {
  std::call_once(sorting_flag_, [this] { SortByBlock(); });
  const uint32_t begin = block_offsets_.at(block * panel_count_ + first_panel);
  const uint32_t end = block_offsets_.at(block * panel_count_ + end_panel);
  return std::span(indexes_by_block_).subspan(begin, end - begin);
}

void OverflowIndex::SortByBlock() const {
  const auto get_key = [this](const OverflowEntry& entry) {
    return entry.column / kBlockColumns * panel_count_ + entry.row / kPanelRows;
  };
  block_offsets_ = ComputeOffsets(entries_, block_count_ * panel_count_, get_key);
  std::vector<uint32_t> next_offsets = block_offsets_;
  indexes_by_block_.resize(entries_.size());
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    indexes_by_block_[next_offsets[get_key(entries_[index])]++] = index;
  }
}

}  // namespace codedlm::kernels::internal
