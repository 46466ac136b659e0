#include "coding/weight_shard_encoder.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/random.h"
#include "coding/weight_row_order.h"
#include "coding/weight_shard.h"
#include "coding/weight_shard_format.h"
#include "kernels/instruction_set.h"
#include "kernels/matrix_multiply.h"

namespace codedlm::coding {
namespace {

// A change of one value changes every probe's product. Any other change escapes each probe with a
// probability of at most about 2^-7.
constexpr size_t kProbeCount = 4;

std::vector<int8_t> MakeProbes(size_t column_count) {
  std::vector<int8_t> values(kProbeCount * column_count);
  SplitMix64 random(column_count);
  for (int8_t& value : values) value = static_cast<int8_t>(random.DrawBits() | 1);
  return values;
}

// Produces the rows of a combination of the segments of a matrix, in values of a type T that must
// hold them, and the same combination of the segments' products with the probes.
template <typename T>
class SegmentCombiner {
 public:
  SegmentCombiner(const kernels::MatrixReader& matrix, std::span<const int8_t> coefficients,
                  const WeightRowOrder& order)
      : matrix_(matrix),
        coefficients_(coefficients),
        order_(order),
        segment_length_(order.GetSegmentLength()),
        values_(kernels::kPanelRows * matrix.GetColumnCount()),
        probe_products_(kProbeCount * segment_length_) {
    probes_.Assign(MakeProbes(matrix.GetColumnCount()), matrix.GetColumnCount());
  }

  Result<EncodedWeightShard> PackCombination(const kernels::PackingOptions& options) {
    Bytes bytes =
        kernels::PackMatrix<T>(segment_length_, matrix_.GetColumnCount(),
                               std::bind_front(&SegmentCombiner::CombineRows, this), options);
    CODEDLM_RETURN_IF_ERROR(status_);
    return EncodedWeightShard{.bytes = std::move(bytes),
                              .probe_products = std::move(probe_products_)};
  }

 private:
  void CombineRows(size_t first_row, size_t row_count, std::span<T> sums) {
    std::ranges::fill(sums, 0);
    for (size_t probe = 0; probe < kProbeCount; ++probe) {
      std::fill_n(&probe_products_[probe * segment_length_ + first_row], row_count, 0);
    }
    for (size_t segment = 0; segment < coefficients_.size(); ++segment) {
      if (coefficients_[segment] == 0) continue;
      order_.VisitRuns(segment, {first_row, row_count}, [&](size_t row, kernels::RowRange run) {
        const auto add_rows = [&](const kernels::PackedMatrixView& panel, size_t panel_row,
                                  size_t count) {
          AddValues(panel, {panel_row, count}, coefficients_[segment],
                    &sums[(row - first_row) * panel.GetColumnCount()]);
          AddProducts(panel, {panel_row, count}, coefficients_[segment], row);
          row += count;
        };
        if (status_.IsOk()) status_ = matrix_.VisitRows(run.first_row, run.row_count, add_rows);
      });
    }
  }

  void AddValues(const kernels::PackedMatrixView& panel, kernels::RowRange rows, T coefficient,
                 T* sums) {
    const std::span values(values_.data(), rows.row_count * panel.GetColumnCount());
    panel.UnpackRows(rows.first_row, rows.row_count, values);
    kernels::RunVectorized([=] {
      for (size_t i = 0; i < values.size(); ++i) sums[i] += coefficient * values[i];
    });
  }

  void AddProducts(const kernels::PackedMatrixView& panel, kernels::RowRange rows,
                   int64_t coefficient, size_t shard_row) {
    std::array<int64_t, kProbeCount * kernels::kPanelRows> products;
    std::array<int64_t*, kProbeCount> outputs;
    for (size_t i = 0; i < kProbeCount; ++i) outputs[i] = &products[i * kernels::kPanelRows];
    kernels::MultiplyMatrixBlock(panel, {0, panel.GetRowCount()}, {0, panel.GetColumnCount()},
                                 probes_, outputs, /*adds=*/false);
    for (size_t probe = 0; probe < kProbeCount; ++probe) {
      for (size_t i = 0; i < rows.row_count; ++i) {
        probe_products_[probe * segment_length_ + shard_row + i] +=
            coefficient * products[probe * kernels::kPanelRows + rows.first_row + i];
      }
    }
  }

  const kernels::MatrixReader& matrix_;
  std::span<const int8_t> coefficients_;
  WeightRowOrder order_;
  size_t segment_length_;
  kernels::MatrixInput probes_;
  Buffer<int8_t> values_;
  std::vector<int64_t> probe_products_;  // [probe][shard row]
  Status status_;
};

template <typename T>
Result<EncodedWeightShard> PackSegmentCombination(const kernels::MatrixReader& matrix,
                                                  std::span<const int8_t> coefficients,
                                                  const WeightRowOrder& order,
                                                  const kernels::PackingOptions& options) {
  return SegmentCombiner<T>(matrix, coefficients, order).PackCombination(options);
}

}  // namespace

Result<EncodedWeightShard> EncodeWeightShard(const Code& code, const model::Model& model,
                                             uint32_t matrix_index,
                                             const kernels::MatrixReader& matrix, uint32_t slot) {
  CODEDLM_CHECK(slot < code.GetDeviceCount());
  const uint32_t role = code.GetRole(slot, internal::GetMatrixRotation(code, matrix_index));
  const auto pack = code.GetRowNorm(role) * 128 <= INT16_MAX ? PackSegmentCombination<int16_t>
                                                             : PackSegmentCombination<int32_t>;
  const internal::ShardHeader header{.identity = {model.GetDigest(), matrix_index,
                                                  code.GetDeviceCount(), code.GetDataShardCount(),
                                                  slot}};
  CODEDLM_ASSIGN_OR_RETURN(
      EncodedWeightShard shard,
      pack(matrix, code.GetGeneratorRow(role),
           WeightRowOrder(code, model.GetConfig(), matrix_index),
           {.min_value_bits = model.GetConfig().GetMinValueBits(), .prefix_size = sizeof(header)}));
  std::memcpy(shard.bytes.data(), &header, sizeof(header));
  shard.digest = ComputeDigest(shard.bytes);
  return shard;
}

bool IsWeightShardIntact(const EncodedWeightShard& shard) {
  const Result<WeightShardView> view = WeightShardView::Parse(shard.bytes);
  if (!view.IsOk()) return false;
  const kernels::PackedMatrixView& matrix = view->GetMatrix();
  const size_t row_count = matrix.GetRowCount();
  std::vector<int64_t> products(kProbeCount * row_count);
  kernels::MultiplyMatrix(matrix, MakeProbes(matrix.GetColumnCount()), products, row_count);
  return products == shard.probe_products;
}

Result<Bytes> EncodeWeightShard(const Code& code, const model::Model& model, uint32_t matrix_index,
                                uint32_t slot) {
  CODEDLM_ASSIGN_OR_RETURN(const kernels::MatrixReader matrix, model.OpenMatrix(matrix_index));
  CODEDLM_ASSIGN_OR_RETURN(EncodedWeightShard shard,
                           EncodeWeightShard(code, model, matrix_index, matrix, slot));
  if (IsWeightShardIntact(shard)) return std::move(shard.bytes);
  return MakeError(StatusCode::kCorruption, "the shard of matrix {} was damaged in memory",
                   matrix_index);
}

}  // namespace codedlm::coding
