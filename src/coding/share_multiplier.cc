#include "coding/share_multiplier.h"

#include <algorithm>

namespace codedlm::coding {
namespace {

// In multiplications, on one thread.
constexpr uint64_t kStepCost = 12'000'000;
// The kernels multiply two panels together.
constexpr size_t kRowStep = 2 * kernels::kPanelRows;

}  // namespace

ShareMultiplier::Step ShareMultiplier::RunStep(WeightShareComputation& first, uint32_t end_block,
                                               std::span<WeightShareComputation* const> others) {
  TileMask tiles = 0;
  ForEachSlot(first.tiles_.GetTiles(), [&](uint32_t tile) {
    if (first.progress_[tile].block_count < end_block) tiles |= MakeSlotMask(tile);
  });
  if ((tiles & first.tiles_.shares) != 0) tiles &= first.tiles_.shares;
  uint32_t tile = std::countr_zero(tiles);
  const uint32_t first_block = first.progress_[tile].block_count;
  if (first.progress_[tile].row_count > 0) end_block = first.input_layout_.block_count;
  ListMembers(first, tile, end_block, others, members_);

  Step step;
  for (const WeightShareComputation* member : members_)
    step.input_row_count += member->input_layout_.row_count;
  const size_t column_count = first.input_layout_.GetColumns(first_block, end_block).column_count;
  const uint64_t row_cost =
      column_count * std::max(step.input_row_count, kernels::kMemoryBoundInputCount);
  size_t free_count = RoundUp(DivideRoundingUp(kStepCost, row_cost), kRowStep) * GetThreadCount();
  // A step is a part of one tile, or whole tiles that have the same members and blocks.
  ranges_.clear();
  do {
    const size_t row_count = TakeRows(tile, end_block, free_count);
    step.weight_count += row_count * column_count;
    free_count -= std::min(free_count, row_count);
    tiles &= tiles - 1;
    if (tiles == 0 || free_count < first.layout_.tile_length) break;
    tile = std::countr_zero(tiles);
    ListMembers(first, tile, end_block, others, next_members_);
  } while (next_members_ == members_ &&
           first.progress_[tile] == WeightShareComputation::TileProgress{first_block});

  if (first.shard_->DoResultsFitInt32()) {
    MultiplyRanges<int32_t>(first_block, end_block);
  } else {
    MultiplyRanges<int64_t>(first_block, end_block);
  }
  return step;
}

void ShareMultiplier::ListMembers(WeightShareComputation& first, uint32_t tile, uint32_t end_block,
                                  std::span<WeightShareComputation* const> others,
                                  std::vector<WeightShareComputation*>& members) {
  members.assign(1, &first);
  for (WeightShareComputation* other : others) {
    if (other->shard_ == first.shard_ && other->layout_.tile_length == first.layout_.tile_length &&
        other->input_layout_.block_count == first.input_layout_.block_count &&
        HasSlot(other->tiles_.GetTiles(), tile) && other->CountInputBlocks() >= end_block &&
        other->progress_[tile] == first.progress_[tile]) {
      members.push_back(other);
    }
  }
}

size_t ShareMultiplier::TakeRows(uint32_t tile, uint32_t end_block, size_t max_row_count) {
  const WeightShareComputation& first = *members_.front();
  const kernels::RowRange tile_rows = first.layout_.GetRange(tile);
  const bool is_final = end_block == first.input_layout_.block_count;
  WeightShareComputation::TileProgress progress = first.progress_[tile];
  const size_t remaining_count = tile_rows.row_count - progress.row_count;
  // A tile's progress can describe some of its rows only if those are complete.
  const size_t row_count =
      is_final && 2 * remaining_count > 3 * max_row_count ? max_row_count : remaining_count;
  // Each thread gets about two ranges.
  const size_t step = GetThreadCount() == 1
                          ? row_count
                          : RoundUp(DivideRoundingUp(row_count, 2 * GetThreadCount()), kRowStep);
  for (size_t offset = 0; offset < row_count; offset += step) {
    ranges_.push_back(
        {tile_rows.first_row + progress.row_count + offset, std::min(step, row_count - offset)});
  }

  progress.row_count += row_count;
  if (row_count == remaining_count) progress = {.block_count = end_block};
  for (WeightShareComputation* member : members_) {
    member->progress_[tile] = progress;
    if (is_final && row_count == remaining_count) member->computed_tiles_ |= MakeSlotMask(tile);
  }
  return row_count;
}

const kernels::MatrixInput& ShareMultiplier::PackInput(uint32_t first_block, uint32_t end_block) {
  key_ = {first_block, end_block};
  for (WeightShareComputation* member : members_) {
    if (member->serial_number_ == 0) member->serial_number_ = ++last_serial_number_;
    key_.push_back(member->serial_number_);
  }
  const auto batch = std::find_if(batches_.begin(), batches_.end() - 1,
                                  [&](const PackedBatch& other) { return other.key == key_; });
  std::rotate(batches_.begin(), batch, batch + 1);
  PackedBatch& packed = batches_.front();
  if (packed.key == key_) return packed.input;

  const kernels::ColumnRange columns =
      members_.front()->input_layout_.GetColumns(first_block, end_block);
  std::vector<const int8_t*> rows;
  for (const WeightShareComputation* member : members_) {
    const InputLayout& layout = member->input_layout_;
    for (size_t row = 0; row < layout.row_count; ++row)
      rows.push_back(&member->input_[row * layout.column_count + columns.first_column]);
  }
  packed.key = key_;
  packed.input.AssignRows(rows, columns.column_count, members_.front()->shard_);
  return packed.input;
}

template <typename T>
void ShareMultiplier::MultiplyRanges(uint32_t first_block, uint32_t end_block) {
  // Any member can start the next step, and that step must find the packed input.
  std::ranges::sort(members_, {}, [](const WeightShareComputation* member) {
    return member->serial_number_ - 1;  // The new ones come last, as their numbers will.
  });
  const kernels::MatrixInput& input = PackInput(first_block, end_block);
  const WeightShareComputation& first = *members_.front();
  const kernels::ColumnRange columns = first.input_layout_.GetColumns(first_block, end_block);
  const auto multiply_range = [&](size_t index, size_t /*thread_index*/) {
    thread_local std::vector<T*> outputs;
    outputs.clear();
    for (WeightShareComputation* member : members_) {
      T* const share = std::get<Buffer<T>>(member->share_).data() + ranges_[index].first_row;
      for (size_t row = 0; row < member->input_layout_.row_count; ++row)
        outputs.push_back(share + row * first.shard_->GetRowCount());
    }
    // The tiles of a step need not be adjacent.
    std::optional<size_t> next_row;
    if (GetThreadCount() == 1 && index + 1 < ranges_.size())
      next_row = ranges_[index + 1].first_row;
    kernels::MultiplyMatrixBlock(*first.shard_, ranges_[index], columns, input, outputs,
                                 first_block > 0, next_row);
  };
  if (GetThreadCount() > 1) return pool_->ParallelFor(ranges_.size(), multiply_range);
  for (size_t index = 0; index < ranges_.size(); ++index) multiply_range(index, 0);
}

}  // namespace codedlm::coding
