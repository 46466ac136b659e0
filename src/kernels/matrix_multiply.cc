#include "kernels/matrix_multiply.h"

#include <type_traits>

#include "kernels/instruction_set.h"
#include "kernels/overflow_multiplier.h"
#include "kernels/packed_input.h"
#include "kernels/panel_layout.h"
#include "kernels/simd.h"

namespace codedlm::kernels {

struct internal::MatrixInputState {
  PackedInput packed_input;
  OverflowMultiplier overflow_multiplier{packed_input};
};

namespace {

using internal::kStepColumns;
using internal::PackedInput;
using internal::PlaneLayout;
using internal::PrefetchBytes;

// Every input group rereads this many steps of a panel while the next ones are prefetched.
constexpr size_t kCacheBlockingSteps = 64;
// With one input group nothing is reread, and a panel is prefetched this many steps ahead.
constexpr size_t kPrefetchSteps = 32;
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
                 const MatrixInput& input, std::span<Output* const> outputs, bool adds)
      : matrix_(matrix),
        rows_(rows),
        columns_(columns),
        layout_(matrix.GetRowCount(), matrix.GetColumnCount(), matrix.GetValueBits()),
        packed_input_(input.GetState().packed_input),
        overflow_multiplier_(input.GetState().overflow_multiplier),
        outputs_(outputs),
        adds_(adds) {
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
    // Each is shaped [input row][strip_rows].
    const size_t size = outputs_.size() * strip_rows;
    thread_local Buffer<int32_t> plane_products;
    thread_local Buffer<Output> joined_products;
    plane_products.resize(2 * size);
    joined_products.resize(size);
    int32_t* const low = plane_products.data();
    int32_t* const high = layout_.high.bits > 0 ? low + size : nullptr;
    Output* const joined = joined_products.data();

    for (size_t row = first_row; row < end_row; row += strip_rows) {
      const size_t row_count = std::min(strip_rows, end_row - row);
      const std::span entries = matrix_.GetPanelOverflowEntries(row, row_count);
      PrefetchBytes(ViewBytes(entries));
      MultiplyPlane(layout_.low, row, row_count, low, strip_rows);
      if (high != nullptr) MultiplyPlane(layout_.high, row, row_count, high, strip_rows);
      Output* const products = JoinPlanes(low, high, size, joined);
      overflow_multiplier_.AddProducts(SelectColumns(entries), row, products, strip_rows);
      StoreProducts(products, strip_rows, row - rows_.first_row, row_count);
    }
  }

 private:
  // `high` is null without a high plane. Returns `joined`, or `low` if that needs no change.
  static Output* JoinPlanes(int32_t* low, const int32_t* high, size_t size, Output* joined) {
    if constexpr (std::is_same_v<Output, int32_t>) {
      if (high == nullptr) return low;
    }
    RunVectorized([=] {
      for (size_t i = 0; i < size; ++i) {
        const int64_t high_product = high != nullptr ? high[i] : 0;
        joined[i] = static_cast<Output>(low[i] + internal::kHighPlaneScale * high_product);
      }
    });
    return joined;
  }

  void StoreProducts(const Output* products, size_t stride, size_t offset, size_t row_count) const {
    using Unsigned = std::make_unsigned_t<Output>;
    RunWithVectorWidth([=, outputs = outputs_, adds = adds_]<size_t kBytes>(VectorWidth<kBytes>) {
      using Values = Vector<Unsigned, kBytes>;
      constexpr size_t kLaneCount = kBytes / sizeof(Output);
      size_t row = 0;
      for (; row + kLaneCount <= row_count; row += kLaneCount) {
        for (size_t input = 0; input < outputs.size(); ++input) {
          Output* const output = outputs[input] + offset + row;
          const auto values = LoadUnaligned<Values>(products + input * stride + row);
          StoreUnaligned(adds ? values + LoadUnaligned<Values>(output) : values, output);
        }
      }
      for (; row < row_count; ++row) {
        for (size_t input = 0; input < outputs.size(); ++input) {
          Output& output = outputs[input][offset + row];
          output = static_cast<Output>(static_cast<Unsigned>(products[input * stride + row]) +
                                       static_cast<Unsigned>(adds ? output : 0));
        }
      }
    });
  }

  // Returns the entries that lie in columns_, with columns counted from its start.
  std::span<const OverflowEntry> SelectColumns(std::span<const OverflowEntry> entries) const {
    if (columns_.column_count == matrix_.GetColumnCount()) return entries;
    thread_local Buffer<OverflowEntry> selected;
    selected.resize(entries.size());
    size_t count = 0;
    for (OverflowEntry entry : entries) {
      entry.column -= static_cast<uint32_t>(columns_.first_column);
      selected[count] = entry;
      count += entry.column < columns_.column_count ? 1 : 0;
    }
    return std::span(selected).first(count);
  }

  void MultiplyPlane(const PlaneLayout& plane, size_t first_row, size_t row_count, int32_t* output,
                     size_t output_stride) const {
    const auto* segment = reinterpret_cast<const int8_t*>(matrix_.GetBytes().data());
    const size_t panel_count = DivideRoundingUp(row_count, kPanelRows);
    const size_t strip_offset = plane.offset + first_row / kPanelRows * plane.panel_size +
                                internal::GetPanelSize(columns_.first_column, plane.bits);
    const size_t step_size = internal::GetPanelSize(kStepColumns, plane.bits);
    const size_t step_count =
        DivideRoundingUp(columns_.column_count, internal::kMaxBlockColumns) * 2 -
        (plane.bits != 5 && (columns_.column_count - 1) % 32 < 16);
    const bool is_reread = packed_input_.GetGroupCount() > 1;
    const size_t distance_steps = is_reread ? kCacheBlockingSteps : kPrefetchSteps;
    const size_t blocking_steps = is_reread ? distance_steps : step_count;
    // The steps from this one prefetch the start of the next strip.
    const size_t last_step =
        RoundUp(step_count - std::min(step_count, distance_steps), internal::kChunkSteps);
    for (size_t step = 0, end_step = 0; step < step_count; step = end_step) {
      end_step = step < last_step ? std::min(step + blocking_steps, last_step) : step_count;
      const size_t next_offset =
          step < last_step ? (step + distance_steps) * step_size : panel_count * plane.panel_size;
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

  const PackedMatrixView& matrix_;
  RowRange rows_;
  ColumnRange columns_;
  internal::MatrixLayout layout_;
  const PackedInput& packed_input_;
  const internal::OverflowMultiplier& overflow_multiplier_;
  std::span<Output* const> outputs_;
  bool adds_;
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
  const size_t column_count = matrix.GetColumnCount();
  const size_t input_count = input.GetRowCount();
  CODEDLM_CHECK(output_stride >= row_count);
  if (input_count == 0) return;
  CODEDLM_CHECK(output.size() >= (input_count - 1) * output_stride + row_count);

  std::vector<Output*> outputs(input_count);
  for (size_t row = 0; row < input_count; ++row) outputs[row] = output.data() + row * output_stride;

  const size_t work = row_count * column_count * std::max(input_count, kMemoryBoundInputCount);
  const Multiplication<Output> multiplication(matrix, rows, {0, column_count}, input, outputs,
                                              /*adds=*/false);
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

MatrixInput::MatrixInput() : state_(std::make_unique<internal::MatrixInputState>()) {}
MatrixInput::MatrixInput(MatrixInput&&) noexcept = default;
MatrixInput& MatrixInput::operator=(MatrixInput&&) noexcept = default;
MatrixInput::~MatrixInput() = default;

void MatrixInput::Assign(std::span<const int8_t> values, size_t column_count, ThreadPool* pool) {
  const size_t row_count = values.size() / column_count;
  CODEDLM_CHECK(values.size() == row_count * column_count);
  state_->packed_input.Reset(row_count, column_count);
  constexpr size_t kMinTaskInputSize = size_t{1} << 17;
  SplitOverThreads(pool, row_count, values.size() / kMinTaskInputSize,
                   [&](size_t begin, size_t end) {
                     for (size_t row = begin; row < end; ++row) {
                       state_->packed_input.StoreRow(row, &values[row * column_count]);
                     }
                   });
  state_->packed_input.ClassifySteps();
  state_->overflow_multiplier.Reset();
}

void MatrixInput::AssignRows(std::span<const int8_t* const> rows, size_t column_count) {
  state_->packed_input.Reset(rows.size(), column_count);
  for (size_t row = 0; row < rows.size(); ++row) state_->packed_input.StoreRow(row, rows[row]);
  state_->packed_input.ClassifySteps();
  state_->overflow_multiplier.Reset();
}

size_t MatrixInput::GetRowCount() const { return state_->packed_input.GetRowCount(); }
size_t MatrixInput::GetColumnCount() const { return state_->packed_input.GetColumnCount(); }

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows, const MatrixInput& input,
                        std::span<int32_t> output, size_t output_stride) {
  MultiplyPackedInput(matrix, rows, input, output, output_stride, nullptr);
}

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows, const MatrixInput& input,
                        std::span<int64_t> output, size_t output_stride) {
  MultiplyPackedInput(matrix, rows, input, output, output_stride, nullptr);
}

void MultiplyMatrixBlock(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                         const MatrixInput& input, std::span<int32_t* const> outputs, bool adds) {
  const Multiplication<int32_t> multiplication(matrix, rows, columns, input, outputs, adds);
  multiplication.MultiplyStrips(0, multiplication.GetStripCount());
}

void MultiplyMatrixBlock(const PackedMatrixView& matrix, RowRange rows, ColumnRange columns,
                         const MatrixInput& input, std::span<int64_t* const> outputs, bool adds) {
  const Multiplication<int64_t> multiplication(matrix, rows, columns, input, outputs, adds);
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
                        std::span<const int8_t> input, std::span<int32_t> output,
                        size_t output_stride, ThreadPool* pool) {
  MultiplyMatrixInto(matrix, rows, input, output, output_stride, pool);
}

void MultiplyMatrixRows(const PackedMatrixView& matrix, RowRange rows,
                        std::span<const int8_t> input, std::span<int64_t> output,
                        size_t output_stride, ThreadPool* pool) {
  MultiplyMatrixInto(matrix, rows, input, output, output_stride, pool);
}

}  // namespace codedlm::kernels
