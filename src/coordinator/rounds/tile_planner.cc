#include "coordinator/rounds/tile_planner.h"

#include <algorithm>
#include <span>

namespace codedlm::coordinator {
namespace {

using SlotCounts = std::array<int, coding::kMaxDeviceCount>;

struct TileDeficit {
  uint32_t share_count = 0;
  uint32_t reply_count = 0;  // At least share_count.
};

TileDeficit FindDeficit(const TileDemand& demand, uint32_t tile) {
  uint32_t share_count = 0;
  uint32_t reply_count = 0;
  coding::ForEachSlot(demand.reliable_slots, [&](uint32_t slot) {
    share_count += coding::HasSlot(demand.requested[slot].shares, tile) ? 1 : 0;
    reply_count += coding::HasSlot(demand.requested[slot].GetTiles(), tile) ? 1 : 0;
  });
  const uint32_t missing_shares = demand.share_count - std::min(demand.share_count, share_count);
  return {missing_shares,
          std::max(missing_shares, demand.reply_count - std::min(demand.reply_count, reply_count))};
}

// Returns how many of `slots`, which are in the order of their costs, repay their device_cost.
size_t ChooseSlotCount(const TileDemand& demand, std::span<const uint32_t> slots) {
  // The largest load of the first `count` slots, if tiles could be split.
  const auto estimate_load = [&](size_t count) {
    double speed = 0;
    double load = demand.free_load;
    for (size_t index = count; index-- > 0;) {
      // The slots before `index` cannot take more than every tile.
      speed += 1 / demand.tile_costs[slots[index]];
      if (index >= demand.reply_count) continue;
      load = std::max(load,
                      static_cast<double>(demand.reply_count - index) * demand.tile_count / speed);
    }
    return load;
  };
  size_t count = std::min<size_t>(demand.reply_count, slots.size());
  while (count < slots.size() &&
         estimate_load(count) - estimate_load(count + 1) >= demand.device_cost) {
    ++count;
  }
  return count;
}

// Divides `total_count` tiles among `slots`, which are in the order of their costs. A slot can take
// those of `needed_tiles` that it has not been asked for.
SlotCounts ComputeQuotas(const TileDemand& demand, std::span<const uint32_t> slots,
                         coding::TileMask needed_tiles, int total_count) {
  SlotCounts limits{};
  std::array<double, coding::kMaxDeviceCount> next_loads{};  // With one more tile.
  for (const uint32_t slot : slots) {
    limits[slot] = std::popcount(needed_tiles & ~demand.requested[slot].GetTiles());
    next_loads[slot] = (demand.requested[slot].CountTiles() + 1) * demand.tile_costs[slot];
  }
  SlotCounts quotas{};
  int remaining_count = total_count;
  const auto add_tile = [&](uint32_t slot) {
    ++quotas[slot];
    --remaining_count;
    next_loads[slot] += demand.tile_costs[slot];
  };
  for (const uint32_t slot : slots) {
    while (remaining_count > 0 && quotas[slot] < limits[slot] &&
           next_loads[slot] <= demand.free_load) {
      add_tile(slot);
    }
  }
  while (remaining_count > 0) {
    const uint32_t slot = std::ranges::min(slots, {}, [&](uint32_t other) {
      return std::pair(quotas[other] == limits[other], next_loads[other]);
    });
    if (quotas[slot] == limits[slot]) break;
    add_tile(slot);
  }
  return quotas;
}

}  // namespace

std::optional<TileAssignment> PlanTiles(const TileDemand& demand) {
  std::array<TileDeficit, coding::kMaxTileCount> deficits;
  coding::TileMask needed_tiles = 0;
  int total_count = 0;
  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    deficits[tile] = FindDeficit(demand, tile);
    if (deficits[tile].reply_count > 0) needed_tiles |= coding::MakeSlotMask(tile);
    total_count += static_cast<int>(deficits[tile].reply_count);
  }
  TileAssignment assignment{};
  if (total_count == 0) return assignment;
  if (demand.candidate_slots == 0) return std::nullopt;

  std::array<uint32_t, coding::kMaxDeviceCount> slot_storage{};
  std::span slots(slot_storage.data(), coding::CountSlots(demand.candidate_slots));
  coding::ForEachSlot(demand.candidate_slots,
                      [next = slots.begin()](uint32_t slot) mutable { *next++ = slot; });
  std::ranges::sort(slots, {},
                    [&](uint32_t slot) { return std::pair(demand.tile_costs[slot], slot); });
  slots = slots.first(ChooseSlotCount(demand, slots));
  SlotCounts quotas = ComputeQuotas(demand, slots, needed_tiles, total_count);

  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    // Serving the largest remaining quotas first lets every quota be met.
    coding::SlotMask chosen_slots = 0;
    const auto is_available = [&](uint32_t slot) {
      return !coding::HasSlot(chosen_slots, slot) &&
             !coding::HasSlot(demand.requested[slot].GetTiles(), tile);
    };
    for (uint32_t count = 0; count < deficits[tile].reply_count; ++count) {
      const uint32_t slot = std::ranges::min(slots, {}, [&](uint32_t other) {
        return is_available(other) ? -quotas[other] : INT32_MAX;
      });
      if (!is_available(slot)) return std::nullopt;
      chosen_slots |= coding::MakeSlotMask(slot);
      --quotas[slot];
    }
    uint32_t share_count = 0;
    for (const uint32_t slot : slots) {
      if (!coding::HasSlot(chosen_slots, slot)) continue;
      coding::TileSelection& tiles = assignment[slot];
      (share_count++ < deficits[tile].share_count ? tiles.shares : tiles.digests) |=
          coding::MakeSlotMask(tile);
    }
  }
  return assignment;
}

}  // namespace codedlm::coordinator
