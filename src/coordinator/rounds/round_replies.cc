#include "coordinator/rounds/round_replies.h"

#include <algorithm>

namespace codedlm {

RoundReplies::RoundReplies(TileLayout layout, uint32_t row_count, uint32_t device_count)
    : layout_(layout), device_count_(device_count), rows_(row_count) {}

void RoundReplies::AddRequest(uint32_t slot, TileSelection tiles) {
  if (tiles.GetTiles() == 0) return;
  requested_tiles_[slot].shares |= tiles.shares;
  requested_tiles_[slot].digests |= tiles.digests;
  requested_slots_ |= MakeSlotMask(slot);
  pending_slots_ |= MakeSlotMask(slot);
}

bool RoundReplies::AddReply(uint32_t slot, const proto::RoundReply& reply,
                            const SharedBytes& payload) {
  ByteView bytes = *payload;
  size_t total_count = 0;
  for (const proto::RoundReply::Piece& piece : reply.pieces()) total_count += piece.byte_count();
  if (total_count != bytes.size()) return false;
  for (const proto::RoundReply::Piece& piece : reply.pieces()) {
    const TileSelection tiles{piece.share_tiles(), piece.digest_tiles()};
    // Each piece keeps the whole payload in memory, so all sizes are checked first.
    if ((tiles.GetTiles() & ~layout_.GetAllTiles()) != 0 ||
        piece.byte_count() > ComputePieceSizeBound(layout_, tiles)) {
      return false;
    }
  }
  for (const proto::RoundReply::Piece& piece : reply.pieces()) {
    if (!AddPiece({slot,
                   piece.row(),
                   {piece.share_tiles(), piece.digest_tiles()},
                   bytes.first(piece.byte_count()),
                   payload})) {
      return false;
    }
    bytes = bytes.subspan(piece.byte_count());
  }
  if (received_cell_counts_[slot] == rows_.size() * requested_tiles_[slot].CountTiles()) {
    pending_slots_ &= ~MakeSlotMask(slot);
  }
  return true;
}

bool RoundReplies::AddPiece(SharePiece piece) {
  const TileSelection requested = requested_tiles_[piece.slot];
  const TileSelection tiles = piece.tiles;
  if (piece.row >= rows_.size() || tiles.GetTiles() == 0 ||
      (tiles.shares & ~requested.shares) != 0 || (tiles.digests & ~requested.digests) != 0) {
    return false;
  }
  Row& row = rows_[piece.row];
  SlotMask earlier_slots = 0;
  ForEachSlot(tiles.shares, [&](uint32_t tile) { earlier_slots |= row.share_slots[tile]; });
  ForEachSlot(tiles.digests, [&](uint32_t tile) { earlier_slots |= row.digest_slots[tile]; });
  if (HasSlot(earlier_slots, piece.slot)) return false;
  const SlotMask slot_mask = MakeSlotMask(piece.slot);
  ForEachSlot(tiles.shares, [&](uint32_t tile) { row.share_slots[tile] |= slot_mask; });
  ForEachSlot(tiles.digests, [&](uint32_t tile) { row.digest_slots[tile] |= slot_mask; });
  received_cell_counts_[piece.slot] += tiles.CountTiles();
  byte_count_ += piece.bytes.size();
  row.last_arrival = piece.arrival_number = ++arrival_count_;
  if (row.pieces.empty()) row.pieces.reserve(2 * device_count_);
  row.pieces.push_back(std::move(piece));
  return true;
}

void RoundReplies::RemoveSlot(uint32_t slot) {
  const SlotMask kept_slots = ~MakeSlotMask(slot);
  for (Row& row : rows_) {
    std::erase_if(row.pieces, [&](const SharePiece& piece) { return piece.slot == slot; });
    for (SlotMask& slots : row.share_slots) slots &= kept_slots;
    for (SlotMask& slots : row.digest_slots) slots &= kept_slots;
  }
  requested_tiles_[slot] = {};
  received_cell_counts_[slot] = 0;
  requested_slots_ &= kept_slots;
  pending_slots_ &= kept_slots;
  receipt_slots_ &= kept_slots;
}

bool RoundReplies::HasQuorum(RowRange rows, const Code& code, SlotMask excluded_slots) const {
  const uint32_t quorum_size = code.GetQuorumSize(excluded_slots);
  for (const Row& row : std::span(rows_).subspan(rows.first_row, rows.row_count)) {
    for (uint32_t tile = layout_.GetTileCount(); tile-- > 0;) {
      const SlotMask shares = row.share_slots[tile] & ~excluded_slots;
      if (CountSlots(shares) < code.GetDataShardCount() ||
          CountSlots(shares | (row.digest_slots[tile] & ~excluded_slots)) < quorum_size) {
        return false;
      }
    }
  }
  return true;
}

std::vector<SharePiece> RoundReplies::ListPieces(RowRange rows) const {
  std::vector<SharePiece> pieces;
  for (const Row& row : std::span(rows_).subspan(rows.first_row, rows.row_count)) {
    pieces.insert(pieces.end(), row.pieces.begin(), row.pieces.end());
  }
  return pieces;
}

uint32_t RoundReplies::GetLastArrival(RowRange rows) const {
  uint32_t number = 0;
  for (const Row& row : std::span(rows_).subspan(rows.first_row, rows.row_count)) {
    number = std::max(number, row.last_arrival);
  }
  return number;
}

double RoundReplies::GetProgress(uint32_t slot) const {
  if (received_cell_counts_[slot] == 0) return HasSlot(receipt_slots_, slot) ? kReceiptProgress : 0;
  return static_cast<double>(received_cell_counts_[slot]) /
         static_cast<double>(rows_.size() * requested_tiles_[slot].CountTiles());
}

double RoundReplies::FindMedianProgress(SlotMask slots) const {
  std::array<std::pair<double, uint32_t>, kMaxDeviceCount> entries;  // With tile counts.
  size_t entry_count = 0;
  uint32_t total_count = 0;
  ForEachSlot(slots & requested_slots_, [&](uint32_t slot) {
    entries[entry_count++] = {GetProgress(slot), requested_tiles_[slot].CountTiles()};
    total_count += requested_tiles_[slot].CountTiles();
  });
  std::sort(entries.begin(), entries.begin() + entry_count, std::greater());
  uint32_t leading_count = 0;
  for (const auto& [progress, tile_count] : std::span(entries).first(entry_count)) {
    leading_count += tile_count;
    if (2 * leading_count >= total_count) return progress;
  }
  return 0;
}

}  // namespace codedlm
