#include "coding/weight_row_order.h"

#include <algorithm>
#include <cstring>

namespace codedlm::coding {
namespace {

constexpr size_t kRunLength = kernels::kPanelRows;

}  // namespace

WeightRowOrder::WeightRowOrder(const Code& code, const model::ModelConfig& config,
                               uint32_t matrix_index)
    : segment_count_(code.GetDataShardCount()),
      row_count_(config.GetMatrixShape(matrix_index).row_count),
      segment_length_(code.GetSegmentLength(row_count_)),
      is_interleaved_(config.GetMatrixKind(matrix_index) == model::MatrixKind::kGateUp &&
                      config.GetInputBlockCount(matrix_index + 1) > 1) {}

void WeightRowOrder::VisitRuns(size_t segment, kernels::RowRange rows,
                               const RunVisitor& visit) const {
  if (!is_interleaved_) {
    const size_t first_row = segment * segment_length_ + rows.first_row;
    if (first_row < row_count_)
      visit(rows.first_row, {first_row, std::min(rows.row_count, row_count_ - first_row)});
    return;
  }
  const size_t channel_count = row_count_ / 2;
  for (size_t row = rows.first_row, end = row + rows.row_count; row < end;) {
    const size_t turn_row = row / kRunLength * kRunLength;
    const size_t turn_length = std::min(kRunLength, segment_length_ - turn_row);
    const size_t index = turn_row * segment_count_ + segment * turn_length + (row - turn_row);
    if (index >= row_count_) return;
    const size_t first_channel = index / (2 * kRunLength) * kRunLength;
    const size_t pair_length = std::min(kRunLength, channel_count - first_channel);
    const size_t pair_index = index - 2 * first_channel;
    const size_t offset = pair_index % pair_length;
    const size_t count = std::min({end - row, turn_row + turn_length - row, pair_length - offset});
    visit(row, {pair_index / pair_length * channel_count + first_channel + offset, count});
    row += count;
  }
}

size_t WeightRowOrder::CountChannels(size_t row_count) const {
  const size_t entry_count = row_count * segment_count_;
  return entry_count >= row_count_ ? row_count_ / 2 : entry_count / (2 * kRunLength) * kRunLength;
}

void WeightRowOrder::GatherChannels(std::span<const int32_t> result, size_t first_channel,
                                    std::span<int32_t> gate, std::span<int32_t> up) const {
  // Whole runs of whole turns, which are all but the last few, need no division.
  const size_t run = 2 * first_channel / kRunLength;
  size_t turn_row = run / segment_count_ * kRunLength;
  size_t segment = run % segment_count_;
  const auto copy_run = [&](int32_t* values) {
    std::memcpy(values, &result[segment * segment_length_ + turn_row],
                kRunLength * sizeof(int32_t));
    if (++segment < segment_count_) return;
    segment = 0;
    turn_row += kRunLength;
  };
  size_t offset = 0;
  for (; offset + kRunLength <= gate.size() &&
         turn_row + (segment + 1 < segment_count_ ? 1 : 2) * kRunLength <= segment_length_;
       offset += kRunLength) {
    copy_run(&gate[offset]);
    copy_run(&up[offset]);
  }
  for (; offset < gate.size(); offset += kRunLength) {
    const size_t channel = first_channel + offset;
    const size_t count = std::min(kRunLength, gate.size() - offset);
    GatherEntries(result, 2 * channel, gate.subspan(offset, count));
    GatherEntries(result, 2 * channel + std::min(kRunLength, row_count_ / 2 - channel),
                  up.subspan(offset, count));
  }
}

void WeightRowOrder::GatherEntries(std::span<const int32_t> result, size_t index,
                                   std::span<int32_t> values) const {
  for (int32_t& value : values) {
    const size_t turn_row = index / (kRunLength * segment_count_) * kRunLength;
    const size_t turn_length = std::min(kRunLength, segment_length_ - turn_row);
    const size_t turn_index = index++ - turn_row * segment_count_;
    value =
        result[turn_index / turn_length * segment_length_ + turn_row + turn_index % turn_length];
  }
}

}  // namespace codedlm::coding
