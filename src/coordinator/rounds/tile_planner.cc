#include "coordinator/rounds/tile_planner.h"

#include <algorithm>
#include <span>
#include <utility>

namespace codedlm::coordinator {
namespace {

// Returns how many of `slots`, of which the best come first, repay their device_cost.
size_t ChooseSlotCount(const TileDemand& demand, std::span<const uint32_t> slots) {
  const uint32_t share_count = demand.required.share_count;
  // The largest load of the first `count` slots, if tiles could be split.
  const auto estimate_load = [&](size_t count) {
    double speed = 0;
    double load = 0;
    for (size_t index = count; index-- > 0;) {
      // The slots before `index` cannot take more than every tile.
      speed += 1 / demand.tile_costs[slots[index]];
      if (index >= share_count) continue;
      load = std::max(load, static_cast<double>(share_count - index) * demand.tile_count / speed);
    }
    return load;
  };
  size_t count = std::min<size_t>(share_count, slots.size());
  while (count < slots.size() &&
         estimate_load(count) - estimate_load(count + 1) >= demand.device_cost) {
    ++count;
  }
  return count;
}

}  // namespace

TileReplyCounts CountTileReplies(const TileAssignment& tiles, coding::SlotMask slots,
                                 uint32_t tile) {
  TileReplyCounts counts;
  coding::ForEachSlot(slots, [&](uint32_t slot) {
    counts.share_count += tiles[slot].shares >> tile & 1;
    counts.reply_count += tiles[slot].GetTiles() >> tile & 1;
  });
  return counts;
}

TilePlan PlanTiles(const TileDemand& demand) {
  std::array<uint32_t, coding::kMaxDeviceCount> slot_storage{};
  const std::span slots(slot_storage.data(), coding::CountSlots(demand.candidate_slots));
  std::array<double, coding::kMaxDeviceCount> next_loads{};  // With one more tile.
  coding::ForEachSlot(demand.candidate_slots, [&, next = slots.begin()](uint32_t slot) mutable {
    *next++ = slot;
    next_loads[slot] =
        (demand.backlogs[slot] + demand.requested[slot].CountTiles() + 1) * demand.tile_costs[slot];
  });
  std::ranges::sort(slots, {}, [&](uint32_t slot) {
    return std::pair((demand.backlogs[slot] + demand.tile_count) * demand.tile_costs[slot], slot);
  });

  TilePlan plan;
  TileAssignment reliable = demand.reliable;
  // Gives `count` replies for `tile` to the least loaded of the first `slot_count` slots.
  const auto add_requests = [&](uint32_t tile, int count, size_t slot_count, bool is_share) {
    std::array<std::pair<double, uint32_t>, coding::kMaxDeviceCount> choices;
    int choice_count = 0;
    for (const uint32_t slot : slots.first(std::min(slot_count, slots.size()))) {
      const coding::TileSelection requested = demand.requested[slot];
      if (!coding::HasSlot(
              is_share ? requested.shares : requested.GetTiles() | plan.tiles[slot].shares, tile)) {
        choices[choice_count++] = {next_loads[slot], slot};
      }
    }
    if (choice_count < count) return false;
    std::nth_element(choices.begin(), choices.begin() + count, choices.begin() + choice_count);
    for (const auto& [load, slot] : std::span(choices).first(count)) {
      for (TileAssignment* tiles : {&plan.tiles, &reliable})
        (is_share ? (*tiles)[slot].shares : (*tiles)[slot].digests) |= coding::MakeSlotMask(tile);
      next_loads[slot] += demand.tile_costs[slot];
    }
    return true;
  };

  const auto [share_count, reply_count] = demand.required;
  const size_t slot_count = ChooseSlotCount(demand, slots);
  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    const int count = share_count - CountTileReplies(reliable, ~0U, tile).share_count;
    if (count > 0) plan.lacks_shares |= !add_requests(tile, count, slot_count, true);
  }
  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    const int count = reply_count - CountTileReplies(reliable, ~0U, tile).reply_count;
    if (count <= 0) continue;
    plan.lacks_digests |= !add_requests(tile, count, slot_count + reply_count - share_count, false);
  }
  return plan;
}

TilePlan PlanCommonTiles(TileDemand demand, coding::SlotMask common_slots) {
  const coding::SlotMask candidate_slots = std::exchange(demand.candidate_slots, common_slots);
  TilePlan plan = PlanTiles(demand);
  if (candidate_slots == common_slots) return plan;
  coding::ForEachSlot(candidate_slots, [&](uint32_t slot) {
    demand.requested[slot] = demand.reliable[slot] = plan.tiles[slot];
  });
  demand.candidate_slots = candidate_slots;
  demand.device_cost = 0;
  plan = PlanTiles(demand);
  coding::ForEachSlot(candidate_slots, [&](uint32_t slot) {
    auto& [shares, digests] = plan.tiles[slot];
    shares |= demand.requested[slot].shares;
    digests = (digests | demand.requested[slot].digests) & ~shares;
  });
  return plan;
}

}  // namespace codedlm::coordinator
