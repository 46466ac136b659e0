#include "coordinator/rounds/round_replies.h"

#include <algorithm>

namespace codedlm::coordinator {

RoundReplies::RoundReplies(coding::TileLayout layout, uint32_t row_count, uint32_t device_count)
    : layout_(layout), device_count_(device_count), rows_(row_count) {}

void RoundReplies::AddRequest(uint32_t slot, coding::TileSelection tiles) {
  if (tiles.GetTiles() == 0) return;
  requested_tiles_[slot].shares |= tiles.shares;
  requested_tiles_[slot].digests |= tiles.digests;
  requested_slots_ |= coding::MakeSlotMask(slot);
  pending_slots_ |= coding::MakeSlotMask(slot);
}

bool RoundReplies::AddReply(uint32_t slot, const proto::RoundReply& reply,
                            const SharedBytes& payload) {
  ByteView bytes = *payload;
  size_t total_count = 0;
  for (const proto::RoundReply::Piece& piece : reply.pieces()) total_count += piece.byte_count();
  if (total_count != bytes.size()) return false;
  for (const proto::RoundReply::Piece& piece : reply.pieces()) {
    const coding::TileSelection tiles{piece.share_tiles(), piece.digest_tiles()};
    // Each piece keeps the whole payload in memory, so all sizes are checked first.
    if ((tiles.GetTiles() & ~layout_.GetAllTiles()) != 0 ||
        piece.byte_count() > coding::ComputePieceSizeBound(layout_, tiles)) {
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
    pending_slots_ &= ~coding::MakeSlotMask(slot);
  }
  return true;
}

bool RoundReplies::AddPiece(coding::SharePiece piece) {
  const coding::TileSelection requested = requested_tiles_[piece.slot];
  const coding::TileSelection tiles = piece.tiles;
  if (piece.row >= rows_.size() || tiles.GetTiles() == 0 ||
      (tiles.shares & ~requested.shares) != 0 || (tiles.digests & ~requested.digests) != 0) {
    return false;
  }
  Row& row = rows_[piece.row];
  coding::SlotMask earlier_slots = 0;
  coding::ForEachSlot(tiles.shares, [&](uint32_t tile) { earlier_slots |= row.share_slots[tile]; });
  coding::ForEachSlot(tiles.digests,
                      [&](uint32_t tile) { earlier_slots |= row.digest_slots[tile]; });
  if (coding::HasSlot(earlier_slots, piece.slot)) return false;
  const coding::SlotMask slot_mask = coding::MakeSlotMask(piece.slot);
  coding::ForEachSlot(tiles.shares, [&](uint32_t tile) { row.share_slots[tile] |= slot_mask; });
  coding::ForEachSlot(tiles.digests, [&](uint32_t tile) { row.digest_slots[tile] |= slot_mask; });
  received_cell_counts_[piece.slot] += tiles.CountTiles();
  byte_count_ += piece.bytes.size();
  row.last_arrival = piece.arrival_number = ++arrival_count_;
  if (row.pieces.empty()) row.pieces.reserve(2 * device_count_);
  row.pieces.push_back(std::move(piece));
  return true;
}

void RoundReplies::RemoveSlot(uint32_t slot) {
  const coding::SlotMask kept_slots = ~coding::MakeSlotMask(slot);
  for (Row& row : rows_) {
    std::erase_if(row.pieces, [&](const coding::SharePiece& piece) { return piece.slot == slot; });
    for (coding::SlotMask& slots : row.share_slots) slots &= kept_slots;
    for (coding::SlotMask& slots : row.digest_slots) slots &= kept_slots;
  }
  requested_tiles_[slot] = {};
  received_cell_counts_[slot] = 0;
  requested_slots_ &= kept_slots;
  pending_slots_ &= kept_slots;
  receipt_slots_ &= kept_slots;
}

bool RoundReplies::HasQuorum(kernels::RowRange rows, const coding::Code& code,
                             coding::SlotMask excluded_slots) const {
  const uint32_t quorum_size = code.GetQuorumSize(excluded_slots);
  for (const Row& row : std::span(rows_).subspan(rows.first_row, rows.row_count)) {
    for (uint32_t tile = layout_.GetTileCount(); tile-- > 0;) {
      const coding::SlotMask shares = row.share_slots[tile] & ~excluded_slots;
      if (coding::CountSlots(shares) < code.GetDataShardCount() ||
          coding::CountSlots(shares | (row.digest_slots[tile] & ~excluded_slots)) < quorum_size) {
        return false;
      }
    }
  }
  return true;
}

std::vector<coding::SharePiece> RoundReplies::ListPieces(kernels::RowRange rows) const {
  std::vector<coding::SharePiece> pieces;
  for (const Row& row : std::span(rows_).subspan(rows.first_row, rows.row_count)) {
    pieces.insert(pieces.end(), row.pieces.begin(), row.pieces.end());
  }
  return pieces;
}

uint32_t RoundReplies::GetLastArrival(kernels::RowRange rows) const {
  uint32_t number = 0;
  for (const Row& row : std::span(rows_).subspan(rows.first_row, rows.row_count)) {
    number = std::max(number, row.last_arrival);
  }
  return number;
}

double RoundReplies::GetProgress(uint32_t slot) const {
  if (received_cell_counts_[slot] == 0)
    return coding::HasSlot(receipt_slots_, slot) ? kReceiptProgress : 0;
  return static_cast<double>(received_cell_counts_[slot]) /
         static_cast<double>(rows_.size() * requested_tiles_[slot].CountTiles());
}

double RoundReplies::FindMedianProgress(coding::SlotMask slots) const {
  std::array<std::pair<double, uint32_t>, coding::kMaxDeviceCount> entries;  // With tile counts.
  size_t entry_count = 0;
  uint32_t total_count = 0;
  coding::ForEachSlot(slots & requested_slots_, [&](uint32_t slot) {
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

}  // namespace codedlm::coordinator
