#include "coordinator/cache/block_encoding.h"

#include <gtest/gtest.h>

#include "coordinator/cache/random_block.h"
#include "model/presets.h"

namespace codedlm::coordinator {
namespace {

constexpr uint32_t kBlockIndex = 3;
constexpr Digest kBlockName = {1, 2, 3};

// The parameter is the arithmetic version.
class BlockEncodingTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  static model::ModelConfig MakeConfig() {
    model::ModelConfig config = *model::GetPresetConfig("tiny", 4, GetParam());
    config.has_narrow_cache = GetParam() > 1;
    return config;
  }

  static void FlipBit(const void* address) {
    *static_cast<uint8_t*>(const_cast<void*>(address)) ^= 4;
  }

  std::optional<BlockSeal> SealBlock() const {
    return SealComputation(sealer_, kBlockName, kBlockIndex, block_).TakeSeal();
  }
  SharedBytes CopyValues() const { return MakeSharedBytes(OpenBlock(block_).TakeSealedValues()); }

  const model::ModelConfig config_ = MakeConfig();
  const coding::Code code_ = *coding::Code::Create(11, 6, 2);
  DamageCounter damage_;
  const BlockSealer sealer_{code_, config_, Digest{7}, damage_};
  const BlockMetadataLayout& layout_ = sealer_.GetMetadataLayout(kBlockIndex);
  OpenBlock block_ = MakeRandomBlock(model::KvLayout(config_), kBlockIndex);
};

INSTANTIATE_TEST_SUITE_P(ArithmeticVersions, BlockEncodingTest, ::testing::Values(1, 2));

TEST_P(BlockEncodingTest, StepsReadOnlyReadyLayersAndGiveTheSameSeal) {
  const BlockSeal expected = *SealBlock();
  EXPECT_TRUE(layout_.IsMetadataIntact(kBlockName, kBlockIndex, expected.metadata));
  EXPECT_TRUE(layout_.AreValuesIntact(expected.metadata, *CopyValues()));

  SealComputation computation(sealer_, kBlockName, kBlockIndex, block_);
  FlipBit(block_.GetSealedLayerView(2).values);
  EXPECT_FALSE(computation.RunStep());
  EXPECT_EQ(computation.AddReadyLayers(2), 2);
  EXPECT_TRUE(computation.RunStep());
  EXPECT_FALSE(computation.RunStep());
  EXPECT_FALSE(computation.RunStep());
  FlipBit(block_.GetSealedLayerView(2).values);
  EXPECT_EQ(computation.AddReadyLayers(3), 1);
  const BlockSeal seal = *computation.TakeSeal();
  EXPECT_EQ(seal.metadata, expected.metadata);
  EXPECT_EQ(seal.shares, expected.shares);
}

// Two releases give each other blocks during an upgrade. The first digest is that of release 0.4.0.
TEST_P(BlockEncodingTest, MetadataHasTheBytesOfItsRelease) {
  EXPECT_EQ(FormatHex(ComputeDigest(SealBlock()->metadata)).substr(0, 16),
            GetParam() == 1 ? "e9c248629d740c5c" : "b48c37aa70a898ac");
}

TEST_P(BlockEncodingTest, DamagedSourceOrCancellationGivesNoSeal) {
  const model::KvLayerView view = block_.GetSealedLayerView(3);
  for (const void* address :
       std::initializer_list<const void*>{view.values + 100, view.scales + 5}) {
    FlipBit(address);
    EXPECT_FALSE(SealBlock().has_value());
    FlipBit(address);
  }
  SealComputation computation(sealer_, kBlockName, kBlockIndex, block_);
  computation.Cancel();
  EXPECT_FALSE(computation.TakeSeal().has_value());
}

// The partial seal waits in memory for as long as a pass takes.
TEST_P(BlockEncodingTest, DamageBetweenStepsGivesNoSeal) {
  using Selector = std::function<const void*(const BlockSeal&)>;
  for (const Selector& select : std::initializer_list<Selector>{
           [](const BlockSeal& seal) { return &seal.metadata[9]; },
           [&](const BlockSeal& seal) { return layout_.GetBody(seal.metadata).data(); },
           [&](const BlockSeal& seal) {
             return layout_.GetLayerView(seal.metadata, nullptr, 1).head_checksums;
           },
           [&](const BlockSeal& seal) {
             return layout_.GetShareChecksums(seal.metadata, 4).data();
           },
           [](const BlockSeal& seal) { return seal.shares[2].data(); },
           [](const BlockSeal& seal) { return &seal.shares[10].back(); }}) {
    SealComputation computation(sealer_, kBlockName, kBlockIndex, block_);
    computation.AddReadyLayers(2);
    while (computation.RunStep()) {
    }
    FlipBit(select(computation.GetPartialSeal()));
    EXPECT_FALSE(computation.TakeSeal().has_value());
  }
}

TEST_P(BlockEncodingTest, SharesAreEncodedAgainOnlyFromIntactValues) {
  const BlockSeal seal = *SealBlock();
  const SharedBytes values = CopyValues();
  const auto encode_shares = [&] {
    ShareComputation computation(sealer_, kBlockIndex, MakeSharedBytes(seal.metadata), values,
                                 0b10000000010);
    while (computation.RunStep()) {
    }
    return computation.TakeShares();
  };
  std::vector<Bytes> expected(seal.shares.size());
  for (const size_t slot : {1, 10}) expected[slot] = seal.shares[slot];
  EXPECT_EQ(encode_shares(), expected);
  for (size_t i = 0; i < values->size(); i += 50) FlipBit(&(*values)[i]);
  EXPECT_EQ(encode_shares(), std::nullopt);
}

TEST_P(BlockEncodingTest, TrimmedMetadataIsCheckedAndItsSketchIsDerivedAgain) {
  const Bytes metadata = SealBlock()->metadata;
  const Bytes trimmed = layout_.TrimMetadata(kBlockName, kBlockIndex, metadata);
  EXPECT_FALSE(layout_.HasSketch(trimmed));
  EXPECT_TRUE(layout_.AreValuesIntact(trimmed, *CopyValues()));
  EXPECT_EQ(BlockMetadataLayout::ComputeStorageName(kBlockName, trimmed),
            BlockMetadataLayout::ComputeStorageName(kBlockName, metadata));
  for (size_t i = 0; i < trimmed.size(); i += 7) {
    FlipBit(&trimmed[i]);
    ASSERT_FALSE(layout_.IsMetadataIntact(kBlockName, kBlockIndex, trimmed)) << i;
    FlipBit(&trimmed[i]);
  }
  EXPECT_TRUE(layout_.IsMetadataIntact(kBlockName, kBlockIndex, trimmed));

  SketchComputation computation(sealer_, kBlockIndex, trimmed, CopyValues());
  while (computation.RunStep()) {
  }
  EXPECT_EQ(computation.TakeMetadata(), metadata);
}

}  // namespace
}  // namespace codedlm::coordinator
