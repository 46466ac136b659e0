#include "coordinator/rounds/round_replies.h"

#include <algorithm>

namespace codedlm::coordinator {

RoundReplies::RoundReplies(const std::vector<coding::TileLayout>& group_layouts) {
  groups_.reserve(group_layouts.size());
  for (const coding::TileLayout& layout : group_layouts)
    groups_.emplace_back(Group{layout}).pieces.reserve(2 * coding::kMaxDeviceCount);
}

void RoundReplies::AddRequest(uint32_t slot, coding::TileSelection tiles) {
  requested_tiles_[slot].shares |= tiles.shares;
  requested_tiles_[slot].digests |= tiles.digests;
  requested_slots_ |= coding::MakeSlotMask(slot);
  UpdatePendingSlots(slot);
}

coding::TileSelection RoundReplies::FindCompleteTiles(uint32_t slot) const {
  coding::TileSelection tiles = requested_tiles_[slot];
  for (const Group& group : groups_) {
    tiles.shares &= group.received_tiles[slot].shares;
    tiles.digests &= group.received_tiles[slot].digests;
  }
  return tiles;
}

bool RoundReplies::AddReply(uint32_t slot, const SharedBytes& payload) {
  std::optional<std::vector<coding::SharePiece>> pieces = coding::ParsePieces(slot, payload);
  const coding::TileSelection requested = requested_tiles_[slot];
  if (!pieces) return false;
  // Each piece keeps the whole payload in memory, so all are checked first.
  for (Group& group : groups_) group.new_tiles = group.received_tiles[slot];
  for (const coding::SharePiece& piece : *pieces) {
    if (piece.group >= groups_.size()) return false;
    Group& group = groups_[piece.group];
    const auto [shares, digests] = piece.tiles;
    const coding::TileSelection received = group.new_tiles;
    group.new_tiles = {received.shares | shares, received.digests | digests};
    if ((shares | digests) == 0 || (shares & (received.shares | ~requested.shares)) != 0 ||
        (digests & (received.digests | ~requested.digests)) != 0 ||
        piece.values.size() > coding::ComputePieceSizeBound(group.layout, shares)) {
      return false;
    }
  }
  byte_count_ += payload->size();
  for (coding::SharePiece& piece : *pieces) {
    Group& group = groups_[piece.group];
    group.received_tiles[slot] = group.new_tiles;
    const coding::SlotMask mask = coding::MakeSlotMask(slot);
    coding::ForEachSlot(piece.tiles.shares,
                        [&](uint32_t tile) { group.share_slots[tile] |= mask; });
    coding::ForEachSlot(piece.tiles.GetTiles(),
                        [&](uint32_t tile) { group.reply_slots[tile] |= mask; });
    ++group.arrival_count;
    group.pieces.push_back(std::move(piece));
  }
  UpdatePendingSlots(slot);
  return true;
}

void RoundReplies::RemoveSlot(uint32_t slot) {
  for (Group& group : groups_) {
    std::erase_if(group.pieces, [&](const auto& piece) { return piece.slot == slot; });
    group.received_tiles[slot] = {};
    for (auto* masks : {&group.share_slots, &group.reply_slots}) {
      for (coding::SlotMask& slots : *masks) slots &= ~coding::MakeSlotMask(slot);
    }
  }
  requested_tiles_[slot] = {};
  requested_slots_ &= ~coding::MakeSlotMask(slot);
  UpdatePendingSlots(slot);
}

void RoundReplies::UpdatePendingSlots(uint32_t slot) {
  const coding::TileSelection complete = FindCompleteTiles(slot);
  const coding::SlotMask mask = coding::MakeSlotMask(slot);
  pending_slots_ &= ~mask;
  pending_share_slots_ &= ~mask;
  if (complete != requested_tiles_[slot]) pending_slots_ |= mask;
  if (complete.shares != requested_tiles_[slot].shares) pending_share_slots_ |= mask;
}

bool RoundReplies::HasReplies(size_t group_index, uint32_t share_count, uint32_t reply_count,
                              coding::SlotMask excluded_slots) const {
  const Group& group = groups_[group_index];
  for (uint32_t tile = group.layout.GetTileCount(); tile-- > 0;) {
    if (coding::CountSlots(group.share_slots[tile] & ~excluded_slots) < share_count ||
        coding::CountSlots(group.reply_slots[tile] & ~excluded_slots) < reply_count) {
      return false;
    }
  }
  return true;
}

uint32_t RoundReplies::FindIncompleteTile(size_t group_index, uint32_t first_tile,
                                          uint32_t share_count,
                                          coding::SlotMask excluded_slots) const {
  const Group& group = groups_[group_index];
  uint32_t tile = first_tile;
  while (tile < group.layout.GetTileCount() &&
         coding::CountSlots(group.share_slots[tile] & ~excluded_slots) >= share_count) {
    ++tile;
  }
  return tile;
}

}  // namespace codedlm::coordinator
