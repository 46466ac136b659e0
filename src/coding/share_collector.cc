#include "coding/share_collector.h"

#include <algorithm>

#include "coding/error_locator.h"
#include "coding/packed_integers.h"

namespace codedlm::coding {
namespace {

bool HasUncomparedShare(const SharePiece& piece, const CheckedResult& result) {
  bool has_share = false;
  ForEachSlot(piece.tiles.shares,
              [&](uint32_t tile) { has_share |= !HasSlot(result.share_slots[tile], piece.slot); });
  return has_share;
}

// A piece has waited for the others, or has arrived on another core. The decoder reads its parts
// out of order, and they are too short for the CPU's own prefetching.
void PrefetchValues(const SharePiece& piece) {
  constexpr size_t kMaxPrefetchBytes = 4096;
  for (size_t offset = 0; offset < std::min(piece.values.size(), kMaxPrefetchBytes); offset += 64)
    __builtin_prefetch(&piece.values[offset]);
}

}  // namespace

ShareVerdict ShareCollector::CollectPieces(const TileLayout& layout,
                                           std::span<const SharePiece> pieces,
                                           SlotMask excluded_slots, const ResultCheck& check,
                                           CheckedResult& result, uint32_t min_quorum_size) {
  const Code& code = decoder_.GetCode();
  Reset(layout);
  const auto is_counted = [&](const SharePiece& piece) {
    return !HasSlot(excluded_slots, piece.slot);
  };

  ShareVerdict verdict;
  if (result.previewed_tile_count > 0) {
    verdict.equals_preview =
        std::exchange(result.previewed_tile_count, 0) == layout.GetTileCount() &&
        check.IsResultCorrect(result.values);
    if (!verdict.equals_preview) result = {};
    result.matched_slots = result.share_slots;
  }
  const bool has_new_share = std::ranges::any_of(pieces, [&](const SharePiece& piece) {
    return is_counted(piece) && HasUncomparedShare(piece, result);
  });
  // No lane waits for the comparison of further shares with a preview that has just passed.
  if (verdict.equals_preview && has_new_share) return {.is_checked = true, .equals_preview = true};
  if ((result.values.empty() || has_new_share) &&
      !CheckPieces(pieces, excluded_slots, check, result, verdict)) {
    return verdict;
  }
  verdict.is_checked = true;

  for (const SharePiece& piece : pieces) {
    if (is_counted(piece) && !CompareDigests(piece, result))
      verdict.wrong_digest_slots |= MakeSlotMask(piece.slot);
  }
  const uint32_t quorum_size = std::max(code.GetQuorumSize(excluded_slots), min_quorum_size);
  for (uint32_t tile = 0; tile < layout.GetTileCount(); ++tile) {
    const SlotMask slots = (result.share_slots[tile] | result.digest_slots[tile]) & ~excluded_slots;
    if (CountSlots(slots) < quorum_size) return verdict;
  }
  verdict.is_accepted = true;
  verdict.wrong_tiles = ListWrongTiles(result);
  std::erase_if(verdict.wrong_tiles, [&](const WrongTile& wrong) {
    if (IsShareAsReceived(wrong, pieces)) return false;
    verdict.damaged_slots |= MakeSlotMask(wrong.slot);
    return true;
  });
  return verdict;
}

bool ShareCollector::PreviewTiles(const TileLayout& layout, std::span<const SharePiece> pieces,
                                  SlotMask excluded_slots, uint32_t end_tile,
                                  CheckedResult& result) {
  const Code& code = decoder_.GetCode();
  Reset(layout);
  LoadPieces(pieces, excluded_slots);
  result.values.resize(code.GetDataShardCount() * layout.shape.GetShareValueCount());
  for (uint32_t& tile = result.previewed_tile_count; tile < end_tile; ++tile) {
    if (!DecodeTile(tile, code.GetAllSlots(), result.values)) {
      result = {};
      return false;
    }
    result.share_slots[tile] = code.GetSlots(tiles_[tile].correct_roles, layout.shape.rotation);
  }
  return true;
}

void ShareCollector::Reset(const TileLayout& layout) {
  layout_ = layout;
  for (Tile& tile : tiles_) tile.roles = tile.correct_roles = 0;
}

SlotMask ShareCollector::LoadPieces(std::span<const SharePiece> pieces, SlotMask excluded_slots) {
  const size_t max_count = decoder_.GetCode().GetDeviceCount() * layout_.shape.GetShareValueCount();
  if (!layout_.is_packed && share_values_.size() < max_count)
    share_values_ = Buffer<int32_t>(max_count);
  share_value_count_ = 0;
  wide_shares_.clear();
  SlotMask malformed_slots = 0;
  for (const SharePiece& piece : pieces) {
    if (&piece != &pieces.back()) PrefetchValues((&piece)[1]);
    if (!HasSlot(excluded_slots, piece.slot) && !LoadPiece(piece))
      malformed_slots |= MakeSlotMask(piece.slot);
  }
  return malformed_slots;
}

bool ShareCollector::CheckPieces(std::span<const SharePiece> pieces, SlotMask excluded_slots,
                                 const ResultCheck& check, CheckedResult& result,
                                 ShareVerdict& verdict) {
  const Code& code = decoder_.GetCode();
  verdict.malformed_slots = LoadPieces(pieces, excluded_slots);
  Buffer<int32_t> values(code.GetDataShardCount() * layout_.shape.GetShareValueCount());
  if (!FindCheckedResult(check, result, values)) return false;
  verdict.has_changed = !result.values.empty() && result.values != values;
  if (verdict.has_changed) return false;
  result = {.values = std::move(values), .matched_slots = result.matched_slots};
  for (uint32_t tile = 0; tile < layout_.GetTileCount(); ++tile) {
    result.share_slots[tile] = code.GetSlots(tiles_[tile].correct_roles, layout_.shape.rotation);
    result.matched_slots[tile] |= result.share_slots[tile];
  }
  return true;
}

// Returns false for a malformed piece.
bool ShareCollector::LoadPiece(const SharePiece& piece) {
  if (piece.tiles.shares == 0) return piece.values.empty();
  const uint32_t role = decoder_.GetCode().GetRole(piece.slot, layout_.shape.rotation);
  const size_t count = layout_.CountValues(piece.tiles.shares);
  if (layout_.is_packed) {
    if (!ValidatePackedIntegers(piece.values, count).IsOk()) return false;
    tiles_[0].shares[role] = {piece.values};
    tiles_[0].roles |= MakeSlotMask(role);
    return true;
  }

  CODEDLM_CHECK(share_value_count_ + count <= share_values_.size());
  const std::span narrow_values(share_values_.data() + share_value_count_, count);
  Buffer<int64_t> wide_values;
  if (!ReadPieceValues(piece, narrow_values)) {
    wide_values.resize(count);
    if (!ReadPieceValues(piece, wide_values)) return false;
  }
  share_value_count_ += count;
  size_t offset = 0;
  ForEachSlot(piece.tiles.shares, [&](uint32_t tile) {
    const size_t length = layout_.CountValues(MakeSlotMask(tile));
    ShareSource& share = tiles_[tile].shares[role];
    if (wide_values.empty()) {
      share = {.values = &narrow_values[offset]};
    } else {
      share = {
          wide_shares_.emplace_back(PackIntegers(std::span(wide_values).subspan(offset, length)))};
    }
    tiles_[tile].roles |= MakeSlotMask(role);
    offset += length;
  });
  return true;
}

// Decodes a tile from shares of `basis_roles`, and compares its other shares with the result.
bool ShareCollector::DecodeTile(uint32_t index, RoleMask basis_roles, std::span<int32_t> values) {
  Tile& tile = tiles_[index];
  const RoleMask roles = tile.roles & basis_roles;
  if (CountSlots(roles) < decoder_.GetCode().GetDataShardCount()) return false;
  const RoundShape shape = layout_.GetTileShape(index);
  const std::span tile_values = values.subspan(layout_.GetRange(index).first_row);
  const size_t stride = layout_.shape.segment_length;
  tile.correct_roles = decoder_.DecodeResult(shape, tile.shares, roles, tile_values, stride);
  if (tile.correct_roles == 0) return false;
  if (roles != tile.roles) {
    tile.correct_roles |=
        decoder_.FindConsistentRoles(shape, tile.shares, tile.roles & ~roles, tile_values, stride);
  }
  return true;
}

// Decodes each tile from shares of get_basis_roles(tile), and returns whether the result passes
// `check`.
bool ShareCollector::DecodeTiles(const ResultCheck& check, std::span<int32_t> values,
                                 const auto& get_basis_roles) {
  for (uint32_t index = 0; index < layout_.GetTileCount(); ++index) {
    if (!DecodeTile(index, get_basis_roles(index), values)) return false;
  }
  return check.IsResultCorrect(values);
}

// Nearly all rounds have no wrong share, so the first attempt assumes that. If there is a previous
// result, it prefers the shares that gave it.
bool ShareCollector::FindCheckedResult(const ResultCheck& check, const CheckedResult& previous,
                                       std::span<int32_t> values) {
  const Code& code = decoder_.GetCode();
  if (DecodeTiles(check, values, [&](uint32_t tile) {
        const RoleMask roles =
            code.GetRoles(previous.share_slots[tile], layout_.shape.rotation) & tiles_[tile].roles;
        return CountSlots(roles) >= code.GetDataShardCount() ? roles : ~RoleMask{0};
      })) {
    return true;
  }
  const RoleMask roles = LocateCorrectShares(check);
  return DecodeTiles(check, values, [&](uint32_t /*tile*/) { return roles; });
}

// Returns k or more roles that have sent every tile correctly, or 0.
RoleMask ShareCollector::LocateCorrectShares(const ResultCheck& check) {
  const Code& code = decoder_.GetCode();
  RoleMask roles = code.GetAllSlots();
  for (uint32_t tile = 0; tile < layout_.GetTileCount(); ++tile) roles &= tiles_[tile].roles;
  if (CountSlots(roles) < code.GetDataShardCount()) return 0;

  // Adding the field's modulus to a value would not change the fingerprint. Clamping keeps every
  // wrong value wrong, and within the modulus of the correct one.
  constexpr int64_t kLimit = int64_t{1} << kMaxShareWidth;
  std::array<FieldElement, kMaxDeviceCount> fingerprints;
  Buffer<int64_t> share(layout_.shape.GetShareValueCount());
  ForEachSlot(roles, [&](uint32_t role) {
    for (uint32_t tile = 0; tile < layout_.GetTileCount(); ++tile) {
      const auto [first_row, row_count] = layout_.GetRange(tile);
      const Buffer<int64_t> values = CopyShare(tile, role);
      for (size_t i = 0; i < values.size(); ++i) {
        share[i / row_count * layout_.shape.segment_length + first_row + i % row_count] =
            std::clamp(values[i], -kLimit, kLimit);
      }
    }
    fingerprints[role] = check.ComputeFingerprint(share);
  });
  return LocateCorrectRoles(code, roles, fingerprints, check.ComputeEquations(),
                            code.GetDataShardCount());
}

bool ShareCollector::CompareDigests(const SharePiece& piece, CheckedResult& result) {
  const uint32_t role = decoder_.GetCode().GetRole(piece.slot, layout_.shape.rotation);
  bool is_correct = true;
  ForEachSlot(piece.tiles.digests, [&](uint32_t tile) {
    if (HasSlot(result.digest_slots[tile], piece.slot)) return;
    if (ComputeShareDigest(EncodeTile(result.values, tile, role)) == ReadPieceDigest(piece, tile)) {
      result.digest_slots[tile] |= MakeSlotMask(piece.slot);
    } else {
      is_correct = false;
    }
  });
  return is_correct;
}

Bytes ShareCollector::EncodeTile(std::span<const int32_t> values, uint32_t tile, uint32_t role) {
  return decoder_.EncodeShare(layout_.GetTileShape(tile),
                              values.subspan(layout_.GetRange(tile).first_row), role,
                              layout_.shape.segment_length);
}

std::vector<WrongTile> ShareCollector::ListWrongTiles(const CheckedResult& result) {
  const Code& code = decoder_.GetCode();
  std::vector<WrongTile> wrong_tiles;
  for (uint32_t index = 0; index < layout_.GetTileCount(); ++index) {
    const Tile& tile = tiles_[index];
    ForEachSlot(tile.roles & ~tile.correct_roles, [&](uint32_t wrong_role) {
      const uint32_t slot = code.GetSlot(wrong_role, layout_.shape.rotation);
      if (HasSlot(result.matched_slots[index], slot) ||
          std::ranges::count(wrong_tiles, slot, &WrongTile::slot) > 0) {
        return;
      }
      const Buffer<int64_t> received = CopyShare(index, wrong_role);
      const Buffer<int64_t> expected =
          *UnpackIntegers(EncodeTile(result.values, index, wrong_role), received.size());
      // A damaged decoder can take a correct share for a wrong one. ConfirmEvidence rejects that.
      const size_t wrong_index =
          (std::ranges::mismatch(received, expected).in1 - received.begin()) % received.size();
      WrongTile& wrong = wrong_tiles.emplace_back(
          WrongTile{slot, layout_.GetRange(index), received.size(), wrong_index});
      ForEachSlot(tile.correct_roles | MakeSlotMask(wrong_role), [&](uint32_t role) {
        wrong.shares[code.GetSlot(role, layout_.shape.rotation)] =
            PackIntegers(CopyShare(index, role));
      });
    });
  }
  return wrong_tiles;
}

// Decodes the piece a second time, which also covers `share_values_` and `wide_shares_`. The
// checksum comes last, so that it vouches for both readings.
bool ShareCollector::IsShareAsReceived(const WrongTile& wrong,
                                       std::span<const SharePiece> pieces) const {
  const uint32_t tile = layout_.is_packed ? 0 : wrong.rows.first_row / layout_.tile_length;
  const auto piece = std::ranges::find_if(pieces, [&](const SharePiece& candidate) {
    return candidate.slot == wrong.slot && HasSlot(candidate.tiles.shares, tile);
  });
  if (piece == pieces.end()) return false;
  Buffer<int64_t> values(layout_.CountValues(piece->tiles.shares));
  if (layout_.is_packed) {
    Result<Buffer<int64_t>> unpacked = UnpackIntegers(piece->values, values.size());
    if (!unpacked.IsOk()) return false;
    values = *std::move(unpacked);
  } else if (!ReadPieceValues(*piece, values)) {
    return false;
  }
  const size_t offset = layout_.CountValues(piece->tiles.shares & (MakeSlotMask(tile) - 1));
  return PackIntegers(std::span(values).subspan(offset, wrong.value_count)) ==
             wrong.shares.at(wrong.slot) &&
         ComputePieceChecksum(*piece) == piece->checksum;
}

Buffer<int64_t> ShareCollector::CopyShare(uint32_t tile, uint32_t role) const {
  const ShareSource& share = tiles_[tile].shares[role];
  const size_t count = layout_.CountValues(MakeSlotMask(tile));
  if (share.values == nullptr) return *UnpackIntegers(share.packed, count);
  return {share.values, share.values + count};
}

}  // namespace codedlm::coding
