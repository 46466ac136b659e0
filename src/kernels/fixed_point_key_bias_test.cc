#include "kernels/fixed_point_key_bias.h"

#include <gmock/gmock.h>

#include <cmath>
#include <complex>
#include <numbers>

#include "base/random.h"

namespace codedlm::kernels {
namespace {

TEST(KeyBiasLogitsTest, MatchesFloatingPointAtAnyDistance) {
  constexpr size_t kHeadSize = 32;
  constexpr size_t kPairCount = kHeadSize / 2;
  SplitMix64 random(1);
  const auto draw_head = [&](int32_t limit) {
    std::vector<int32_t> head(kHeadSize);
    for (int32_t& value : head) value = static_cast<int32_t>(random.DrawBelow(2 * limit)) - limit;
    return head;
  };
  KeyBiasLogits key_bias;
  for (int trial = 0; trial < 200; ++trial) {
    const std::vector query = draw_head(1 << 19);
    std::vector bias = draw_head(1 << 21);
    bias[trial % kHeadSize] = bias[3] = bias[3 + kPairCount] = 0;
    std::vector<uint64_t> frequencies(kPairCount);
    for (uint64_t& frequency : frequencies) frequency = random.DrawBits() >> random.DrawBelow(30);
    const size_t position = random.DrawBelow(1 << 17);
    const size_t block = random.DrawBelow(position / kTilePositions + 1);
    key_bias.Assign(bias, frequencies);
    std::array<int32_t, kTilePositions> logits;
    key_bias.ComputeLogits(query, position, block, logits);
    for (size_t i = 0; i < kTilePositions; ++i) {
      double expected = 0;
      for (size_t pair = 0; pair < kPairCount; ++pair) {
        const uint64_t phase = frequencies[pair] * (block * kTilePositions + i - position);
        const double angle = 2 * std::numbers::pi * std::ldexp(static_cast<double>(phase), -64);
        expected += std::real(std::complex<double>(query[pair], -query[pair + kPairCount]) *
                              std::complex<double>(bias[pair], bias[pair + kPairCount]) *
                              std::polar(1.0, angle));
      }
      // The logits have a deviation of 15,000, and the tolerance is 0.06.
      ASSERT_NEAR(logits[i], std::ldexp(expected * kHeadSize, kLogitFractionBits - 32), 64);
    }
  }
}

TEST(KeyBiasLogitsTest, SaturatesAtTheLargestInputs) {
  KeyBiasLogits key_bias;
  key_bias.Assign(std::vector(kMaxHeadSize, INT32_MIN), std::vector<uint64_t>(kMaxHeadSize / 2));
  std::array<int32_t, kTilePositions> logits;
  key_bias.ComputeLogits(std::vector(kMaxHeadSize, 1 << 30), 0, 0, logits);
  EXPECT_THAT(logits, testing::Each(-kMaxBiasedLogit));
}

}  // namespace
}  // namespace codedlm::kernels
