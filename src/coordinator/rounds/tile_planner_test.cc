#include "coordinator/rounds/tile_planner.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

// 16 tiles of a (14, 8) code in which slots 0 and 9 are excluded.
TileDemand MakeDemand() {
  TileDemand demand{
      .tile_count = 16, .share_count = 8, .reply_count = 8, .candidate_slots = 0x3dfe};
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

void ExpectExactCoverage(const TileDemand& demand, const TileAssignment& assignment) {
  for (uint32_t tile = 0; tile < demand.tile_count; ++tile) {
    uint32_t share_count = 0;
    uint32_t reply_count = 0;
    for (uint32_t slot = 0; slot < coding::kMaxDeviceCount; ++slot) {
      const coding::TileSelection old = demand.requested[slot];
      const coding::TileSelection counted =
          coding::HasSlot(demand.reliable_slots, slot) ? old : coding::TileSelection{};
      EXPECT_EQ(old.GetTiles() & assignment[slot].GetTiles(), 0);
      EXPECT_TRUE(coding::HasSlot(demand.candidate_slots, slot) ||
                  assignment[slot].GetTiles() == 0);
      share_count += coding::HasSlot(counted.shares | assignment[slot].shares, tile) ? 1 : 0;
      reply_count +=
          coding::HasSlot(counted.GetTiles() | assignment[slot].GetTiles(), tile) ? 1 : 0;
    }
    EXPECT_EQ(share_count, demand.share_count) << "tile " << tile;
    EXPECT_EQ(reply_count, demand.reply_count) << "tile " << tile;
  }
}

TEST(TilePlannerTest, DividesTilesInProportionToSpeed) {
  TileDemand demand = MakeDemand();
  demand.tile_costs[3] = 2;
  const TileAssignment assignment = PlanTiles(demand).value();
  ExpectExactCoverage(demand, assignment);
  EXPECT_EQ(FindLargestLoad(demand, assignment), 14);
  EXPECT_LE(assignment[3].CountTiles(), 7);
}

TEST(TilePlannerTest, UsesFewDevicesWhenTheLinkIsSlower) {
  TileDemand demand = MakeDemand();
  demand.free_load = 16;
  const TileAssignment assignment = PlanTiles(demand).value();
  ExpectExactCoverage(demand, assignment);
  for (uint32_t slot = 1; slot < 8; ++slot) EXPECT_EQ(assignment[slot].shares, 0xffff);
  EXPECT_EQ(std::ranges::count(assignment, coding::TileSelection{}), coding::kMaxDeviceCount - 9);
}

TEST(TilePlannerTest, UsesAnotherDeviceOnlyIfThatRepaysItsCost) {
  // The ninth device lowers the largest load from 25.6 to 15.5, and the tenth to 14.4.
  TileDemand demand = MakeDemand();
  for (const auto& [device_cost, expected_count] : {std::pair(11.0, 8), std::pair(2.0, 9)}) {
    demand.device_cost = device_cost;
    const TileAssignment assignment = PlanTiles(demand).value();
    ExpectExactCoverage(demand, assignment);
    EXPECT_EQ(std::ranges::count(assignment, coding::TileSelection{}),
              coding::kMaxDeviceCount - expected_count);
  }
}

TEST(TilePlannerTest, FailsWithTooFewCandidates) {
  TileDemand demand = MakeDemand();
  for (const coding::SlotMask slots : {0x0U, 0xfeU}) {
    demand.candidate_slots = slots;
    EXPECT_EQ(PlanTiles(demand), std::nullopt);
  }
}

TEST(TilePlannerTest, ReplacesExactlyTheTilesOfAnyLostDevice) {
  SplitMix64 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    TileDemand demand = MakeDemand();
    demand.tile_count = 1 + random.DrawBelow(coding::kMaxTileCount);
    demand.reply_count = 8 + random.DrawBelow(3);
    demand.free_load = random.DrawFraction() * 30;
    for (double& cost : demand.tile_costs) cost *= 1 + 3 * random.DrawFraction();
    const TileAssignment first = PlanTiles(demand).value();
    ExpectExactCoverage(demand, first);

    demand.requested = first;
    demand.candidate_slots &= ~coding::MakeSlotMask(random.DrawBelow(14));
    demand.reliable_slots = demand.candidate_slots;
    ExpectExactCoverage(demand, PlanTiles(demand).value());
  }
}

}  // namespace
}  // namespace codedlm::coordinator
