#include "coding/weight_share_computation.h"

#include "kernels/matrix_multiply.h"

namespace codedlm::coding {

WeightShareComputation::WeightShareComputation(const kernels::PackedMatrixView& shard,
                                               TileLayout layout, uint32_t row_count)
    : shard_(&shard),
      layout_(layout),
      row_count_(row_count),
      input_(row_count * shard.GetColumnCount()) {
  if (!shard.DoResultsFitInt32()) share_.emplace<Buffer<int64_t>>();
  std::visit([&](auto& share) { share.resize(size_t{row_count} * layout.segment_length); }, share_);
}

bool WeightShareComputation::AddInputRows(ByteView bytes, uint32_t row_count) {
  const size_t column_count = shard_->GetColumnCount();
  if (row_count > row_count_ - input_row_count_ ||
      !DecodeInputRows(
          bytes, column_count,
          std::span(input_).subspan(input_row_count_ * column_count, row_count * column_count))) {
    return false;
  }
  input_row_count_ += row_count;
  if (HasAllInput()) packed_input_.Assign(input_, column_count);
  return true;
}

void WeightShareComputation::ComputeTiles(TileMask tiles, ThreadPool* pool) {
  // Each thread gets about two ranges, of whole pairs of panels, which the kernels multiply
  // together.
  const bool is_parallel = pool != nullptr && pool->GetThreadCount() > 1;
  const size_t step = is_parallel
                          ? RoundUp(layout_.CountValues(tiles) / pool->GetThreadCount() / 2 + 1,
                                    2 * kernels::kPanelRows)
                          : layout_.tile_length;
  std::vector<kernels::RowRange> ranges;
  ForEachSlot(tiles, [&](uint32_t tile) {
    const kernels::RowRange rows = layout_.GetRange(tile);
    for (size_t offset = 0; offset < rows.row_count; offset += step) {
      ranges.push_back({rows.first_row + offset, std::min(step, rows.row_count - offset)});
    }
  });
  const auto multiply_range = [&](size_t index, size_t /*thread_index*/) {
    std::visit(
        [&](auto& share) {
          kernels::MultiplyMatrixRows(*shard_, ranges[index], packed_input_,
                                      std::span(share).subspan(ranges[index].first_row),
                                      layout_.segment_length);
        },
        share_);
  };
  if (is_parallel) return pool->ParallelFor(ranges.size(), multiply_range);
  for (size_t index = 0; index < ranges.size(); ++index) multiply_range(index, 0);
}

void WeightShareComputation::AppendPiece(uint32_t row, TileSelection tiles, Bytes& output) const {
  const size_t length = layout_.segment_length;
  std::visit(
      [&](const auto& share) {
        codedlm::coding::AppendPiece(layout_, std::span(share).subspan(row * length, length), tiles,
                                     output);
      },
      share_);
}

}  // namespace codedlm::coding
