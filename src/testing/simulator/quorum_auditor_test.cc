#include "testing/simulator/quorum_auditor.h"

#include <gtest/gtest.h>

namespace codedlm::testing {
namespace {

// The quorum is 3. Each lane has one round, whose id is the lane, with one row of two tiles.
class QuorumAuditorTest : public ::testing::Test {
 protected:
  void AddRow(uint32_t lane, const HeadInput& input, std::array<uint32_t, 2> correct_counts) {
    auditor_.RecordStage(lane, 1);
    auditor_.RecordInput(lane, {lane, 0}, input, 2);
    for (uint32_t tile = 0; tile < 2; ++tile) {
      for (uint32_t slot = 0; slot < correct_counts[tile]; ++slot) {
        auditor_.RecordCorrectTile({lane, 0}, tile, slot);
      }
    }
  }

  QuorumAuditor auditor_{*coding::Code::Create(5, 2, 1)};
};

TEST_F(QuorumAuditorTest, VerifiedRowOfAnotherLaneDoesNotCount) {
  AddRow(0, {1, 2}, {3, 3});
  AddRow(1, {3, 4}, {3, 2});
  EXPECT_FALSE(auditor_.ConsumeVerifiedRow({3, 4}));
  EXPECT_TRUE(auditor_.ConsumeVerifiedRow({1, 2}));
}

TEST_F(QuorumAuditorTest, RowCountsForOneTokenOnly) {
  AddRow(0, {1, 2}, {3, 3});
  AddRow(1, {1, 2}, {2, 2});
  EXPECT_TRUE(auditor_.ConsumeVerifiedRow({1, 2}));
  EXPECT_FALSE(auditor_.ConsumeVerifiedRow({1, 2}));
}

TEST_F(QuorumAuditorTest, ExcludedDevicesNeverCount) {
  auditor_.SetSlotRecords({{.is_excluded = true}, {.is_excluded = true}, {}, {}, {}});
  AddRow(0, {1, 2}, {3, 3});
  EXPECT_FALSE(auditor_.ConsumeVerifiedRow({1, 2}));
}

TEST_F(QuorumAuditorTest, DevicesOnProbationCountOnlyIfThereAreMoreThanF) {
  auditor_.SetSlotRecords({{.is_on_probation = true}, {.is_excluded = true}, {}, {}, {}});
  AddRow(0, {1, 2}, {3, 3});
  EXPECT_FALSE(auditor_.ConsumeVerifiedRow({1, 2}));
  auditor_.SetSlotRecords({{.is_on_probation = true}, {.is_on_probation = true}, {}, {}, {}});
  EXPECT_TRUE(auditor_.ConsumeVerifiedRow({1, 2}));
  AddRow(1, {3, 4}, {3, 2});
  EXPECT_FALSE(auditor_.ConsumeVerifiedRow({3, 4}));
}

TEST_F(QuorumAuditorTest, RowOfAnEarlierStageDoesNotCount) {
  AddRow(0, {1, 2}, {3, 3});
  auditor_.RecordStage(0, 2);
  EXPECT_FALSE(auditor_.ConsumeVerifiedRow({1, 2}));
}

}  // namespace
}  // namespace codedlm::testing
