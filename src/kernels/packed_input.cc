#include "kernels/packed_input.h"

#include <bit>
#include <cstring>

#include "kernels/instruction_set.h"
#include "kernels/simd.h"

namespace codedlm::kernels::internal {
namespace {

// StoreGroup copies this many columns of each row in turn.
constexpr size_t kChunkColumns = kLineSize;
constexpr size_t kPrefetchDistance = 2048;

const MicroKernelSet& GetMicroKernels() {
  switch (GetInstructionSet()) {
#if defined(__x86_64__)
    case InstructionSet::kAvx2:
      return GetAvx2MicroKernels();
    case InstructionSet::kAvx512Vnni:
      return GetAvx512MicroKernels();
#elif defined(__aarch64__)
    case InstructionSet::kNeon:
      return GetNeonMicroKernels();
    case InstructionSet::kNeonDotProduct:
      return GetNeonDotProductMicroKernels();
#endif
    default:
      return GetScalarMicroKernels();
  }
}

StepVector LoadPaddedStep(const int8_t* values, size_t column, size_t column_count) {
  if (column + kStepColumns <= column_count) [[likely]] {
    return LoadUnaligned<StepVector>(values + column);
  }
  std::array<int8_t, kStepColumns> tail = {};
  std::copy(values + std::min(column, column_count), values + column_count, tail.begin());
  return std::bit_cast<StepVector>(tail);
}

}  // namespace

void PackedInput::Reset(size_t row_count, size_t column_count) {
  kernels_ = &GetMicroKernels();
  column_count_ = column_count;
  padded_column_count_ = RoundUp(column_count, kMaxBlockColumns);
  // A StepClassifier or UniformRuns may read one more line.
  values_.resize(row_count * padded_column_count_ + kLineSize);
  std::fill_n(values_.end() - kLineSize, kLineSize, 0);
  sums_.resize(row_count);
  group_indices_.resize(row_count);

  // Groups of nearly equal size avoid a small last group, which would be bound by loads.
  groups_.resize(DivideRoundingUp(row_count, kernels_->max_input_count));
  size_t first_row = 0;
  for (size_t index = 0; index < groups_.size(); ++index) {
    const size_t group_row_count = DivideRoundingUp(row_count - first_row, groups_.size() - index);
    groups_[index] = {first_row, group_row_count};
    std::fill_n(group_indices_.data() + first_row, group_row_count, static_cast<uint32_t>(index));
    first_row += group_row_count;
  }
  step_flags_.resize(groups_.size() * padded_column_count_ / kStepColumns);
  std::ranges::fill(step_flags_, StepFlags{0});
  prefetch_increment_ = DivideRoundingUp(kLineSize, std::max<size_t>(groups_.size(), 1));
}

void PackedInput::StoreRow(size_t row, const int8_t* values) {
  GenerateRow(row, [values, column_count = column_count_](size_t column) {
    return LoadPaddedStep(values, column, column_count);
  });
}

// The destination is rarely in the cache. Row by row, each pass would miss on every few lines.
void PackedInput::StoreGroup(size_t group_index, std::span<const int8_t* const> rows) {
  const Group group = groups_[group_index];
  rows = rows.subspan(group.first_row, group.row_count);
  const size_t column_count = column_count_;
  const size_t step_count = padded_column_count_ / kStepColumns;
  const size_t step_size = rows.size() * kStepColumns;
  int8_t* const steps = &values_[group.first_row * padded_column_count_];
  std::array<StepSum, MicroKernelSet::kInputCountLimit> sums;
  size_t column = 0;
  for (; column + kChunkColumns <= column_count; column += kChunkColumns) {
    int8_t* const chunk = steps + column * rows.size();
    for (size_t row = 0; row < rows.size(); ++row) {
      const int8_t* const values = rows[row] + column;
      PrefetchForWriting(chunk, kPrefetchDistance + row * kChunkColumns);
      StepSum sum = sums[row];
      CODEDLM_UNROLL for (size_t index = 0; index < kChunkColumns / kStepColumns; ++index) {
        const auto step = LoadUnaligned<StepVector>(values + index * kStepColumns);
        StoreUnaligned(step, chunk + index * step_size + row * kStepColumns);
        sum.AddStep(step);
      }
      sums[row] = sum;
    }
  }
  for (; column < step_count * kStepColumns; column += kStepColumns) {
    for (size_t row = 0; row < rows.size(); ++row) {
      const StepVector step = LoadPaddedStep(rows[row], column, column_count);
      StoreUnaligned(step, steps + column * rows.size() + row * kStepColumns);
      sums[row].AddStep(step);
    }
  }
  for (size_t row = 0; row < rows.size(); ++row) {
    sums_[group.first_row + row] = sums[row].GetTotal(step_count);
  }
}

void PackedInput::ClassifySteps(size_t group_index) {
  if (kernels_->classify_steps == nullptr) return;
  const Group group = groups_[group_index];
  const size_t step_count = padded_column_count_ / kStepColumns;
  kernels_->classify_steps(&values_[group.first_row * padded_column_count_], group.row_count,
                           std::span(step_flags_).subspan(group_index * step_count, step_count));
}

void PackedInput::MultiplyPanels(const Product& product, int32_t* output,
                                 size_t output_stride) const {
  MicroKernelArguments arguments = {.panels = product.panels,
                                    .prefetch_segments = product.next_segments,
                                    .prefetch_offset = product.next_offset,
                                    .prefetch_increment = prefetch_increment_,
                                    .step_flags = step_flags_.data() + product.first_step,
                                    .output_stride = output_stride};
  const size_t lines_per_segment =
      GetPanelSize(product.panels.steps_per_segment * kStepColumns, product.plane_bits) / kLineSize;
  for (const Group& group : groups_) {
    arguments.input = values_.data() + group.first_row * padded_column_count_ +
                      product.first_step * group.row_count * kStepColumns;
    arguments.input_sums = product.first_step == 0 ? &sums_[group.first_row] : nullptr;
    arguments.output = output + group.first_row * output_stride;
    kernels_->GetKernel(product.plane_bits, product.panel_count, group.row_count)(arguments);
    arguments.prefetch_offset += lines_per_segment * prefetch_increment_;
    if (&group != &groups_.back()) arguments.step_flags += padded_column_count_ / kStepColumns;
  }
}

}  // namespace codedlm::kernels::internal
