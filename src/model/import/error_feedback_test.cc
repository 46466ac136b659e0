#include "model/import/error_feedback.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

#include "base/random.h"

namespace codedlm::model {
namespace {

constexpr size_t kColumnCount = 250;
constexpr size_t kRowCount = 50;

class ErrorFeedbackTest : public ::testing::Test {
 protected:
  std::vector<float> DrawValues(size_t count, double range) {
    std::vector<float> values(count);
    for (float& value : values) value = static_cast<float>(range * (random_.DrawFraction() - 0.5));
    return values;
  }

  // Returns inputs that have 97% of their energy in 8 directions.
  std::vector<float> DrawInputs(size_t token_count) {
    std::vector<float> inputs = DrawValues(token_count * kColumnCount, 0.15);
    for (size_t token = 0; token < token_count; ++token) {
      const std::vector<float> factors = DrawValues(8, 1);
      for (size_t i = 0; i < directions_.size(); ++i) {
        inputs[token * kColumnCount + i % kColumnCount] +=
            factors[i / kColumnCount] * directions_[i];
      }
    }
    return inputs;
  }

  std::vector<int8_t> RoundWeights(std::span<const float> calibration_inputs) {
    const Buffer<float> directions =
        ErrorFeedback::FindInputDirections(calibration_inputs, kColumnCount, pool_);
    std::vector<int8_t> levels(weights_.size());
    ErrorFeedback(directions).RoundRows(weights_, INT8_MAX, levels);
    return levels;
  }

  double SumSquaredProductErrors(std::span<const int8_t> levels,
                                 std::span<const float> inputs) const {
    double sum = 0;
    for (size_t token = 0; token < inputs.size(); token += kColumnCount) {
      for (size_t row = 0; row < levels.size(); row += kColumnCount) {
        double error = 0;
        for (size_t i = 0; i < kColumnCount; ++i) {
          error += (weights_[row + i] - static_cast<float>(levels[row + i])) * inputs[token + i];
        }
        sum += error * error;
      }
    }
    return sum;
  }

  ThreadPool pool_{2};
  SplitMix64 random_{1};
  std::vector<float> directions_ = DrawValues(8 * kColumnCount, 1);
  std::vector<float> weights_ = DrawValues(kRowCount * kColumnCount, 16);
};

TEST_F(ErrorFeedbackTest, ZeroInputsGiveTheNearestLevels) {
  const std::vector<int8_t> levels = RoundWeights(std::vector<float>(3 * kColumnCount));
  for (size_t i = 0; i < levels.size(); ++i) ASSERT_EQ(levels[i], std::lrint(weights_[i]));
}

TEST_F(ErrorFeedbackTest, ReducesTheProductErrorOnOtherInputs) {
  const std::vector<float> inputs = DrawInputs(40);
  const double nearest_error =
      SumSquaredProductErrors(RoundWeights(std::vector<float>(kColumnCount)), inputs);
  // With 30 tokens, the calibration inputs have a lower rank than the approximation.
  for (const size_t token_count : {30, 300}) {
    EXPECT_LT(SumSquaredProductErrors(RoundWeights(DrawInputs(token_count)), inputs),
              0.2 * nearest_error);
  }
}

}  // namespace
}  // namespace codedlm::model
