#include "coordinator/rounds/weight_round.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "coding/weight_shard.h"

namespace codedlm::coordinator {
namespace {

// The decoder and the kernels work on whole multiples of this many rows.
constexpr uint32_t kTileStep = 64;
// A typical device's memory rate and multiplication rate, per nanosecond.
constexpr double kDeviceBytesPerNanosecond = 6;
constexpr double kDeviceProductsPerNanosecond = 100;
// A parity share is also 3 bits per value longer on the link.
constexpr double kMinEstimatedParityCost = 1.25;

}  // namespace

// A product's deviation is that of a weight, times that of an input, times the root of the column
// count. Weights span about 7 deviations, and inputs 4 on each side. A coded Gaussian value takes
// 2.2 bits more than its deviation.
double EstimateProductBits(const model::ModelConfig& config, uint32_t matrix_index) {
  const double weight_deviation = (1 << config.GetWeightBits(matrix_index)) / 7.3;
  const double input_deviation = config.GetInputLimit(matrix_index) / 4.0;
  const double column_count = config.GetMatrixShape(matrix_index).column_count;
  return std::log2(weight_deviation * input_deviation * std::sqrt(column_count)) + 2.2;
}

RoundSpec WeightRoundFactory::MakeSpec(const proto::RoundRequest& request, uint32_t matrix_index,
                                       std::span<const uint32_t> row_counts,
                                       std::shared_ptr<const MergePlan> merge) const {
  const model::ModelConfig& config = model_.GetConfig();
  const model::MatrixShape shape = config.GetMatrixShape(matrix_index);
  const uint32_t row_count = std::reduce(row_counts.begin(), row_counts.end());
  RoundSpec spec{.request = request,
                 .layout = {coding::GetWeightRoundShape(code_, config, matrix_index, row_count),
                            ChooseTileLength(matrix_index)},
                 .group_row_counts = {0},
                 .input_layout = coding::MakeInputLayout(config, matrix_index, row_count, true),
                 .matrix_kind = config.GetMatrixKind(matrix_index),
                 .merge = std::move(merge)};
  proto::WeightRound& work = *spec.request.mutable_weights();
  work.set_matrix_index(matrix_index);
  work.set_row_count(row_count);
  work.set_tile_length(spec.layout.tile_length);
  work.set_has_input_blocks(spec.input_layout.block_count > 1);
  work.set_is_streamed(GetRowOrder(matrix_index).IsInterleaved());

  // The last group's task ends the round, so each thread gets one, down to a quarter of the size.
  const uint64_t value_count = uint64_t{row_count} * shape.row_count;
  uint64_t group_count = std::max<uint64_t>(
      {1, value_count / tuning_.min_group_value_count,
       std::min<uint64_t>(thread_count_, 4 * value_count / tuning_.min_group_value_count)});
  // Each tile of a streamed group is a task, and those run one after the other.
  if (work.is_streamed()) {
    group_count = std::clamp<uint64_t>(
        thread_count_, DivideRoundingUp(group_count, spec.layout.GetTileCount()), group_count);
  }
  uint32_t first_row = 0;
  for (const uint32_t count : row_counts) {
    if (first_row * group_count >= spec.group_row_counts.size() * row_count) {
      spec.group_row_counts.push_back(0);
      work.add_group_first_rows(first_row);
    }
    spec.group_row_counts.back() += count;
    first_row += count;
  }

  spec.reply_bytes =
      std::lround(EstimateProductBits(config, matrix_index) / 8 * row_count * shape.row_count);
  const double device_row_count =
      spec.merge ? 1.0 * spec.merge->row_count / spec.merge->lane_count : row_count;
  const auto estimate_nanoseconds = [&](uint32_t bits) {
    // Values of more than 8 bits take two multiplications.
    return std::max(bits / 8.0 / kDeviceBytesPerNanosecond,
                    device_row_count * DivideRoundingUp(bits, 8) / kDeviceProductsPerNanosecond);
  };
  const uint32_t plain_bits = config.GetWeightBits(matrix_index);
  const double plain_time = estimate_nanoseconds(plain_bits);
  spec.share_time =
      Duration(std::lround(plain_time * spec.layout.shape.segment_length * shape.column_count));
  spec.parity_cost = std::max(kMinEstimatedParityCost,
                              estimate_nanoseconds(plain_bits <= 5 ? 8 : 12) / plain_time);
  spec.make_check = [this, matrix_index](ByteView input) {
    return keys_.MakeCheck(matrix_index, ViewElements<int8_t>(input));
  };
  spec.describe_round = [matrix_index] { return coding::WeightRoundDescription{matrix_index}; };
  return spec;
}

uint32_t WeightRoundFactory::ChooseTileLength(uint32_t matrix_index) const {
  const model::MatrixShape shape = model_.GetConfig().GetMatrixShape(matrix_index);
  const uint32_t segment_length = code_.GetSegmentLength(shape.row_count);
  const uint64_t min_length =
      std::max<uint64_t>(DivideRoundingUp(segment_length, coding::kMaxTileCount),
                         tuning_.min_tile_weight_count / shape.column_count);
  const uint32_t step = segment_length >= 4 * kTileStep ? kTileStep : kernels::kPanelRows;
  return std::min<uint64_t>(segment_length, RoundUp(min_length, step));
}

}  // namespace codedlm::coordinator
