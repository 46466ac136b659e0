#include "coding/weight_share_computation.h"

namespace codedlm::coding {

WeightShareComputation::WeightShareComputation(const kernels::PackedMatrixView& shard,
                                               const InputLayout& input_layout,
                                               const TileLayout& layout, TileSelection tiles)
    : shard_(&shard),
      input_layout_(input_layout),
      layout_(layout),
      tiles_(tiles),
      input_(input_layout.row_count * shard.GetColumnCount()) {
  if (!shard.DoResultsFitInt32()) share_.emplace<Buffer<int64_t>>();
  std::visit([&](auto& share) { share.resize(input_layout.row_count * shard.GetRowCount()); },
             share_);
}

bool WeightShareComputation::AddInput(ByteView bytes, uint32_t first_part, uint32_t part_count) {
  if (first_part != part_count_ ||
      !DecodeInputParts(input_layout_, bytes, first_part, part_count, input_)) {
    return false;
  }
  part_count_ += part_count;
  return true;
}

uint32_t WeightShareComputation::CountMultipliedBlocks() const {
  uint32_t count = input_layout_.block_count;
  ForEachSlot(tiles_.GetTiles(),
              [&](uint32_t tile) { count = std::min(count, progress_[tile].block_count); });
  return count;
}

uint64_t WeightShareComputation::CountRemainingProducts() const {
  uint64_t count = 0;
  ForEachSlot(tiles_.shares & ~computed_tiles_, [&](uint32_t tile) {
    const auto [block_count, row_count] = progress_[tile];
    count += (layout_.GetRange(tile).row_count - row_count) *
             input_layout_.GetColumns(block_count, input_layout_.block_count).column_count;
  });
  return count * input_layout_.row_count;
}

void WeightShareComputation::AppendPiece(const TileLayout& layout, uint32_t group,
                                         uint32_t first_row, TileSelection tiles,
                                         Bytes& payload) const {
  std::visit(
      [&](const auto& share) {
        coding::AppendPiece(layout, group,
                            std::span(share).subspan(first_row * shard_->GetRowCount()), tiles,
                            payload);
      },
      share_);
}

}  // namespace codedlm::coding
