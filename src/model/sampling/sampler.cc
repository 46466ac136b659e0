#include "model/sampling/sampler.h"

#include <algorithm>

#include "base/random.h"
#include "kernels/fixed_point_softmax.h"

namespace codedlm {
namespace {

__extension__ using Uint128 = unsigned __int128;

// Returns the largest threshold for which the weights at or above it hold `top_p` of the total.
// A search over the bits of the threshold vectorizes, and a sort would not.
uint32_t FindNucleusThreshold(std::span<const uint32_t> weights, uint32_t top_p) {
  if (top_p >= SamplingParameters::kOne) return 0;
  const Uint128 scaled_mass = Uint128{SumWeightsAtLeast(weights, 0)} * top_p;
  const uint64_t required_mass = static_cast<uint64_t>(scaled_mass / SamplingParameters::kOne) + 1;
  uint32_t threshold = 0;
  for (uint32_t bit = 1U << 30; bit != 0; bit >>= 1) {
    if (SumWeightsAtLeast(weights, threshold | bit) >= required_mass) threshold |= bit;
  }
  return threshold;
}

}  // namespace

TokenId Sampler::SampleToken(std::span<const int32_t> logits, const SamplingParameters& sampling,
                             uint32_t position) {
  if (sampling.temperature == 0) {
    return static_cast<TokenId>(std::find(logits.begin(), logits.end(), FindMaximum(logits)) -
                                logits.begin());
  }
  weights_.resize(logits.size());
  ComputeSamplingWeights(logits, sampling.temperature, weights_);
  const uint32_t threshold = FindNucleusThreshold(weights_, sampling.top_p);
  const Uint128 random_bits = SplitMix64::ComputeOutput(sampling.seed, position);
  const auto target =
      static_cast<uint64_t>((random_bits * SumWeightsAtLeast(weights_, threshold)) >> 64);
  uint64_t mass = 0;
  for (TokenId token = 0;; ++token) {
    mass += weights_[token] >= threshold ? weights_[token] : 0;
    if (mass > target) return token;
  }
}

}  // namespace codedlm
