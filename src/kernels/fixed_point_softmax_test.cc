#include "kernels/fixed_point_softmax.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

// The steps 2^-2, 2^-8 and 2^-3: with the first two, a score of 1,024 is a base-2 logit of 1.
constexpr uint8_t kQueryStep = 8 * 14;
constexpr uint8_t kKeyStep = 8 * 8;
constexpr uint8_t kValueStep = 8 * 13;
constexpr int32_t kMaxScore = 127 * 127 * 256;

double DecodeStep(int code) { return std::ldexp(8 + code % 8, code / 8 - kStepCodeExponentBias); }

struct Context {
  explicit Context(size_t size)
      : scores(size), key_steps(size, kKeyStep), value_steps(size, kValueStep), weights(size) {}

  // Returns the real number that a weight of 1 stands for.
  double ComputeWeights(size_t position_count, uint8_t query_step = kQueryStep) {
    std::vector<int32_t> scratch = scores;
    const Scale scale = ComputeAttentionWeights(
        {scratch, key_steps, value_steps, query_step, position_count}, weights);
    return std::ldexp(scale.mantissa, scale.exponent);
  }
  uint64_t SumWeights() const { return std::accumulate(weights.begin(), weights.end(), 0ULL); }

  std::vector<int32_t> scores;
  std::vector<uint8_t> key_steps;
  std::vector<uint8_t> value_steps;
  std::vector<uint16_t> weights;
};

class FixedPointSoftmaxTest : public InstructionSetTest {};
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(FixedPointSoftmaxTest);

TEST_P(FixedPointSoftmaxTest, AttentionWeightsMatchFloatingPoint) {
  for (const size_t size : {1, 7, 64, 65, 333}) {
    Context context(size);
    context.scores = DrawValues<int32_t>(size, -3000, 3000);
    context.key_steps = DrawValues<uint8_t>(size, kKeyStep - 9, kKeyStep + 9);
    context.value_steps = DrawValues<uint8_t>(size, kValueStep - 20, kValueStep + 20);
    const double unit = context.ComputeWeights(size);
    std::vector<double> powers(size);
    for (size_t i = 0; i < size; ++i) {
      powers[i] =
          std::exp2(context.scores[i] * DecodeStep(context.key_steps[i]) * DecodeStep(kQueryStep));
    }
    const double total = std::accumulate(powers.begin(), powers.end(), 0.0);
    for (size_t i = 0; i < size; ++i) {
      const double expected = powers[i] / total * DecodeStep(context.value_steps[i]) / unit;
      ASSERT_NEAR(context.weights[i], expected, 0.51 + 1e-3 * expected) << size;
    }
  }
}

TEST_P(FixedPointSoftmaxTest, MaskedPositionsHaveNoEffect) {
  for (const size_t position_count : {1, 15, 64, 65, 127}) {
    Context padded(192);
    padded.scores = DrawValues<int32_t>(192, INT32_MIN, INT32_MAX);
    padded.key_steps = DrawValues<uint8_t>(192, 0, 255);
    padded.value_steps = DrawValues<uint8_t>(192, 0, 255);
    std::ranges::fill(padded.weights, 1);
    Context exact(position_count);
    exact.scores = DrawValues<int32_t>(position_count, -3000, 3000);
    std::ranges::copy(exact.scores, padded.scores.begin());
    std::ranges::copy(exact.key_steps, padded.key_steps.begin());
    std::ranges::copy(exact.value_steps, padded.value_steps.begin());

    EXPECT_EQ(padded.ComputeWeights(position_count), exact.ComputeWeights(position_count));
    exact.weights.resize(192, 0);
    EXPECT_EQ(padded.weights, exact.weights);
  }
}

TEST_P(FixedPointSoftmaxTest, SinkTokenDoesNotRoundTheOthersToZero) {
  Context context(4001);
  context.scores[0] = 15 * 1024;  // 89% of the mass.
  const double unit = context.ComputeWeights(4001);
  const double other_mass = static_cast<double>(context.SumWeights() - context.weights[0]) * unit /
                            DecodeStep(kValueStep);
  EXPECT_NEAR(other_mass, 4000.0 / (4000 + 32768), 1e-3);
}

TEST_P(FixedPointSoftmaxTest, WeightSumIsBoundedForUniformScores) {
  for (const size_t size : {127, 128, 129, 255, 256, 4000, 131072}) {
    for (uint8_t mantissa = 0; mantissa < 8; ++mantissa) {
      Context context(size);
      std::ranges::fill(context.value_steps, kValueStep + mantissa);
      context.ComputeWeights(size);
      EXPECT_LE(context.SumWeights(), kMaxAttentionWeightSum);
      EXPECT_GE(context.SumWeights(), kMaxAttentionWeightSum / 4);
    }
  }
}

TEST_P(FixedPointSoftmaxTest, ExtremeScoresAndStepsSelectTheLargest) {
  Context context(3);
  context.scores = {-kMaxScore, kMaxScore, 0};
  context.key_steps = context.value_steps = {255, 255, 255};
  const double unit = context.ComputeWeights(3, 255);
  EXPECT_EQ(context.SumWeights(), context.weights[1]);
  EXPECT_DOUBLE_EQ(context.weights[1] * unit, DecodeStep(255));
}

TEST_P(FixedPointSoftmaxTest, SamplingWeightsMatchFloatingPoint) {
  auto logits = DrawValues<int32_t>(301, -(12 << 16), 12 << 16);
  logits.push_back(-(1 << 30));
  std::vector<uint32_t> weights(logits.size());
  for (const uint32_t temperature : {1, 45875, 65536, 131072}) {
    ComputeSamplingWeights(logits, temperature, weights);
    for (size_t i = 0; i < logits.size(); ++i) {
      const double expected = 0x1p30 * std::exp((logits[i] - double{12 << 16}) / temperature);
      ASSERT_NEAR(weights[i], expected, 1 + 4e-4 * expected);
    }
  }
}

}  // namespace
}  // namespace codedlm::kernels
