#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "coding/share_piece.h"
#include "coordinator/rounds/tile_planner.h"

namespace codedlm::coordinator {

// Which tiles each device of one round was asked for, and the pieces that it has sent.
class RoundReplies {
 public:
  explicit RoundReplies(const std::vector<coding::TileLayout>& group_layouts);

  // `tiles` must not repeat a tile in the same form.
  void AddRequest(uint32_t slot, coding::TileSelection tiles);
  const TileAssignment& GetRequestedTiles() const { return requested_tiles_; }
  coding::SlotMask GetRequestedSlots() const { return requested_slots_; }
  // Return the slots that have yet to send anything, and those that have yet to send a share.
  coding::SlotMask GetPendingSlots() const { return pending_slots_; }
  coding::SlotMask GetPendingShareSlots() const { return pending_share_slots_; }
  // Returns the tiles that the slot has sent for every group.
  coding::TileSelection FindCompleteTiles(uint32_t slot) const;
  // Returns the requested tiles that the slot has not sent for the first group, which it sends
  // first. It has probably not computed them.
  int CountUnstartedTiles(uint32_t slot) const {
    return requested_tiles_[slot].CountTiles() - groups_[0].received_tiles[slot].CountTiles();
  }

  // Stores the pieces of an untrusted reply. Returns false, and stores none, if one was not
  // requested, repeats a tile or has an impossible size.
  bool AddReply(uint32_t slot, const SharedBytes& payload);
  // Forgets the slot's requests and pieces.
  void RemoveSlot(uint32_t slot);

  // Returns whether, outside `excluded_slots`, every tile of the group has `share_count` shares,
  // and `reply_count` shares and digests together.
  bool HasReplies(size_t group_index, uint32_t share_count, uint32_t reply_count,
                  coding::SlotMask excluded_slots) const;
  // Returns the first tile from `first_tile` on that has fewer than `share_count` such shares.
  uint32_t FindIncompleteTile(size_t group_index, uint32_t first_tile, uint32_t share_count,
                              coding::SlotMask excluded_slots) const;
  const std::vector<coding::SharePiece>& GetPieces(size_t group_index) const {
    return groups_[group_index].pieces;
  }
  // Returns how many pieces the group has ever received.
  size_t GetArrivalCount(size_t group_index) const { return groups_[group_index].arrival_count; }
  size_t GetByteCount() const { return byte_count_; }

 private:
  struct Group {
    coding::TileLayout layout;
    std::vector<coding::SharePiece> pieces;
    TileAssignment received_tiles{};
    // By tile: the slots that have sent its share, and those that have sent any form of it.
    std::array<coding::SlotMask, coding::kMaxTileCount> share_slots{};
    std::array<coding::SlotMask, coding::kMaxTileCount> reply_slots{};
    size_t arrival_count = 0;
    coding::TileSelection new_tiles;  // Scratch of AddReply.
  };

  void UpdatePendingSlots(uint32_t slot);

  std::vector<Group> groups_;
  TileAssignment requested_tiles_{};
  coding::SlotMask requested_slots_ = 0;
  coding::SlotMask pending_slots_ = 0;
  coding::SlotMask pending_share_slots_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace codedlm::coordinator
