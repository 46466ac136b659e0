#include "coordinator/rounds/weight_round.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "coding/weight_shard.h"

namespace codedlm::coordinator {
namespace {

// The decoder and the kernels work on whole multiples of this many rows.
constexpr uint32_t kTileStep = 64;
// Rounds of this many rows keep a device busy for as long as a short stall.
constexpr uint32_t kMinReceiptRowCount = 16;
// A typical device's memory rate and multiplication rate, per nanosecond.
constexpr double kDeviceBytesPerNanosecond = 10;
constexpr double kDeviceProductsPerNanosecond = 200;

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

class WeightRoundFactory::Verifier final : public RoundVerifier {
 public:
  Verifier(const WeightRoundFactory& factory, const RoundSpec& spec, Consumer consume)
      : factory_(factory),
        matrix_index_(spec.request.weights().matrix_index()),
        tiles_(spec.tiles),
        rotation_(spec.rotation),
        consume_(std::move(consume)) {}

  GroupVerdict VerifyGroup(const GroupPieces& group, VerifierScratch& scratch) override {
    const size_t stride = size_t{factory_.code_.GetDataShardCount()} * tiles_.segment_length;
    const size_t column_count = group.input->size() / group.row_count;
    if (scratch.result.size() < group.row_count * stride) {
      scratch.result = Buffer<int32_t>(group.row_count * stride);
    }
    const std::span result = std::span(scratch.result).first(group.row_count * stride);
    GroupVerdict verdict;
    std::vector<const coding::SharePiece*> pieces;
    pieces.reserve(group.pieces.size());
    for (uint32_t row = 0; row < group.row_count; ++row) {
      pieces.clear();
      for (const coding::SharePiece& piece : group.pieces) {
        if (piece.row == group.first_row + row) pieces.push_back(&piece);
      }
      const ByteView input = ByteView(*group.input).subspan(row * column_count, column_count);
      coding::RowVerdict row_verdict = scratch.collector.CollectInputRow(
          tiles_, rotation_, pieces, group.excluded_slots,
          *factory_.keys_.MakeCheck(matrix_index_, ViewElements<int8_t>(input)),
          result.subspan(row * stride, stride));
      verdict.malformed_slots |= row_verdict.malformed_slots;
      if (!row_verdict.is_accepted) return {.malformed_slots = verdict.malformed_slots};
      verdict.wrong_digest_slots |= row_verdict.wrong_digest_slots;
      for (coding::WrongTile& tile : row_verdict.wrong_tiles)
        AddWrongShare(std::move(tile), input, verdict);
    }
    verdict.is_accepted = true;
    if (!group.is_accepted) consume_(group.group_index, {result, stride});
    return verdict;
  }

 private:
  void AddWrongShare(coding::WrongTile tile, ByteView input, GroupVerdict& verdict) const {
    if (std::ranges::count(verdict.wrong_shares, tile.slot, &GroupVerdict::WrongShare::slot) > 0) {
      return;
    }
    const uint32_t slot = tile.slot;
    coding::Evidence evidence = coding::MakeTileEvidence(
        factory_.code_, factory_.model_.GetDigest(), matrix_index_, input, std::move(tile));
    verdict.wrong_shares.push_back({slot, [evidence](coding::AccusedDevice device) {
                                      coding::Evidence result = evidence;
                                      result.accused_generation = device.generation;
                                      return result;
                                    }});
  }

  const WeightRoundFactory& factory_;
  uint32_t matrix_index_;
  coding::TileLayout tiles_;
  uint32_t rotation_;
  Consumer consume_;
};

RoundSpec WeightRoundFactory::MakeSpec(const proto::RoundRequest& request, uint32_t matrix_index,
                                       std::vector<uint32_t> group_row_counts,
                                       Consumer consume) const {
  const model::ModelConfig& config = model_.GetConfig();
  const model::MatrixShape shape = config.GetMatrixShape(matrix_index);
  const uint32_t row_count = std::reduce(group_row_counts.begin(), group_row_counts.end());
  RoundSpec spec{
      .request = request,
      .tiles = ChooseTiles(matrix_index),
      .group_row_counts = std::move(group_row_counts),
      .rotation = coding::GetWeightRoundShape(code_, config, matrix_index, row_count).rotation};
  spec.request.set_needs_receipt(row_count >= kMinReceiptRowCount || request.is_bulk());
  proto::WeightRound& work = *spec.request.mutable_weights();
  work.set_matrix_index(matrix_index);
  work.set_row_count(row_count);
  work.set_tile_length(spec.tiles.tile_length);

  spec.reply_bytes =
      std::lround(EstimateProductBits(config, matrix_index) / 8 * row_count * shape.row_count);
  const auto estimate_nanoseconds = [&](uint32_t bits) {
    // Values of more than 8 bits take two multiplications.
    return std::max(bits / 8.0 / kDeviceBytesPerNanosecond,
                    row_count * DivideRoundingUp(bits, 8) / kDeviceProductsPerNanosecond);
  };
  const uint32_t plain_bits = config.GetWeightBits(matrix_index);
  const double plain_time = estimate_nanoseconds(plain_bits);
  spec.share_time =
      Duration(std::lround(plain_time * spec.tiles.segment_length * shape.column_count));
  // A parity share is also 3 bits longer on the link.
  spec.parity_cost = std::max(1.25, estimate_nanoseconds(plain_bits <= 5 ? 8 : 12) / plain_time);
  spec.verifier = std::make_shared<Verifier>(*this, spec, std::move(consume));
  return spec;
}

coding::TileLayout WeightRoundFactory::ChooseTiles(uint32_t matrix_index) const {
  const model::MatrixShape shape = model_.GetConfig().GetMatrixShape(matrix_index);
  const uint32_t segment_length = code_.GetSegmentLength(shape.row_count);
  const uint64_t min_length =
      std::max<uint64_t>(DivideRoundingUp(segment_length, coding::kMaxTileCount),
                         min_tile_weight_count_ / shape.column_count);
  const uint32_t step = segment_length >= 4 * kTileStep ? kTileStep : kernels::kPanelRows;
  return {segment_length,
          static_cast<uint32_t>(std::min<uint64_t>(segment_length, RoundUp(min_length, step)))};
}

}  // namespace codedlm::coordinator
