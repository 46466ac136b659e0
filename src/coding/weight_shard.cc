#include "coding/weight_shard.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

#include "coding/packed_integers.h"
#include "coding/weight_shard_format.h"
#include "kernels/matrix_multiply.h"
#include "model/default_precision.h"

namespace codedlm::coding {
namespace {

using internal::GetMatrixRotation;
using internal::kShardFormatVersion;
using internal::kShardSignature;
using internal::ShardHeader;

// Returns the standard deviation of the values of a role's shard. With one scale per row, the range
// of 4-bit and 8-bit weights ends at about 3 standard deviations.
double EstimateShardDeviation(const Code& code, const model::ModelConfig& config,
                              uint32_t matrix_index, uint32_t role) {
  double variance_ratio = 0;
  for (const int coefficient : code.GetGeneratorRow(role)) {
    variance_ratio += coefficient * coefficient;
  }
  return std::sqrt(variance_ratio) *
         (config.weight_bits == 5 ? model::GetWeightDeviation(config.GetWeightBits(matrix_index))
                                  : config.GetMaxWeightMagnitude() / 3.0);
}

// Returns the value bits that PackMatrix chooses for normally distributed values.
int EstimateValueBits(double deviation, int min_value_bits) {
  for (const int bits : {min_value_bits, 8, 12}) {
    const double overflow_fraction =
        std::erfc(std::ldexp(1, bits - 1) / deviation / std::numbers::sqrt2);
    if (overflow_fraction * kernels::GetValuesPerOverflow(min_value_bits) <= 1) return bits;
  }
  return 16;
}

}  // namespace

RoundShape GetWeightRoundShape(const Code& code, const model::ModelConfig& config,
                               uint32_t matrix_index, uint32_t row_count) {
  return {row_count, code.GetSegmentLength(config.GetMatrixShape(matrix_index).row_count),
          GetMatrixRotation(code, matrix_index)};
}

uint64_t EstimateRoleShardBytes(const Code& code, const model::ModelConfig& config,
                                uint32_t matrix_index, uint32_t role) {
  const model::MatrixShape shape = config.GetMatrixShape(matrix_index);
  const size_t row_count = code.GetSegmentLength(shape.row_count);
  const bool is_five_bit = config.weight_bits == 5;
  const int value_bits =
      code.IsParityRole(role) || is_five_bit
          ? EstimateValueBits(EstimateShardDeviation(code, config, matrix_index, role),
                              config.GetMinValueBits())
          : static_cast<int>(config.weight_bits);
  // Imported 5-bit weights have longer tails than a normal distribution.
  const size_t overflow_count = is_five_bit ? row_count * shape.column_count / 1024 : 0;
  return sizeof(ShardHeader) + kernels::ComputePackedMatrixSize(row_count, shape.column_count,
                                                                value_bits, overflow_count);
}

uint64_t EstimateWeightShardBytes(const Code& code, const model::ModelConfig& config,
                                  uint32_t slot) {
  uint64_t size = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    size += EstimateRoleShardBytes(code, config, index,
                                   code.GetRole(slot, GetMatrixRotation(code, index)));
  }
  return size;
}

uint64_t ComputeWeightShardSizeBound(const Code& code, const model::ModelConfig& config,
                                     uint32_t matrix_index) {
  const model::MatrixShape shape = config.GetMatrixShape(matrix_index);
  const size_t row_count = code.GetSegmentLength(shape.row_count);
  // With fewer than 16 value bits, the overflow list is smaller than the bits that it saves.
  const bool fits_16_bits = code.GetLargestRowNorm() * config.GetMaxWeightMagnitude() <= INT16_MAX;
  return sizeof(ShardHeader) +
         kernels::ComputePackedMatrixSize(row_count, shape.column_count, 16,
                                          fits_16_bits ? 0 : row_count * shape.column_count);
}

Result<ShardIdentity> ParseShardIdentity(ByteView bytes) {
  static_assert(sizeof(ShardHeader) == kShardHeaderBytes);
  ShardHeader header{.signature = {}};
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.signature != kShardSignature) {
    return MakeError(StatusCode::kCorruption, "{} bytes do not start with a weight shard header",
                     bytes.size());
  }
  if (header.format_version != kShardFormatVersion || header.code_version != kCodeVersion) {
    return MakeError(StatusCode::kCorruption,
                     "weight shard has format version {} and code version {}; expected {} and {}",
                     header.format_version, header.code_version, kShardFormatVersion, kCodeVersion);
  }
  return header.identity;
}

Result<WeightShardView> WeightShardView::Parse(ByteView bytes) {
  CODEDLM_ASSIGN_OR_RETURN(const ShardIdentity identity, ParseShardIdentity(bytes));
  CODEDLM_ASSIGN_OR_RETURN(kernels::PackedMatrixView matrix,
                           kernels::PackedMatrixView::Parse(bytes.subspan(kShardHeaderBytes)));
  matrix.MeasureValues();
  return WeightShardView(identity, matrix);
}

Bytes ComputeWeightShare(const WeightShardView& shard, std::span<const int8_t> input,
                         std::optional<kernels::RowRange> rows) {
  const kernels::PackedMatrixView& matrix = shard.GetMatrix();
  const kernels::RowRange range = rows.value_or(kernels::RowRange{0, matrix.GetRowCount()});
  Buffer<int64_t> products(input.size() / matrix.GetColumnCount() * range.row_count);
  kernels::MultiplyMatrixRows(matrix, range, input, std::span(products), range.row_count);
  return PackIntegers(products);
}

}  // namespace codedlm::coding
