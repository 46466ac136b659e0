#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "coding/decoder.h"
#include "coding/result_check.h"
#include "coding/share_piece.h"

namespace codedlm::coding {

// A result that has passed the secret check, and the slots that have confirmed it so far.
struct CheckedResult {
  Buffer<int32_t> values;  // [vector][k][segment_length]; empty until a result has passed.
  // By tile: the slots whose share, or whose digest, equals the encoding of `values`.
  std::array<SlotMask, kMaxTileCount> share_slots{};
  std::array<SlotMask, kMaxTileCount> digest_slots{};
  // By tile: the share_slots of all calls. If such a share differs later, it was damaged here.
  std::array<SlotMask, kMaxTileCount> matched_slots{};
  // If positive, `values` have not passed the check yet, and have only this many tiles.
  uint32_t previewed_tile_count = 0;
};

// A tile for which a share differs from the accepted result.
struct WrongTile {
  uint32_t slot = 0;
  kernels::RowRange rows;  // Of the shard.
  size_t value_count = 0;  // Of each share: [vector][row].
  size_t first_wrong_index = 0;
  // Packed shares by slot: the wrong one, and k or more that equal the result.
  std::map<uint32_t, Bytes> shares;
};

struct ShareVerdict {
  bool is_checked = false;   // The pieces give a result that passes the secret check.
  bool is_accepted = false;  // It also has a quorum in every tile.
  // The pieces give another checked result than an earlier call did. One of the two is wrong, which
  // means that this coordinator's memory is damaged.
  bool has_changed = false;
  bool equals_preview = false;  // The result has just passed, and PreviewTiles gave all of it.
  SlotMask malformed_slots = 0;
  SlotMask wrong_digest_slots = 0;     // Not evidence: ask these slots for their shares.
  std::vector<WrongTile> wrong_tiles;  // Only if accepted, and at most one for each slot.
  // Only if accepted: slots whose share differs, but has changed in this coordinator's memory.
  SlotMask damaged_slots = 0;
};

// Applies the two acceptance rules of docs/design/coding.md to the pieces of any kind of round. It
// keeps only scratch memory between calls; use one per thread.
class ShareCollector {
 public:
  explicit ShareCollector(const Code& code) : decoder_(code) {}

  // Judges all `pieces` that have arrived so far, of which no two have the same slot, tile and
  // form. `result` is that of the previous call, if any, which spares the decoding if only digests
  // have arrived since. The caller may clear its values.
  //
  // Wrong shares are told from correct ones only among the slots that have sent every tile, so
  // after a failed check the caller asks all devices for all tiles.
  //
  // The pieces of `excluded_slots` are ignored. They lower the quorum, but not below
  // `min_quorum_size`.
  ShareVerdict CollectPieces(const TileLayout& layout, std::span<const SharePiece> pieces,
                             SlotMask excluded_slots, const ResultCheck& check,
                             CheckedResult& result, uint32_t min_quorum_size = 0);

  // Decodes the tiles from result.previewed_tile_count to `end_tile` without any check. `pieces`
  // have k shares of each, and `result` has not been checked. Returns false, and clears `result`,
  // if they give no values. CollectPieces need not decode a complete preview again.
  bool PreviewTiles(const TileLayout& layout, std::span<const SharePiece> pieces,
                    SlotMask excluded_slots, uint32_t end_tile, CheckedResult& result);

 private:
  struct Tile {
    SharesByRole shares;
    RoleMask roles = 0;
    RoleMask correct_roles = 0;
  };

  void Reset(const TileLayout& layout);
  // Returns the slots of the malformed ones.
  SlotMask LoadPieces(std::span<const SharePiece> pieces, SlotMask excluded_slots);
  // Makes `result` the checked result of `pieces`. Returns false if they give none, or another.
  bool CheckPieces(std::span<const SharePiece> pieces, SlotMask excluded_slots,
                   const ResultCheck& check, CheckedResult& result, ShareVerdict& verdict);
  bool FindCheckedResult(const ResultCheck& check, const CheckedResult& previous,
                         std::span<int32_t> values);
  bool LoadPiece(const SharePiece& piece);
  bool DecodeTile(uint32_t index, RoleMask basis_roles, std::span<int32_t> values);
  bool DecodeTiles(const ResultCheck& check, std::span<int32_t> values,
                   const auto& get_basis_roles);
  RoleMask LocateCorrectShares(const ResultCheck& check);
  // Returns false if one of its digests is wrong.
  bool CompareDigests(const SharePiece& piece, CheckedResult& result);
  Bytes EncodeTile(std::span<const int32_t> values, uint32_t tile, uint32_t role);
  std::vector<WrongTile> ListWrongTiles(const CheckedResult& result);
  // Returns whether the wrong share of `wrong` is the one that its slot sent in one of `pieces`.
  bool IsShareAsReceived(const WrongTile& wrong, std::span<const SharePiece> pieces) const;
  Buffer<int64_t> CopyShare(uint32_t tile, uint32_t role) const;

  Decoder decoder_;
  TileLayout layout_;
  std::array<Tile, kMaxTileCount> tiles_;
  Buffer<int32_t> share_values_;  // Of all pieces.
  size_t share_value_count_ = 0;
  std::vector<Bytes> wide_shares_;  // Packed tiles of the pieces whose values exceed int32.
};

}  // namespace codedlm::coding
