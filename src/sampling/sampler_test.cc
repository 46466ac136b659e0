#include "sampling/sampler.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "base/random.h"
#include "kernels/fixed_point_softmax.h"

namespace codedlm::sampling {
namespace {

using ::testing::DoubleNear;
using ::testing::Pointwise;

using ::testing::ElementsAre;

constexpr uint32_t kOne = SamplingParameters::kOne;

std::vector<double> MeasureFrequencies(const std::vector<double>& probabilities,
                                       const SamplingParameters& sampling) {
  constexpr uint32_t kDrawCount = 20000;
  std::vector<int32_t> logits(probabilities.size());
  for (size_t i = 0; i < logits.size(); ++i) {
    logits[i] = static_cast<int32_t>(std::log(probabilities[i]) * kOne);
  }
  Sampler sampler;
  std::vector<double> frequencies(logits.size());
  for (uint32_t position = 0; position < kDrawCount; ++position) {
    frequencies[sampler.SampleToken(logits, sampling, position)] += 1.0 / kDrawCount;
  }
  return frequencies;
}

TEST(SamplerTest, ZeroTemperatureSelectsTheFirstLargestLogit) {
  EXPECT_EQ(Sampler().SampleToken(std::vector{-5, 7, 7, 6}, {.temperature = 0}, 0), 1);
}

TEST(SamplerTest, FrequenciesFollowTheSoftmax) {
  EXPECT_THAT(MeasureFrequencies({0.1, 0.6, 0.3}, {}),
              Pointwise(DoubleNear(0.01), {0.1, 0.6, 0.3}));
  EXPECT_THAT(MeasureFrequencies({0.1, 0.6, 0.3}, {.temperature = kOne / 2}),
              Pointwise(DoubleNear(0.01), {1 / 46.0, 36 / 46.0, 9 / 46.0}));
}

TEST(SamplerTest, TopPKeepsTheSmallestSufficientSet) {
  const std::vector<double> frequencies =
      MeasureFrequencies({0.1, 0.6, 0.3}, {.top_p = kOne * 7 / 10});
  EXPECT_EQ(frequencies[0], 0);
  EXPECT_NEAR(frequencies[1], 2 / 3.0, 0.01);
  EXPECT_THAT(MeasureFrequencies({0.1, 0.6, 0.3}, {.top_p = 0}),
              Pointwise(DoubleNear(1e-6), {0.0, 1.0, 0.0}));
}

TEST(SamplerTest, TopPKeepsEqualWeightsTogether) {
  EXPECT_THAT(MeasureFrequencies({0.4, 0.2, 0.4}, {.top_p = kOne / 10}),
              Pointwise(DoubleNear(0.01), {0.5, 0.0, 0.5}));
}

TEST(SamplerTest, TopPEqualsASearchOfTheSortedWeights) {
  SplitMix64 random(1);
  for (uint32_t position = 0; position < 5000; ++position) {
    std::vector<int32_t> logits(1 + random.DrawBelow(300));
    const uint64_t range = uint64_t{1} << random.DrawBelow(23);
    for (int32_t& logit : logits) logit = static_cast<int32_t>(random.DrawBelow(range));
    const SamplingParameters sampling{.top_p = static_cast<uint32_t>(random.DrawBelow(kOne))};
    std::vector<uint32_t> weights(logits.size());
    kernels::ComputeSamplingWeights(logits, sampling.temperature, weights);

    std::vector<uint32_t> sorted = weights;
    std::ranges::sort(sorted, std::greater());
    const uint64_t total = std::accumulate(sorted.begin(), sorted.end(), uint64_t{0});
    auto threshold = sorted.begin();
    for (uint64_t mass = *threshold; mass <= total * sampling.top_p / kOne;) mass += *++threshold;
    std::vector<uint64_t> sums;
    sums.reserve(weights.size());
    for (const uint32_t weight : weights)
      sums.push_back((sums.empty() ? 0 : sums.back()) + (weight >= *threshold ? weight : 0));
    const auto target = static_cast<uint64_t>(
        __uint128_t{SplitMix64::ComputeOutput(sampling.seed, position)} * sums.back() >> 64);
    ASSERT_EQ(Sampler().SampleToken(logits, sampling, position),
              std::ranges::upper_bound(sums, target) - sums.begin());
  }
}

TEST(SamplerTest, SmallestTemperatureHandlesExtremeLogits) {
  const std::vector<int32_t> logits = {-(1 << 30), 1 << 30, 0};
  EXPECT_EQ(Sampler().SampleToken(logits, {.seed = UINT64_MAX, .temperature = 1}, 9), 1);
}

TEST(SamplerTest, TopKAndMinPRemoveTheLeastProbableTokens) {
  const auto expected = ElementsAre(0, DoubleNear(2.0 / 3, 0.01), DoubleNear(1.0 / 3, 0.01));
  EXPECT_THAT(MeasureFrequencies({0.1, 0.6, 0.3}, {.top_k = 2}), expected);
  EXPECT_THAT(MeasureFrequencies({0.1, 0.6, 0.3}, {.min_p = kOne / 4}), expected);
}

TEST(SamplerTest, OnlyTheRepetitionPenaltyCountsThePrompt) {
  const std::vector<int32_t> logits = {600, -600, 600, 600, 600};
  const std::vector<TokenId> tokens = {0, 1, 2, 3, 3};
  Sampler sampler;
  const auto adjust_logits = [&](const SamplingParameters& sampling) {
    const std::span adjusted = sampler.AdjustLogits(logits, sampling, tokens, 2);
    return std::vector(adjusted.begin(), adjusted.end());
  };
  EXPECT_THAT(adjust_logits({.repetition_penalty = 2 * kOne}),
              ElementsAre(300, -1200, 300, 300, 600));
  EXPECT_THAT(adjust_logits({.repetition_penalty = 2 * kOne, .repetition_window = 2}),
              ElementsAre(600, -600, 600, 300, 600));
  EXPECT_THAT(
      adjust_logits({.frequency_penalty = 10, .presence_penalty = 1, .logit_bias = {{4, -5}}}),
      ElementsAre(600, -600, 589, 579, 595));
}

TEST(SamplerTest, LogprobsMatchFloatingPoint) {
  std::vector<int32_t> logits(50000);
  double sum = 0;
  for (size_t token = 0; token < logits.size(); ++token) {
    logits[token] = static_cast<int32_t>(token * 7919 % 50000 * 20);
    sum += std::exp(logits[token] / double{kOne});
  }
  const TokenLogprobs logprobs = Sampler().ComputeLogprobs(logits, 3, 2);
  ASSERT_EQ(logprobs.size(), 3);
  EXPECT_EQ(logprobs[0].token, 3);
  EXPECT_EQ(logits[logprobs[1].token], 49999 * 20);
  EXPECT_EQ(logits[logprobs[2].token], 49998 * 20);
  for (const auto& [token, logprob] : logprobs) {
    EXPECT_NEAR(logprob / double{kOne}, logits[token] / double{kOne} - std::log(sum), 3e-4);
  }
}

}  // namespace
}  // namespace codedlm::sampling
