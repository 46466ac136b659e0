#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "coding/decoder.h"
#include "coding/result_check.h"
#include "coding/share_piece.h"

namespace codedlm::coding {

// A tile of one input row for which a share differs from the accepted result.
struct WrongTile {
  uint32_t slot = 0;
  kernels::RowRange rows;  // Of the shard.
  // Packed shares by slot: the wrong one, and k or more that equal the result.
  std::map<uint32_t, Bytes> shares;
};

struct RowVerdict {
  bool is_accepted = false;
  SlotMask malformed_slots = 0;
  // Only for an accepted row. A wrong digest is not evidence: ask its slot for the share.
  SlotMask wrong_digest_slots = 0;
  std::vector<WrongTile> wrong_tiles;  // At most one for each slot.
};

// Turns the pieces of one input row of a weight round into its verified result. It keeps only
// scratch memory between calls; use one per thread.
class TileCollector {
 public:
  // `decoder` must outlive the collector.
  explicit TileCollector(Decoder& decoder) : decoder_(&decoder) {}

  // Accepts a result, int32[k][segment_length], if it passes `check` and if in every tile it equals
  // the shares or digests of Code::GetQuorumSize(excluded_slots) slots outside `excluded_slots`.
  // Wrong shares are told from correct ones only among the slots that have sent every tile, so
  // after a rejection the caller asks all devices for all tiles. No two of `pieces` may have the
  // same slot, tile and form.
  RowVerdict CollectInputRow(const TileLayout& layout, uint32_t rotation,
                             std::span<const SharePiece* const> pieces, SlotMask excluded_slots,
                             const ResultCheck& check, std::span<int32_t> result);

 private:
  struct Tile {
    SharesByRole shares;
    std::array<const SharePiece*, kMaxDeviceCount> digest_pieces;  // By role.
    RoleMask share_roles = 0;
    RoleMask digest_roles = 0;
    RoleMask late_roles = 0;     // Of share_roles.
    RoleMask correct_roles = 0;  // Of share_roles.
  };

  bool LoadPiece(const SharePiece& piece);
  RoundShape GetShape(uint32_t tile) const;
  bool DecodeInputRow(std::optional<RoleMask> basis_roles, const ResultCheck& check,
                      std::span<int32_t> result);
  RoleMask LocateCorrectShares(const ResultCheck& check);
  // Returns whether the tile has a quorum, and adds its wrong shares and digests to `verdict`.
  bool CompareTile(uint32_t index, uint32_t quorum_size, std::span<const int32_t> result,
                   RowVerdict& verdict);
  Buffer<int64_t> CopyShare(uint32_t tile, uint32_t role) const;

  Decoder* decoder_;
  TileLayout layout_;
  uint32_t rotation_ = 0;
  std::array<Tile, kMaxTileCount> tiles_;
  Buffer<int32_t> values_;  // Of all pieces.
  size_t value_count_ = 0;
  std::vector<Bytes> wide_shares_;  // Packed tiles of the pieces whose values exceed int32.
};

}  // namespace codedlm::coding
