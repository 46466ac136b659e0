#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using ::testing::IsEmpty;

class EngineLanesTest : public EngineFixture {
 protected:
  // Four threads, as on a board.
  EngineLanesTest() : EngineFixture(4) {
    tuning_.lanes = {.max_lane_count = 4, .min_lane_row_count = 8};
  }

  // Answers `prompt`, whose uncached rows fit one pass, and returns the lane count of that pass.
  uint64_t CountLanes(const std::vector<TokenId>& prompt) {
    const uint64_t earlier_count = SumCounter(&GeneratorCounters::weight_rounds);
    StartJob(0, fmt::format("job{}", jobs_.size()), prompt, 1);
    ExpectReferenceAnswers();
    // Only the last lane continues after the last attention, with 3 matrices and the LM head.
    const uint64_t round_count = SumCounter(&GeneratorCounters::weight_rounds) - earlier_count - 4;
    return round_count / (model_.GetConfig().GetMatrixCount() - 4);
  }
};

TEST_F(EngineLanesTest, BatchesOnSeveralLanesMatchTheReference) {
  tuning_.lanes = {.max_lane_count = 3, .min_lane_row_count = 1, .group_row_count = 3};
  tuning_.rounds = {.link_mbit_per_s = 10, .min_tile_weight_count = 0, .min_input_frame_bytes = 0};
  tuning_.max_pass_row_count = 50;
  StartStation();
  for (uint32_t i = 0; i < 9; ++i) {
    StartJob(i % 2, fmt::format("job{}", i), MakePrompt(i, 1 + 21 * i), 10 + i);
  }
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, IsEmpty());
}

// In the last layer, the rounds after the attention have only the first prompt's last row.
TEST_F(EngineLanesTest, EndOfAPromptDoesNotSupersedeTheRowsOfAnUnfinishedOne) {
  tuning_.lanes.max_lane_count = 1;
  tuning_.rounds.link_mbit_per_s = 10;
  tuning_.max_pass_row_count = 60;
  StartStation();
  StartJob(0, "short", MakePrompt(1, 4), 1);
  StartJob(0, "long", MakePrompt(2, 60), 1);
  const TimePoint start_time = scheduler_.GetTime();
  ExpectReferenceAnswers();
  EXPECT_LT((scheduler_.GetTime() - start_time) / milliseconds(1), 2000);
}

TEST_F(EngineLanesTest, TakeoverWithoutItsOpenBlockDoesNotWaitForAPassOfPrompts) {
  tuning_.spreads_prompts = false;
  StartStation();
  StartJob(0, "answer", MakePrompt(1, 100), 40);
  WaitForTokens("answer", 20);
  // The pass of this prompt makes no progress until its rounds time out.
  engines_[1]->filter.should_drop = [](uint32_t /*slot*/, const Frame& frame) {
    proto::CoordinatorMessage message;
    return message.ParseFromString(frame.header) && message.round().is_bulk();
  };
  StartJob(1, "prompt", MakePrompt(2, 50), 1);
  WaitUntil([&] { return !engines_[1]->engine.GetPromptPipeline().IsIdle(); });
  engines_[0]->engine.StopJob("answer");
  ASSERT_LT(answers_["answer"].size(), 28);  // The open block is still the second one.
  ResumeJob(1, "answer");
  EXPECT_TRUE(scheduler_.RunUntil([&] { return answers_["answer"].size() == 40; },
                                  std::chrono::seconds(2)));
  EXPECT_TRUE(answers_["prompt"].empty());
  engines_[1]->filter.should_drop = nullptr;
  ExpectReferenceAnswers();
  EXPECT_GT(SumCounter(&GeneratorCounters::recomputed_tokens), kMaxAnswerRowCount);
}

TEST_F(EngineLanesTest, LongRoundTripDividesNineAnswersAmongThreeLanes) {
  tuning_.spreads_prompts = false;
  tuning_.lanes = {};
  StartStation();
  scheduler_.RunFor(std::chrono::seconds(6));  // The round trip of 2 ms is known by then.
  for (uint32_t i = 0; i < 9; ++i) StartJob(0, fmt::format("job{}", i), MakePrompt(i, 1), 6);
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::weight_rounds),
            (1 + 5 * 3) * model_.GetConfig().GetMatrixCount());
}

TEST_F(EngineLanesTest, LaneCountFollowsTheRowCount) {
  tuning_.spreads_prompts = false;
  StartStation();
  EXPECT_EQ(CountLanes(MakePrompt(1, 1)), 1);
  EXPECT_EQ(CountLanes(MakePrompt(2, 15)), 1);
  EXPECT_EQ(CountLanes(MakePrompt(3, 16)), 2);
  EXPECT_EQ(CountLanes(MakePrompt(4, 31)), 3);
  EXPECT_EQ(CountLanes(MakePrompt(5, protocol::kMaxRoundInputRows)), 4);
}

TEST_F(EngineLanesTest, PromptWithNonResidentBlockUsesOneLane) {
  tuning_.spreads_prompts = false;
  resident_block_count_ = 0;
  StartStation();
  EXPECT_EQ(CountLanes(MakePrompt(1, model::kBlockPositions)), 4);
  EXPECT_EQ(CountLanes(MakePrompt(1, 2 * model::kBlockPositions)), 1);
}

TEST_F(EngineLanesTest, JobThatRestartsDuringASharedPassGetsEachTokenOnce) {
  StartStation();
  StartJob(0, "restarted", MakePrompt(1, 25), 5);
  StartJob(0, "other", MakePrompt(2, 35), 5);
  scheduler_.RunFor(milliseconds(10));
  ASSERT_THAT(answers_["restarted"], IsEmpty());
  ResumeJob(0, "restarted");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens), 25 + 35);
}

TEST_F(EngineLanesTest, FailedCacheRoundAbandonsEveryLane) {
  tuning_.lanes.min_lane_row_count = 1;
  resident_block_count_ = 0;
  StartStation();
  StartJob(0, "failing", MakePrompt(1, 100), 40);
  WaitForTokens("failing", 10);
  // These never fill a block, so they need no cache round. They join the next pass.
  StartJob(0, "first", MakePrompt(2, 50), 10);
  StartJob(0, "second", MakePrompt(3, 50), 10);
  WaitForTokens("failing", 11);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) {
    SetLie(slot, testing::LieMode::kRandomInRange, testing::LieScope::kAttention);
  }
  WaitForTokens("first", 10);
  WaitForTokens("second", 10);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) SetLie(slot, testing::LieMode::kNone);
  ExpectReferenceAnswers();
  EXPECT_GT(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

}  // namespace
}  // namespace codedlm::coordinator
