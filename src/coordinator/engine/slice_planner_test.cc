#include "coordinator/engine/slice_planner.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

std::vector<uint32_t> DivideSliceRows(const std::vector<SliceCapacity>& capacities,
                                      uint32_t total_row_count) {
  return DivideAmongCoordinators(capacities, total_row_count, 8);
}

TEST(SlicePlannerTest, RowsAreProportionalToSpeedWithinEachLimit) {
  EXPECT_THAT(DivideSliceRows({{128}, {128}, {128}}, 1000), ::testing::ElementsAre(128, 128, 128));
  EXPECT_THAT(DivideSliceRows({{128}, {128, 0.5}, {128, 2}}, 1000),
              ::testing::ElementsAre(64, 32, 128));
  EXPECT_THAT(DivideSliceRows({{128}, {30, 0.5}}, 1000), ::testing::ElementsAre(60, 30));
}

TEST(SlicePlannerTest, ShortPromptIsDividedExactlyAndWithoutTheSlowestPeers) {
  EXPECT_THAT(DivideSliceRows({{128}, {128}, {128}}, 100), ::testing::ElementsAre(33, 34, 33));
  EXPECT_THAT(DivideSliceRows({{128}, {128, 0.9}, {128}}, 20), ::testing::ElementsAre(10, 0, 10));
  EXPECT_THAT(DivideSliceRows({{128}, {128}, {128}}, 15), ::testing::ElementsAre(15, 0, 0));
}

// A peer that is left out is never measured again, so its low speed would be permanent.
TEST(SlicePlannerTest, SlowPeerKeepsItsPartOfALongPromptInSmallPasses) {
  EXPECT_THAT(DivideSliceRows({{8}, {8, 0.5}}, 1000), ::testing::ElementsAre(8, 4));
}

}  // namespace
}  // namespace codedlm::coordinator
