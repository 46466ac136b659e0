#include "coordinator/rounds/tile_planner.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

// 16 tiles of a (14, 8) code in which slots 0 and 9 are excluded.
TileDemand MakeDemand() {
  TileDemand demand{.tile_count = 16, .required = {8, 8}, .candidate_slots = 0x3dfe};
  for (uint32_t slot = 0; slot < 14; ++slot) demand.tile_costs[slot] = slot < 8 ? 1 : 1.6;
  return demand;
}

double FindLargestLoad(const TileDemand& demand, const TileAssignment& assignment) {
  double load = 0;
  for (uint32_t slot = 0; slot < coding::kMaxDeviceCount; ++slot) {
    load = std::max(load, assignment[slot].CountTiles() * demand.tile_costs[slot]);
  }
  return load;
}

// Returns the plan, and expects it to give each tile its replies and no spare share.
TileAssignment PlanExactCoverage(const TileDemand& demand) {
  const TilePlan plan = PlanTiles(demand);
  EXPECT_FALSE(plan.lacks_shares || plan.lacks_digests);
  TileAssignment counted = demand.reliable;
  for (uint32_t slot = 0; slot < coding::kMaxDeviceCount; ++slot) {
    const auto [shares, digests] = plan.tiles[slot];
    EXPECT_EQ(demand.requested[slot].shares & shares, 0);
    EXPECT_EQ((demand.requested[slot].GetTiles() | shares) & digests, 0);
    EXPECT_TRUE(coding::HasSlot(demand.candidate_slots, slot) || (shares | digests) == 0);
    counted[slot] = {counted[slot].shares | shares, counted[slot].digests | digests};
  }
  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    const TileReplyCounts counts = CountTileReplies(counted, ~0U, tile);
    EXPECT_EQ(counts.share_count, demand.required.share_count) << "tile " << tile;
    EXPECT_EQ(counts.reply_count, demand.required.reply_count) << "tile " << tile;
  }
  return plan.tiles;
}

TEST(TilePlannerTest, DividesTilesInProportionToSpeed) {
  TileDemand demand = MakeDemand();
  demand.tile_costs[3] = 2;
  const TileAssignment assignment = PlanExactCoverage(demand);
  EXPECT_LE(FindLargestLoad(demand, assignment), 9 * 1.6);  // The optimum is 14.
  EXPECT_LE(assignment[3].CountTiles(), 7);
}

TEST(TilePlannerTest, PrefersASlowDeviceToOneWithABacklog) {
  TileDemand demand = MakeDemand();
  demand.backlogs[3] = 16;
  for (const double device_cost : {0, 100}) {
    demand.device_cost = device_cost;
    EXPECT_EQ(PlanExactCoverage(demand)[3].CountTiles(), 0) << "device cost " << device_cost;
  }
}

TEST(TilePlannerTest, DigestsDoNotDelayTheShares) {
  TileDemand demand = MakeDemand();
  const TileAssignment shares = PlanExactCoverage(demand);
  demand.required.reply_count = 10;
  const TileAssignment assignment = PlanExactCoverage(demand);
  for (uint32_t slot = 0; slot < 14; ++slot)
    EXPECT_EQ(assignment[slot].shares, shares[slot].shares);
  demand.device_cost = 100;
  EXPECT_EQ(std::ranges::count(PlanExactCoverage(demand), coding::TileSelection{}),
            coding::kMaxDeviceCount - 10);
}

TEST(TilePlannerTest, UsesAnotherDeviceOnlyIfThatRepaysItsCost) {
  // The ninth device lowers the largest load from 25.6 to 15.5, and the tenth to 14.4.
  TileDemand demand = MakeDemand();
  for (const auto& [device_cost, expected_count] : {std::pair(11.0, 8), std::pair(2.0, 9)}) {
    demand.device_cost = device_cost;
    const TileAssignment assignment = PlanExactCoverage(demand);
    EXPECT_EQ(std::ranges::count(assignment, coding::TileSelection{}),
              coding::kMaxDeviceCount - expected_count);
    for (uint32_t slot = 1; slot < 8; ++slot) {
      EXPECT_GE(assignment[slot].CountTiles(), expected_count == 8 ? 16 : 14) << "slot " << slot;
    }
  }
}

TEST(TilePlannerTest, FailsWithTooFewCandidates) {
  TileDemand demand = MakeDemand();
  for (const coding::SlotMask slots : {0x0U, 0xfeU}) {
    demand.candidate_slots = slots;
    EXPECT_TRUE(PlanTiles(demand).lacks_shares);
  }
  demand.candidate_slots = 0x1fe;
  demand.required.reply_count = 9;
  EXPECT_FALSE(PlanTiles(demand).lacks_shares);
  EXPECT_TRUE(PlanTiles(demand).lacks_digests);
}

TEST(TilePlannerTest, ReplacesExactlyTheTilesOfAnyLostDevice) {
  SplitMix64 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    TileDemand demand = MakeDemand();
    demand.tile_count = 1 + random.DrawBelow(coding::kMaxTileCount);
    demand.required.reply_count = 8 + random.DrawBelow(3);
    for (double& cost : demand.tile_costs) cost *= 1 + 3 * random.DrawFraction();
    const TileAssignment first = PlanExactCoverage(demand);

    demand.requested = demand.reliable = first;
    const uint32_t lost_slot = random.DrawBelow(14);
    demand.candidate_slots &= ~coding::MakeSlotMask(lost_slot);
    demand.reliable[lost_slot] = {};
    PlanExactCoverage(demand);
  }
}

TEST(CommonTilePlanTest, OwnerThatAvoidsADeviceKeepsTheOthersTilesAndCoversItsOwn) {
  TileDemand demand{.tile_count = 16, .required = {8, 10}, .candidate_slots = 0x3fff};
  demand.tile_costs.fill(1);
  const TilePlan common = PlanTiles(demand);
  demand.candidate_slots &= ~coding::MakeSlotMask(5);
  const TilePlan own = PlanCommonTiles(demand, 0x3fff);
  EXPECT_EQ(own.tiles[5].GetTiles(), 0);
  coding::ForEachSlot(demand.candidate_slots, [&](uint32_t slot) {
    EXPECT_EQ(common.tiles[slot].shares & ~own.tiles[slot].shares, 0);
    EXPECT_EQ(own.tiles[slot].shares & own.tiles[slot].digests, 0);
  });
  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    EXPECT_EQ(CountTileReplies(own.tiles, ~0U, tile).share_count, 8);
    EXPECT_EQ(CountTileReplies(own.tiles, ~0U, tile).reply_count, 10);
  }
}

}  // namespace
}  // namespace codedlm::coordinator
