#pragma once

#include <array>
#include <cstdint>

#include "coding/tile_layout.h"

namespace codedlm::coordinator {

// By slot.
using TileAssignment = std::array<coding::TileSelection, coding::kMaxDeviceCount>;

struct TileReplyCounts {
  uint32_t share_count = 0;
  uint32_t reply_count = 0;  // Shares and digests.
};
TileReplyCounts CountTileReplies(const TileAssignment& tiles, coding::SlotMask slots,
                                 uint32_t tile);

struct TileDemand {
  uint32_t tile_count = 0;
  TileReplyCounts required;  // By each tile.
  // What has been requested, and the part of it that has arrived or is expected in time.
  TileAssignment requested{};
  TileAssignment reliable{};
  // The slots that can be asked, and the relative time that each needs for one tile.
  coding::SlotMask candidate_slots = 0;
  std::array<double, coding::kMaxDeviceCount> tile_costs{};
  // The work that each slot has queued for other rounds, in tiles.
  std::array<double, coding::kMaxDeviceCount> backlogs{};
  // By how much one more device must lower the largest load, in the unit of `tile_costs`. It costs
  // the coordinator its replies, and can stall.
  double device_cost = 0;
};

struct TilePlan {
  TileAssignment tiles{};
  // Whether the candidates are too few for the required shares, or for the digests.
  bool lacks_shares = false;
  bool lacks_digests = false;
};

// Returns the further requests that give every tile its replies. The shares are divided in
// proportion to the devices' speeds, after their backlogs, and the digests then fill the least
// loaded devices.
TilePlan PlanTiles(const TileDemand& demand);

// As PlanTiles for a first request, but keeps what it can of the plan for all of `common_slots`,
// which include the candidates. Owners that avoid different devices still agree on most tiles.
TilePlan PlanCommonTiles(TileDemand demand, coding::SlotMask common_slots);

}  // namespace codedlm::coordinator
