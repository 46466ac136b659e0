#include "coordinator/rounds/round_replies.h"

#include <algorithm>

namespace codedlm::coordinator {

RoundReplies::RoundReplies(const std::vector<coding::TileLayout>& group_layouts) {
  groups_.reserve(group_layouts.size());
  for (const coding::TileLayout& layout : group_layouts)
    groups_.emplace_back(Group{layout}).pieces.reserve(coding::kMaxDeviceCount);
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
  uint32_t min_group_index = 0;
  for (const coding::SharePiece& piece : *pieces) {
    if (piece.group < min_group_index || piece.group >= groups_.size()) return false;
    min_group_index = piece.group + 1;
    const Group& group = groups_[piece.group];
    const auto [shares, digests] = piece.tiles;
    const coding::TileSelection received = group.received_tiles[slot];
    if ((shares | digests) == 0 || (shares & (received.shares | ~requested.shares)) != 0 ||
        (digests & (received.digests | ~requested.digests)) != 0 ||
        piece.values.size() > coding::ComputePieceSizeBound(group.layout, shares)) {
      return false;
    }
  }
  byte_count_ += payload->size();
  for (coding::SharePiece& piece : *pieces) {
    Group& group = groups_[piece.group];
    auto& [shares, digests] = group.received_tiles[slot];
    shares |= piece.tiles.shares;
    digests |= piece.tiles.digests;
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
    const auto [shares, replies] =
        CountTileReplies(group.received_tiles, requested_slots_ & ~excluded_slots, tile);
    if (shares < share_count || replies < reply_count) return false;
  }
  return true;
}

}  // namespace codedlm::coordinator
