#include "coding/share_collector.h"

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "coding/error_locator.h"
#include "coding/packed_integers.h"

namespace codedlm::coding {

ShareDigest ComputeShareDigest(ByteView share) {
  ShareDigest digest;
  std::copy_n(ComputeDigest(share).begin(), digest.size(), digest.begin());
  return digest;
}

FieldElement ComputeShareFingerprint(const ResultCheck& check, Buffer<int64_t> share) {
  // Adding the field's modulus to a value would not change the fingerprint. Clamping keeps every
  // wrong value wrong, and within the modulus of the correct one.
  constexpr int64_t kLimit = int64_t{1} << kMaxShareWidth;
  for (int64_t& value : share) value = std::clamp(value, -kLimit, kLimit);
  return check.ComputeFingerprint(share);
}

void ShareCollector::StartRound(const RoundShape& shape) {
  shape_ = shape;
  ForEachSlot(received_slots_, [&](uint32_t slot) { shares_[slot].reset(); });
  received_slots_ = 0;
  digest_slots_ = 0;
  failed_slots_ = 0;
  fingerprinted_slots_ = 0;
  equations_.clear();
  correct_slots_ = 0;
  wrong_slots_ = 0;
  correct_digest_slots_ = 0;
  wrong_digest_slots_ = 0;
  is_accepted_ = false;
}

Status ShareCollector::AddShare(uint32_t slot, SharedBytes share) {
  CODEDLM_CHECK(slot < GetCode().GetDeviceCount() && share != nullptr);
  if (HasSlot(received_slots_, slot)) {
    return MakeError(StatusCode::kConflict, "slot {} sent a second share for one round", slot);
  }
  CODEDLM_RETURN_IF_ERROR(ValidatePackedIntegers(*share, shape_.GetShareValueCount()).GetStatus());
  shares_[slot] = std::move(share);
  received_slots_ |= MakeSlotMask(slot);
  digest_slots_ &= ~received_slots_;
  return {};
}

Status ShareCollector::AddShareDigest(uint32_t slot, const ShareDigest& digest) {
  CODEDLM_CHECK(slot < GetCode().GetDeviceCount());
  if (HasSlot(received_slots_ | digest_slots_, slot)) {
    return MakeError(StatusCode::kConflict, "slot {} sent a digest after its reply to a round",
                     slot);
  }
  digests_[slot] = digest;
  digest_slots_ |= MakeSlotMask(slot);
  return {};
}

bool ShareCollector::TryAccept(SlotMask excluded_slots, const ResultCheck& check) {
  if (is_accepted_) return true;
  const uint32_t quorum_size = GetCode().GetQuorumSize(excluded_slots);
  const SlotMask slots = received_slots_ & ~excluded_slots & ~wrong_slots_;
  const SlotMask digest_slots = digest_slots_ & ~excluded_slots & ~wrong_digest_slots_;
  const uint32_t required_share_count = std::max(
      GetCode().GetDataShardCount(), quorum_size - std::min(quorum_size, CountSlots(digest_slots)));
  if (CountSlots(slots) < required_share_count) return false;
  if (correct_slots_ == 0 && !FindCheckedResult(slots, required_share_count, check)) return false;
  CompareShares(slots);
  const auto has_quorum = [&] {
    return CountSlots((correct_slots_ & slots) | (correct_digest_slots_ & digest_slots)) >=
           quorum_size;
  };
  ForEachSlot(digest_slots, [&](uint32_t slot) {
    if (!has_quorum()) CompareDigest(slot);
  });
  is_accepted_ = has_quorum();
  return is_accepted_;
}

std::span<const int32_t> ShareCollector::GetResult() const {
  CODEDLM_CHECK(is_accepted_);
  return result_;
}

SlotMask ShareCollector::FindWrongSlots() {
  CODEDLM_CHECK(is_accepted_);
  CompareShares(received_slots_);
  return wrong_slots_;
}

SlotMask ShareCollector::FindWrongDigestSlots() {
  CODEDLM_CHECK(is_accepted_);
  ForEachSlot(digest_slots_, [&](uint32_t slot) { CompareDigest(slot); });
  return wrong_digest_slots_ & digest_slots_;
}

Bytes ShareCollector::EncodeCorrectShare(uint32_t slot) const {
  CODEDLM_CHECK(correct_slots_ != 0);
  return decoder_->EncodeShare(shape_, result_, GetCode().GetRole(slot, shape_.rotation));
}

bool ShareCollector::FindCheckedResult(SlotMask slots, uint32_t required_count,
                                       const ResultCheck& check) {
  if (slots == failed_slots_ && required_count == failed_required_count_) return false;
  // Nearly all rounds have no wrong share, so the first attempt assumes that.
  if (failed_slots_ == 0 && TryDecode(slots, check)) return true;
  failed_slots_ = slots;
  failed_required_count_ = required_count;
  const SlotMask located_slots = LocateCorrectSlots(slots, required_count, check);
  return located_slots != 0 && TryDecode(located_slots, check);
}

bool ShareCollector::TryDecode(SlotMask slots, const ResultCheck& check) {
  // Clearing first keeps a reallocation from copying the previous result.
  result_.clear();
  result_.resize(shape_.vector_count * GetResultStride());
  const RoleMask roles =
      decoder_->DecodeResult(shape_, ListShares(slots), GetRoles(slots), result_);
  if (roles == 0 || !check.IsResultCorrect(result_)) return false;
  correct_slots_ = GetSlots(roles);
  wrong_slots_ = slots & ~correct_slots_;
  return true;
}

SlotMask ShareCollector::LocateCorrectSlots(SlotMask slots, uint32_t required_count,
                                            const ResultCheck& check) {
  if (equations_.empty()) equations_ = check.ComputeEquations();
  ForEachSlot(slots & ~fingerprinted_slots_, [&](uint32_t slot) {
    fingerprints_[GetCode().GetRole(slot, shape_.rotation)] = ComputeShareFingerprint(
        check, *UnpackIntegers(GetShare(slot), shape_.GetShareValueCount()));
  });
  fingerprinted_slots_ |= slots;
  return GetSlots(
      LocateCorrectRoles(GetCode(), GetRoles(slots), fingerprints_, equations_, required_count));
}

void ShareCollector::CompareShares(SlotMask slots) {
  slots &= ~(correct_slots_ | wrong_slots_);
  if (slots == 0) return;
  correct_slots_ |=
      GetSlots(decoder_->FindConsistentRoles(shape_, ListShares(slots), GetRoles(slots), result_));
  wrong_slots_ |= slots & ~correct_slots_;
}

void ShareCollector::CompareDigest(uint32_t slot) {
  if (HasSlot(correct_digest_slots_ | wrong_digest_slots_, slot)) return;
  const bool is_correct = ComputeShareDigest(EncodeCorrectShare(slot)) == digests_[slot];
  (is_correct ? correct_digest_slots_ : wrong_digest_slots_) |= MakeSlotMask(slot);
}

SharesByRole ShareCollector::ListShares(SlotMask slots) const {
  SharesByRole shares;
  ForEachSlot(slots, [&](uint32_t slot) {
    shares[GetCode().GetRole(slot, shape_.rotation)] = {GetShare(slot)};
  });
  return shares;
}

RoleMask ShareCollector::GetRoles(SlotMask slots) const {
  return GetCode().GetRoles(slots, shape_.rotation);
}

SlotMask ShareCollector::GetSlots(RoleMask roles) const {
  return GetCode().GetSlots(roles, shape_.rotation);
}

}  // namespace codedlm::coding
