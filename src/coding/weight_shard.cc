#include "coding/weight_shard.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

#include "coding/packed_integers.h"
#include "coding/weight_shard_format.h"
#include "kernels/matrix_multiply.h"
#include "model/default_precision.h"

namespace codedlm {
namespace {

using internal::GetMatrixRotation;
using internal::kShardFormatVersion;
using internal::kShardSignature;
using internal::ShardHeader;

// Returns the standard deviation of the values of a role's shard. With one scale per row, the range
// of 4-bit and 8-bit weights ends at about 3 standard deviations.
double EstimateShardDeviation(const Code& code, const ModelConfig& config, uint32_t matrix_index,
                              uint32_t role) {
  double variance_ratio = 0;
  for (const int coefficient : code.GetGeneratorRow(role)) {
    variance_ratio += coefficient * coefficient;
  }
  return std::sqrt(variance_ratio) * (config.weight_bits == 5
                                          ? GetWeightDeviation(config.GetWeightBits(matrix_index))
                                          : config.GetMaxWeightMagnitude() / 3.0);
}

// Returns the value bits that PackMatrix chooses for normally distributed values.
int EstimateValueBits(double deviation, int min_value_bits) {
  for (const int bits : {min_value_bits, 8, 12}) {
    const double overflow_fraction =
        std::erfc(std::ldexp(1, bits - 1) / deviation / std::numbers::sqrt2);
    if (overflow_fraction * GetValuesPerOverflow(min_value_bits) <= 1) return bits;
  }
  return 16;
}

// Multiplies the concatenation of `inputs`, and packs the products of each one separately.
template <typename T>
std::vector<Bytes> MultiplyAndPack(const PackedMatrixView& matrix, RowRange rows,
                                   std::span<const std::span<const int8_t>> inputs,
                                   ThreadPool* pool) {
  Bytes concatenation;
  if (inputs.size() > 1) {
    size_t size = 0;
    for (const auto input : inputs) size += input.size();
    concatenation.reserve(size);
    for (const auto input : inputs) AppendBytes(concatenation, ViewBytes(input));
  }
  const auto all_rows = inputs.size() == 1 ? inputs[0] : ViewElements<int8_t>(concatenation);
  const size_t column_count = matrix.GetColumnCount();
  Buffer<T> products(all_rows.size() / column_count * rows.row_count);
  MultiplyMatrixRows(matrix, rows, all_rows, std::span(products), rows.row_count, pool);
  std::vector<Bytes> shares;
  std::span<const T> remaining_products = products;
  for (const auto input : inputs) {
    CODEDLM_CHECK(input.size() % column_count == 0);
    const size_t count = input.size() / column_count * rows.row_count;
    shares.push_back(PackIntegers(remaining_products.first(count)));
    remaining_products = remaining_products.subspan(count);
  }
  return shares;
}

}  // namespace

RoundShape GetWeightRoundShape(const Code& code, const ModelConfig& config, uint32_t matrix_index,
                               uint32_t row_count, ShardPart part) {
  const size_t length = code.GetSegmentLength(config.GetMatrixShape(matrix_index).row_count);
  return {row_count, static_cast<uint32_t>(GetPartRange(length, part).row_count),
          GetMatrixRotation(code, matrix_index)};
}

uint64_t EstimateRoleShardBytes(const Code& code, const ModelConfig& config, uint32_t matrix_index,
                                uint32_t role) {
  const MatrixShape shape = config.GetMatrixShape(matrix_index);
  const size_t row_count = code.GetSegmentLength(shape.row_count);
  const bool is_five_bit = config.weight_bits == 5;
  const int value_bits =
      code.IsParityRole(role) || is_five_bit
          ? EstimateValueBits(EstimateShardDeviation(code, config, matrix_index, role),
                              config.GetMinValueBits())
          : static_cast<int>(config.weight_bits);
  // Imported 5-bit weights have longer tails than a normal distribution.
  const size_t overflow_count = is_five_bit ? row_count * shape.column_count / 1024 : 0;
  return sizeof(ShardHeader) +
         ComputePackedMatrixSize(row_count, shape.column_count, value_bits, overflow_count);
}

uint64_t EstimateWeightShardBytes(const Code& code, const ModelConfig& config, uint32_t slot) {
  uint64_t size = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    size += EstimateRoleShardBytes(code, config, index,
                                   code.GetRole(slot, GetMatrixRotation(code, index)));
  }
  return size;
}

uint64_t ComputeWeightShardSizeBound(const Code& code, const ModelConfig& config,
                                     uint32_t matrix_index) {
  const MatrixShape shape = config.GetMatrixShape(matrix_index);
  const size_t row_count = code.GetSegmentLength(shape.row_count);
  // With fewer than 16 value bits, the overflow list is smaller than the bits that it saves.
  const bool fits_16_bits = code.GetLargestRowNorm() * config.GetMaxWeightMagnitude() <= INT16_MAX;
  return sizeof(ShardHeader) +
         ComputePackedMatrixSize(row_count, shape.column_count, 16,
                                 fits_16_bits ? 0 : row_count * shape.column_count);
}

Result<WeightShardView> WeightShardView::Parse(ByteView bytes) {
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
  CODEDLM_ASSIGN_OR_RETURN(const PackedMatrixView matrix,
                           PackedMatrixView::Parse(bytes.subspan(sizeof(header))));
  return WeightShardView(header.identity, matrix);
}

Bytes ComputeWeightShare(const WeightShardView& shard, std::span<const int8_t> input,
                         ThreadPool* pool, ShardPart part) {
  return std::move(ComputeWeightShares(shard, part, {&input, 1}, pool)[0]);
}

std::vector<Bytes> ComputeWeightShares(const WeightShardView& shard, ShardPart part,
                                       std::span<const std::span<const int8_t>> inputs,
                                       ThreadPool* pool) {
  const PackedMatrixView& matrix = shard.GetMatrix();
  CODEDLM_CHECK(part == ShardPart::kWhole || CanSplitShard(matrix.GetRowCount()));
  const RowRange rows = GetPartRange(matrix.GetRowCount(), part);
  return matrix.DoResultsFitInt32() ? MultiplyAndPack<int32_t>(matrix, rows, inputs, pool)
                                    : MultiplyAndPack<int64_t>(matrix, rows, inputs, pool);
}

}  // namespace codedlm
