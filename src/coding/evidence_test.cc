#include "coding/evidence.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "coding/cache_sketch.h"
#include "coding/freivalds.h"
#include "coding/test_support.h"
#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "kernels/matrix_multiply.h"
#include "model/forward_pass.h"

namespace codedlm::coding {
namespace {

using ::testing::HasSubstr;

constexpr AccusedDevice kLiar = {.slot = 3, .generation = 7};
constexpr uint32_t kEvidenceRowCount = 3;

// Returns the `values` bytes of each sealed block of `tokens`, from one pass over all of them.
std::vector<Buffer<int8_t>> ComputeBlocks(const model::Model& model,
                                          std::span<const TokenId> tokens) {
  const model::KvLayout layout(model.GetConfig());
  const size_t block_count = DivideRoundingUp(tokens.size(), model::kBlockPositions);
  std::vector values(block_count, Buffer<int8_t>(layout.GetBlockValueSize(), 0));
  std::vector scales(block_count, Bytes(layout.GetBlockScaleSize(), 0));
  const model::KvLayout sealed_layout = layout.GetSealedLayout(1);
  std::vector narrow_values(block_count, Buffer<int8_t>(sealed_layout.GetBlockValueSize(), 0));
  std::vector narrow_scales(block_count, Bytes(sealed_layout.GetBlockScaleSize(), 0));
  ThreadPool pool(1);
  model::ForwardPass pass(model, pool);
  const model::Chunk chunk{tokens};
  for (pass.Start({&chunk, 1}); pass.GetStage() != model::ForwardPass::Stage::kDone;) {
    if (pass.GetStage() == model::ForwardPass::Stage::kLinear) {
      const kernels::PackedMatrixView matrix = *model.MapMatrix(pass.GetMatrixIndex());
      Buffer<int32_t> product(pass.GetLinearRowCount() * matrix.GetRowCount());
      kernels::MultiplyMatrix(matrix, pass.GetLinearInput(), product, matrix.GetRowCount());
      pass.CompleteLinear(product, matrix.GetRowCount());
      continue;
    }
    std::vector<model::KvLayerView> views;
    for (size_t i = 0; i < block_count; ++i) {
      views.push_back(layout.GetLayerView(values[i].data(), scales[i].data(), pass.GetLayer()));
      if (!layout.GetSealedLayout(i).IsNarrow()) continue;
      const model::KvLayerView narrow = sealed_layout.GetLayerView(
          narrow_values[i].data(), narrow_scales[i].data(), pass.GetLayer());
      views.back().narrowed = {narrow.values, narrow.scales, nullptr};
    }
    pass.StoreKeysAndValues(0, views);
    pass.Attend(0, views);
    pass.CompleteAttention();
  }
  narrow_values[0] = values[0];
  return sealed_layout.IsNarrow() ? narrow_values : values;
}

model::ModelConfig MakeEvidenceConfig(uint32_t arithmetic_version) {
  model::ModelConfig config = *model::GetPresetConfig("tiny", 4, arithmetic_version);
  config.has_narrow_cache = arithmetic_version > 1;
  return config;
}

class EvidenceTest : public ::testing::Test {
 protected:
  explicit EvidenceTest(uint32_t arithmetic_version = model::kDefaultArithmeticVersion)
      : temporary_(MakeEvidenceConfig(arithmetic_version)) {}

  const model::Model& GetModel() const { return temporary_.GetModel(); }
  std::filesystem::path GetPath() const { return temporary_.GetDirectory() / "evidence"; }

  // `rows` are those that `round` names.
  Evidence MakeWeightEvidence(WeightRoundDescription round = {6},
                              std::optional<kernels::RowRange> rows = {}) {
    // Accepts any result, since the keys check whole shares only.
    struct EmptyCheck final : ResultCheck {
      bool IsResultCorrect(std::span<const int32_t> /*result*/) const override { return true; }
      FieldElement ComputeFingerprint(std::span<const int64_t> /*share*/) const override {
        return {};
      }
      std::vector<FingerprintEquation> ComputeEquations() const override { return {}; }
    };
    const auto input =
        DrawIntegers<int8_t>(random_, kEvidenceRowCount * GetConfig().hidden_size, 8);
    RoundShape shape = GetWeightRoundShape(code_, GetConfig(), 6, kEvidenceRowCount);
    if (rows) shape.segment_length = rows->row_count;
    return RunRound(shape, EmptyCheck(), round, ViewBytes(input), [&](uint32_t slot) {
      const Bytes shard = *EncodeWeightShard(code_, GetModel(), 6, slot);
      return ComputeWeightShare(*WeightShardView::Parse(shard), input, rows);
    });
  }

  // With `is_miscomputed`, the blocks have random bytes.
  Evidence MakeCacheEvidence(CacheOperation operation, uint32_t layer = 2,
                             bool is_miscomputed = false) {
    CacheRoundDescription round{operation, layer, {0, 2}};
    for (int i = 0; i < 200; ++i) round.tokens.push_back(random_.DrawBelow(512));
    std::vector<Buffer<int8_t>> blocks = ComputeBlocks(GetModel(), round.tokens);
    for (Buffer<int8_t>& block : blocks) {
      if (is_miscomputed)
        std::ranges::copy(DrawIntegers<int8_t>(random_, block.size(), 8), block.begin());
    }
    const CacheCodec codec(code_, GetConfig());
    const CacheKeys keys(code_, GetConfig(), kTestSecret);
    std::vector<std::vector<Bytes>> shares;
    std::vector<Bytes> sketches;
    for (const uint32_t index : round.block_indexes) {
      std::vector<ByteView> layers;
      const size_t size = codec.GetLayout().GetBlockLayout(index).GetLayerValueSize();
      for (size_t offset = 0; offset < blocks[index].size(); offset += size) {
        layers.push_back(ViewBytes(blocks[index]).subspan(offset, size));
      }
      shares.push_back(codec.EncodeBlockShares(layers, code_.GetAllSlots(), index));
      for (uint32_t slot = 0; slot < code_.GetDeviceCount(); ++slot) {
        round.given_checksums[slot].push_back(
            CacheCodec::ComputeLayerChecksum(shares.back()[slot], layer));
      }
      // Evidence of a fetch keeps only the last block, in which the liar's value is.
      if (is_miscomputed && (operation != CacheOperation::kFetch || index == 2))
        round.block_layers.push_back(CopyBytes(layers[layer]));
      sketches.push_back(keys.ComputeBlockSketch(layers, index));
    }
    Bytes input;
    if (operation == CacheOperation::kScores) {
      input = CopyBytes(
          DrawIntegers<uint8_t>(random_, kEvidenceRowCount * GetConfig().GetQuerySize(), 8));
    } else if (operation == CacheOperation::kValues) {
      std::vector<uint16_t> weights(kEvidenceRowCount * GetConfig().head_count * 2 *
                                    model::kBlockPositions);
      // The rows differ in their encoded sizes.
      for (size_t i = 0; i < weights.size(); ++i)
        weights[i] = random_.DrawBelow(65536 >> (i / 100));
      input = codec.GetLayout().EncodeWeights(weights, kEvidenceRowCount);
    }
    const auto check = keys.MakeCheck(operation, layer, kEvidenceRowCount,
                                      {{0, sketches[0]}, {2, sketches[1]}}, input);
    return RunRound(codec.GetRoundShape(operation, layer, kEvidenceRowCount, 2), *check, round,
                    input, [&](uint32_t slot) {
                      const std::array<ByteView, 2> views = {shares[0][slot], shares[1][slot]};
                      return codec.ComputeCacheShare(operation, layer, kEvidenceRowCount, views,
                                                     input);
                    });
  }

  void ExpectVerdictFromFile(const Evidence& evidence) {
    ASSERT_TRUE(WriteEvidenceFile(GetPath(), evidence).IsOk());
    const Evidence loaded = *ReadEvidenceFile(GetPath());
    EXPECT_EQ(loaded, evidence);
    const EvidenceVerdict verdict = *VerifyEvidence(loaded, GetModel());
    EXPECT_EQ(verdict.witness_count, 10);
    EXPECT_EQ(verdict.wrong_value_count, 1);
    EXPECT_EQ(verdict.first_wrong_index, verdict.value_count - 1);
    EXPECT_EQ(verdict.received_value, verdict.expected_value + 1);
  }

  // Returns the error for `evidence` after `alter` has changed it.
  std::string GetErrorAfter(Evidence evidence, const std::function<void(Evidence&)>& alter) const {
    alter(evidence);
    return VerifyEvidence(evidence, GetModel()).GetStatus().GetMessage();
  }

 private:
  const model::ModelConfig& GetConfig() const { return GetModel().GetConfig(); }

  // The liar adds 1 to its last value.
  Evidence RunRound(const RoundShape& shape, const ResultCheck& check, RoundDescription round,
                    ByteView input, const std::function<Bytes(uint32_t)>& compute_share) {
    PackedRound replies(code_, shape);
    for (uint32_t index = 1; index <= 11; ++index) {
      // The liar is last.
      const uint32_t slot = (kLiar.slot + index) % 11;
      if (slot == kLiar.slot) CODEDLM_CHECK(replies.TryAccept(0, check));
      replies.AddPiece(slot, AlterShare(compute_share(slot), shape, shape.GetShareValueCount() - 1,
                                        slot == kLiar.slot ? 1 : 0));
    }
    CODEDLM_CHECK(replies.TryAccept(0, check));
    EXPECT_EQ(replies.GetWrongSlots(), MakeSlotMask(kLiar.slot));
    Evidence evidence = MakeEvidence(code_, GetModel().GetDigest(), round, kEvidenceRowCount, input,
                                     replies.verdict.wrong_tiles.at(0), kLiar.generation);
    // Earlier versions also described whole shards and their halves.
    if (std::holds_alternative<WeightRoundDescription>(round)) evidence.round = round;
    return evidence;
  }

  SplitMix64 random_{1};
  Code code_ = *Code::Create(14, 8, 2);
  model::GeneratedModel temporary_;
};

TEST_F(EvidenceTest, VerifiesAWeightRoundFromOneRow) {
  const Evidence evidence = MakeWeightEvidence();
  EXPECT_EQ(evidence.input.size(), 128);
  EXPECT_EQ(SummarizeEvidence(evidence),
            "device 3 (generation 7) sent a wrong share for weight matrix 6");
  ExpectVerdictFromFile(evidence);
}

TEST_F(EvidenceTest, VerifiesTilesAndHalves) {
  ExpectVerdictFromFile(
      MakeWeightEvidence({6, ShardPart::kTile, 32, 16}, kernels::RowRange{32, 16}));
  ExpectVerdictFromFile(MakeWeightEvidence({6, ShardPart::kFirstHalf}, kernels::RowRange{0, 48}));
  ExpectVerdictFromFile(MakeWeightEvidence({6, ShardPart::kSecondHalf}, kernels::RowRange{48, 48}));
}

class CacheEvidenceTest : public EvidenceTest, public ::testing::WithParamInterface<uint32_t> {
 protected:
  CacheEvidenceTest() : EvidenceTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(ArithmeticVersions, CacheEvidenceTest, ::testing::Values(1, 2));

TEST_P(CacheEvidenceTest, VerifiesEachOperationFromTheTokens) {
  ExpectVerdictFromFile(MakeCacheEvidence(CacheOperation::kScores, 0));
  ExpectVerdictFromFile(MakeCacheEvidence(CacheOperation::kValues, 3));
  ExpectVerdictFromFile(MakeCacheEvidence(CacheOperation::kFetch, 2));
}

TEST_P(CacheEvidenceTest, RejectsMalformedWeights) {
  EXPECT_THAT(GetErrorAfter(MakeCacheEvidence(CacheOperation::kValues),
                            [](Evidence& altered) { altered.input.resize(5); }),
              HasSubstr("5 bytes, which are not one row"));
}

TEST_F(EvidenceTest, HonestDeviceCannotBeFramed) {
  const Evidence evidence = MakeWeightEvidence();
  EXPECT_THAT(GetErrorAfter(evidence, [](Evidence& altered) { altered.accused_slot = 4; }),
              HasSubstr("contradict each other"));
  EXPECT_THAT(GetErrorAfter(evidence,
                            [](Evidence& altered) {
                              altered.shares.erase(kLiar.slot);
                              altered.accused_slot = 4;
                            }),
              HasSubstr("slot 4 is correct"));
  // Colluders agree on the zero result, from which the honest share of slot 4 differs.
  EXPECT_THAT(GetErrorAfter(evidence,
                            [](Evidence& altered) {
                              altered.accused_slot = 4;
                              for (auto& [slot, share] : altered.shares) {
                                if (slot != 4) share = PackIntegers(std::vector<int32_t>(96));
                              }
                            }),
              HasSubstr("differs from the one recomputed from the model"));
  EXPECT_THAT(GetErrorAfter(evidence, [](Evidence& altered) { altered.input[0] ^= 1; }),
              HasSubstr("differs from the one recomputed from the model"));
}

TEST_F(EvidenceTest, DoesNotConvictADeviceThatWasGivenAWrongShare) {
  Evidence evidence = MakeCacheEvidence(CacheOperation::kValues);
  auto& given_checksums = std::get<CacheRoundDescription>(evidence.round).given_checksums;
  ++given_checksums.at(kLiar.slot).at(1);
  EXPECT_THAT(VerifyEvidence(evidence, GetModel()).GetStatus().GetMessage(),
              HasSubstr("device 3 was given a wrong share of block 2"));
  given_checksums.clear();  // As in the files of the first release.
  ExpectVerdictFromFile(evidence);
}

TEST_F(EvidenceTest, VerifiesALieAboutMiscomputedBlocksOnlyWithTheGivenBlocks) {
  for (const CacheOperation operation :
       {CacheOperation::kScores, CacheOperation::kValues, CacheOperation::kFetch}) {
    const Evidence evidence = MakeCacheEvidence(operation, 2, /*is_miscomputed=*/true);
    ExpectVerdictFromFile(evidence);
    EXPECT_TRUE(VerifyEvidence(evidence, GetModel())->has_miscomputed_blocks);
    EXPECT_TRUE(ConfirmEvidence(evidence, GetModel().GetConfig()).IsOk());
    using Round = CacheRoundDescription;
    const std::vector<std::pair<std::function<void(Round&)>, std::string>> cases = {
        {[](Round& round) { round.block_layers.clear(); }, "was given a wrong share"},
        {[](Round& round) { std::ranges::fill(round.block_layers[0], 1); },
         "was given a wrong share"},
        {[](Round& round) { round.block_layers[0].pop_back(); }, "was given a wrong share"},
        {[](Round& round) { round.block_layers.emplace_back(); }, "a layer and a checksum"},
        {[](Round& round) { round.given_checksums.clear(); }, "a layer and a checksum"}};
    for (const auto& [alter, message] : cases) {
      Evidence altered = evidence;
      alter(std::get<Round>(altered.round));
      EXPECT_THAT(VerifyEvidence(altered, GetModel()).GetStatus().GetMessage(), HasSubstr(message));
    }
  }
}

TEST_F(EvidenceTest, ConfirmsOnlyAShareThatDiffersFromTheOthers) {
  const model::ModelConfig& config = GetModel().GetConfig();
  for (Evidence evidence : {MakeWeightEvidence(), MakeCacheEvidence(CacheOperation::kFetch)}) {
    EXPECT_TRUE(ConfirmEvidence(evidence, config).IsOk());
    // A damaged result or generator matrix would make a correct share look wrong.
    evidence.shares.erase(kLiar.slot);
    evidence.accused_slot = 4;
    EXPECT_THAT(ConfirmEvidence(evidence, config).GetMessage(), HasSubstr("slot 4 is correct"));
  }
}

TEST_F(EvidenceTest, RejectsInvalidWeightEvidence) {
  const Evidence evidence = MakeWeightEvidence();
  const std::vector<std::pair<std::function<void(Evidence&)>, std::string>> cases = {
      {[](Evidence& altered) { altered.model_digest[0] ^= 1; }, "for the model with digest"},
      {[](Evidence& altered) { altered.device_count = 40; }, "n is 40"},
      {[](Evidence& altered) { altered.accused_slot = 13; }, "slot 13 is missing"},
      {[](Evidence& altered) { altered.shares[99] = {}; }, "slot 99 does not exist"},
      {[](Evidence& altered) {
         altered.shares = {{3, {}}};
       },
       "needs 8 shares"},
      {[](Evidence& altered) { altered.shares[3].pop_back(); }, "the share of slot 3"},
      {[](Evidence& altered) { altered.input.pop_back(); }, "127 bytes; expected 128"},
      {[](Evidence& altered) {
         altered.round = WeightRoundDescription{1, ShardPart::kSecondHalf};
       },
       "not a part of shards of 16 rows"},
      {[](Evidence& altered) {
         altered.round = WeightRoundDescription{6, ShardPart::kTile, 80, 32};
       },
       "32 rows from row 80 are not a part"},
      {[](Evidence& altered) { altered.round = WeightRoundDescription{17}; }, "has 17 matrices"}};
  for (const auto& [alter, message] : cases) {
    EXPECT_THAT(GetErrorAfter(evidence, alter), HasSubstr(message));
  }
}

TEST_F(EvidenceTest, RejectsInvalidCacheEvidence) {
  const Evidence evidence = MakeCacheEvidence(CacheOperation::kScores);
  using Round = CacheRoundDescription;
  const std::vector<std::pair<std::function<void(Round&)>, std::string>> cases = {
      {[](Round& round) { round.layer = 4; }, "has 4 layers"},
      {[](Round& round) { round.tokens.pop_back(); }, "191 tokens"},
      {[](Round& round) { round.tokens[0] = 512; }, "token 512"},
      {[](Round& round) {
         round.tokens[70] ^= 1;
         round.given_checksums.clear();
       },
       "recomputed from the model"},
      {[](Round& round) { round.given_checksums[kLiar.slot].pop_back(); }, "but 1 checksums"},
      {[](Round& round) { round.block_indexes = {}; }, "not among the 3"},
      {[](Round& round) { round.block_indexes[1] = 3; }, "not among the 3"}};
  for (const auto& [alter, message] : cases) {
    Evidence altered = evidence;
    alter(std::get<Round>(altered.round));
    EXPECT_THAT(VerifyEvidence(altered, GetModel()).GetStatus().GetMessage(), HasSubstr(message));
  }
}

TEST_F(EvidenceTest, NamesWhatIsWrongWithAFile) {
  ASSERT_TRUE(WriteEvidenceFile(GetPath(), MakeWeightEvidence()).IsOk());
  const Bytes original = *ReadFile(GetPath());
  const auto get_error = [&](ByteView bytes) {
    CODEDLM_CHECK(WriteFileAtomically(GetPath(), {bytes}).IsOk());
    return ReadEvidenceFile(GetPath()).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error({}), HasSubstr("is not an evidence file"));
  EXPECT_THAT(get_error(ByteView(original).first(500)), HasSubstr("is damaged"));
  Bytes newer = original;
  newer[8] = 3;
  EXPECT_THAT(get_error(newer), HasSubstr("format version 3"));
  EXPECT_EQ(get_error(original), "");
  std::filesystem::resize_file(GetPath(), 2 * kMaxEvidenceFileBytes);
  EXPECT_THAT(ReadEvidenceFile(GetPath()).GetStatus().GetMessage(), HasSubstr("the limit is"));
}

}  // namespace
}  // namespace codedlm::coding
