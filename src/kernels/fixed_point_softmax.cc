#include "kernels/fixed_point_softmax.h"

#include <algorithm>
#include <bit>

#include "kernels/attention.h"
#include "kernels/fixed_point_inline.h"
#include "kernels/instruction_set.h"

namespace codedlm::kernels {
namespace {

constexpr int32_t kMaskedScore = -(1 << 30);
constexpr uint64_t kLog2OfE = 6196328019;  // In units of 2^-32.

struct WeightTotals {
  uint64_t exponential_sum = 0;
  uint64_t folded_sum = 0;
  uint32_t folded_maximum = 0;
};

// Returns the largest sum.
int32_t AddBiasLogits(const AttentionRow& row) {
  const std::span logits = row.scores.first(row.position_count);
  RunVectorized([logits, addends = row.bias_logits] {
    for (size_t i = 0; i < logits.size(); ++i) {
      logits[i] = std::clamp(logits[i] + addends[i], -kMaxBiasedLogit, kMaxBiasedLogit);
    }
  });
  return FindMaximum(logits);
}

// Applies the key and query steps, giving base-2 logits in units of 2^-kLogitFractionBits, and
// returns the largest. The products fit 32 bits: 127^2 * 256 * 15^2 < 2^30.
int32_t ApplyScoreSteps(const AttentionRow& row) {
  int32_t max_logit = kMaskedScore;
  RunOnLanes(row.position_count, [row, &max_logit]<size_t kBytes>(VectorWidth<kBytes>, size_t begin,
                                                                  size_t end) {
    using I = Lanes<int32_t, kBytes>;
    using U = Lanes<uint32_t, kBytes>;
    int32_t* __restrict scores = row.scores.data();
    const uint32_t query_mantissa = 8 + (row.query_step & 7);
    const int32_t base_shift = GetLogitShift(row.query_step);
    I maxima = I{} + kMaskedScore;
    for (size_t i = begin; i < end; i += kBytes / 4) {
      const I key_step = LoadWidened<I>(&row.key_steps[i]);
      const U product =
          LoadUnaligned<U>(scores + i) * query_mantissa * std::bit_cast<U>((key_step & 7) | 8);
      const I logit = std::bit_cast<I>(product) >> SelectMaximum(base_shift - (key_step >> 3), I{});
      StoreUnaligned(logit, scores + i);
      maxima = SelectMaximum(maxima, logit);
    }
    ForEachLane(maxima, [&](int32_t logit) { max_logit = std::max(max_logit, logit); });
  });
  std::ranges::fill(row.scores.subspan(row.position_count), kMaskedScore);
  return row.bias_logits.empty() ? max_logit : AddBiasLogits(row);
}

// Sums up to 2^17 values below 2^30 in 32-bit lanes.
template <typename U>
class LaneSum {
 public:
  void AddValues(U values) {
    wrapped_sums_ += values;
    high_sums_ += values >> kLowBits;
  }
  uint64_t ComputeSum() const {
    uint32_t wrapped_sum = 0;
    uint32_t high_sum = 0;
    ForEachLane(wrapped_sums_, [&](uint32_t sum) { wrapped_sum += sum; });
    ForEachLane(high_sums_, [&](uint32_t sum) { high_sum += sum; });
    return (uint64_t{high_sum} << kLowBits) + (wrapped_sum - (high_sum << kLowBits));
  }

 private:
  static constexpr int kLowBits = 15;
  U wrapped_sums_ = {};
  U high_sums_ = {};
};

// Returns the largest of the first `count` steps. Fixed-size blocks avoid a scalar loop tail.
uint8_t FindMaxStep(std::span<const uint8_t> steps, size_t count) {
  constexpr uint8_t kBlockSize = 64;
  const size_t block_start = count - count % kBlockSize;
  const bool is_padded = block_start + kBlockSize <= steps.size();
  uint8_t maximum = 0;
  for (const uint8_t step : steps.first(is_padded ? block_start : count)) {
    maximum = std::max(maximum, step);
  }
  if (!is_padded) return maximum;
  const auto tail_count = static_cast<uint8_t>(count - block_start);
  const uint8_t* tail = &steps[block_start];
  for (uint8_t i = 0; i < kBlockSize; ++i) {
    maximum = std::max<uint8_t>(maximum, tail[i] * static_cast<uint8_t>(i < tail_count));
  }
  return maximum;
}

// Replaces each logit with its exponential times the value step, relative to 2^max_value_exponent.
WeightTotals FoldValueSteps(const AttentionRow& row, uint32_t max_logit,
                            uint32_t max_value_exponent) {
  static constexpr int kArgumentShift = 16 - kLogitFractionBits;
  WeightTotals totals;
  RunOnLanes(row.scores.size(),
             [=, &totals]<size_t kBytes>(VectorWidth<kBytes>, size_t begin, size_t end) {
               using U = Lanes<uint32_t, kBytes>;
               int32_t* __restrict logits = row.scores.data();
               LaneSum<U> exponential_sum;
               LaneSum<U> folded_sum;
               U maxima = {};
               for (size_t i = begin; i < end; i += kBytes / 4) {
                 const U value_step = LoadWidened<U>(&row.value_steps[i]);
                 const U distance = SelectMinimum(max_logit - LoadUnaligned<U>(logits + i),
                                                  U{} + (kExp2Cutoff >> kArgumentShift));
                 const U exponential = ComputeExp2(distance << kArgumentShift) >> 4;
                 // The shift of a masked position can wrap around, but its exponential is 0.
                 const U folded = (exponential * ((value_step & 7) | 8)) >>
                                  SelectMinimum(max_value_exponent - (value_step >> 3), U{} + 31);
                 StoreUnaligned(folded, logits + i);
                 exponential_sum.AddValues(exponential);
                 folded_sum.AddValues(folded);
                 maxima = SelectMaximum(maxima, folded);
               }
               totals.exponential_sum += exponential_sum.ComputeSum();
               totals.folded_sum += folded_sum.ComputeSum();
               ForEachLane(maxima, [&](uint32_t folded) {
                 totals.folded_maximum = std::max(totals.folded_maximum, folded);
               });
             });
  return totals;
}

// Rounding adds less than 1 to each weight, which `position_count` covers.
int ChooseWeightShift(const WeightTotals& totals, size_t position_count) {
  int shift = std::max(GetBitLength(totals.folded_maximum) - 16, 0);
  while (ShiftRounding(totals.folded_maximum, shift) > UINT16_MAX ||
         (totals.folded_sum >> shift) + position_count > kMaxAttentionWeightSum) {
    ++shift;
  }
  return shift;
}

// The references of the whole context for logits and for value steps.
struct ContextMaxima {
  int32_t logit;
  int32_t value_exponent;
};

// Raises the logit to an integer, so that the narrow blocks need only shifts.
ContextMaxima IncludeNarrowBlocks(std::span<const NarrowBlockSummary> blocks,
                                  ContextMaxima maxima) {
  if (blocks.empty()) return maxima;
  int32_t level = -(-maxima.logit >> kLogitFractionBits);
  for (const NarrowBlockSummary& block : blocks) {
    level = std::max(level, block.level);
    maxima.value_exponent = std::max<int32_t>(maxima.value_exponent, block.value_exponent);
  }
  return {level << kLogitFractionBits, maxima.value_exponent};
}

int32_t GetLevelDistance(const NarrowBlockSummary& block, ContextMaxima maxima) {
  return (maxima.logit >> kLogitFractionBits) - block.level;
}

// Returns the right shift from the block's relative weights, times 2^15, to the units of
// FoldValueSteps. From 31 on, every shift gives the same result.
int GetFoldShift(const NarrowBlockSummary& block, ContextMaxima maxima) {
  return std::min(GetLevelDistance(block, maxima) + maxima.value_exponent - block.value_exponent,
                  31);
}

// A block counts as kTilePositions + 1 times its largest weight, which covers the rounding to
// bytes.
void AddNarrowTotals(std::span<const NarrowBlockSummary> blocks, ContextMaxima maxima,
                     WeightTotals& totals) {
  for (const NarrowBlockSummary& block : blocks) {
    const uint32_t largest = uint32_t{block.max_weight} << 15 >> GetFoldShift(block, maxima);
    totals.exponential_sum +=
        uint64_t{block.mass} << 11 >> std::min(GetLevelDistance(block, maxima), 63);
    totals.folded_sum += (kTilePositions + 1) * uint64_t{largest};
    totals.folded_maximum = std::max(totals.folded_maximum, largest);
  }
}

void ChooseNarrowShifts(std::span<NarrowBlockSummary> blocks, ContextMaxima maxima,
                        int weight_shift) {
  for (NarrowBlockSummary& block : blocks) {
    const int exact_shift = GetFoldShift(block, maxima) + weight_shift - 15;
    const int right_shift = std::max(exact_shift, GetBitLength(block.max_weight >> 8));
    block.right_shift = static_cast<uint8_t>(std::min(right_shift, 16));
    block.left_shift = static_cast<uint8_t>(right_shift - exact_shift);
  }
}

}  // namespace

Scale ComputeAttentionWeights(const AttentionRow& row, std::span<uint16_t> weights) {
  const ContextMaxima maxima = IncludeNarrowBlocks(
      row.narrow_blocks,
      {ApplyScoreSteps(row),
       RunVectorized([=] { return FindMaxStep(row.value_steps, row.position_count); }) >> 3});
  WeightTotals totals = FoldValueSteps(row, static_cast<uint32_t>(maxima.logit),
                                       static_cast<uint32_t>(maxima.value_exponent));
  AddNarrowTotals(row.narrow_blocks, maxima, totals);
  const int shift =
      ChooseWeightShift(totals, row.position_count + row.narrow_blocks.size() * kTilePositions);
  ChooseNarrowShifts(row.narrow_blocks, maxima, shift);
  RunVectorized([=, folded = row.scores] {
    const uint32_t half = (1U << shift) >> 1;
    for (size_t i = 0; i < folded.size(); ++i) {
      weights[i] = static_cast<uint16_t>((static_cast<uint32_t>(folded[i]) + half) >> shift);
    }
  });
  return MakeScale((uint64_t{1} << 60) / totals.exponential_sum,
                   shift + maxima.value_exponent - kStepCodeExponentBias - 60);
}

int32_t FindMaximum(std::span<const int32_t> values) {
  return RunVectorized([=] {
    int32_t maximum = INT32_MIN;
    for (const int32_t value : values) maximum = std::max(maximum, value);
    return maximum;
  });
}

void ComputeSamplingWeights(std::span<const int32_t> logits, uint32_t temperature,
                            std::span<uint32_t> weights) {
  RunVectorized([=] {
    const auto maximum = static_cast<uint32_t>(FindMaximum(logits));
    const uint64_t factor = kLog2OfE / temperature;
    for (size_t i = 0; i < logits.size(); ++i) {
      const uint32_t distance = maximum - static_cast<uint32_t>(logits[i]);
      const uint64_t argument = std::min<uint64_t>((distance * factor) >> 16, kExp2Cutoff);
      weights[i] = ComputeExp2(static_cast<uint32_t>(argument));
    }
  });
}

uint64_t SumWeightsAtLeast(std::span<const uint32_t> weights, uint32_t threshold) {
  return RunVectorized([=] {
    uint64_t sum = 0;
    for (const uint32_t weight : weights)
      sum += weight * static_cast<uint32_t>(weight >= threshold);
    return sum;
  });
}

}  // namespace codedlm::kernels
