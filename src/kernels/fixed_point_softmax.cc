#include "kernels/fixed_point_softmax.h"

#include <algorithm>

#include "kernels/fixed_point_inline.h"
#include "kernels/instruction_set.h"

namespace codedlm::kernels {
namespace {

constexpr int kScoreFractionBits = 10;
constexpr int32_t kMaskedScore = -(1 << 30);
constexpr uint64_t kLog2OfE = 6196328019;  // In units of 2^-32.

struct WeightTotals {
  uint64_t exponential_sum = 0;
  uint64_t folded_sum = 0;
  uint32_t folded_maximum = 0;
};

// Applies the key and query steps, giving base-2 logits in units of 2^-kScoreFractionBits, and
// returns the largest. The products fit 32 bits: 127^2 * 256 * 15^2 < 2^30.
int32_t ApplyScoreSteps(int32_t* __restrict scores, const uint8_t* __restrict key_steps,
                        uint32_t query_step, int32_t position_count, int32_t padded_count) {
  const uint32_t query_mantissa = 8 + (query_step & 7);
  const int32_t base_shift =
      2 * kStepCodeExponentBias - kScoreFractionBits - static_cast<int32_t>(query_step >> 3);
  int32_t maximum = kMaskedScore;
  for (int32_t i = 0; i < padded_count; ++i) {
    const int32_t key_step = key_steps[i];
    // Unsigned, because masked scores are arbitrary.
    const auto product = static_cast<int32_t>(static_cast<uint32_t>(scores[i]) * query_mantissa *
                                              static_cast<uint32_t>(8 + (key_step & 7)));
    const int32_t logit = product >> std::max(base_shift - (key_step >> 3), 0);
    // With a conditional, g++ splits the loop at position_count, and both parts get scalar tails.
    const int32_t mask = (i - position_count) >> 31;
    scores[i] = (logit & mask) | (kMaskedScore & ~mask);
    maximum = std::max(maximum, scores[i]);
  }
  return maximum;
}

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
WeightTotals FoldValueSteps(uint32_t* __restrict logits, const uint8_t* __restrict value_steps,
                            size_t count, uint32_t max_logit, uint32_t max_value_exponent) {
  constexpr int kArgumentShift = 16 - kScoreFractionBits;
  WeightTotals totals;
  for (size_t i = 0; i < count; ++i) {
    const uint32_t value_step = value_steps[i];
    const uint32_t distance = std::min(max_logit - logits[i], kExp2Cutoff >> kArgumentShift);
    const uint32_t exponential = ComputeExp2(distance << kArgumentShift) >> 4;
    // The mask of the shift affects only masked positions, whose exponential is 0.
    const uint32_t folded =
        (exponential * (8 + (value_step & 7))) >> ((max_value_exponent - (value_step >> 3)) & 31);
    logits[i] = folded;
    totals.exponential_sum += exponential;
    totals.folded_sum += folded;
    totals.folded_maximum = std::max(totals.folded_maximum, folded);
  }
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

}  // namespace

Scale ComputeAttentionWeights(const AttentionRow& row, std::span<uint16_t> weights) {
  return RunVectorized([=] {
    const size_t padded_count = row.scores.size();
    const int32_t max_logit = ApplyScoreSteps(
        row.scores.data(), row.key_steps.data(), row.query_step,
        static_cast<int32_t>(row.position_count), static_cast<int32_t>(padded_count));
    const int max_value_exponent = FindMaxStep(row.value_steps, row.position_count) >> 3;

    auto* folded = reinterpret_cast<uint32_t*>(row.scores.data());
    const WeightTotals totals =
        FoldValueSteps(folded, row.value_steps.data(), padded_count,
                       static_cast<uint32_t>(max_logit), static_cast<uint32_t>(max_value_exponent));
    const int shift = ChooseWeightShift(totals, row.position_count);
    const uint32_t half = (1U << shift) >> 1;
    for (size_t i = 0; i < padded_count; ++i) {
      weights[i] = static_cast<uint16_t>((folded[i] + half) >> shift);
    }
    return MakeScale((uint64_t{1} << 60) / totals.exponential_sum,
                     shift + max_value_exponent - kStepCodeExponentBias - 60);
  });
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
