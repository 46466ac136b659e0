#include "coordinator/rounds/whole_share_verifier.h"

#include <algorithm>
#include <optional>

namespace codedlm::coordinator {
namespace {

class WholeShareVerifier final : public RoundVerifier {
 public:
  explicit WholeShareVerifier(WholeShareRound round) : round_(std::move(round)) {}

  GroupVerdict VerifyGroup(const GroupPieces& group, VerifierScratch& scratch) override {
    if (!group.is_accepted) {
      collector_.emplace(scratch.decoder).StartRound(round_.shape);
    }
    collector_->SetDecoder(scratch.decoder);
    GroupVerdict verdict;
    for (const coding::SharePiece& piece : group.pieces) {
      if (!AddPiece(piece)) verdict.malformed_slots |= coding::MakeSlotMask(piece.slot);
    }
    if (!group.is_accepted) {
      if (!collector_->TryAccept(group.excluded_slots, *round_.check)) return verdict;
      round_.consume({collector_->GetResult(), collector_->GetResultStride()});
    }
    verdict.is_accepted = true;
    verdict.wrong_digest_slots = collector_->FindWrongDigestSlots();
    coding::ForEachSlot(collector_->FindWrongSlots(), [&](uint32_t slot) {
      verdict.wrong_shares.push_back(
          {slot, std::bind_front(&WholeShareVerifier::MakeShareEvidence, this,
                                 scratch.decoder.GetCode(), group.input)});
    });
    return verdict;
  }

 private:
  // Runs on the loop, before any other verification of this round starts. The decoder of the last
  // one belongs to a worker.
  coding::Evidence MakeShareEvidence(const coding::Code& code, const SharedBytes& input,
                                     coding::AccusedDevice device) {
    coding::Decoder decoder(code);
    collector_->SetDecoder(decoder);
    return coding::MakeEvidence(*collector_, round_.model_digest, round_.describe_round(),
                                round_.row_count, *input, device);
  }

  // Returns false for a malformed piece. One that the collector has already is skipped.
  bool AddPiece(const coding::SharePiece& piece) {
    if (piece.tiles.shares != 0) {
      if (coding::HasSlot(collector_->GetReceivedSlots(), piece.slot)) return true;
      return piece.bytes.size() == piece.payload->size() &&
             collector_->AddShare(piece.slot, piece.payload).IsOk();
    }
    if (piece.bytes.size() != sizeof(coding::ShareDigest)) return false;
    const Status status = collector_->AddShareDigest(
        piece.slot, coding::ReadPieceDigest(piece.bytes, piece.tiles, 0));
    return status.IsOk() || status.GetCode() == StatusCode::kConflict;
  }

  WholeShareRound round_;
  std::optional<coding::ShareCollector> collector_;
};

}  // namespace

std::shared_ptr<RoundVerifier> MakeWholeShareVerifier(WholeShareRound round) {
  return std::make_shared<WholeShareVerifier>(std::move(round));
}

}  // namespace codedlm::coordinator
