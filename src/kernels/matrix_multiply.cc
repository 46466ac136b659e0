#include "kernels/matrix_multiply.h"

#include <type_traits>

#include "kernels/instruction_set.h"
#include "kernels/overflow_multiplier.h"
#include "kernels/packed_input.h"
#include "kernels/panel_layout.h"
#include "kernels/simd.h"
#include "kernels/uniform_runs.h"

namespace codedlm::kernels {

namespace {

using internal::kStepColumns;
using internal::PackedInput;
using internal::PlaneLayout;

// The products of this many matrix rows are collected, and then completed and stored together.
constexpr size_t kBatchRows = internal::OverflowMultiplier::kMaxRowCount;
// A strip is prefetched this many steps ahead. Kernels that read it several times do so for that
// many steps, while those are in the L1 cache.
constexpr size_t kPrefetchSteps = 64;
// Two panels that are read once are two streams, and are faster with this shorter distance.
constexpr size_t kTwoPanelPrefetchBytes = 4096;
// Smaller products take less time than handing them to another thread.
constexpr size_t kMinTaskMultiplyCount = size_t{1} << 20;
// More tasks than threads even out threads that run at different speeds.
constexpr size_t kTasksPerThread = 4;

// The product of one block of a matrix. Each plane's product fits int32, because of
// kMaxMatrixColumns.
template <typename Output>
class Multiplication {
 public:
  Multiplication(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                 const MatrixInput& input, std::span<Output* const> outputs, bool adds,
                 std::optional<size_t> next_row)
      : matrix_(matrix),
        rows_(rows),
        columns_(columns),
        layout_(matrix.GetRowCount(), matrix.GetColumnCount(), matrix.GetValueBits()),
        packed_input_(input.GetPackedInput()),
        uniform_runs_(input.GetUniformRuns()),
        uses_uniform_runs_(uniform_runs_.CanMultiply(matrix, columns.first_column)),
        overflow_multiplier_(matrix, columns, packed_input_),
        outputs_(outputs),
        adds_(adds),
        next_row_(next_row.value_or(rows.first_row + rows.row_count)) {
    CODEDLM_CHECK(rows.first_row % kPanelRows == 0 &&
                  rows.first_row + rows.row_count <= matrix.GetRowCount());
    CODEDLM_CHECK(columns.first_column % internal::kMaxBlockColumns == 0 &&
                  columns.column_count > 0 &&
                  columns.first_column + columns.column_count <= matrix.GetColumnCount());
    CODEDLM_CHECK(input.GetColumnCount() == columns.column_count &&
                  input.GetRowCount() == outputs.size());
  }

  // A strip is the panels that one micro-kernel call covers.
  size_t GetStripCount() const {
    if (outputs_.empty()) return 0;
    return DivideRoundingUp(rows_.row_count, packed_input_.GetMaxPanelCount() * kPanelRows);
  }

  void MultiplyStrips(size_t first_strip, size_t end_strip) const {
    const size_t strip_rows = packed_input_.GetMaxPanelCount() * kPanelRows;
    const size_t first_row = rows_.first_row + first_strip * strip_rows;
    const size_t end_row = rows_.first_row + std::min(end_strip * strip_rows, rows_.row_count);
    // Each is shaped [input row][kBatchRows].
    const size_t size = outputs_.size() * kBatchRows;
    thread_local Buffer<int32_t> plane_products;
    thread_local Buffer<Output> joined_products;
    plane_products.resize(2 * size);
    joined_products.resize(size);
    int32_t* const low = plane_products.data();
    int32_t* const high = layout_.high.bits > 0 ? low + size : nullptr;

    for (size_t row = first_row; row < end_row; row += kBatchRows) {
      const size_t row_count = std::min(kBatchRows, end_row - row);
      overflow_multiplier_.PrefetchEntries({row, row_count});
      for (size_t offset = 0; offset < row_count; offset += strip_rows) {
        const RowRange strip = {row + offset, std::min(strip_rows, row_count - offset)};
        MultiplyPlane(layout_.low, strip, low + offset);
        if (high != nullptr) MultiplyPlane(layout_.high, strip, high + offset);
      }
      Output* const products = JoinPlanes(low, high, row_count, joined_products.data());
      overflow_multiplier_.AddProducts({row, row_count}, products);
      StoreProducts(products, row - rows_.first_row, row_count);
    }
  }

 private:
  // `high` is null without a high plane. Returns `joined`, or `low` if that needs no change.
  Output* JoinPlanes(int32_t* low, const int32_t* high, size_t row_count, Output* joined) const {
    if constexpr (std::is_same_v<Output, int32_t>) {
      if (high == nullptr) return low;
    }
    RunVectorized([=, size = outputs_.size() * kBatchRows] {
      for (size_t begin = 0; begin < size; begin += kBatchRows) {
        for (size_t i = begin; i < begin + RoundUp(row_count, kPanelRows); ++i) {
          const int64_t high_product = high != nullptr ? high[i] : 0;
          joined[i] = static_cast<Output>(low[i] + internal::kHighPlaneScale * high_product);
        }
      }
    });
    return joined;
  }

  void StoreProducts(const Output* products, size_t offset, size_t row_count) const {
    using Unsigned = std::make_unsigned_t<Output>;
    RunWithVectorWidth([=, outputs = outputs_, adds = adds_]<size_t kBytes>(VectorWidth<kBytes>) {
      for (size_t input = 0; input < outputs.size(); ++input) {
        const Output* const source = products + input * kBatchRows;
        Output* const destination = outputs[input] + offset;
        const auto store_values = [=]<typename Values>(size_t row) {
          Values values = LoadUnaligned<Values>(source + row);
          if (adds) values += LoadUnaligned<Values>(destination + row);
          StoreUnaligned(values, destination + row);
        };
        size_t row = 0;
        for (; row + kPanelRows <= row_count; row += kPanelRows) {
          CODEDLM_UNROLL for (size_t i = 0; i < kPanelRows; i += kBytes / sizeof(Output)) {
            store_values.template operator()<Vector<Unsigned, kBytes>>(row + i);
          }
        }
        for (; row < row_count; ++row) store_values.template operator()<Unsigned>(row);
      }
    });
  }

  size_t GetOffset(const PlaneLayout& plane, size_t row) const {
    return plane.offset + row / kPanelRows * plane.panel_size +
           internal::GetPanelSize(columns_.first_column, plane.bits);
  }

  // Returns the offset of what is multiplied after `strip`.
  size_t GetNextOffset(const PlaneLayout& plane, RowRange strip) const {
    const size_t end_row = strip.first_row + strip.row_count;
    return GetOffset(plane, end_row == rows_.first_row + rows_.row_count ? next_row_ : end_row);
  }

  void MultiplyPlane(const PlaneLayout& plane, RowRange strip, int32_t* output) const {
    const auto* segment = reinterpret_cast<const int8_t*>(matrix_.GetBytes().data());
    const size_t panel_count = DivideRoundingUp(strip.row_count, kPanelRows);
    const size_t strip_offset = GetOffset(plane, strip.first_row);
    const size_t next_strip_offset = GetNextOffset(plane, strip);
    if (uses_uniform_runs_) {
      return uniform_runs_.MultiplyPanel(
          {segment + strip_offset, reinterpret_cast<uintptr_t>(segment) + next_strip_offset},
          output, kBatchRows);
    }
    const size_t step_size = internal::GetPanelSize(kStepColumns, plane.bits);
    const size_t step_count =
        RoundUp(columns_.column_count, internal::GetBlockColumns(plane.bits)) / kStepColumns;
    const size_t distance_steps =
        packed_input_.GetMaxPanelCount() == 1 || packed_input_.RereadsPanels()
            ? kPrefetchSteps
            : RoundUp(kTwoPanelPrefetchBytes / step_size,
                      internal::kMaxBlockColumns / kStepColumns);
    const size_t blocking_steps = packed_input_.RereadsPanels() ? distance_steps : step_count;
    // The steps from this one prefetch the start of the next strip.
    const size_t last_step = step_count - std::min(step_count, distance_steps);
    for (size_t step = 0, end_step = 0; step < step_count; step = end_step) {
      end_step = step < last_step ? std::min(step + blocking_steps, last_step) : step_count;
      const size_t next_offset =
          step < last_step ? strip_offset + (step + distance_steps) * step_size : next_strip_offset;
      packed_input_.MultiplyPanels({.plane_bits = plane.bits,
                                    .panels = {.segments = {&segment, 1},
                                               .offset = strip_offset + step * step_size,
                                               .panel_stride = plane.panel_size,
                                               .steps_per_segment = end_step - step},
                                    .panel_count = panel_count,
                                    .first_step = step,
                                    .next_segments = &segment,
                                    .next_offset = next_offset},
                                   output, kBatchRows);
    }
  }

  const PackedMatrixView& matrix_;
  RowRange rows_;
  ColumnRange columns_;
  internal::MatrixLayout layout_;
  const PackedInput& packed_input_;
  const internal::UniformRuns& uniform_runs_;
  bool uses_uniform_runs_;
  internal::OverflowMultiplier overflow_multiplier_;
  std::span<Output* const> outputs_;
  bool adds_;
  size_t next_row_;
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
void MultiplyMatrixInto(const PackedMatrixView& matrix, RowRange rows,
                        std::span<const int8_t> values, std::span<Output> output,
                        size_t output_stride, ThreadPool* pool) {
  thread_local MatrixInput input;
  input.Assign(values, matrix.GetColumnCount(), &matrix, pool);
  const size_t row_count = rows.row_count;
  const size_t column_count = matrix.GetColumnCount();
  const size_t input_count = input.GetRowCount();
  CODEDLM_CHECK(output_stride >= row_count);
  if (input_count == 0) return;
  CODEDLM_CHECK(output.size() >= (input_count - 1) * output_stride + row_count);

  std::vector<Output*> outputs(input_count);
  for (size_t row = 0; row < input_count; ++row) outputs[row] = output.data() + row * output_stride;

  const size_t work = row_count * column_count * std::max(input_count, kMemoryBoundInputCount);
  const Multiplication<Output> multiplication(matrix, rows, {0, column_count}, input, outputs,
                                              /*adds=*/false, std::nullopt);
  SplitOverThreads(pool, multiplication.GetStripCount(), work / kMinTaskMultiplyCount,
                   [&](size_t begin, size_t end) { multiplication.MultiplyStrips(begin, end); });
}

}  // namespace

MatrixInput::MatrixInput()
    : packed_input_(std::make_unique<PackedInput>()),
      uniform_runs_(std::make_unique<internal::UniformRuns>()) {}
MatrixInput::MatrixInput(MatrixInput&&) noexcept = default;
MatrixInput& MatrixInput::operator=(MatrixInput&&) noexcept = default;
MatrixInput::~MatrixInput() = default;

void MatrixInput::Assign(std::span<const int8_t> values, size_t column_count,
                         const PackedMatrixView* matrix, ThreadPool* pool) {
  const size_t row_count = values.size() / column_count;
  CODEDLM_CHECK(values.size() == row_count * column_count);
  std::vector<const int8_t*> rows(row_count);
  for (size_t row = 0; row < row_count; ++row) rows[row] = &values[row * column_count];
  AssignRows(rows, column_count, matrix, pool);
}

void MatrixInput::AssignRows(std::span<const int8_t* const> rows, size_t column_count,
                             const PackedMatrixView* matrix, ThreadPool* pool) {
  packed_input_->Reset(rows.size(), column_count);
  const auto for_each_group = [&](const auto& process_group) {
    constexpr size_t kMinTaskInputSize = size_t{1} << 17;
    SplitOverThreads(pool, packed_input_->GetGroupCount(),
                     rows.size() * column_count / kMinTaskInputSize, [&](size_t begin, size_t end) {
                       for (size_t group = begin; group < end; ++group) process_group(group);
                     });
  };
  for_each_group([&](size_t group) { packed_input_->StoreGroup(group, rows); });
  uniform_runs_->Clear();
  if (matrix != nullptr) uniform_runs_->Assign(*packed_input_, *matrix);
  if (uniform_runs_->IsEmpty())
    for_each_group([&](size_t group) { packed_input_->ClassifySteps(group); });
}

size_t MatrixInput::GetRowCount() const { return packed_input_->GetRowCount(); }
size_t MatrixInput::GetColumnCount() const { return packed_input_->GetColumnCount(); }

void MultiplyMatrixBlock(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                         const MatrixInput& input, std::span<int32_t* const> outputs, bool adds,
                         std::optional<size_t> next_row) {
  const Multiplication<int32_t> multiplication(matrix, rows, columns, input, outputs, adds,
                                               next_row);
  multiplication.MultiplyStrips(0, multiplication.GetStripCount());
}

void MultiplyMatrixBlock(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                         const MatrixInput& input, std::span<int64_t* const> outputs, bool adds,
                         std::optional<size_t> next_row) {
  const Multiplication<int64_t> multiplication(matrix, rows, columns, input, outputs, adds,
                                               next_row);
  multiplication.MultiplyStrips(0, multiplication.GetStripCount());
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
                        std::span<const int8_t> input, std::span<int64_t> output,
                        size_t output_stride) {
  MultiplyMatrixInto(matrix, rows, input, output, output_stride, nullptr);
}

}  // namespace codedlm::kernels
