// Gives a weight round arbitrary replies from two devices, and correct ones from a quorum.

#include <fuzzer/FuzzedDataProvider.h>

#include "coding/freivalds.h"
#include "coding/test_support.h"
#include "coding/weight_shard.h"
#include "coordinator/rounds/round_replies.h"
#include "model/presets.h"

namespace codedlm::coordinator {
namespace {

class FuzzedRound {
 public:
  FuzzedRound() {
    for (uint32_t slot = 0; slot < code_.GetDeviceCount(); ++slot) {
      shares_.push_back(
          coding::EncodeNaively(code_, shape_, product_, code_.GetRole(slot, shape_.rotation)));
    }
  }

  // Requires the correct result, and that no honest slot is blamed.
  void CheckReplies(FuzzedDataProvider& provider) {
    const uint32_t device_count = code_.GetDeviceCount();
    const coding::TileMask all_tiles = layout_.GetAllTiles();
    RoundReplies replies({layout_});
    coding::SlotMask liars = 0;
    for (int index = 0; index < 2; ++index) {
      const auto slot = provider.ConsumeIntegralInRange<uint32_t>(0, device_count - 1);
      liars |= coding::MakeSlotMask(slot);
      replies.AddRequest(slot, {all_tiles, all_tiles});
      const coding::TileSelection tiles{provider.ConsumeIntegral<uint8_t>(),
                                        provider.ConsumeIntegral<uint8_t>()};
      replies.AddReply(slot, MakeSharedBytes(MakeWrongPiece(provider, slot, tiles)));
    }
    for (uint32_t slot = 0; slot < device_count; ++slot) {
      if (coding::HasSlot(liars, slot)) continue;
      replies.AddRequest(slot, {all_tiles});
      CODEDLM_CHECK(replies.AddReply(
          slot, coding::MakePiece(layout_, slot, shares_[slot], {all_tiles}).payload));
    }

    coding::CheckedResult result;
    const coding::ShareVerdict verdict = collector_.CollectPieces(
        layout_, replies.GetPieces(0), 0, *keys_.MakeCheck(kMatrixIndex, input_), result);
    CODEDLM_CHECK(verdict.is_accepted && std::ranges::equal(result.values, product_));
    CODEDLM_CHECK(((verdict.malformed_slots | verdict.wrong_digest_slots) & ~liars) == 0);
    for (const coding::WrongTile& tile : verdict.wrong_tiles)
      CODEDLM_CHECK(coding::HasSlot(liars, tile.slot));
  }

 private:
  static constexpr uint32_t kMatrixIndex = 2;

  // Alters values of the correct share, and then the size and the bytes of its encoding.
  Bytes MakeWrongPiece(FuzzedDataProvider& provider, uint32_t slot,
                       coding::TileSelection tiles) const {
    coding::ShareValues share = shares_[slot];
    while (provider.ConsumeBool()) {
      const auto index = provider.ConsumeIntegralInRange<size_t>(0, share.size() - 1);
      const int shift = provider.ConsumeIntegralInRange(0, 63);
      share[index] ^= provider.ConsumeIntegral<int64_t>() >> shift;
    }
    const coding::TileMask all_tiles = layout_.GetAllTiles();
    Bytes bytes;
    coding::AppendPiece(layout_, 0, share, {tiles.shares & all_tiles, tiles.digests & all_tiles},
                        bytes);
    if (provider.ConsumeBool()) bytes.resize(provider.ConsumeIntegralInRange<size_t>(0, 2048), 0);
    while (!bytes.empty() && provider.ConsumeBool()) {
      const auto index = provider.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
      bytes[index] = provider.ConsumeIntegral<uint8_t>();
    }
    return bytes;
  }

  SplitMix64 random_{1};
  const coding::Code code_ = *coding::Code::Create(14, 8, 2);
  const model::GeneratedModel generated_model_{*model::GetPresetConfig("tiny")};
  const model::Model& model_ = generated_model_.GetModel();
  const coding::WeightKeys keys_ = *coding::WeightKeys::Derive(code_, model_, coding::kTestSecret);
  const coding::RoundShape shape_ =
      coding::GetWeightRoundShape(code_, model_.GetConfig(), kMatrixIndex, 1);
  const coding::TileLayout layout_{shape_, kernels::kPanelRows};
  const std::vector<int8_t> input_ =
      coding::DrawIntegers<int8_t>(random_, model_.GetConfig().hidden_size, 8);
  const std::vector<int32_t> product_ =
      coding::MultiplySegments(code_, model_, kMatrixIndex, input_);
  std::vector<coding::ShareValues> shares_;  // By slot.
  coding::ShareCollector collector_{code_};
};

}  // namespace
}  // namespace codedlm::coordinator

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static codedlm::coordinator::FuzzedRound round;
  FuzzedDataProvider provider(data, size);
  round.CheckReplies(provider);
  return 0;
}
