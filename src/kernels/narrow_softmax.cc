#include <algorithm>
#include <array>
#include <bit>

#include "base/status.h"
#include "kernels/lanes.h"
#include "kernels/narrow_attention.h"
#include "kernels/panel_layout.h"
#include "kernels/short_lanes.h"

namespace codedlm::kernels {
namespace {

// The exponential is in units of 2^-15, so it is 0 beyond this argument.
constexpr int16_t kMaxBlockDistance = (16 << kLogitFractionBits) - 1;
constexpr int kScaleExpansionBits = kNarrowExponentBias - kStepCodeExponentBias;

// Returns 2^-x in units of 2^-15, for x in units of 2^-kLogitFractionBits and at most
// kMaxBlockDistance. The parabola has a relative error of 0.22%.
template <typename S>
S ComputeShortExp2(S x) {
  const S fraction = (x & ((1 << kLogitFractionBits) - 1)) << (15 - kLogitFractionBits);
  const S slope = 22027 - MultiplyFractions(fraction, S{} + 5680);
  return ShiftRightByLanes(INT16_MAX - MultiplyFractions(fraction, slope), x >> kLogitFractionBits);
}

// One block's steps, widened once for all queries.
template <size_t kBytes>
class BlockWeigher {
 public:
  using S = Shorts<kBytes>;
  using I = Ints<kBytes>;
  static constexpr size_t kShortCount = kBytes / sizeof(int16_t);
  static constexpr size_t kIntCount = kBytes / sizeof(int32_t);

  // What turns one query's scaled scores into the arguments of the exponential.
  struct Distances {
    int32_t max_score;
    int32_t shift;
    int16_t factor;
    int16_t offset;
  };

  BlockWeigher(const NarrowSteps& steps, size_t head_size)
      : steps_(steps), mean_vector_count_(DivideRoundingUp(head_size, kShortCount)) {
    for (size_t i = 0; i < kTilePositions; ++i) key_scales_[i] = steps.key_scales[i];
    CODEDLM_UNROLL for (size_t i = 0; i < kTilePositions; i += kShortCount) {
      StoreUnaligned(LoadBytesAsShorts<kBytes>(&steps.value_scales[i]) << 7, &value_scales_[i]);
    }
    StoreUnaligned(S{}, &mean_key_[(mean_vector_count_ - 1) * kShortCount]);
    constexpr size_t kMeanBytes = std::min(kBytes, kHeadSizeMultiple * sizeof(int16_t));
    for (size_t i = 0; i < head_size; i += kMeanBytes / sizeof(int16_t)) {
      StoreUnaligned(LoadBytesAsShorts<kMeanBytes>(steps.GetMeanKey() + i) << 8 >> 8,
                     &mean_key_[i]);
    }
  }

  // Multiplies `scores` by the key scales, and writes the level of `summary`.
  Distances ScaleScores(const NarrowQuery& query, BlockVector<int32_t>& scores,
                        NarrowBlockSummary& summary) const {
    I maxima;
    CODEDLM_UNROLL for (size_t i = 0; i < kTilePositions; i += kIntCount) {
      const I scaled = LoadUnaligned<I>(&scores[i]) * LoadUnaligned<I>(&key_scales_[i]);
      StoreUnaligned(scaled, &scores[i]);
      maxima = i == 0 ? scaled : SelectMaximum(maxima, scaled);
    }
    const int32_t max_score = FindMaxLane(maxima);
    const int32_t mantissa = 8 + (query.step & 7);
    const int32_t shift = std::max(GetLogitShift(query.step) - steps_.key_exponent, 0);
    const int32_t max_logit =
        ComputeMeanLogit(query) +
        static_cast<int32_t>(int64_t{max_score} * mantissa >> (shift + kScaleExpansionBits));
    summary.level = (max_logit >> kLogitFractionBits) + 1;
    return {max_score, shift, static_cast<int16_t>(mantissa << (15 - kScaleExpansionBits)),
            static_cast<int16_t>((summary.level << kLogitFractionBits) - max_logit)};
  }

  // Follows ScaleScores. Replaces each score by twice its logit, so that a factor of 1/2, which
  // fits 16 bits, gives exact distances.
  void AddBiasLogits(const NarrowQuery& query, const BlockVector<int32_t>& bias_logits,
                     BlockVector<int32_t>& scores, Distances& distances,
                     NarrowBlockSummary& summary) const {
    const int32_t mean_logit = ComputeMeanLogit(query);
    const int32_t mantissa = 8 + (query.step & 7);
    const int32_t shift = std::min(distances.shift + kScaleExpansionBits, 31);
    int32_t max_logit = -kMaxBiasedLogit;
    for (size_t i = 0; i < kTilePositions; ++i) {
      // Unsigned, because the scores of a damaged block can overflow.
      const auto product = static_cast<int32_t>(static_cast<uint32_t>(scores[i]) * mantissa);
      const int32_t logit = std::clamp(mean_logit + (product >> shift) + bias_logits[i],
                                       -kMaxBiasedLogit, kMaxBiasedLogit);
      scores[i] = 2 * logit;
      max_logit = std::max(max_logit, logit);
    }
    summary.level = (max_logit >> kLogitFractionBits) + 1;
    distances = {2 * max_logit, 0, 1 << 14,
                 static_cast<int16_t>((summary.level << kLogitFractionBits) - max_logit)};
  }

  // Precedes ScaleScores. Makes the earlier positions copies of `position`, so that they do not
  // affect the largest score.
  void RepeatPosition(size_t position, BlockVector<int32_t>& scores) {
    std::fill_n(key_scales_.begin(), position, key_scales_[position]);
    std::fill_n(scores.begin(), position, scores[position]);
  }

  // With kIsMasked, `masks` has 0 for the positions to omit, and -1 for the others.
  template <bool kIsMasked = false>
  void ComputeWeights(const Distances& distances, const BlockVector<int32_t>& scores,
                      BlockVector<int16_t>& weights, NarrowBlockSummary& summary,
                      const int16_t* masks = nullptr) const {
    const I max_score = BroadcastLane<I>(distances.max_score);
    const S factor = BroadcastLane<S>(distances.factor);
    const S offset = BroadcastLane<S>(distances.offset);
    const auto load_distances = [&, shift = distances.shift](size_t i) {
      return (max_score - LoadUnaligned<I>(&scores[i])) >> shift;
    };
    I masses = {};
    S maxima = {};
    CODEDLM_UNROLL for (size_t i = 0; i < kTilePositions; i += kShortCount) {
      const S distance =
          MultiplyFractions(PackToShorts(load_distances(i), load_distances(i + kIntCount)), factor);
      S exponential = ComputeShortExp2(SelectMinimum(distance + offset, S{} + kMaxBlockDistance));
      if constexpr (kIsMasked) exponential &= LoadUnaligned<S>(masks + i);
      const S weight = MultiplyFractions(exponential, LoadUnaligned<S>(&value_scales_[i]));
      StoreUnaligned(weight, &weights[i]);
      masses = AddPairProducts(exponential, S{} + 1, masses);
      maxima = i == 0 ? weight : SelectMaximum(maxima, weight);
    }
    summary.mass = static_cast<uint32_t>(SumLanes(masses));
    summary.max_weight = static_cast<uint16_t>(FindMaxLane(maxima));
    summary.value_exponent = steps_.value_exponent;
  }

 private:
  int32_t ComputeMeanLogit(const NarrowQuery& query) const {
    I sums = {};
    for (size_t i = 0; i < mean_vector_count_ * kShortCount; i += kShortCount) {
      sums = AddPairProducts(LoadUnaligned<S>(&mean_key_[i]),
                             LoadUnaligned<S>(&query.widened_values[i]), sums);
    }
    return SumLanes(sums) * (8 + (query.step & 7)) * (8 + (steps_.mean_step & 7)) >>
           std::max(GetLogitShift(query.step) - (steps_.mean_step >> 3), 0);
  }

  BlockVector<int32_t> key_scales_;
  BlockVector<int16_t> value_scales_;  // In units of 2^-7.
  std::array<int16_t, kMaxHeadSize> mean_key_;
  const NarrowSteps& steps_;
  size_t mean_vector_count_;
};

}  // namespace

void PrefetchNarrowSteps(const NarrowSteps& steps, size_t head_size) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(&steps);
  const size_t last = GetNarrowStepsSize(head_size) - 1;
  for (size_t i = 0; i < last; i += internal::kLineSize) __builtin_prefetch(bytes + i);
  __builtin_prefetch(bytes + last);
}

void WeighNarrowBlock(const NarrowSteps& steps, size_t head_size,
                      std::span<const NarrowQuery> queries, std::span<BlockVector<int32_t>> scores,
                      std::span<BlockVector<int16_t>> relative_weights,
                      NarrowBlockSummary* summaries, size_t summary_stride,
                      std::span<const BlockVector<int32_t>> bias_logits) {
  CODEDLM_CHECK(scores.size() == queries.size() && relative_weights.size() == queries.size());
  RunWithVectorWidth([=, &steps]<size_t kBytes>(VectorWidth<kBytes>) {
    // Separate loops over a group of queries overlap the latencies of their reductions.
    constexpr size_t kGroupSize = 8;
    const BlockWeigher<kBytes> weigher(steps, head_size);
    std::array<typename BlockWeigher<kBytes>::Distances, kGroupSize> distances;
    for (size_t begin = 0; begin < queries.size(); begin += kGroupSize) {
      const size_t end = std::min(begin + kGroupSize, queries.size());
      for (size_t i = begin; i < end; ++i) {
        distances[i - begin] =
            weigher.ScaleScores(queries[i], scores[i], summaries[i * summary_stride]);
      }
      for (size_t i = begin; i < std::min(end, bias_logits.size()); ++i) {
        weigher.AddBiasLogits(queries[i], bias_logits[i], scores[i], distances[i - begin],
                              summaries[i * summary_stride]);
      }
      for (size_t i = begin; i < end; ++i) {
        weigher.ComputeWeights(distances[i - begin], scores[i], relative_weights[i],
                               summaries[i * summary_stride]);
      }
    }
  });
}

void WeighNarrowBlockSuffix(const NarrowSteps& steps, size_t head_size, const NarrowQuery& query,
                            size_t first_position, BlockVector<int32_t>& scores,
                            BlockVector<int16_t>& relative_weights, NarrowBlockSummary& summary) {
  CODEDLM_CHECK(first_position < kTilePositions);
  BlockVector<int16_t> masks = {};
  std::ranges::fill(std::span(masks).subspan(first_position), -1);
  RunWithVectorWidth([&]<size_t kBytes>(VectorWidth<kBytes>) {
    BlockWeigher<kBytes> weigher(steps, head_size);
    weigher.RepeatPosition(first_position, scores);
    weigher.template ComputeWeights<true>(weigher.ScaleScores(query, scores, summary), scores,
                                          relative_weights, summary, masks.data());
  });
}

void RoundNarrowWeights(std::span<const BlockVector<int16_t>> relative_weights,
                        const NarrowBlockSummary* summaries, size_t summary_stride,
                        std::span<NarrowWeights> weights) {
  CODEDLM_CHECK(weights.size() == relative_weights.size());
  RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
    using S = Shorts<kBytes>;
    constexpr size_t kShortCount = kBytes / sizeof(int16_t);
    for (size_t query = 0; query < weights.size(); ++query) {
      const NarrowBlockSummary& summary = summaries[query * summary_stride];
      // Without a shift the weights are below 256, which the factor 1 - 2^-15 leaves unchanged.
      const S factor =
          BroadcastLane<S>(static_cast<int16_t>(std::min((1 << 15) >> summary.right_shift, 32767)));
      const auto round_weights = [&](size_t i) {
        return SelectMinimum(
            MultiplyFractions(LoadUnaligned<S>(&relative_weights[query][i]), factor),
            S{} + UINT8_MAX);
      };
      S sums = {};
      CODEDLM_UNROLL for (size_t i = 0; i < kTilePositions; i += 2 * kShortCount) {
        const S first = round_weights(i);
        const S second = round_weights(i + kShortCount);
        StoreUnaligned(PackToBytes(first, second), &weights[query].bytes[i]);
        sums += first + second;
      }
      weights[query].shift = summary.left_shift;
      weights[query].bias_correction = -internal::kNarrowValueBias * SumLanes(sums);
    }
  });
}

}  // namespace codedlm::kernels
