#include "model/model.h"

#include <gmock/gmock.h>

#include "model/default_precision.h"
#include "model/model_fixture.h"
#include "model/model_sections.h"
#include "model/presets.h"

namespace codedlm::model {
namespace {

using ::testing::HasSubstr;

class ModelTest : public ModelFixture {
 protected:
  std::filesystem::path GetFilePath() const { return GetDirectory() / "model.bin"; }
  void ReplaceFile(ByteView bytes) const {
    ASSERT_TRUE(File::OpenForWriting(GetFilePath())->WriteBytes(0, bytes).IsOk());
  }

  void FlipEveryFileByte() const {
    Bytes bytes = *ReadFile(GetFilePath());
    for (uint8_t& byte : bytes) byte ^= 1;
    ReplaceFile(bytes);
  }
  static Bytes ReadEmbedding(const Model& model, TokenId token) {
    std::vector<int8_t> values(model.GetConfig().hidden_size);
    model.ReadEmbedding(token, values);
    return CopyBytes(ViewBytes(values));
  }

  // Opens the model and reads every section.
  Status ReadWholeModel() const {
    CODEDLM_ASSIGN_OR_RETURN(const Model model, Model::Open(GetDirectory()));
    for (uint32_t index = 0; index < model.GetConfig().GetMatrixCount(); ++index) {
      const Status status = model.ReadMatrix(index).GetStatus();
      EXPECT_EQ(model.OpenMatrix(index).GetStatus().GetMessage(), status.GetMessage());
      EXPECT_EQ(model.MapMatrix(index).GetStatus().GetMessage(), status.GetMessage());
      CODEDLM_RETURN_IF_ERROR(status);
    }
    return model.ReadTextBundle().GetStatus();
  }

  // Rewrites the model with valid digests, the same sections and another configuration.
  void ReplaceConfig(const ModelConfig& config) const {
    const ModelFileReader reader = *ModelFileReader::Open(GetDirectory());
    const auto writer = *ModelFileWriter::Create(GetDirectory(), "test", config);
    for (const auto& [name, section] : reader.GetIndex().sections) {
      ASSERT_TRUE(writer->AddSection(name, *reader.ReadSection(name)).IsOk());
    }
    ASSERT_TRUE(writer->Commit().IsOk());
  }
};

TEST_F(ModelTest, OpensWhatWasWritten) {
  const Model model = CreateModel(kIrregularConfig);
  EXPECT_EQ(model.GetName(), "test");
  EXPECT_EQ(model.GetConfig(), kIrregularConfig);
  const Bytes embeddings = *ModelFileReader::Open(GetDirectory())->ReadSection(kEmbeddingSection);
  EXPECT_EQ(ReadEmbedding(model, 300), CopyBytes(ByteView(embeddings).last(72)));
  EXPECT_EQ(model.ReadMatrix(0)->view.GetRowCount(), 10 * 48);
  EXPECT_TRUE(ReadWholeModel().IsOk());
}

TEST_F(ModelTest, DamageToAnySectionNamesIt) {
  CreateModel(kIrregularConfig);
  const ModelIndex index = ModelFileReader::Open(GetDirectory())->GetIndex();
  Bytes bytes = *ReadFile(GetFilePath());
  for (const auto& [name, section] : index.sections) {
    if (section.size == 0) continue;
    bytes[section.offset + section.size - 1] ^= 1;
    ReplaceFile(bytes);
    EXPECT_EQ(ReadWholeModel().GetCode(), StatusCode::kCorruption);
    EXPECT_THAT(ReadWholeModel().GetMessage(), HasSubstr(fmt::format("section {} ", name)));
    bytes[section.offset + section.size - 1] ^= 1;
  }
}

TEST_F(ModelTest, DamageToTheHeaderOrTheIndexIsDetected) {
  CreateModel(kIrregularConfig);
  Bytes bytes = *ReadFile(GetFilePath());
  for (size_t i = 0; i < 64; ++i) {
    for (const size_t offset : {i, bytes.size() - 1 - 37 * i}) {
      bytes[offset] ^= 0x81;
      ReplaceFile(bytes);
      EXPECT_THAT(Model::Open(GetDirectory()).GetStatus().GetMessage(), HasSubstr("model.bin"));
      bytes[offset] ^= 0x81;
    }
  }
}

TEST_F(ModelTest, LaterDamageDoesNotChangeTheEmbeddingsOfAModelWithACopy) {
  const Bytes expected = ReadEmbedding(CreateModel(kIrregularConfig), 300);
  const std::filesystem::path copy_path = GetDirectory() / "embeddings";
  // A copy of another model's embeddings is replaced.
  ASSERT_TRUE(WriteFileAtomically(copy_path, {Bytes(301 * 72, 7)}).IsOk());
  const Model model = *Model::Open(GetDirectory(), copy_path);
  FlipEveryFileByte();
  EXPECT_EQ(ReadEmbedding(model, 300), expected);
  EXPECT_TRUE(model.VerifyParameters(0).IsOk());
  EXPECT_EQ(model.ReadMatrix(0).GetStatus().GetCode(), StatusCode::kCorruption);
}

TEST_F(ModelTest, UnreadableEmbeddingInvalidatesTheEpoch) {
  const Model model = CreateModel(kIrregularConfig);
  const uint64_t epoch = model.GetDamageEpoch();
  FlipEveryFileByte();
  EXPECT_EQ(ReadEmbedding(model, 300), Bytes(72, 0));
  DamageCounter damage;
  EXPECT_THAT(model.VerifyParameters(epoch, &damage).GetMessage(), HasSubstr("token 300"));
  EXPECT_EQ(damage.GetTotalCount(), 1);
}

TEST_F(ModelTest, DamageToAnyParameterIsRepairedAndInvalidatesTheEpoch) {
  const Model model = CreateModel(kIrregularConfig);
  auto& parameters = const_cast<ModelParameters&>(model.GetParameters());
  const auto ranges = ListParameterMemory(kIrregularConfig, parameters);
  DamageCounter damage;
  for (const std::span<std::byte> range : ranges) {
    const uint64_t epoch = model.GetDamageEpoch();
    ASSERT_TRUE(model.VerifyParameters(epoch, &damage).IsOk());
    const std::byte expected = range.back();
    range.back() ^= std::byte{1};
    EXPECT_EQ(model.VerifyParameters(epoch, &damage).GetCode(), StatusCode::kCorruption);
    EXPECT_EQ(range.back(), expected);
    // Another pass of the same epoch may also have used the damaged value.
    EXPECT_FALSE(model.VerifyParameters(epoch, &damage).IsOk());
  }
  EXPECT_EQ(damage.GetTotalCount(), ranges.size());
}

TEST_F(ModelTest, ParameterThatCannotBeReloadedFailsEveryEpoch) {
  const Model model = CreateModel(kIrregularConfig);
  FlipEveryFileByte();
  const_cast<int16_t&>(model.GetParameters().row_scales[3].mantissas[5]) ^= 1;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(model.VerifyParameters(model.GetDamageEpoch()).GetMessage(),
                HasSubstr("model.bin"));
  }
}

TEST_F(ModelTest, TruncationIsDetected) {
  CreateModel(kIrregularConfig);
  const Bytes bytes = *ReadFile(GetFilePath());
  for (const size_t size : {size_t{0}, size_t{63}, size_t{64}, bytes.size() - 1}) {
    ReplaceFile(std::span(bytes).first(size));
    EXPECT_EQ(Model::Open(GetDirectory()).GetStatus().GetCode(), StatusCode::kCorruption);
  }
}

TEST_F(ModelTest, OtherFormatVersionIsNamed) {
  CreateModel(kIrregularConfig);
  Bytes bytes = *ReadFile(GetFilePath());
  bytes[8] = 4;
  ReplaceFile(bytes);
  EXPECT_THAT(ReadWholeModel().GetMessage(), HasSubstr("format version 4, and"));
}

TEST_F(ModelTest, SectionsMustMatchTheConfiguration) {
  CreateModel(kIrregularConfig);
  ModelConfig config = kIrregularConfig;
  config.weight_bits = 4;
  ReplaceConfig(config);
  EXPECT_THAT(ReadWholeModel().GetMessage(), HasSubstr("matrix of 4-bit weights"));
  config.vocabulary_size += 1;
  ReplaceConfig(config);
  EXPECT_THAT(ReadWholeModel().GetMessage(), HasSubstr("302 valid elements"));
}

TEST_F(ModelTest, UncommittedWriterLeavesTheOldModel) {
  const Digest digest = CreateModel(kIrregularConfig).GetDigest();
  EXPECT_TRUE(ModelFileWriter::Create(GetDirectory(), "new", kIrregularConfig).IsOk());
  EXPECT_EQ(Model::Open(GetDirectory())->GetDigest(), digest);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(GetDirectory()), {}), 1);
}

TEST_F(ModelTest, ConfigurationSurvivesSerialization) {
  EXPECT_EQ(*ParseModelConfig(SerializeModelConfig(kIrregularConfig)), kIrregularConfig);
  ModelConfig config = kIrregularConfig;
  config.layer_count = 256;
  SetDefaultPrecision(5, config);
  config.matrix_precisions.assign(config.GetMatrixCount(), {8, 127});
  config.matrix_precisions[3] = {6, 16};
  EXPECT_EQ(*ParseModelConfig(SerializeModelConfig(config)), config);
  SetArithmeticVersion(2, config);
  EXPECT_EQ(*ParseModelConfig(SerializeModelConfig(config)), config);
}

// Release 0.4.0 requires this key, and ignores those that it does not know.
TEST_F(ModelTest, VersionTwoLacksAKeyOfVersionOne) {
  ModelConfig config = kIrregularConfig;
  SetArithmeticVersion(1, config);
  EXPECT_THAT(SerializeModelConfig(config), HasSubstr("\"feed_forward_size\""));
  SetArithmeticVersion(2, config);
  EXPECT_THAT(SerializeModelConfig(config), ::testing::Not(HasSubstr("\"feed_forward_size\"")));
}

TEST_F(ModelTest, OnlyADownMatrixWithASmallLimitHasSeveralInputBlocks) {
  ModelConfig config = kIrregularConfig;
  SetDefaultPrecision(5, config);
  config.matrix_precisions[7].input_limit = 64;
  EXPECT_EQ(config.GetInputBlockCount(3), 1);
  SetArithmeticVersion(2, config, 32);
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    EXPECT_EQ(config.GetInputBlockCount(index), index == 3 ? 3 : 1) << index;
  }
  EXPECT_EQ(config.GetInputBlock(3, 1), (InputBlock{32, 32}));
  EXPECT_EQ(config.GetInputBlock(3, 2), (InputBlock{64, 38}));
  EXPECT_EQ(config.GetInputBlock(7, 0), (InputBlock{0, 102}));
  SetArithmeticVersion(2, config, 128);
  EXPECT_EQ(config.GetInputBlock(3, 0), (InputBlock{0, 102}));
}

TEST_F(ModelTest, InvalidPrecisionNamesTheMatrix) {
  ModelConfig config = kIrregularConfig;
  const auto get_error = [&] {
    return ParseModelConfig(SerializeModelConfig(config)).GetStatus().GetMessage();
  };
  SetDefaultPrecision(5, config);
  config.matrix_precisions[2].input_limit = 128;
  EXPECT_THAT(get_error(), HasSubstr("matrix_input_limits[2] is 128"));
  config.matrix_precisions.pop_back();
  EXPECT_THAT(get_error(), HasSubstr("has 8 elements; weight_bits 5 requires 9"));
  config.weight_bits = 6;
  EXPECT_THAT(get_error(), HasSubstr("weight_bits is 6"));
}

TEST_F(ModelTest, LayerDescriptionsAreSerializedAndValidated) {
  ModelConfig config = *GetPresetConfig("tiny", 5, 3);
  const auto get_error = [&] {
    return ParseModelConfig(SerializeModelConfig(config)).GetStatus().GetMessage();
  };
  config.layer_count = ModelConfig::kMaxLayerCount;
  SetDefaultPrecision(5, config);
  config.layer_descriptions.assign(config.layer_count, {2, 131072, 131072});
  EXPECT_EQ(*ParseModelConfig(SerializeModelConfig(config)), config);
  EXPECT_THAT(SerializeModelConfig(config), ::testing::Not(HasSubstr("\"feed_forward_size\"")));
  config.layer_descriptions[7].attention_window = 131073;
  EXPECT_THAT(get_error(), HasSubstr("layer_attention_windows[7] is 131073"));
  config.layer_descriptions[1].rope_table = 3;
  EXPECT_THAT(get_error(), HasSubstr("layer_rope_tables[1] is 3"));
  config.has_qkv_bias = true;
  EXPECT_THAT(get_error(), HasSubstr("has_qkv_bias is true"));
  config.layer_descriptions.pop_back();
  EXPECT_THAT(get_error(), HasSubstr("layer_rope_tables is missing or not an array"));
  config.arithmetic_version = 2;
  EXPECT_THAT(ValidateModelConfig(config).GetMessage(), HasSubstr("require arithmetic_version 3"));
}

TEST_F(ModelTest, InvalidConfigurationNamesTheField) {
  const auto get_error = [](uint32_t ModelConfig::*field, uint32_t value) {
    ModelConfig config = kIrregularConfig;
    config.*field = value;
    return ParseModelConfig(SerializeModelConfig(config)).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error(&ModelConfig::kv_head_count, 0), HasSubstr("kv_head_count is 0"));
  EXPECT_THAT(get_error(&ModelConfig::kv_head_count, 4), HasSubstr("kv_head_count 4"));
  EXPECT_THAT(get_error(&ModelConfig::head_size, 40), HasSubstr("head_size is 40"));
  EXPECT_THAT(get_error(&ModelConfig::hidden_size, 65538), HasSubstr("hidden_size is 65538"));
  EXPECT_THAT(get_error(&ModelConfig::arithmetic_version, 4), HasSubstr("arithmetic_version is 4"));
  EXPECT_THAT(get_error(&ModelConfig::arithmetic_version, 2),
              HasSubstr("feed_forward_block_size is 0"));
  EXPECT_THAT(ParseModelConfig("{}").GetStatus().GetMessage(), HasSubstr("layer_count"));
  EXPECT_FALSE(ParseModelConfig("[1,").IsOk());
}

}  // namespace
}  // namespace codedlm::model
