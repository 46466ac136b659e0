#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "coding/code.h"
#include "coding/tile_layout.h"

namespace codedlm::coordinator {

// By slot.
using TileAssignment = std::array<coding::TileSelection, coding::kMaxDeviceCount>;

struct TileDemand {
  uint32_t tile_count = 0;
  // Each tile needs `reply_count` replies, of which `share_count` are shares and not digests.
  uint32_t share_count = 0;
  uint32_t reply_count = 0;
  // What has been requested, and the slots of which the replies can be counted on.
  TileAssignment requested{};
  coding::SlotMask reliable_slots = 0;
  // The slots that can be asked, and the relative time that each needs for one tile.
  coding::SlotMask candidate_slots = 0;
  std::array<double, coding::kMaxDeviceCount> tile_costs{};
  // A load, in the unit of `tile_costs`, that does not delay the round because the link is slower.
  double free_load = 0;
  // By how much one more device must lower the largest load. It costs the coordinator its frames,
  // and can stall.
  double device_cost = 0;
};

// Returns the further requests that give every tile its replies, or nullopt if the candidates
// cannot. The largest load is as low as possible, or at most `free_load`. Within that bound the
// cheapest slots get as many tiles as they can: their shares are the plain ones, which are shorter,
// and each device that stays out is one that cannot stall the round.
std::optional<TileAssignment> PlanTiles(const TileDemand& demand);

}  // namespace codedlm::coordinator
