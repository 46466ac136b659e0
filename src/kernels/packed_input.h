#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/bytes.h"
#include "kernels/micro_kernel.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#elif defined(__aarch64__)
#include <arm_neon.h>
#endif

namespace codedlm::kernels::internal {

using StepVector [[gnu::vector_size(kStepColumns)]] = int8_t;

// Adds up the values of steps, each with one instruction: PSADBW if they are unsigned, or SADDLV.
class StepSum {
 public:
  void AddStep(StepVector step) {
#if defined(__x86_64__)
    const auto biased = reinterpret_cast<__m128i>(step ^ -128);
    sums_ += reinterpret_cast<SumVector>(_mm_sad_epu8(biased, _mm_setzero_si128()));
#elif defined(__aarch64__)
    sums_[0] += vaddlvq_s8(step);
#endif
  }
  int32_t GetTotal(size_t step_count) const {
    return static_cast<int32_t>(sums_[0] + sums_[1] - kStepBias * static_cast<int64_t>(step_count));
  }

 private:
  using SumVector [[gnu::vector_size(16)]] = int64_t;
#if defined(__x86_64__)
  static constexpr int64_t kStepBias = 128 * kStepColumns;
#else
  static constexpr int64_t kStepBias = 0;
#endif

  SumVector sums_ = {};
};

// Rows of int8 input, arranged in groups for the micro-kernels of the current instruction set.
// Internal to this module. Keeps its memory from one use to the next.
class PackedInput {
 public:
  // Sets the shape. Every row must then be stored.
  void Reset(size_t row_count, size_t column_count);
  // Thread-safe for distinct rows.
  void StoreRow(size_t row, const int8_t* values);
  // As StoreRow, from make_step(first column), which returns a StepVector padded with zeros.
  void GenerateRow(size_t row, const auto& make_step);

  // Stores the rows of one group, given all `rows`. Faster than StoreRow for long rows.
  // Thread-safe for distinct groups, as is ClassifySteps.
  void StoreGroup(size_t group_index, std::span<const int8_t* const> rows);
  // Optional, after StoreGroup. Lets some kernels skip work in steps with small values.
  void ClassifySteps(size_t group_index);

  size_t GetGroupCount() const { return groups_.size(); }
  size_t GetRowCount() const { return sums_.size(); }
  size_t GetColumnCount() const { return column_count_; }
  // Returns whether MultiplyPanels reads its panels more than once.
  bool RereadsPanels() const { return GetRowCount() > kernels_->max_single_pass_input_count; }
  size_t GetMaxPanelCount() const { return kernels_->max_panel_count; }

  struct GroupView {
    // The result is shaped [row of the group][kStepColumns].
    const int8_t* GetStep(size_t step) const { return steps + step * row_count * kStepColumns; }

    const int8_t* steps;
    size_t row_count;
  };
  // Returns the group that holds `row`.
  GroupView GetGroup(size_t row) const {
    const Group group = groups_[group_indices_[row]];
    return {values_.data() + group.first_row * padded_column_count_, group.row_count};
  }

  struct Product {
    int plane_bits;
    PanelRange panels;
    size_t panel_count;  // At most GetMaxPanelCount().
    size_t first_step;   // Where the columns of `panels` start within an input row.
    // What the caller will multiply later, with the segment count and strides of `panels`. It is
    // prefetched at an even rate, so that memory and arithmetic work at the same time.
    const int8_t* const* next_segments;
    size_t next_offset;
  };

  // Multiplies every row by the panels, into `output` shaped [row][panel][kPanelRows]. The product
  // with first_step 0 overwrites it and later ones add to it. Its content is meaningful only once
  // every column has been covered.
  void MultiplyPanels(const Product& product, int32_t* output, size_t output_stride) const;

 private:
  struct Group {
    size_t first_row;
    size_t row_count;
  };

  const MicroKernelSet* kernels_ = nullptr;
  size_t column_count_ = 0;
  size_t padded_column_count_ = 0;
  std::vector<Group> groups_;
  Buffer<uint32_t> group_indices_;  // By row.
  size_t prefetch_increment_ = 0;
  Buffer<int8_t> values_;         // Shaped [group][step][row of the group][kStepColumns].
  Buffer<int32_t> sums_;          // By row.
  Buffer<StepFlags> step_flags_;  // Shaped [group][step].
};

void PackedInput::GenerateRow(size_t row, const auto& make_step) {
  const Group group = groups_[group_indices_[row]];
  const size_t column_count = padded_column_count_;
  int8_t* steps =
      values_.data() + group.first_row * column_count + (row - group.first_row) * kStepColumns;
  StepSum sum;
  for (size_t column = 0; column < column_count; column += kStepColumns) {
    const StepVector step = make_step(column);
    std::memcpy(steps + column * group.row_count, &step, sizeof(step));
    sum.AddStep(step);
  }
  sums_[row] = sum.GetTotal(column_count / kStepColumns);
}

}  // namespace codedlm::kernels::internal
