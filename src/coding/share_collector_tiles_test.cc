#include <gmock/gmock.h>

#include "coding/evidence.h"
#include "coding/freivalds.h"
#include "coding/test_support.h"
#include "coding/weight_shard.h"
#include "model/presets.h"

namespace codedlm::coding {
namespace {

using ::testing::IsEmpty;

// Three input rows of the gate and up matrix of `tiny`, in six tiles of 16 rows.
class ShareCollectorTilesTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kMatrixIndex = 2;
  static constexpr uint32_t kRowCount = 3;
  static constexpr TileMask kAllTiles = 0b111111;

  // `error` is added to the last value of tile `wrong_tile` in the second row.
  void AddPiece(uint32_t slot, TileSelection tiles, int64_t error = 0, uint32_t wrong_tile = 0) {
    ShareValues share =
        EncodeNaively(code_, shape_, product_, code_.GetRole(slot, shape_.rotation));
    share[shape_.segment_length + (wrong_tile + 1) * kernels::kPanelRows - 1] += error;
    pieces_.push_back(MakePiece(layout_, slot, share, tiles));
  }

  // Gives each tile to `count` slots, which differ from tile to tile.
  void AddRotatingPieces(uint32_t count) {
    for (uint32_t slot = 0; slot < code_.GetDeviceCount(); ++slot) {
      TileMask tiles = 0;
      for (uint32_t tile = 0; tile < layout_.GetTileCount(); ++tile) {
        if ((slot + 3 * tile) % code_.GetDeviceCount() < count) tiles |= MakeSlotMask(tile);
      }
      AddPiece(slot, {tiles});
    }
  }

  ShareVerdict CollectPieces(SlotMask excluded_slots = 0) {
    CheckedResult result;
    ShareVerdict verdict = collector_.CollectPieces(layout_, pieces_, excluded_slots,
                                                    *keys_.MakeCheck(kMatrixIndex, input_), result);
    EXPECT_TRUE(!verdict.is_checked || std::ranges::equal(result.values, product_));
    return verdict;
  }

  SplitMix64 random_{1};
  const Code code_ = *Code::Create(14, 8, 2);
  const model::GeneratedModel generated_model_{*model::GetPresetConfig("tiny")};
  const model::Model& model_ = generated_model_.GetModel();
  const WeightKeys keys_ = *WeightKeys::Derive(code_, model_, kTestSecret);
  const RoundShape shape_ = GetWeightRoundShape(code_, model_.GetConfig(), kMatrixIndex, kRowCount);
  const TileLayout layout_{shape_, kernels::kPanelRows};
  const std::vector<int8_t> input_ =
      DrawIntegers<int8_t>(random_, kRowCount* model_.GetConfig().hidden_size, 8);
  std::vector<int32_t> product_ = MultiplySegments(code_, model_, kMatrixIndex, input_);
  std::vector<SharePiece> pieces_;
  ShareCollector collector_{code_};
};

TEST_F(ShareCollectorTilesTest, DecodesEachTileFromOtherDevices) {
  AddRotatingPieces(10);
  const ShareVerdict verdict = CollectPieces();
  EXPECT_TRUE(verdict.is_accepted);
  EXPECT_THAT(verdict.wrong_tiles, IsEmpty());
}

TEST_F(ShareCollectorTilesTest, CompletePreviewIsOnlyCheckedAndAWrongOneIsDiscarded) {
  for (const int64_t error : {0, 1}) {
    pieces_.clear();
    const uint32_t plain_slot = code_.GetSlot(0, shape_.rotation);
    AddPiece(plain_slot, {kAllTiles}, error, 1);
    for (uint32_t role = 1; role < 8; ++role)
      AddPiece(code_.GetSlot(role, shape_.rotation), {kAllTiles});
    CheckedResult result;
    ASSERT_TRUE(collector_.PreviewTiles(layout_, pieces_, 0, 2, result));
    ASSERT_TRUE(collector_.PreviewTiles(layout_, pieces_, 0, 6, result));
    EXPECT_EQ(std::ranges::equal(result.values, product_), error == 0);
    const auto check = keys_.MakeCheck(kMatrixIndex, input_);
    ShareVerdict verdict = collector_.CollectPieces(layout_, pieces_, 0, *check, result);
    EXPECT_EQ(verdict.is_checked, error == 0);
    EXPECT_EQ(verdict.equals_preview, error == 0);
    EXPECT_FALSE(verdict.is_accepted);

    for (uint32_t role = 8; role < 11; ++role)
      AddPiece(code_.GetSlot(role, shape_.rotation), {kAllTiles});
    verdict = collector_.CollectPieces(layout_, pieces_, 0, *check, result);
    EXPECT_TRUE(verdict.is_accepted && !verdict.equals_preview && !verdict.has_changed);
    EXPECT_TRUE(std::ranges::equal(result.values, product_));
    EXPECT_EQ(verdict.wrong_tiles.size(), error);
  }
}

TEST_F(ShareCollectorTilesTest, NeedsAQuorumInEveryTile) {
  for (uint32_t slot = 0; slot < 9; ++slot) AddPiece(slot, {kAllTiles});
  AddPiece(9, {kAllTiles & ~0b1000});
  EXPECT_FALSE(CollectPieces().is_accepted);
  EXPECT_TRUE(CollectPieces(MakeSlotMask(13)).is_accepted);
  // An excluded slot lowers the quorum, but does not count toward it.
  EXPECT_FALSE(CollectPieces(MakeSlotMask(0)).is_accepted);
  AddPiece(10, {.digests = 0b1000});
  EXPECT_TRUE(CollectPieces().is_accepted);
}

TEST_F(ShareCollectorTilesTest, WrongDigestCountsForNothingAndIsNoEvidence) {
  for (uint32_t slot = 0; slot < 9; ++slot) AddPiece(slot, {kAllTiles});
  AddPiece(9, {.digests = kAllTiles}, 1, 4);
  EXPECT_FALSE(CollectPieces().is_accepted);
  AddPiece(10, {.digests = kAllTiles});
  const ShareVerdict verdict = CollectPieces();
  EXPECT_TRUE(verdict.is_accepted);
  EXPECT_EQ(verdict.wrong_digest_slots, MakeSlotMask(9));
  EXPECT_THAT(verdict.wrong_tiles, IsEmpty());
}

TEST_F(ShareCollectorTilesTest, SecretCheckRejectsAConsistentWrongTile) {
  const SlotMask excluded_slots = 0b11 << 12;
  for (uint32_t slot = 0; slot < 8; ++slot) AddPiece(slot, {kAllTiles}, slot == 5 ? 1 << 20 : 0, 2);
  EXPECT_FALSE(CollectPieces(excluded_slots).is_accepted);
  AddPiece(8, {kAllTiles});
  EXPECT_EQ(CollectPieces(excluded_slots).wrong_tiles.at(0).slot, 5);
}

TEST_F(ShareCollectorTilesTest, LiarThatSendsOneTileIsConvictedByIt) {
  for (const int64_t error : {int64_t{1}, int64_t{1} << 32, int64_t{FieldElement::kModulus}}) {
    for (uint32_t liar = 0; liar < 14; ++liar) {
      pieces_.clear();
      AddPiece(liar, {0b100}, error, 2);
      for (uint32_t i = 1; i <= 10; ++i) AddPiece((liar + i) % 14, {kAllTiles});
      ShareVerdict verdict = CollectPieces();
      ASSERT_EQ(verdict.wrong_tiles.size(), 1);
      const Evidence evidence =
          MakeEvidence(code_, model_.GetDigest(), WeightRoundDescription{kMatrixIndex}, kRowCount,
                       ViewBytes(input_), verdict.wrong_tiles[0], 0);
      EXPECT_EQ(evidence.accused_slot, liar);
      const EvidenceVerdict proof = *VerifyEvidence(evidence, model_);
      EXPECT_EQ(proof.received_value - proof.expected_value, error);
    }
  }
}

// Every later share makes the collector read the earlier ones again.
TEST_F(ShareCollectorTilesTest, ShareThatIsDamagedAfterItsComparisonIsNoEvidence) {
  const auto check = keys_.MakeCheck(kMatrixIndex, input_);
  CheckedResult result;
  AddPiece(0, {kAllTiles}, 1);
  const SharePiece damaged_piece = pieces_.front();
  pieces_.clear();
  for (uint32_t slot = 0; slot < 8; ++slot) AddPiece(slot, {kAllTiles});
  ASSERT_TRUE(collector_.CollectPieces(layout_, pieces_, 0, *check, result).is_checked);

  pieces_.front() = damaged_piece;
  for (uint32_t slot = 8; slot < 11; ++slot) AddPiece(slot, {kAllTiles});
  for (int count = 0; count < 2; ++count) {
    const ShareVerdict verdict = collector_.CollectPieces(layout_, pieces_, 0, *check, result);
    EXPECT_TRUE(verdict.is_accepted);
    EXPECT_THAT(verdict.wrong_tiles, IsEmpty());
  }
}

TEST_F(ShareCollectorTilesTest, ShareThatIsDamagedBeforeItsComparisonIsNoEvidence) {
  for (uint32_t slot = 0; slot < 11; ++slot) AddPiece(slot, {kAllTiles});
  AddPiece(11, {kAllTiles}, 1, 4);
  size_t well_formed_count = 0;
  for (const uint8_t& byte : pieces_[3].values) {
    const_cast<uint8_t&>(byte) ^= 2;
    const ShareVerdict verdict = CollectPieces();
    const_cast<uint8_t&>(byte) ^= 2;
    ASSERT_TRUE(verdict.is_accepted);
    ASSERT_THAT(verdict.wrong_tiles,
                ::testing::ElementsAre(::testing::Field(&WrongTile::slot, 11)));
    if (verdict.damaged_slots == MakeSlotMask(3)) ++well_formed_count;
  }
  EXPECT_GT(well_formed_count, 0);
}

// The check runs after the pieces have been decoded into the collector's memory.
TEST_F(ShareCollectorTilesTest, ShareThatWasDamagedWhileItWasReadIsNoEvidence) {
  for (uint32_t slot = 0; slot < 10; ++slot) AddPiece(slot, {kAllTiles});
  AddPiece(10, {kAllTiles});
  const SharePiece intact_piece = pieces_.back();
  pieces_.pop_back();
  AddPiece(10, {kAllTiles}, 1);

  struct RestoringCheck final : ResultCheck {
    bool IsResultCorrect(std::span<const int32_t> result) const override {
      restore_piece();
      return inner->IsResultCorrect(result);
    }
    FieldElement ComputeFingerprint(std::span<const int64_t> share) const override {
      return inner->ComputeFingerprint(share);
    }
    std::vector<FingerprintEquation> ComputeEquations() const override {
      return inner->ComputeEquations();
    }
    std::unique_ptr<ResultCheck> inner;
    std::function<void()> restore_piece;
  } check;
  check.inner = keys_.MakeCheck(kMatrixIndex, input_);
  check.restore_piece = [&] { pieces_.back() = intact_piece; };
  CheckedResult result;
  const ShareVerdict verdict = collector_.CollectPieces(layout_, pieces_, 0, check, result);
  EXPECT_TRUE(verdict.is_accepted);
  EXPECT_THAT(verdict.wrong_tiles, IsEmpty());
  EXPECT_EQ(verdict.damaged_slots, MakeSlotMask(10));
}

TEST_F(ShareCollectorTilesTest, MalformedPieceIsIgnored) {
  for (uint32_t slot = 0; slot < 12; ++slot) AddPiece(slot, {kAllTiles});
  pieces_[2].values = pieces_[2].values.first(pieces_[2].values.size() - 1);
  pieces_[3].tiles = {0b1};
  const ShareVerdict verdict = CollectPieces();
  EXPECT_TRUE(verdict.is_accepted);
  EXPECT_EQ(verdict.malformed_slots, 0b1100);
  EXPECT_THAT(verdict.wrong_tiles, IsEmpty());
}

}  // namespace
}  // namespace codedlm::coding
