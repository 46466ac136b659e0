#include "model/down_input.h"

#include <gmock/gmock.h>

#include <cmath>

#include "model/default_precision.h"
#include "model/forward_pass.h"
#include "model/model_fixture.h"

namespace codedlm::model {
namespace {

constexpr uint32_t kGateUpIndex = 2;
constexpr uint32_t kDownIndex = 3;
constexpr size_t kRowCount = 3;

class DownInputTest : public ModelFixture {
 protected:
  // Has blocks of 32, 32 and 38 columns in version 2.
  void CreateBlockedModel(uint32_t version = 2) {
    config_ = kIrregularConfig;
    SetDefaultPrecision(5, config_);
    SetArithmeticVersion(version, config_, 32);
    model_ = CreateModel(config_);
  }

  // Returns a pass at the gate-and-up matrix of layer 0. Earlier products are zeros.
  ForwardPass StartPass() {
    ForwardPass pass(*model_, GetPool());
    const std::vector<TokenId> tokens = {5, 6, 7};
    pass.Start(std::vector<Chunk>{{tokens, 0, true}});
    CompleteWithZeros(pass);
    const KvLayout layout(config_);
    Buffer<int8_t> values(layout.GetBlockValueSize(), 0);
    Bytes scales(layout.GetBlockScaleSize(), 0);
    const KvLayerView view = layout.GetLayerView(values.data(), scales.data(), 0);
    pass.AttendResident(std::vector<KvSequenceView>{{&view, 1}});
    pass.CompleteAttention();
    CompleteWithZeros(pass);
    return pass;
  }

  void CompleteWithZeros(ForwardPass& pass) const {
    const size_t stride = config_.GetMatrixShape(pass.GetMatrixIndex()).row_count;
    pass.CompleteLinear(std::vector<int32_t>(kRowCount * stride), stride);
  }

  // Each block of each row has its own magnitude, of `min_bits` to `max_bits`.
  std::vector<int32_t> DrawProducts(int min_bits, int max_bits) {
    std::vector<int32_t> products(kRowCount * GetStride());
    uint64_t bits = 0;
    for (size_t i = 0; i < products.size(); ++i) {
      if (i % config_.feed_forward_size % 32 == 0) {
        bits = min_bits + random_.DrawBelow(max_bits - min_bits + 1);
      }
      products[i] = static_cast<int32_t>(random_.DrawBelow(uint64_t{1} << 32)) >> (32 - bits);
    }
    return products;
  }

  // Adds block after block, also after one has failed. Returns whether all of them fit.
  bool AddBlocks(ForwardPass& pass, std::span<const int32_t> products) const {
    bool has_fit = true;
    for (uint32_t index = 0; index < config_.GetInputBlockCount(kDownIndex); ++index) {
      const auto [first_column, size] = config_.GetInputBlock(kDownIndex, index);
      for (size_t row = 0; row < kRowCount; ++row) {
        const std::span gate = products.subspan(row * GetStride() + first_column);
        has_fit &= pass.AddGateUpBlock(row, index, gate.first(size),
                                       gate.subspan(config_.feed_forward_size, size));
      }
    }
    return has_fit;
  }

  std::vector<int8_t> JoinDownInputBlocks(const ForwardPass& pass) const {
    std::vector<int8_t> input;
    for (size_t row = 0; row < kRowCount; ++row) {
      for (uint32_t index = 0; index < config_.GetInputBlockCount(kDownIndex); ++index) {
        std::ranges::copy(pass.GetDownInputBlock(row, index), std::back_inserter(input));
      }
    }
    return input;
  }

  static std::vector<int8_t> CopyInput(const ForwardPass& pass) {
    return {pass.GetLinearInput().begin(), pass.GetLinearInput().end()};
  }

  static Bytes CopyStageMemory(const ForwardPass& pass) {
    std::vector<ByteView> ranges;
    pass.ListStageMemory(ranges);
    Bytes bytes;
    for (const ByteView range : ranges) std::ranges::copy(range, std::back_inserter(bytes));
    return bytes;
  }

  // Returns whether the blocks fit. `earlier_products` are those of a failed attempt.
  bool CheckBlocksAgainstWholeResult(std::span<const int32_t> earlier_products,
                                     std::span<const int32_t> products) {
    ForwardPass expected = StartPass();
    expected.CompleteLinear(products, GetStride());
    ForwardPass pass = StartPass();
    const std::vector<int8_t> gate_up_input = CopyInput(pass);
    AddBlocks(pass, earlier_products);
    const bool has_fit = AddBlocks(pass, products);
    EXPECT_EQ(pass.GetMatrixIndex(), kGateUpIndex);
    EXPECT_EQ(CopyInput(pass), gate_up_input);
    if (has_fit) {
      EXPECT_EQ(JoinDownInputBlocks(pass), CopyInput(expected));
      pass.CompleteGateUpBlocks();
    } else {
      pass.CompleteLinear(products, GetStride());
    }
    EXPECT_EQ(pass.GetMatrixIndex(), kDownIndex);
    EXPECT_EQ(CopyInput(pass), CopyInput(expected));
    EXPECT_EQ(CopyStageMemory(pass), CopyStageMemory(expected));
    EXPECT_THAT(CopyInput(pass), ::testing::Each(::testing::Ge(-127)));
    return has_fit;
  }

  // Compares one quantized row with its rotation in floating point.
  void CheckQuantizationError(std::span<const int32_t> products) {
    std::vector<int8_t> output(config_.feed_forward_size);
    const kernels::Scale input_scale = {20000, -20};
    const kernels::Scale scale =
        DownInputQuantizer(config_, model_->GetParameters(), kGateUpIndex, input_scale, output)
            .QuantizeRow(products);
    const double step = std::ldexp(scale.mantissa, scale.exponent);
    const ScaledVector& row_scales = model_->GetParameters().row_scales[kGateUpIndex];
    std::vector<int32_t> narrow(products.size());
    kernels::RescaleToNarrow(products, row_scales.mantissas,
                             input_scale.MultiplyByPowerOfTwo(row_scales.exponent), narrow);
    std::vector<int64_t> wide(output.size());
    kernels::ApplyGatedUnit(std::span(narrow).first(wide.size()),
                            std::span(narrow).last(wide.size()), wide);
    for (uint32_t index = 0; index < config_.GetInputBlockCount(kDownIndex); ++index) {
      const auto [first_column, size] = config_.GetInputBlock(kDownIndex, index);
      std::vector<double> values(wide.begin() + first_column, wide.begin() + first_column + size);
      for (int pass = 0; pass < kernels::GetRotationPassCount(size); ++pass) {
        const std::vector<double> source = values;
        kernels::RunButterflyPass(source.data(), size / 2, values.data(), &values[size / 2]);
      }
      for (size_t i = 0; i < size; ++i)
        ASSERT_NEAR(output[first_column + i], values[i] / step, 0.52);
    }
  }

  size_t GetStride() const { return size_t{2} * config_.feed_forward_size; }

 private:
  ModelConfig config_;
  std::optional<Model> model_;
  SplitMix64 random_{7};
};

TEST_F(DownInputTest, BlocksGiveTheStateOfCompleteLinearOrReportAnOverflow) {
  CreateBlockedModel();
  int fit_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    const int bits = 2 + trial % 30;
    fit_count +=
        CheckBlocksAgainstWholeResult(DrawProducts(1, 32), DrawProducts(bits, bits + trial % 2));
  }
  EXPECT_GT(fit_count, 50);
  EXPECT_LT(fit_count, 250);
}

TEST_F(DownInputTest, ExtremeProductsAreHarmless) {
  CreateBlockedModel();
  for (const int32_t value : {INT32_MIN, INT32_MAX, 0, -1}) {
    const std::vector<int32_t> products(kRowCount * GetStride(), value);
    CheckBlocksAgainstWholeResult(products, products);
  }
}

TEST_F(DownInputTest, ASingleBlockAlwaysFits) {
  CreateBlockedModel(1);
  for (int trial = 0; trial < 20; ++trial) {
    EXPECT_TRUE(CheckBlocksAgainstWholeResult(DrawProducts(1, 32), DrawProducts(1, 32)));
  }
}

TEST_F(DownInputTest, EveryValueIsWithinHalfAStep) {
  CreateBlockedModel();
  for (int trial = 0; trial < 500; ++trial) {
    const int bits = 8 + trial % 12;
    const std::vector<int32_t> products = DrawProducts(bits, bits + trial % 13);
    CheckQuantizationError(std::span(products).first(GetStride()));
  }
}

TEST_F(DownInputTest, StageMemoryCoversTheStepOfTheFirstBlock) {
  CreateBlockedModel();
  ForwardPass pass = StartPass();
  const Bytes initial = CopyStageMemory(pass);
  const std::vector<int32_t> products(32, 1000);
  ASSERT_TRUE(pass.AddGateUpBlock(1, 0, products, products));
  const Bytes with_step = CopyStageMemory(pass);
  EXPECT_NE(with_step, initial);
  ASSERT_TRUE(pass.AddGateUpBlock(1, 1, products, products));
  EXPECT_EQ(CopyStageMemory(pass), with_step);
}

}  // namespace
}  // namespace codedlm::model
