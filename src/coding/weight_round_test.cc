#include <gmock/gmock.h>

#include "base/file.h"
#include "coding/freivalds.h"
#include "coding/test_support.h"
#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "kernels/matrix_multiply.h"
#include "kernels/matrix_source_fixture.h"
#include "model/default_precision.h"

namespace codedlm::coding {
namespace {

using ::testing::HasSubstr;

model::ModelConfig MakeWeightConfig(uint32_t weight_bits) {
  model::ModelConfig config = *model::GetPresetConfig("tiny");
  config.layer_count = 1;
  config.feed_forward_size = 102;
  config.feed_forward_block_size = 32;
  config.vocabulary_size = 259;
  config.weight_bits = weight_bits;
  return config;
}

// One random round and its plain result.
struct WeightRound {
  WeightRound(SplitMix64& random, const Code& code, const model::Model& model,
              uint32_t matrix_index)
      : shape(GetWeightRoundShape(code, model.GetConfig(), matrix_index, 3)),
        input(DrawIntegers<int8_t>(
            random, size_t{3} * model.GetConfig().GetMatrixShape(matrix_index).column_count, 8)),
        result(MultiplySegments(code, model, matrix_index, input)) {}

  RoundShape shape;
  std::vector<int8_t> input;
  std::vector<int32_t> result;
};

// The parameters are n, k, f and the weight bits.
class WeightRoundTest : public ::testing::TestWithParam<std::array<uint32_t, 4>> {};
INSTANTIATE_TEST_SUITE_P(, WeightRoundTest,
                         ::testing::Values(std::array{14U, 8U, 2U, 4U}, std::array{14U, 9U, 2U, 8U},
                                           std::array{3U, 1U, 1U, 4U}, std::array{32U, 20U, 4U, 8U},
                                           std::array{32U, 28U, 2U, 8U}));

TEST_P(WeightRoundTest, SharesEncodeThePlainProductAndLiarsAreLocated) {
  const auto [n, k, f, weight_bits] = GetParam();
  const Code code = *Code::Create(n, k, f);
  const model::GeneratedModel temporary(MakeWeightConfig(weight_bits));
  const model::Model& model = temporary.GetModel();
  const WeightKeys keys = *WeightKeys::Derive(code, model, kTestSecret);
  SplitMix64 random(1);
  for (uint32_t index = 0; index < model.GetConfig().GetMatrixCount(); ++index) {
    const WeightRound round(random, code, model, index);
    for (uint32_t slot = 0; slot < n; ++slot) {
      const Bytes shard = *EncodeWeightShard(code, model, index, slot);
      EXPECT_LE(shard.size(), ComputeWeightShardSizeBound(code, model.GetConfig(), index));
      const WeightShardView view = *WeightShardView::Parse(shard);
      EXPECT_EQ(view.GetIdentity(), (ShardIdentity{model.GetDigest(), index, n, k, slot}));
      ASSERT_EQ(ComputeWeightShare(view, round.input),
                PackSlotShare(code, round.shape, round.result, slot));
    }
    for (const uint32_t liar_count : {0U, f, n - k - f, n}) {
      ExpectLiarsToBeOutvoted(random, code, round.shape, round.result,
                              *keys.MakeCheck(index, round.input), liar_count);
    }
  }
}

TEST(WeightShardTest, ParityShareMayExceedInt32) {
  const Code code = *Code::Create(14, 8, 2);
  constexpr size_t kColumnCount = 1 << 15;
  // Every product has the sign of the first parity role's coefficient.
  std::vector<int8_t> weights;
  std::vector<int32_t> result;
  for (const int8_t coefficient : code.GetGeneratorRow(8)) {
    weights.insert(weights.end(), kColumnCount, coefficient > 0 ? -128 : 127);
    result.push_back(weights.back() * -128 * int32_t{kColumnCount});
  }
  const Bytes matrix =
      kernels::PackMatrix<int8_t>(8, kColumnCount, std::span<const int8_t>(weights));
  const kernels::MatrixReader reader =
      *kernels::MatrixReader::Open(kernels::MakeMemoryMatrixSource(matrix));
  model::ModelConfig config = model::kMicroModelConfig;
  config.vocabulary_size = 8;
  config.layer_count = 7;  // The LM head is then not rotated.
  const Bytes shard =
      EncodeWeightShard(code, model::GeneratedModel(config).GetModel(), 28, reader, 8)->bytes;
  const Bytes share =
      ComputeWeightShare(*WeightShardView::Parse(shard), std::vector<int8_t>(kColumnCount, -128));
  EXPECT_GT((*UnpackIntegers(share, 1))[0], INT32_MAX);
  EXPECT_EQ(share, PackSlotShare(code, {1, 1}, result, 8));
}

TEST(WeightShardTest, CheckDetectsDamageToAnyValue) {
  const Code code = *Code::Create(14, 8, 2);
  const model::GeneratedModel temporary(*model::GetPresetConfig("tiny"));
  const model::Model& model = temporary.GetModel();
  // Matrix 1 has no padding. Its values follow two headers of 64 bytes.
  for (const uint32_t slot : {0, 4, 9}) {
    EncodedWeightShard shard = *EncodeWeightShard(code, model, 1, *model.OpenMatrix(1), slot);
    ASSERT_TRUE(IsWeightShardIntact(shard));
    const int value_bits = WeightShardView::Parse(shard.bytes)->GetMatrix().GetValueBits();
    for (size_t offset = 128; offset < 64 + kernels::ComputePackedMatrixSize(16, 128, value_bits);
         ++offset) {
      shard.bytes[offset] ^= 1 << offset % 8;
      EXPECT_FALSE(IsWeightShardIntact(shard)) << "offset " << offset;
      shard.bytes[offset] ^= 1 << offset % 8;
    }
  }
}

TEST(WeightShardTest, FiveBitModelHasFiveBitDataAndEightBitParity) {
  const Code code = *Code::Create(14, 8, 2);
  model::ModelConfig config = *model::GetPresetConfig("tiny");
  model::SetDefaultPrecision(5, config);
  const model::GeneratedModel temporary(config);
  EXPECT_EQ(temporary.GetModel().MapMatrix(0)->GetValueBits(), 5);
  for (uint32_t slot = 0; slot < 14; ++slot) {
    // Matrix 0 is not rotated.
    const Bytes shard = *EncodeWeightShard(code, temporary.GetModel(), 0, slot);
    EXPECT_EQ(WeightShardView::Parse(shard)->GetMatrix().GetValueBits(), slot < 8 ? 5 : 8);
  }
}

TEST(WeightShardTest, EstimateIsCloseToTheEncodedSize) {
  const Code code = *Code::Create(14, 8, 2);
  for (const uint32_t weight_bits : {4, 5, 8}) {
    model::ModelConfig config = *model::GetPresetConfig("tiny");
    model::SetDefaultPrecision(weight_bits, config);
    const model::GeneratedModel temporary(config);
    double size = 0;
    for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
      size += (*EncodeWeightShard(code, temporary.GetModel(), index, 5)).size();
    }
    EXPECT_NEAR(EstimateWeightShardBytes(code, config, 5), size, 0.02 * size);
  }
}

TEST(WeightShardTest, RejectsDamagedFormat) {
  const model::GeneratedModel temporary(MakeWeightConfig(4));
  Bytes shard = *EncodeWeightShard(*Code::Create(14, 8, 2), temporary.GetModel(), 0, 0);
  for (const size_t size : {size_t{0}, size_t{63}, size_t{64}, shard.size() - 64}) {
    EXPECT_FALSE(WeightShardView::Parse(ByteView(shard).first(size)).IsOk()) << size;
  }
  shard[12] = 9;
  EXPECT_THAT(WeightShardView::Parse(shard).GetStatus().GetMessage(), HasSubstr("code version 9"));
}

TEST(FreivaldsTest, RejectsEveryAlteredValueAndCancellingAlterations) {
  const Code code = *Code::Create(14, 8, 2);
  const model::GeneratedModel temporary(MakeWeightConfig(4));
  SplitMix64 random(2);
  // The LM head's last segment is padded.
  const WeightRound round(random, code, temporary.GetModel(), 4);
  const WeightKeys keys = *WeightKeys::Derive(code, temporary.GetModel(), kTestSecret);
  const auto check = keys.MakeCheck(4, round.input);
  EXPECT_TRUE(check->IsResultCorrect(round.result));
  const size_t length = round.shape.segment_length;
  for (size_t i = 0; i < round.result.size(); ++i) {
    std::vector<int32_t> altered = round.result;
    altered[i] += 1;
    ASSERT_FALSE(check->IsResultCorrect(altered)) << i;
    for (const size_t distance : {size_t{1}, length, 8 * length}) {
      std::vector<int32_t> cancelling = altered;
      cancelling[(i + distance) % altered.size()] -= 1;
      ASSERT_FALSE(check->IsResultCorrect(cancelling)) << i;
    }
  }
}

TEST(FreivaldsTest, LoadsOnlyItsOwnUndamagedKeyFile) {
  const Code code = *Code::Create(14, 8, 2);
  const model::GeneratedModel temporary(MakeWeightConfig(4));
  const model::Model& model = temporary.GetModel();
  const auto path = temporary.GetDirectory() / "keys";
  const auto load = [&] { return WeightKeys::LoadFromFile(path, code, model, kTestSecret); };
  EXPECT_EQ(load().GetStatus().GetCode(), StatusCode::kNotFound);
  ASSERT_TRUE(WeightKeys::Derive(code, model, kTestSecret)->SaveToFile(path).IsOk());
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);

  SplitMix64 random(3);
  const WeightRound round(random, code, model, 3);
  const WeightKeys keys = *load();
  ExpectLiarsToBeOutvoted(random, code, round.shape, round.result, *keys.MakeCheck(3, round.input),
                          3);

  const model::GeneratedModel other(MakeWeightConfig(4), 2);
  for (const Result<WeightKeys>& result :
       {WeightKeys::LoadFromFile(path, code, other.GetModel(), kTestSecret),
        WeightKeys::LoadFromFile(path, *Code::Create(14, 9, 2), model, kTestSecret),
        WeightKeys::LoadFromFile(path, code, model, StationSecret{})}) {
    EXPECT_THAT(result.GetStatus().GetMessage(), HasSubstr("holds the keys of another"));
  }
  Bytes bytes = *ReadFile(path);
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(WriteFileAtomically(path, {bytes}).IsOk());
  EXPECT_THAT(load().GetStatus().GetMessage(), HasSubstr("is damaged"));
}

TEST(FreivaldsTest, DamagedModelGivesNeitherKeysNorShards) {
  const Code code = *Code::Create(14, 8, 2);
  const model::GeneratedModel temporary(MakeWeightConfig(4));
  const model::Model& model = temporary.GetModel();
  const model::OwnedMatrix matrix = *model.ReadMatrix(2);
  for (const auto& entry : std::filesystem::directory_iterator(temporary.GetDirectory())) {
    Bytes bytes = *ReadFile(entry.path());
    const auto match =
        std::search(bytes.begin(), bytes.end(), matrix.bytes->begin(), matrix.bytes->end());
    if (match == bytes.end()) continue;
    match[matrix.bytes->size() / 2] ^= 1;
    ASSERT_TRUE(WriteFileAtomically(entry.path(), {bytes}).IsOk());
    break;
  }
  const model::Model damaged = *model::Model::Open(temporary.GetDirectory());
  EXPECT_EQ(WeightKeys::Derive(code, damaged, kTestSecret).GetStatus().GetCode(),
            StatusCode::kCorruption);
  EXPECT_EQ(EncodeWeightShard(code, damaged, 2, 0).GetStatus().GetCode(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace codedlm::coding
