#include "sampling/sampler.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/random.h"
#include "kernels/fixed_point_softmax.h"

namespace codedlm::sampling {
namespace {

__extension__ using Uint128 = unsigned __int128;

constexpr int64_t kOne = SamplingParameters::kOne;
constexpr int64_t kMaxLogit = int64_t{1} << 30;
constexpr int kWeightFractionBits = 30;
constexpr uint64_t kLnOf2 = 2977044472;  // In units of 2^-32.
// Up to this rank, one pass with a heap is faster than a selection in a copy of all logits.
constexpr size_t kMaxHeapRank = 256;

constexpr int kGeometricStepCount = 6;

int32_t SaturateLogit(int64_t value) {
  return static_cast<int32_t>(std::clamp(value, -kMaxLogit, kMaxLogit));
}

// Returns the natural logarithm, in units of 2^-16, of a sum of weights that is at least 1.
int64_t ComputeLogOfWeightSum(uint64_t sum) {
  constexpr int kFractionBits = 20;
  uint64_t log2 = std::bit_width(sum) - 1 - kWeightFractionBits;
  uint64_t mantissa = sum >> log2;
  for (int bit = 0; bit < kFractionBits; ++bit) {
    mantissa = (mantissa * mantissa) >> kWeightFractionBits;
    const uint64_t carry = mantissa >> (kWeightFractionBits + 1);
    mantissa >>= carry;
    log2 = 2 * log2 + carry;
  }
  return static_cast<int64_t>((log2 * kLnOf2) >> (kFractionBits + 16));
}

// Returns the largest threshold for which the weights at or above it hold `top_p` of the total.
// A binary search vectorizes, and a sort would not. Its result does not depend on the pivots.
uint32_t FindNucleusThreshold(std::span<const uint32_t> weights, uint32_t top_p) {
  if (top_p >= SamplingParameters::kOne) return 0;
  const Uint128 scaled_mass = Uint128{kernels::SumWeightsAtLeast(weights, 0)} * top_p;
  uint64_t required_mass = static_cast<uint64_t>(scaled_mass / SamplingParameters::kOne) + 1;
  // The weights from `low` on have the required mass, and those from `high` on do not.
  uint32_t low = 0;
  uint32_t high = 1U << 31;
  uint64_t high_mass = 0;
  const auto bisect_range = [&](uint32_t pivot) {
    const uint64_t mass = kernels::SumWeightsAtLeast(weights, pivot);
    (mass >= required_mass ? low : high) = pivot;
    if (mass < required_mass) high_mass = mass;
  };
  // Weights are exponentials, so geometric means soon leave few of them within the range.
  for (int step = 0; step < kGeometricStepCount && high - low > 1; ++step)
    bisect_range(
        std::clamp(static_cast<uint32_t>(std::sqrt((low + 1.0) * high)), low + 1, high - 1));
  Buffer<uint32_t> candidates(weights.size());
  size_t candidate_count = 0;
  for (const uint32_t weight : weights) {
    candidates[candidate_count] = weight;
    candidate_count += weight - low < high - low ? 1 : 0;
  }
  weights = std::span(candidates).first(candidate_count);
  required_mass -= high_mass;
  while (high - low > 1) bisect_range(std::midpoint(low, high));
  return low;
}

}  // namespace

std::span<const int32_t> Sampler::AdjustLogits(std::span<const int32_t> logits,
                                               const SamplingParameters& sampling,
                                               std::span<const TokenId> tokens,
                                               size_t prompt_token_count) {
  const bool has_penalty = sampling.repetition_penalty != kOne || sampling.frequency_penalty != 0 ||
                           sampling.presence_penalty != 0;
  if (!has_penalty && sampling.logit_bias.empty()) return logits;
  adjusted_logits_.resize(logits.size());
  std::ranges::copy(logits, adjusted_logits_.begin());
  for (const auto& [token, bias] : sampling.logit_bias) {
    if (token < logits.size())
      adjusted_logits_[token] = SaturateLogit(int64_t{logits[token]} + bias);
  }
  if (has_penalty) ApplyPenalties(sampling, tokens, prompt_token_count);
  return adjusted_logits_;
}

void Sampler::ApplyPenalties(const SamplingParameters& sampling, std::span<const TokenId> tokens,
                             size_t prompt_token_count) {
  counts_.resize(adjusted_logits_.size());
  // Calls `penalize` with the logit and the count of each distinct token of `counted`.
  const auto penalize_tokens = [&](std::span<const TokenId> counted, const auto& penalize) {
    // The caller finds a damaged token afterwards, and discards the result.
    if (std::ranges::any_of(counted, [&](TokenId token) { return token >= counts_.size(); }))
      return;
    for (const TokenId token : counted) counts_[token] = 0;
    for (const TokenId token : counted) ++counts_[token];
    for (const TokenId token : counted) {
      const int64_t count = std::exchange(counts_[token], 0);
      if (count > 0)
        adjusted_logits_[token] = SaturateLogit(penalize(adjusted_logits_[token], count));
    }
  };
  const size_t window =
      sampling.repetition_window == 0 ? tokens.size() : sampling.repetition_window;
  const int64_t factor = sampling.repetition_penalty;
  penalize_tokens(tokens.last(std::min(window, tokens.size())),
                  [&](int64_t logit, int64_t /*count*/) {
                    return logit > 0 ? logit * kOne / factor : (logit * factor) >> 16;
                  });
  penalize_tokens(tokens.subspan(prompt_token_count), [&](int64_t logit, int64_t count) {
    return logit - count * sampling.frequency_penalty - sampling.presence_penalty;
  });
}

int32_t Sampler::FindRankedLogit(std::span<const int32_t> logits, size_t rank) {
  rank = std::min(rank, logits.size());
  if (rank <= kMaxHeapRank) {
    ranked_logits_.resize(rank);
    std::partial_sort_copy(logits.begin(), logits.end(), ranked_logits_.begin(),
                           ranked_logits_.end(), std::greater());
  } else {
    ranked_logits_.assign(logits.begin(), logits.end());
    std::ranges::nth_element(
        ranked_logits_, ranked_logits_.begin() + static_cast<ptrdiff_t>(rank - 1), std::greater());
  }
  return ranked_logits_[rank - 1];
}

TokenLogprobs Sampler::ComputeLogprobs(std::span<const int32_t> logits, TokenId token,
                                       uint32_t top_count) {
  TokenLogprobs logprobs = {{token}};
  if (top_count > 0) {
    const int32_t min_logit = FindRankedLogit(logits, top_count);
    for (TokenId candidate = 0; candidate < logits.size(); ++candidate) {
      if (logits[candidate] >= min_logit) logprobs.push_back({candidate});
    }
    std::stable_sort(logprobs.begin() + 1, logprobs.end(),
                     [&](TokenLogprob left, TokenLogprob right) {
                       return logits[left.token] > logits[right.token];
                     });
    logprobs.resize(top_count + 1);
  }
  weights_.resize(logits.size());
  kernels::ComputeSamplingWeights(logits, kOne, weights_);
  const int64_t normalizer =
      kernels::FindMaximum(logits) + ComputeLogOfWeightSum(kernels::SumWeightsAtLeast(weights_, 0));
  for (TokenLogprob& entry : logprobs)
    entry.logprob = SaturateLogit(logits[entry.token] - normalizer);
  return logprobs;
}

TokenId Sampler::SampleToken(std::span<const int32_t> logits, const SamplingParameters& sampling,
                             uint32_t position) {
  if (sampling.temperature == 0) {
    return static_cast<TokenId>(
        std::find(logits.begin(), logits.end(), kernels::FindMaximum(logits)) - logits.begin());
  }
  weights_.resize(logits.size());
  kernels::ComputeSamplingWeights(logits, sampling.temperature, weights_);
  if (sampling.top_k > 0 || sampling.min_p > 0) {
    const int32_t min_logit =
        sampling.top_k > 0 ? FindRankedLogit(logits, sampling.top_k) : INT32_MIN;
    const uint32_t min_weight = sampling.min_p << (kWeightFractionBits - 16);
    for (size_t token = 0; token < logits.size(); ++token) {
      const bool is_kept = static_cast<int>(logits[token] >= min_logit) +
                               static_cast<int>(weights_[token] >= min_weight) ==
                           2;
      weights_[token] = is_kept ? weights_[token] : 0;
    }
  }
  const uint32_t threshold = FindNucleusThreshold(weights_, sampling.top_p);
  const Uint128 random_bits = SplitMix64::ComputeOutput(sampling.seed, position);
  const auto target =
      static_cast<uint64_t>((random_bits * kernels::SumWeightsAtLeast(weights_, threshold)) >> 64);
  uint64_t mass = 0;
  for (TokenId token = 0;; ++token) {
    mass += weights_[token] >= threshold ? weights_[token] : 0;
    if (mass > target) return token;
  }
}

}  // namespace codedlm::sampling
