#include "kernels/strassen_input.h"

#include "kernels/instruction_set.h"
#include "kernels/micro_kernel.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace codedlm::kernels::internal {

#if defined(__x86_64__)

namespace {

constexpr size_t kStrassenBlockColumns = GetBlockColumns(5);
static_assert(StrassenGroup::kMaxPairCount == MicroKernelSet::kInputCountLimit);
// With fewer rows, the sums of the operands cost about as much as the eighth product.
constexpr size_t kMinStrassenRowCount = 2 * StrassenGroup::kMinPairCount + 1;
// With shorter runs, joining the products costs more than the eighth product.
constexpr size_t kMinMeanRunLength = 4;

[[CODEDLM_TARGET_AVX2]] __m256i LoadInputBlock(const int8_t* row, size_t block) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(row) + block);
}

// Returns the end of the longest run from block `first`, and not beyond block `end`, in which the
// products of `row` with any 5-bit values fit the lanes.
[[CODEDLM_TARGET_AVX2]] size_t FindRunEnd(const int8_t* row, size_t first, size_t end) {
  const __m256i lane_order = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15));
  const __m128i limit = _mm_set1_epi64x(INT16_MAX / kFiveBitBias);
  __m128i magnitudes = {};
  for (; first < end; ++first) {
    const __m256i values = _mm256_shuffle_epi8(LoadInputBlock(row, first), lane_order);
    const __m256i sums = _mm256_sad_epu8(_mm256_abs_epi8(values), __m256i{});
    magnitudes += _mm256_castsi256_si128(sums) + _mm256_extracti128_si256(sums, 1);
    if (_mm_movemask_epi8(_mm_cmpgt_epi32(magnitudes, limit)) != 0) break;
  }
  return first;
}

// Returns `factor` times the sum of each lane over the words of a step.
uint32_t ScaleLanes(__m128i sums, int16_t factor) {
  sums = _mm_add_epi16(sums, _mm_srli_si128(sums, 8));
  sums = _mm_add_epi16(sums, _mm_srli_si128(sums, 4));
  return static_cast<uint32_t>(_mm_cvtsi128_si32(_mm_mullo_epi16(sums, _mm_set1_epi16(factor))));
}

// Appends the initial lanes of one pair for the blocks [first, end). `partner` is null for zeros.
// Returns false if an operand of a product does not fit a byte.
[[CODEDLM_TARGET_AVX2]] bool AppendInitialLanes(const int8_t* row, const int8_t* partner,
                                                size_t first, size_t end, StrassenGroup& group) {
  const __m256i ones = _mm256_set1_epi8(1);
  __m256i row_sums = {};
  __m256i partner_sums = {};
  __m256i errors = {};
  for (size_t block = first; block < end; ++block) {
    const __m256i b11_b21 = LoadInputBlock(row, block);
    const __m256i b12_b22 = partner != nullptr ? LoadInputBlock(partner, block) : __m256i{};
    const __m256i b12_b21 = _mm256_blend_epi32(b12_b22, b11_b21, 0xf0);
    const __m256i b11_b22 = _mm256_blend_epi32(b11_b21, b12_b22, 0xf0);
    const __m256i b22_b11 = _mm256_permute2x128_si256(b11_b22, b11_b22, 1);
    errors |= (_mm256_add_epi8(b11_b22, b22_b11) ^ _mm256_adds_epi8(b11_b22, b22_b11)) |
              (_mm256_sub_epi8(b12_b21, b22_b11) ^ _mm256_subs_epi8(b12_b21, b22_b11)) |
              (_mm256_add_epi8(b11_b21, b12_b22) ^ _mm256_adds_epi8(b11_b21, b12_b22));
    row_sums = _mm256_add_epi16(row_sums, _mm256_maddubs_epi16(ones, b11_b21));
    partner_sums = _mm256_add_epi16(partner_sums, _mm256_maddubs_epi16(ones, b12_b22));
  }
  const __m128i b11 = _mm256_castsi256_si128(row_sums);
  const __m128i b21 = _mm256_extracti128_si256(row_sums, 1);
  const __m128i b12 = _mm256_castsi256_si128(partner_sums);
  const __m128i b22 = _mm256_extracti128_si256(partner_sums, 1);
  group.initial_lanes.push_back({0, 0, ScaleLanes(_mm_add_epi16(b12, b22), -kFiveBitBias),
                                 ScaleLanes(_mm_add_epi16(b11, b21), -kFiveBitBias), 0,
                                 ScaleLanes(_mm_add_epi16(b11, b12), -kStrassenDifferenceBias),
                                 ScaleLanes(_mm_add_epi16(b21, b22), -kStrassenDifferenceBias)});
  return _mm256_testz_si256(errors, errors) != 0;
}

// `rows` are those of group.rows and group.partners. Returns false if their values are too large.
[[CODEDLM_TARGET_AVX2]] bool FindStrassenRuns(std::span<const int8_t* const> rows,
                                              size_t block_count, StrassenGroup& group) {
  const size_t pair_count = group.rows.row_count;
  group.run_lengths.clear();
  group.initial_lanes.clear();
  for (size_t first = 0, end = 0; first < block_count; first = end) {
    end = block_count;
    for (const int8_t* row : rows) end = FindRunEnd(row, first, end);
    if (end == first || kMinMeanRunLength * group.run_lengths.size() > first) return false;
    group.run_lengths.push_back(static_cast<uint32_t>(end - first));
    for (size_t pair = 0; pair < pair_count; ++pair) {
      const int8_t* partner = pair + pair_count < rows.size() ? rows[pair + pair_count] : nullptr;
      if (!AppendInitialLanes(rows[pair], partner, first, end, group)) return false;
    }
  }
  return true;
}

}  // namespace

bool StrassenInput::IsShapeSupported(size_t row_count, size_t column_count) {
  return GetInstructionSet() == InstructionSet::kAvx2 && row_count >= kMinStrassenRowCount &&
         column_count % kStrassenBlockColumns == 0;
}

void StrassenInput::Assign(std::span<const int8_t* const> rows, const PackedInput& packed) {
  CODEDLM_CHECK(packed.GetGroupCount() % 2 == 0 && packed.GetRowCount() == rows.size());
  Clear();
  const size_t group_count = packed.GetGroupCount() / 2;
  const size_t block_count = packed.GetColumnCount() / kStrassenBlockColumns;
  groups_.resize(std::max(groups_.size(), group_count));
  size_t first_row = 0;
  for (StrassenGroup& group : std::span(groups_).first(group_count)) {
    group.rows = packed.GetGroup(first_row);
    group.partners = packed.GetGroup(first_row + group.rows.row_count);
    if (!FindStrassenRuns(rows.subspan(first_row, group.GetRowCount()), block_count, group)) return;
    first_row += group.GetRowCount();
  }
  group_count_ = group_count;
}

void StrassenInput::MultiplyPanels(const PanelPair& panels, int32_t* output,
                                   size_t output_stride) const {
  for (const StrassenGroup& group : std::span(groups_).first(group_count_)) {
    MultiplyStrassenGroup(group, panels, output, output_stride);
    output += group.GetRowCount() * output_stride;
  }
}

#else

bool StrassenInput::IsShapeSupported(size_t /*row_count*/, size_t /*column_count*/) {
  return false;
}

void StrassenInput::Assign(std::span<const int8_t* const> /*rows*/, const PackedInput& /*packed*/) {
}

void StrassenInput::MultiplyPanels(const PanelPair& /*panels*/, int32_t* /*output*/,
                                   size_t /*output_stride*/) const {}

#endif

}  // namespace codedlm::kernels::internal
