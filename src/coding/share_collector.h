#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "coding/code.h"
#include "coding/decoder.h"
#include "coding/field.h"
#include "coding/result_check.h"

namespace codedlm::coding {

// The first half of the SHA-256 of a packed share. A device can send it in place of the share.
using ShareDigest = std::array<uint8_t, 16>;
ShareDigest ComputeShareDigest(ByteView share);

// Returns the fingerprint of an untrusted share.
FieldElement ComputeShareFingerprint(const ResultCheck& check, Buffer<int64_t> share);

// Collects the shares of one round at a time, accepts its result and finds the wrong shares. Does
// no I/O. Reusing a collector for later rounds reuses its buffers.
//
//   collector.StartRound(shape);
//   for each reply:
//     if (!collector.AddShare(slot, payload).IsOk()) ...;  // Unavailable, but not a liar.
//     if (collector.TryAccept(excluded_slots, check)) ...;  // Use GetResult().
//   after acceptance, and after each late share: collector.FindWrongSlots();
class ShareCollector {
 public:
  // `decoder` must outlive the collector.
  explicit ShareCollector(Decoder& decoder) : decoder_(&decoder) {}

  // Continues the round on another thread, whose decoder this is.
  void SetDecoder(Decoder& decoder) { decoder_ = &decoder; }

  // Forgets the previous round and releases its shares.
  void StartRound(const RoundShape& shape);

  // Stores the untrusted `share`, before or after acceptance, without decoding it. Fails if it is
  // malformed or if `slot` already has a share; neither is evidence of a lie.
  Status AddShare(uint32_t slot, SharedBytes share);

  // Stores the digest of a slot's share. A matching digest counts toward the quorum, but decoding
  // still needs k correct shares. A later AddShare for `slot` replaces the digest. Fails if `slot`
  // already has a share or a digest.
  Status AddShareDigest(uint32_t slot, const ShareDigest& digest);

  // Returns true once a result passes `check` and equals the shares or digests of
  // Code::GetQuorumSize(excluded_slots) slots outside `excluded_slots`. That happens as soon as so
  // many correct shares are present, whatever the others hold. Cheap while too few shares are
  // present or nothing has changed. Pass the same check throughout a round.
  bool TryAccept(SlotMask excluded_slots, const ResultCheck& check);

  bool IsAccepted() const { return is_accepted_; }
  const Code& GetCode() const { return decoder_->GetCode(); }
  const RoundShape& GetShape() const { return shape_; }
  // Returns the slots that have a share.
  SlotMask GetReceivedSlots() const { return received_slots_; }
  // Requires that `slot` has a share.
  ByteView GetShare(uint32_t slot) const { return *shares_[slot]; }

  // The rest requires IsAccepted().

  // Returns int32[vector_count][GetResultStride()], valid until the next StartRound.
  std::span<const int32_t> GetResult() const;
  size_t GetResultStride() const {
    return size_t{GetCode().GetDataShardCount()} * shape_.segment_length;
  }

  // Compares each share that was not compared yet with the result. Returns all slots of this round
  // whose shares differ from it, including excluded slots and those of earlier calls.
  SlotMask FindWrongSlots();
  // The same for digests, each of which costs an encoding and a hash. A wrong digest is not
  // evidence: ask its slot for the share.
  SlotMask FindWrongDigestSlots();
  // Returns the slots whose shares have been compared with the result and equal it.
  SlotMask GetCorrectSlots() const { return correct_slots_; }
  // Returns the packed share that an honest device in `slot` sends.
  Bytes EncodeCorrectShare(uint32_t slot) const;

 private:
  bool FindCheckedResult(SlotMask slots, uint32_t required_count, const ResultCheck& check);
  bool TryDecode(SlotMask slots, const ResultCheck& check);
  SlotMask LocateCorrectSlots(SlotMask slots, uint32_t required_count, const ResultCheck& check);
  void CompareShares(SlotMask slots);
  void CompareDigest(uint32_t slot);
  SharesByRole ListShares(SlotMask slots) const;
  RoleMask GetRoles(SlotMask slots) const;
  SlotMask GetSlots(RoleMask roles) const;

  Decoder* decoder_;
  RoundShape shape_;
  std::array<SharedBytes, kMaxDeviceCount> shares_;
  SlotMask received_slots_ = 0;
  std::array<ShareDigest, kMaxDeviceCount> digests_;
  SlotMask digest_slots_ = 0;  // Disjoint from received_slots_.

  // While no result has passed the check: the last failed attempt and the shares' fingerprints.
  SlotMask failed_slots_ = 0;
  uint32_t failed_required_count_ = 0;
  SlotMask fingerprinted_slots_ = 0;
  std::array<FieldElement, kMaxDeviceCount> fingerprints_;  // By role.
  std::vector<FingerprintEquation> equations_;

  // Once a result has passed the check, which is when correct_slots_ is not empty.
  Buffer<int32_t> result_;
  SlotMask correct_slots_ = 0;
  SlotMask wrong_slots_ = 0;
  SlotMask correct_digest_slots_ = 0;
  SlotMask wrong_digest_slots_ = 0;
  bool is_accepted_ = false;
};

}  // namespace codedlm::coding
