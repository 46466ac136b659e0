#include "model/sampling/sampler.h"

#include <gmock/gmock.h>

#include <cmath>

namespace codedlm {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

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

TEST(SamplerTest, SmallestTemperatureHandlesExtremeLogits) {
  const std::vector<int32_t> logits = {-(1 << 30), 1 << 30, 0};
  EXPECT_EQ(Sampler().SampleToken(logits, {.seed = UINT64_MAX, .temperature = 1}, 9), 1);
}

}  // namespace
}  // namespace codedlm
