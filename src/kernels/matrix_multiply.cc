#include "kernels/matrix_multiply.h"

#include <type_traits>

#include "kernels/instruction_set.h"
#include "kernels/packed_input.h"
#include "kernels/panel_layout.h"

namespace codedlm {
namespace {

using internal::kStepColumns;
using internal::PackedInput;
using internal::PlaneLayout;

// Every input group rereads this much of a panel while the next piece is prefetched.
constexpr size_t kChunkSize = 16384;
// Smaller products take less time than handing them to another thread.
constexpr size_t kMinTaskMultiplyCount = size_t{1} << 20;
// More tasks than threads even out threads that run at different speeds.
constexpr size_t kTasksPerThread = 4;

// One call of MultiplyMatrix. Each plane's product fits int32, because of kMaxMatrixColumns.
template <typename Output>
class Multiplication {
 public:
  Multiplication(const PackedMatrixView& matrix, RowRange rows, const PackedInput& packed_input,
                 std::span<Output> output, size_t output_stride)
      : matrix_(matrix),
        rows_(rows),
        layout_(matrix.GetRowCount(), matrix.GetColumnCount(), matrix.GetValueBits()),
        packed_input_(packed_input),
        output_(output),
        output_stride_(output_stride) {}

  // A strip is the panels that one micro-kernel call covers.
  size_t GetStripCount() const {
    return DivideRoundingUp(rows_.row_count, packed_input_.GetMaxPanelCount() * kPanelRows);
  }

  void MultiplyStrips(size_t first_strip, size_t end_strip) const {
    const size_t strip_rows = packed_input_.GetMaxPanelCount() * kPanelRows;
    const size_t first_row = rows_.first_row + first_strip * strip_rows;
    const size_t end_row = rows_.first_row + std::min(end_strip * strip_rows, rows_.row_count);
    for (size_t row = first_row; row < end_row; row += strip_rows) {
      MultiplyStrip(row, std::min(strip_rows, end_row - row));
    }
    AddOverflowProducts(matrix_.FindOverflowEntries(first_row, end_row - first_row));
  }

 private:
  void MultiplyStrip(size_t first_row, size_t row_count) const {
    Output* output = output_.data() + (first_row - rows_.first_row);
    if constexpr (std::is_same_v<Output, int32_t>) {
      if (layout_.high.bits == 0 && row_count % kPanelRows == 0) {
        MultiplyPlane(layout_.low, first_row, row_count, output, output_stride_);
        return;
      }
    }
    const size_t input_count = packed_input_.GetRowCount();
    const size_t stride = RoundUp(row_count, kPanelRows);
    thread_local Buffer<int32_t> plane_products;
    plane_products.resize(2 * input_count * stride);
    int32_t* low = plane_products.data();
    int32_t* high = low + input_count * stride;
    MultiplyPlane(layout_.low, first_row, row_count, low, stride);
    const bool has_high_plane = layout_.high.bits > 0;
    if (has_high_plane) MultiplyPlane(layout_.high, first_row, row_count, high, stride);

    RunVectorized([=, output_stride = output_stride_] {
      for (size_t input = 0; input < input_count; ++input) {
        for (size_t row = 0; row < row_count; ++row) {
          const size_t index = input * stride + row;
          const int64_t high_product = has_high_plane ? high[index] : 0;
          output[input * output_stride + row] =
              static_cast<Output>(low[index] + internal::kHighPlaneScale * high_product);
        }
      }
    });
  }

  void MultiplyPlane(const PlaneLayout& plane, size_t first_row, size_t row_count, int32_t* output,
                     size_t output_stride) const {
    const auto* segment = reinterpret_cast<const int8_t*>(matrix_.GetBytes().data());
    const size_t panel_count = DivideRoundingUp(row_count, kPanelRows);
    const size_t strip_offset = plane.offset + first_row / kPanelRows * plane.panel_size;
    const size_t step_size = internal::GetPanelSize(kStepColumns, plane.bits);
    const size_t step_count = layout_.padded_column_count / kStepColumns;
    const size_t chunk_steps =
        DivideRoundingUp(step_count, DivideRoundingUp(plane.panel_size, kChunkSize));
    for (size_t step = 0; step < step_count; step += chunk_steps) {
      const size_t end_step = std::min(step + chunk_steps, step_count);
      const size_t next_offset =
          end_step < step_count ? end_step * step_size : panel_count * plane.panel_size;
      packed_input_.MultiplyPanels({.plane_bits = plane.bits,
                                    .panels = {.segments = {&segment, 1},
                                               .offset = strip_offset + step * step_size,
                                               .panel_stride = plane.panel_size,
                                               .steps_per_segment = end_step - step},
                                    .panel_count = panel_count,
                                    .first_step = step,
                                    .next_segments = &segment,
                                    .next_offset = strip_offset + next_offset},
                                   output, output_stride);
    }
  }

  void AddOverflowProducts(std::span<const OverflowEntry> entries) const {
    if (entries.empty()) return;
    for (size_t input = 0; input < packed_input_.GetRowCount(); ++input) {
      const PackedInput::RowView values = packed_input_.GetRow(input);
      Output* output = output_.data() + input * output_stride_;
      for (const OverflowEntry& entry : entries) {
        Output& sum = output[entry.row - rows_.first_row];
        sum = static_cast<Output>(sum + int64_t{entry.excess} * values.GetValue(entry.column));
      }
    }
  }

  const PackedMatrixView& matrix_;
  RowRange rows_;
  internal::MatrixLayout layout_;
  const PackedInput& packed_input_;
  std::span<Output> output_;
  size_t output_stride_;
};

// Calls process_range(begin, end) for ranges that partition [0, item_count).
void SplitOverThreads(ThreadPool* pool, size_t item_count, size_t max_task_count,
                      const auto& process_range) {
  const size_t thread_count = pool == nullptr ? 1 : pool->GetThreadCount();
  const size_t task_count = std::min({item_count, max_task_count, thread_count * kTasksPerThread});
  if (thread_count == 1 || task_count <= 1) {
    process_range(0, item_count);
    return;
  }
  pool->ParallelFor(task_count, [&](size_t task, size_t /*thread_index*/) {
    process_range(item_count * task / task_count, item_count * (task + 1) / task_count);
  });
}

template <typename Output>
void MultiplyPackedInput(const PackedMatrixView& matrix, RowRange rows, const MatrixInput& input,
                         std::span<Output> output, size_t output_stride, ThreadPool* pool) {
  const size_t row_count = rows.row_count;
  CODEDLM_CHECK(rows.first_row % kPanelRows == 0 &&
                rows.first_row + row_count <= matrix.GetRowCount());
  const size_t column_count = matrix.GetColumnCount();
  const size_t input_count = input.GetRowCount();
  CODEDLM_CHECK(input.GetColumnCount() == column_count && output_stride >= row_count);
  if (input_count == 0) return;
  CODEDLM_CHECK(output.size() >= (input_count - 1) * output_stride + row_count);

  // Reading a value from memory takes about as long as multiplying it by this many input rows.
  constexpr size_t kMemoryBoundInputCount = 8;
  const size_t work = row_count * column_count * std::max(input_count, kMemoryBoundInputCount);
  const Multiplication<Output> multiplication(matrix, rows, input.GetPackedInput(), output,
                                              output_stride);
  SplitOverThreads(pool, multiplication.GetStripCount(), work / kMinTaskMultiplyCount,
                   [&](size_t begin, size_t end) { multiplication.MultiplyStrips(begin, end); });
}

template <typename Output>
void MultiplyMatrixInto(const PackedMatrixView& matrix, RowRange rows,
                        std::span<const int8_t> values, std::span<Output> output,
                        size_t output_stride, ThreadPool* pool) {
  thread_local MatrixInput input;
  input.Assign(values, matrix.GetColumnCount(), pool);
  MultiplyPackedInput(matrix, rows, input, output, output_stride, pool);
}

}  // namespace

MatrixInput::MatrixInput() : packed_input_(std::make_unique<PackedInput>()) {}
MatrixInput::MatrixInput(MatrixInput&&) noexcept = default;
MatrixInput& MatrixInput::operator=(MatrixInput&&) noexcept = default;
MatrixInput::~MatrixInput() = default;

void MatrixInput::Assign(std::span<const int8_t> values, size_t column_count, ThreadPool* pool) {
  const size_t row_count = values.size() / column_count;
  CODEDLM_CHECK(values.size() == row_count * column_count);
  packed_input_->Reset(row_count, column_count);
  constexpr size_t kMinTaskInputSize = size_t{1} << 17;
  SplitOverThreads(pool, row_count, values.size() / kMinTaskInputSize,
                   [&](size_t begin, size_t end) {
                     for (size_t row = begin; row < end; ++row) {
                       packed_input_->StoreRow(row, &values[row * column_count]);
                     }
                   });
}

size_t MatrixInput::GetRowCount() const { return packed_input_->GetRowCount(); }
size_t MatrixInput::GetColumnCount() const { return packed_input_->GetColumnCount(); }

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows, const MatrixInput& input,
                        std::span<int32_t> output, size_t output_stride) {
  MultiplyPackedInput(matrix, rows, input, output, output_stride, nullptr);
}

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows, const MatrixInput& input,
                        std::span<int64_t> output, size_t output_stride) {
  MultiplyPackedInput(matrix, rows, input, output, output_stride, nullptr);
}

void MultiplyMatrix(const PackedMatrixView& matrix, std::span<const int8_t> input,
                    std::span<int32_t> output, size_t output_stride, ThreadPool* pool) {
  MultiplyMatrixInto(matrix, {0, matrix.GetRowCount()}, input, output, output_stride, pool);
}

void MultiplyMatrix(const PackedMatrixView& matrix, std::span<const int8_t> input,
                    std::span<int64_t> output, size_t output_stride, ThreadPool* pool) {
  MultiplyMatrixInto(matrix, {0, matrix.GetRowCount()}, input, output, output_stride, pool);
}

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows,
                        std::span<const int8_t> input, std::span<int32_t> output,
                        size_t output_stride, ThreadPool* pool) {
  MultiplyMatrixInto(matrix, rows, input, output, output_stride, pool);
}

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows,
                        std::span<const int8_t> input, std::span<int64_t> output,
                        size_t output_stride, ThreadPool* pool) {
  MultiplyMatrixInto(matrix, rows, input, output, output_stride, pool);
}

}  // namespace codedlm
