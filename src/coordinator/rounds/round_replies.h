#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/event_loop.h"
#include "coding/share_piece.h"
#include "coordinator/rounds/tile_planner.h"
#include "protocol/device.pb.h"

namespace codedlm::coordinator {

// Which tiles each device of one round was asked for, and the pieces that it has sent. A *cell* is
// one tile of one input row.
class RoundReplies {
 public:
  // The progress of a device that has sent a receipt and no cell.
  static constexpr double kReceiptProgress = 1e-9;

  RoundReplies(coding::TileLayout layout, uint32_t row_count, uint32_t device_count);

  // `tiles` must not repeat a tile in the same form.
  void AddReceipt(uint32_t slot) { receipt_slots_ |= coding::MakeSlotMask(slot); }
  void AddRequest(uint32_t slot, coding::TileSelection tiles);
  const TileAssignment& GetRequestedTiles() const { return requested_tiles_; }
  coding::SlotMask GetRequestedSlots() const { return requested_slots_; }
  // Returns the requested slots that have not sent all their cells.
  coding::SlotMask GetPendingSlots() const { return pending_slots_; }

  // Stores the pieces of an untrusted reply. Returns false, and keeps the pieces before it, at one
  // that was not requested, repeats a cell or has an impossible size.
  bool AddReply(uint32_t slot, const proto::RoundReply& reply, const SharedBytes& payload);
  // Forgets the slot's requests and pieces.
  void RemoveSlot(uint32_t slot);

  // Returns whether every cell of `rows` has k shares and a quorum of replies.
  bool HasQuorum(kernels::RowRange rows, const coding::Code& code,
                 coding::SlotMask excluded_slots) const;
  std::vector<coding::SharePiece> ListPieces(kernels::RowRange rows) const;
  // Returns the arrival number of the last piece of `rows`, or 0.
  uint32_t GetLastArrival(kernels::RowRange rows) const;
  size_t GetByteCount() const { return byte_count_; }

  // Returns the fraction of its cells that a requested slot has sent.
  double GetProgress(uint32_t slot) const;
  // Returns the progress that `slots` with half of their cells have reached, or 0.
  double FindMedianProgress(coding::SlotMask slots) const;

 private:
  struct Row {
    std::vector<coding::SharePiece> pieces;
    std::array<coding::SlotMask, coding::kMaxTileCount> share_slots{};  // By tile.
    std::array<coding::SlotMask, coding::kMaxTileCount> digest_slots{};
    uint32_t last_arrival = 0;
  };

  bool AddPiece(coding::SharePiece piece);

  coding::TileLayout layout_;
  uint32_t device_count_;
  std::vector<Row> rows_;
  TileAssignment requested_tiles_{};
  std::array<uint32_t, coding::kMaxDeviceCount> received_cell_counts_{};
  coding::SlotMask requested_slots_ = 0;
  coding::SlotMask pending_slots_ = 0;
  coding::SlotMask receipt_slots_ = 0;
  uint32_t arrival_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace codedlm::coordinator
