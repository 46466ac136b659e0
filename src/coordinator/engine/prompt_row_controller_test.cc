#include "coordinator/engine/prompt_row_controller.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

// Returns the limit after 20 prompt passes, each of whose rows adds `row_cost_ms` to a 100 ms gap.
uint32_t SettleRowLimit(PromptRowController& controller, uint32_t answer_count,
                        double row_cost_ms) {
  for (int index = 1; index <= 20 * 5; ++index) {
    const auto time_ms = static_cast<int>(100 + row_cost_ms * controller.GetRowLimit());
    controller.RecordConcurrentPass(answer_count, std::chrono::milliseconds(time_ms), index / 5);
  }
  return controller.GetRowLimit();
}

TEST(PromptRowControllerTest, LimitFollowsWhatTheGapBoundLeaves) {
  PromptRowController controller(31, 128, 16);
  controller.RecordBaseline(2, std::chrono::milliseconds(100));
  EXPECT_EQ(SettleRowLimit(controller, 2, 0.1), 128);
  EXPECT_EQ(SettleRowLimit(controller, 2, 1), 64);
  EXPECT_EQ(SettleRowLimit(controller, 2, 5), 31);
  EXPECT_EQ(SettleRowLimit(controller, 2, 1), 47);
}

TEST(PromptRowControllerTest, LimitGrowsOnlyAgainstABaselineOfAtMostAsManyAnswers) {
  PromptRowController controller(31, 128, 16);
  controller.RecordBaseline(2, std::chrono::milliseconds(100));
  EXPECT_EQ(SettleRowLimit(controller, 1, 0), 31);
  EXPECT_EQ(SettleRowLimit(controller, 3, 0), 128);
}

}  // namespace
}  // namespace codedlm::coordinator
