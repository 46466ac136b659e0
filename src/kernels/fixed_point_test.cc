#include "kernels/fixed_point.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

constexpr int32_t kNarrowLimit = 1 << 30;
constexpr int64_t kWideLimit = int64_t{1} << 60;

double ConvertScale(Scale scale) { return std::ldexp(scale.mantissa, scale.exponent); }

class FixedPointTest : public InstructionSetTest {};
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(FixedPointTest);

TEST_P(FixedPointTest, RescalingRoundsHalvesUp) {
  const std::vector<int32_t> values = {-3, -1, 1, 3};
  std::vector<int32_t> output(values.size());
  RescaleToNarrow(values, std::vector<int16_t>(4, 1), {1, -17}, output);
  EXPECT_THAT(output, ElementsAre(-1, 0, 1, 2));
}

TEST_P(FixedPointTest, RescalingSaturatesAndUnderflowsAtAnyExponent) {
  const std::vector<int32_t> values = {-kNarrowLimit, -1, 0, kNarrowLimit};
  const std::vector<int16_t> multipliers(4, INT16_MIN);
  std::vector<int32_t> narrow(4);
  RescaleToNarrow(values, multipliers, {32767, 300}, narrow);
  EXPECT_THAT(narrow, ElementsAre(kNarrowLimit, kNarrowLimit, 0, -kNarrowLimit));
  RescaleToNarrow(values, multipliers, {32767, -300}, narrow);
  EXPECT_THAT(narrow, Each(0));

  std::vector<int64_t> sums(4, kWideLimit);
  AddRescaledToWide(values, multipliers, {32767, 300}, sums);
  EXPECT_THAT(sums, ElementsAre(kWideLimit, kWideLimit, kWideLimit, 0));
}

TEST_P(FixedPointTest, RescalingEqualsItsDefinitionForEveryShiftAndMagnitude) {
  auto multipliers = DrawValues<int16_t>(37, INT16_MIN, INT16_MAX);
  multipliers[0] = multipliers[36] = INT16_MIN;
  std::vector<int32_t> output(multipliers.size());
  for (int shift = 0; shift <= 62; ++shift) {
    for (int bit_count = 0; bit_count <= 30; ++bit_count) {
      for (const size_t index : {0, 36}) {
        auto values = DrawValues<int32_t>(37, -(1 << bit_count), (1 << bit_count) - 1);
        values[index] = shift % 2 == 0 ? 1 << bit_count : -(1 << bit_count);
        RescaleToNarrow(values, multipliers, {-32768, -16 - shift}, output);
        for (size_t i = 0; i < values.size(); ++i) {
          const int64_t product = int64_t{values[i]} * multipliers[i] * -32768;
          const int64_t rounded = (product + ((int64_t{1} << shift) >> 1)) >> shift;
          ASSERT_EQ(output[i], std::clamp<int64_t>(rounded, -kNarrowLimit, kNarrowLimit))
              << shift << ", " << bit_count;
        }
      }
    }
  }
}

TEST_P(FixedPointTest, AddingRescaledValuesEqualsItsDefinitionForEveryShift) {
  auto multipliers = DrawValues<int16_t>(37, INT16_MIN, INT16_MAX);
  multipliers[0] = INT16_MIN;
  for (int shift = 0; shift <= 62; ++shift) {
    for (const int64_t limit : {int64_t{1000}, kWideLimit}) {
      auto values = DrawValues<int32_t>(37, INT32_MIN, INT32_MAX);
      values[0] = shift % 2 == 0 ? INT32_MIN : INT32_MAX;
      auto sums = DrawValues<int64_t>(37, -limit, limit);
      std::vector<int64_t> expected = sums;
      for (size_t i = 0; i < values.size(); ++i) {
        const int64_t product = int64_t{values[i]} * multipliers[i] * -32768;
        const int64_t rounded = (product + ((int64_t{1} << shift) >> 1)) >> shift;
        expected[i] = std::clamp(sums[i] + std::clamp(rounded, -kWideLimit, kWideLimit),
                                 -kWideLimit, kWideLimit);
      }
      AddRescaledToWide(values, multipliers, {-32768, -32 - shift}, sums);
      ASSERT_EQ(sums, expected) << shift;
    }
  }
}

TEST_P(FixedPointTest, BiasSaturates) {
  std::vector<int32_t> values = {kNarrowLimit, -kNarrowLimit, 5};
  AddBias(std::vector<int32_t>{INT32_MAX, INT32_MIN, -7}, values);
  EXPECT_THAT(values, ElementsAre(kNarrowLimit, -kNarrowLimit, -2));
}

TEST_P(FixedPointTest, NormalizationMatchesFloatingPoint) {
  constexpr uint32_t kEpsilon = 10995116;
  for (const int bit_count : {0, 10, 24, 33, 47, 60}) {
    const int64_t limit = (int64_t{1} << bit_count) - 1;
    const auto values = DrawValues<int64_t>(577, -limit, limit);
    std::vector<int32_t> output(values.size());
    const double scale = ConvertScale(NormalizeRms(values, kEpsilon, output));
    double variance = std::ldexp(kEpsilon, -40 + 64);
    for (const int64_t value : values) variance += std::pow(value, 2) / 577;
    for (size_t i = 0; i < values.size(); ++i) {
      ASSERT_NEAR(output[i] * scale, static_cast<double>(values[i]) / std::sqrt(variance), 2e-4);
    }
  }
}

TEST_P(FixedPointTest, NormalizationHandlesTheLargestVector) {
  const std::vector<int64_t> values(65536, kWideLimit - 1);
  std::vector<int32_t> output(values.size());
  const Scale scale = NormalizeRms(values, UINT32_MAX, output);
  EXPECT_NEAR(output[0] * ConvertScale(scale), 1, 1e-4);
}

TEST_P(FixedPointTest, NormalizationResolvesValuesBesideAMassiveOutlier) {
  std::vector<int64_t> values(64, int64_t{1} << 30);
  values[0] *= 100000;
  std::vector<int32_t> output(values.size());
  NormalizeRms(values, 0, output);
  EXPECT_NEAR(static_cast<double>(output[0]) / output[1], 100000, 1000);
}

TEST_P(FixedPointTest, GatedUnitMatchesFloatingPoint) {
  auto gate = DrawValues<int32_t>(1001, -(40 << 16), 40 << 16);
  gate.insert(gate.end(), {0, kNarrowLimit, -kNarrowLimit});
  const auto up = DrawValues<int32_t>(gate.size(), -kNarrowLimit, kNarrowLimit);
  std::vector<int64_t> output(gate.size());
  ApplyGatedUnit(gate, up, output);
  for (size_t i = 0; i < gate.size(); ++i) {
    const double expected = gate[i] / (1 + std::exp2(-gate[i] / 65536.0)) * up[i];
    ASSERT_NEAR(static_cast<double>(output[i]), expected, 1e-3 * 65536 * std::abs(up[i]));
  }
}

TEST_P(FixedPointTest, GeluGatedUnitMatchesFloatingPoint) {
  auto gate = DrawValues<int32_t>(5001, -(20 << 16), 20 << 16);
  gate.insert(gate.end(), {0, 1, -1, kNarrowLimit, -kNarrowLimit});
  const auto up = DrawValues<int32_t>(gate.size(), -kNarrowLimit, kNarrowLimit);
  std::vector<int64_t> output(gate.size());
  ApplyGeluGatedUnit(gate, up, output);
  const double slope = std::sqrt(2 / std::numbers::pi);
  for (size_t i = 0; i < gate.size(); ++i) {
    const double x = gate[i] / (65536 * 2 * slope * std::numbers::log2e);
    const double expected = gate[i] * (1 + std::tanh(slope * (x + 0.044715 * x * x * x))) / 2;
    ASSERT_NEAR(static_cast<double>(output[i]), expected * up[i], 1e-3 * 65536 * std::abs(up[i]));
  }
}

TEST_P(FixedPointTest, GatedUnitEqualsItsDefinition) {
  std::vector<int32_t> gate = DrawValues<int32_t>(999, -kNarrowLimit, kNarrowLimit);
  for (int32_t value = -(17 << 16); value <= 17 << 16; ++value) {
    gate.push_back(value);
  }
  gate.insert(gate.begin(), {0, 1, -1, kNarrowLimit, -kNarrowLimit});
  const auto up = DrawValues<int32_t>(gate.size(), -kNarrowLimit, kNarrowLimit);
  std::vector<int64_t> output(gate.size());
  ApplyGatedUnit(gate, up, output);
  for (size_t i = 0; i < gate.size(); ++i) {
    const int64_t x = std::min(std::abs(gate[i]), 31 << 16);
    int64_t power = 2565;
    for (const int64_t term : {15110, 45313, 65536}) power = term - (x % 65536 / 2 * power >> 15);
    power = power << 14 >> (x >> 16) >> 15;
    int64_t tail = 7332;
    for (const int64_t term : {28744, 51844, 63045, 65381}) tail = term - (power * tail >> 15);
    tail = power * tail >> 15;
    ASSERT_EQ(output[i], (gate[i] * (gate[i] < 0 ? tail : 65536 - tail) >> 16) * up[i]) << gate[i];
  }
}

TEST_P(FixedPointTest, RopeMatchesFloatingPointAtAnyPosition) {
  const std::vector<double> turns = {0.159, 0.25, 1e-3, 1e-7};
  std::vector<uint64_t> frequencies(turns.size());
  for (size_t i = 0; i < 4; ++i) frequencies[i] = static_cast<uint64_t>(std::ldexp(turns[i], 64));
  const auto head = DrawValues<int32_t>(8, -kNarrowLimit, kNarrowLimit);
  std::vector<int32_t> factors(8);
  std::vector<int64_t> output(8);
  for (const uint32_t position : {0, 1, 2, 3, 4000, 131071}) {
    ComputeRopeFactors(frequencies, position, factors);
    ApplyRope(head, factors, output);
    for (size_t i = 0; i < 4; ++i) {
      const double angle = 2 * std::numbers::pi * turns[i] * position;
      EXPECT_NEAR(std::ldexp(output[i], -16),
                  head[i] * std::cos(angle) - head[4 + i] * std::sin(angle), 2e-5 * kNarrowLimit);
      EXPECT_NEAR(std::ldexp(output[4 + i], -16),
                  head[i] * std::sin(angle) + head[4 + i] * std::cos(angle), 2e-5 * kNarrowLimit);
    }
  }
}

TEST_P(FixedPointTest, RotationEqualsItsDefinitionAndIsOrthogonal) {
  for (const size_t size :
       {2, 4, 6, 8, 16, 18, 32, 64, 70, 128, 256, 512, 576, 896, 1022, 1024, 1536, 2048, 5120}) {
    const auto values = DrawValues<int64_t>(size, -1000, 1000);
    std::vector<int32_t> rotated(size);
    std::vector<int32_t> scratch(size);
    ASSERT_EQ(RotateVector(values, rotated, scratch), 0);

    std::vector<int32_t> expected(values.begin(), values.end());
    for (int pass = 0; pass < GetRotationPassCount(size); ++pass) {
      RunButterflyPass(expected.data(), size / 2, scratch.data(), scratch.data() + size / 2);
      expected = scratch;
    }
    EXPECT_EQ(rotated, expected) << size;
    int64_t square_difference = 0;
    for (size_t i = 0; i < size; ++i) {
      square_difference += int64_t{rotated[i]} * rotated[i] -
                           ((values[i] * values[i]) << GetRotationPassCount(size));
    }
    EXPECT_EQ(square_difference, 0) << size;
  }
}

TEST_P(FixedPointTest, RotationSpreadsAnOutlierOverAWidthWithAnOddFactor) {
  std::vector<int64_t> values(576);
  values[123] = 1;
  std::vector<int32_t> rotated(576);
  std::vector<int32_t> scratch(576);
  RotateVector(values, rotated, scratch);
  EXPECT_EQ(std::count(rotated.begin(), rotated.end(), 0), 576 - 512);
}

TEST_P(FixedPointTest, RotationReachesItsBoundWithoutOverflow) {
  const std::vector<int64_t> values(4096, kWideLimit - 1);
  std::vector<int32_t> rotated(4096);
  std::vector<int32_t> scratch(4096);
  EXPECT_EQ(RotateVector(values, rotated, scratch), 40);
  EXPECT_EQ(rotated[0], kNarrowLimit);
}

TEST_P(FixedPointTest, ActivationsUseTheWholeRangeAndErrByHalfAStep) {
  for (const int32_t limit : {1, 126, 127, 128, 16256, 1000003, kNarrowLimit}) {
    const auto values = DrawValues<int32_t>(203, -limit, limit);
    std::vector<int8_t> output(values.size());
    for (int output_limit = 1; output_limit <= 127; ++output_limit) {
      const double step = ConvertScale(QuantizeActivations(values, output_limit, output));
      EXPECT_EQ(std::ranges::min(output), -output_limit);
      EXPECT_EQ(std::ranges::max(output), output_limit);
      for (size_t i = 0; i < values.size(); ++i) ASSERT_NEAR(output[i], values[i] / step, 0.52);
    }
  }
}

TEST_P(FixedPointTest, HeadStepCodesCoverTheRangeOfNarrowValues) {
  for (const int exponent : {-32, -16, -8}) {
    for (const int32_t limit : {0, 1, 127, 1905, 1906, 65536, kNarrowLimit}) {
      const auto values = DrawValues<int32_t>(48, -limit, limit);
      std::vector<int8_t> output(values.size());
      const int code = QuantizeHead(values, exponent, output);
      const double step = std::ldexp(8 + code % 8, code / 8 - kStepCodeExponentBias - exponent);
      EXPECT_GE(std::ranges::min(output), -127);
      EXPECT_TRUE(code == 0 || limit == 0 || std::ranges::max(output) >= 112) << limit;
      for (size_t i = 0; i < values.size(); ++i) ASSERT_NEAR(output[i], values[i] / step, 0.52);
    }
  }
}

}  // namespace
}  // namespace codedlm::kernels
