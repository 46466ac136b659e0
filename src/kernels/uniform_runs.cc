#include "kernels/uniform_runs.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "kernels/instruction_set.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace codedlm::kernels::internal {

#if defined(__x86_64__)

namespace {

constexpr size_t kUnitSteps = kUnitColumns / kStepColumns;

[[CODEDLM_TARGET_AVX2]] __m256i LoadTwoRows(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(address));
}

[[CODEDLM_TARGET_AVX2]] uint32_t FindMaxLaneSquareSum(const uint8_t* lines, size_t unit_count) {
  constexpr size_t kUnitSize = GetPanelSize(kUnitColumns, 8);
  constexpr size_t kQuarterSize = kLineSize / 4;
  __m256i maxima = {};
  for (size_t unit = 0; unit < unit_count; ++unit, lines += kUnitSize) {
    for (size_t quarter = 0; quarter < kLineSize; quarter += kQuarterSize) {
      __m256i sums = {};
      for (size_t offset = quarter; offset < kUnitSize; offset += kLineSize) {
        const __m256i values = _mm256_cvtepi8_epi16(
            _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(lines + offset)));
        sums = _mm256_add_epi32(sums, _mm256_madd_epi16(values, values));
      }
      maxima = _mm256_max_epi32(maxima, sums);
    }
  }
  std::array<uint32_t, 8> lanes;
  std::memcpy(lanes.data(), &maxima, sizeof(lanes));
  return std::ranges::max(lanes);
}

// Writes the sum of each lane, shaped [unit][sum_stride] with two for each row. Returns the largest
// sum of a lane's magnitudes, or with kBits == 8 of its squares, or INT16_MAX if that or a pair of
// products could saturate. With an odd row count it also reads a row of the next step.
template <int kBits>
[[CODEDLM_TARGET_AVX2]] int SumUnits(PackedInput::GroupView group, size_t unit_count, int16_t* sums,
                                     size_t sum_stride) {
  const __m256i ones = _mm256_set1_epi8(1);
  __m256i maxima = {};
  __m256i pair_maxima = {};
  __m256i magnitude_bits = {};
  for (size_t unit = 0; unit < unit_count; ++unit, sums += sum_stride) {
    for (size_t row = 0; row < group.row_count; row += 2) {
      __m256i bounds = {};
      __m256i totals = {};
      CODEDLM_UNROLL for (size_t step = 0; step < kUnitSteps; ++step) {
        const __m256i values =
            LoadTwoRows(group.GetStep(unit * kUnitSteps + step) + row * kStepColumns);
        const __m256i magnitudes = _mm256_abs_epi8(values);
        const __m256i pairs = _mm256_maddubs_epi16(ones, values);
        totals = _mm256_add_epi16(totals, pairs);
        bounds = _mm256_adds_epi16(
            bounds, _mm256_maddubs_epi16(magnitudes, kBits == 8 ? magnitudes : ones));
        if (kBits != 8) continue;
        pair_maxima = _mm256_max_epi16(pair_maxima, _mm256_abs_epi16(pairs));
        magnitude_bits |= magnitudes;
      }
      // For each row, word 0 gets the bounds and word 2 the totals.
      __m256i words = _mm256_adds_epi16(_mm256_unpacklo_epi64(bounds, totals),
                                        _mm256_unpackhi_epi64(bounds, totals));
      words = _mm256_adds_epi16(words, _mm256_srli_epi64(words, 32));
      maxima = _mm256_max_epi16(maxima, words);
      const std::array row_sums = {_mm256_extract_epi32(words, 2), _mm256_extract_epi32(words, 6)};
      std::memcpy(sums + 2 * row, &row_sums[0], sizeof(int32_t));
      if (row + 1 < group.row_count) std::memcpy(sums + 2 * row + 2, &row_sums[1], sizeof(int32_t));
    }
  }
  // The square of -128 has the wrong sign above.
  const __m256i pair_limit = _mm256_set1_epi16(INT16_MAX / UINT8_MAX);
  if (_mm256_movemask_epi8(magnitude_bits | _mm256_cmpgt_epi16(pair_maxima, pair_limit)) != 0)
    return INT16_MAX;
  std::array<int16_t, 16> lanes;
  std::memcpy(lanes.data(), &maxima, sizeof(lanes));
  return std::max({lanes[0], lanes[1], lanes[8], lanes[9]});
}

// Up to one group, the micro-kernels extract each value once too, and only nearly full blocks of
// rows are faster.
bool IsRowCountFaster(size_t row_count) {
  return row_count == 11 || row_count == 12 || row_count >= 16;
}

// `bound` is that of SumUnits. Returns 0 if one unit could overflow a lane.
size_t CountRunUnits(int value_bits, uint64_t lane_square_sum, uint64_t bound) {
  if (bound == INT16_MAX) return 0;
  size_t count = kMaxRunUnits;
  const auto can_overflow = [&] {
    if (value_bits == 5) return count * bound * kFiveBitBias > INT16_MAX;
    return count * bound * count * lane_square_sum > uint64_t{INT16_MAX} * INT16_MAX;
  };
  while (can_overflow()) --count;
  return count;
}

// Replaces the sums of the units by those of the runs, times the negated bias of the matrix.
void ComputeInitialLanes(int value_bits, size_t run_units, size_t unit_count, size_t stride,
                         int16_t* sums) {
  RunVectorized([=, factor = -(1 << (value_bits - 1))] {
    int16_t* run_sums = sums;
    for (size_t first = 0; first < unit_count; first += run_units, run_sums += stride) {
      int16_t* const totals = sums + first * stride;
      for (size_t unit = first + 1; unit < std::min(first + run_units, unit_count); ++unit) {
        for (size_t i = 0; i < stride; ++i)
          totals[i] = static_cast<int16_t>(totals[i] + sums[unit * stride + i]);
      }
      for (size_t i = 0; i < stride; ++i) run_sums[i] = static_cast<int16_t>(totals[i] * factor);
    }
  });
}

}  // namespace

uint32_t MeasureLaneSquareSum(const PlaneLayout& plane, ByteView matrix, size_t panel_count) {
  constexpr size_t kUnitSize = GetPanelSize(kUnitColumns, 8);
  if (GetInstructionSet() != InstructionSet::kAvx2 || plane.panel_size % kUnitSize != 0)
    return PackedMatrixView::kUnknownLaneSquareSum;
  return FindMaxLaneSquareSum(&matrix[plane.offset], panel_count * plane.panel_size / kUnitSize);
}

void UniformRuns::Assign(const PackedInput& input, const PackedMatrixView& matrix) {
  Clear();
  value_bits_ = matrix.GetValueBits();
  lane_square_sum_ = matrix.GetLaneSquareSum();
  const size_t row_count = input.GetRowCount();
  const bool is_bounded =
      value_bits_ == 5 ||
      (value_bits_ == 8 && lane_square_sum_ != PackedMatrixView::kUnknownLaneSquareSum);
  if (GetInstructionSet() != InstructionSet::kAvx2 || !is_bounded || !IsRowCountFaster(row_count) ||
      input.GetColumnCount() % kUnitColumns != 0) {
    return;
  }

  const size_t unit_count = input.GetColumnCount() / kUnitColumns;
  const size_t stride = 2 * row_count;
  lane_sums_.resize(unit_count * stride);
  int bound = 0;
  for (size_t row = 0; row < row_count; row += input.GetGroup(row).row_count) {
    bound = std::max(bound,
                     (value_bits_ == 5 ? SumUnits<5> : SumUnits<8>)(input.GetGroup(row), unit_count,
                                                                    &lane_sums_[2 * row], stride));
  }
  const size_t run_units = CountRunUnits(value_bits_, lane_square_sum_, bound);
  if (run_units == 0) return;

  ComputeInitialLanes(value_bits_, run_units, unit_count, stride, lane_sums_.data());
  for (size_t row = 0; row < row_count; row += input.GetGroup(row).row_count) {
    const PackedInput::GroupView group = input.GetGroup(row);
    for (size_t first = 0; first < group.row_count; first += row_blocks_.back().row_count) {
      const size_t rest = group.row_count - first;
      row_blocks_.push_back({group.steps + first * kStepColumns, group.row_count * kStepColumns,
                             rest / DivideRoundingUp(rest, RowBlock::kMaxRowCount)});
    }
  }
  CODEDLM_CHECK(std::ranges::all_of(row_blocks_, [](const RowBlock& block) {
    return block.row_count >= RowBlock::kMinRowCount;
  }));
  row_count_ = row_count;
  unit_count_ = unit_count;
  run_units_ = run_units;
}

void UniformRuns::MultiplyPanel(const RunPanel& panel, int32_t* output,
                                size_t output_stride) const {
  MultiplyUniformRuns(value_bits_,
                      {row_blocks_, row_count_, unit_count_, run_units_, lane_sums_.data()}, panel,
                      output, output_stride);
}

#else

uint32_t MeasureLaneSquareSum(const PlaneLayout& /*plane*/, ByteView /*matrix*/,
                              size_t /*panel_count*/) {
  return PackedMatrixView::kUnknownLaneSquareSum;
}

void UniformRuns::Assign(const PackedInput& /*input*/, const PackedMatrixView& /*matrix*/) {}

void UniformRuns::MultiplyPanel(const RunPanel& /*panel*/, int32_t* /*output*/,
                                size_t /*output_stride*/) const {}

#endif

}  // namespace codedlm::kernels::internal
