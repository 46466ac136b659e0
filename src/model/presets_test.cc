#include "model/presets.h"

#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "model/model_fixture.h"
#include "model/reference_generator.h"

namespace codedlm::model {
namespace {

using ::testing::ElementsAre;

class PresetTest : public ModelFixture {};

// Every platform must reproduce these values, and a change to them changes every stored model.
TEST_F(PresetTest, TinyModelAndItsAnswerAreTheSameOnEveryPlatform) {
  const Model model = CreateModel(*GetPresetConfig("tiny", 4, 1));
  EXPECT_EQ(FormatHex(model.GetDigest()),
            "120ecc1e5eb46b0a2cd1fe59448847ac75d51fd6747f202572a8035deaea69c0");
  const std::vector<TokenId> answer =
      ReferenceGenerator::Create(model, GetPool())
          ->GenerateTokens(DrawTokens(70), 8, {.seed = 1, .temperature = 45875, .top_p = 62259});
  EXPECT_THAT(answer, ElementsAre(104, 340, 438, 305, 122, 313, 266, 272));
  EXPECT_NE(CreateModel(model.GetConfig(), 2).GetDigest(), model.GetDigest());
}

// The prompt reaches three narrow blocks.
TEST_F(PresetTest, TinyModelOfVersionTwoAndItsAnswerAreTheSameOnEveryPlatform) {
  ModelConfig config = *GetPresetConfig("tiny", 5, 2);
  config.has_qkv_bias = true;
  const Model model = CreateModel(config);
  EXPECT_EQ(FormatHex(model.GetDigest()),
            "8f3a57c403e75eead871db54956f4daa8633838dac25214e3b74a63cc64ee2f3");
  const std::vector<TokenId> answer =
      ReferenceGenerator::Create(model, GetPool())
          ->GenerateTokens(DrawTokens(270), 8, {.seed = 1, .temperature = 45875, .top_p = 62259});
  EXPECT_THAT(answer, ElementsAre(216, 346, 421, 162, 238, 301, 278, 358));
}

TEST_F(PresetTest, WeightsHaveTheDeviationOfAnImport) {
  const auto measure_deviation = [&](uint32_t weight_bits, uint32_t matrix_index) {
    const OwnedMatrix matrix =
        *CreateModel(*GetPresetConfig("tiny", weight_bits)).ReadMatrix(matrix_index);
    std::vector<int8_t> weights(matrix.view.GetRowCount() * matrix.view.GetColumnCount());
    matrix.view.UnpackRows<int8_t>(0, matrix.view.GetRowCount(), weights);
    double square_sum = 0;
    for (const int8_t weight : weights) square_sum += weight * weight;
    return std::sqrt(square_sum / static_cast<double>(weights.size()));
  };
  EXPECT_NEAR(measure_deviation(5, 2), 4.3, 0.05);
  EXPECT_NEAR(measure_deviation(5, 16), 8.6, 0.1);  // The LM head.
  EXPECT_NEAR(measure_deviation(8, 2), 33.4, 0.4);
}

TEST_F(PresetTest, UnknownPresetIsNamed) {
  EXPECT_THAT(GetPresetConfig("7b").GetStatus().GetMessage(), ::testing::HasSubstr("'7b'"));
}

TEST_F(PresetTest, LargestPresetHasAbout13BillionWeights) {
  const ModelConfig config = *GetPresetConfig("13b");
  double weight_count = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    const MatrixShape shape = config.GetMatrixShape(index);
    weight_count += static_cast<double>(shape.row_count) * shape.column_count;
  }
  EXPECT_NEAR(weight_count, 13e9, 0.3e9);
}

class PresetAnswerTest : public ModelFixture, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, PresetAnswerTest, ::testing::Values("tiny", "small"));

TEST_P(PresetAnswerTest, DependsOnTheSeedAndTheFirstTokenAndDoesNotLoop) {
  const Model model = CreateModel(*GetPresetConfig(GetParam()));
  ReferenceGenerator generator = *ReferenceGenerator::Create(model, GetPool());
  std::vector<TokenId> prompt = DrawTokens(65);
  const std::vector<TokenId> greedy = generator.GenerateTokens(prompt, 24, {.temperature = 0});
  EXPECT_GE(std::set(greedy.begin(), greedy.end()).size(), 16);
  EXPECT_NE(generator.GenerateTokens(prompt, 4, {.seed = 1}),
            generator.GenerateTokens(prompt, 4, {.seed = 2}));
  prompt[0] += 1;
  EXPECT_NE(generator.GenerateTokens(prompt, 24, {.temperature = 0}), greedy);
}

}  // namespace
}  // namespace codedlm::model
