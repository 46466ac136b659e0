#include "coding/tile_collector.h"

#include <algorithm>

#include "coding/error_locator.h"
#include "coding/packed_integers.h"

namespace codedlm::coding {

RowVerdict TileCollector::CollectInputRow(const TileLayout& layout, uint32_t rotation,
                                          std::span<const SharePiece* const> pieces,
                                          SlotMask excluded_slots, const ResultCheck& check,
                                          std::span<int32_t> result) {
  const Code& code = decoder_->GetCode();
  CODEDLM_CHECK(result.size() == size_t{code.GetDataShardCount()} * layout.segment_length);
  layout_ = layout;
  rotation_ = rotation;
  for (Tile& tile : tiles_) tile.share_roles = tile.digest_roles = tile.late_roles = 0;
  const size_t max_value_count = size_t{code.GetDeviceCount()} * layout.segment_length;
  if (values_.size() < max_value_count) values_ = Buffer<int32_t>(max_value_count);
  value_count_ = 0;
  wide_shares_.clear();

  RowVerdict verdict;
  for (const SharePiece* piece : pieces) {
    if (HasSlot(excluded_slots, piece->slot) || LoadPiece(*piece)) continue;
    verdict.malformed_slots |= MakeSlotMask(piece->slot);
  }
  // Nearly all rows have no wrong share, so the first attempt assumes that.
  if (!DecodeInputRow(std::nullopt, check, result) &&
      !DecodeInputRow(LocateCorrectShares(check), check, result)) {
    return verdict;
  }
  for (uint32_t tile = 0; tile < layout.GetTileCount(); ++tile) {
    if (!CompareTile(tile, code.GetQuorumSize(excluded_slots), result, verdict)) {
      return {.malformed_slots = verdict.malformed_slots};
    }
  }
  verdict.is_accepted = true;
  return verdict;
}

// Returns false for a malformed piece.
bool TileCollector::LoadPiece(const SharePiece& piece) {
  const size_t count = layout_.CountValues(piece.tiles.shares);
  CODEDLM_CHECK(value_count_ + count <= values_.size());
  const std::span narrow_values(values_.data() + value_count_, count);
  Buffer<int64_t> wide_values;
  if (!ReadPieceValues(piece.bytes, piece.tiles, narrow_values)) {
    wide_values.resize(count);
    if (!ReadPieceValues(piece.bytes, piece.tiles, wide_values)) return false;
  }
  value_count_ += count;
  const uint32_t role = decoder_->GetCode().GetRole(piece.slot, rotation_);
  size_t offset = 0;
  ForEachSlot(piece.tiles.shares, [&](uint32_t tile) {
    const size_t length = layout_.GetRange(tile).row_count;
    ShareSource& share = tiles_[tile].shares[role];
    if (wide_values.empty()) {
      share = {.values = &narrow_values[offset]};
    } else {
      share = {
          wide_shares_.emplace_back(PackIntegers(std::span(wide_values).subspan(offset, length)))};
    }
    tiles_[tile].share_roles |= MakeSlotMask(role);
    if (piece.is_late) tiles_[tile].late_roles |= MakeSlotMask(role);
    offset += length;
  });
  ForEachSlot(piece.tiles.digests, [&](uint32_t tile) {
    tiles_[tile].digest_pieces[role] = &piece;
    tiles_[tile].digest_roles |= MakeSlotMask(role);
  });
  return true;
}

RoundShape TileCollector::GetShape(uint32_t tile) const {
  return {1, static_cast<uint32_t>(layout_.GetRange(tile).row_count), rotation_};
}

// Decodes each tile from shares of `basis_roles`, or else from those that are not late, and returns
// whether the result passes `check`.
bool TileCollector::DecodeInputRow(std::optional<RoleMask> basis_roles, const ResultCheck& check,
                                   std::span<int32_t> result) {
  for (uint32_t index = 0; index < layout_.GetTileCount(); ++index) {
    Tile& tile = tiles_[index];
    const RoleMask roles = tile.share_roles & basis_roles.value_or(~tile.late_roles);
    if (CountSlots(roles) < decoder_->GetCode().GetDataShardCount()) return false;
    tile.correct_roles = decoder_->DecodeResult(GetShape(index), tile.shares, roles,
                                                result.subspan(layout_.GetRange(index).first_row),
                                                layout_.segment_length);
    if (tile.correct_roles == 0) return false;
  }
  return check.IsResultCorrect(result);
}

// Returns k or more roles that have sent every tile correctly, or 0.
RoleMask TileCollector::LocateCorrectShares(const ResultCheck& check) {
  const Code& code = decoder_->GetCode();
  RoleMask roles = code.GetAllSlots();
  for (uint32_t tile = 0; tile < layout_.GetTileCount(); ++tile) roles &= tiles_[tile].share_roles;
  if (CountSlots(roles) < code.GetDataShardCount()) return 0;
  std::array<FieldElement, kMaxDeviceCount> fingerprints;
  ForEachSlot(roles, [&](uint32_t role) {
    Buffer<int64_t> share;
    for (uint32_t tile = 0; tile < layout_.GetTileCount(); ++tile) {
      std::ranges::copy(CopyShare(tile, role), std::back_inserter(share));
    }
    fingerprints[role] = ComputeShareFingerprint(check, std::move(share));
  });
  return LocateCorrectRoles(code, roles, fingerprints, check.ComputeEquations(),
                            code.GetDataShardCount());
}

bool TileCollector::CompareTile(uint32_t index, uint32_t quorum_size,
                                std::span<const int32_t> result, RowVerdict& verdict) {
  const Code& code = decoder_->GetCode();
  Tile& tile = tiles_[index];
  const kernels::RowRange rows = layout_.GetRange(index);
  const RoundShape shape = GetShape(index);
  result = result.subspan(rows.first_row);
  if (const RoleMask others = tile.share_roles & ~tile.correct_roles; others != 0) {
    tile.correct_roles |=
        decoder_->FindConsistentRoles(shape, tile.shares, others, result, layout_.segment_length);
  }
  ForEachSlot(tile.share_roles & ~tile.correct_roles, [&](uint32_t wrong_role) {
    const uint32_t slot = code.GetSlot(wrong_role, rotation_);
    if (std::ranges::count(verdict.wrong_tiles, slot, &WrongTile::slot) > 0) return;
    WrongTile& wrong = verdict.wrong_tiles.emplace_back(WrongTile{slot, rows});
    ForEachSlot(tile.correct_roles | MakeSlotMask(wrong_role), [&](uint32_t role) {
      wrong.shares[code.GetSlot(role, rotation_)] = PackIntegers(CopyShare(index, role));
    });
  });
  uint32_t correct_count = CountSlots(tile.correct_roles);
  ForEachSlot(tile.digest_roles & ~tile.share_roles, [&](uint32_t role) {
    const SharePiece& piece = *tile.digest_pieces[role];
    if (ComputeShareDigest(decoder_->EncodeShare(shape, result, role, layout_.segment_length)) ==
        ReadPieceDigest(piece.bytes, piece.tiles, index)) {
      ++correct_count;
    } else {
      verdict.wrong_digest_slots |= MakeSlotMask(piece.slot);
    }
  });
  return correct_count >= quorum_size;
}

Buffer<int64_t> TileCollector::CopyShare(uint32_t tile, uint32_t role) const {
  const ShareSource& share = tiles_[tile].shares[role];
  const size_t length = layout_.GetRange(tile).row_count;
  if (share.values == nullptr) return *UnpackIntegers(share.packed, length);
  return {share.values, share.values + length};
}

}  // namespace codedlm::coding
