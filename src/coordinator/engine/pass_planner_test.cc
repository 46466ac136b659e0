#include "coordinator/engine/pass_planner.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Sessions are admitted at 0 s unless a test says otherwise, and it is now 20 s.
class PassPlannerTest : public ::testing::Test {
 protected:
  SessionSnapshot& AddPrompt(uint32_t row_count) {
    return snapshot_.sessions.emplace_back(SessionSnapshot{
        .is_runnable = true, .pending_row_count = row_count, .prompt_rank = row_count});
  }

  SessionSnapshot& AddAnswer(uint32_t token_count = 5) {
    return snapshot_.sessions.emplace_back(SessionSnapshot{.is_runnable = true,
                                                           .pending_row_count = 1,
                                                           .answer_token_count = token_count,
                                                           .first_token_time = TimePoint(10s),
                                                           .last_token_time = snapshot_.now,
                                                           .has_had_answer_pass = true});
  }

  PassPlan GetPlan() const { return PlanPasses(snapshot_); }

  EngineSnapshot snapshot_{.now = TimePoint(20s),
                           .answer_pass_time = 500ms,
                           .max_row_count = 64,
                           .min_lane_row_count = 16};
};

TEST_F(PassPlannerTest, OrdersPromptsByRankAfterSessionsThatLostTheirCache) {
  AddPrompt(300);
  AddPrompt(100);
  AddAnswer().pending_row_count = 900;
  AddPrompt(50).is_runnable = false;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(2, 1, 0));
  EXPECT_EQ(GetPlan().prompt_row_count, 64);
}

TEST_F(PassPlannerTest, AnswerYieldsToAPromptOfItsOwnBurstForALimitedTime) {
  AddAnswer();
  AddPrompt(300);
  EXPECT_THAT(GetPlan().answers, IsEmpty());
  EXPECT_EQ(GetPlan().prompt_row_count, 64);
  snapshot_.now = GetPlan().answer_time.value();
  EXPECT_LE(snapshot_.now, TimePoint(22s));
  EXPECT_THAT(GetPlan().answers, ElementsAre(0));
}

TEST_F(PassPlannerTest, AnswerYieldsToTheBurstOfAnotherOwner) {
  AddAnswer();
  snapshot_.peer_prompt_time = TimePoint(1s);
  EXPECT_THAT(GetPlan().answers, IsEmpty());
}

TEST_F(PassPlannerTest, LaterArrivalYieldsToAnAnswer) {
  AddAnswer();
  AddPrompt(300).admission_time = TimePoint(15s);
  EXPECT_THAT(GetPlan().answers, ElementsAre(0));
  EXPECT_THAT(GetPlan().prompts, ElementsAre(1));
  EXPECT_LT(GetPlan().prompt_row_count, 32);
}

TEST_F(PassPlannerTest, LongAnswerDoesNotYield) {
  AddAnswer(200);
  AddPrompt(300);
  EXPECT_THAT(GetPlan().answers, ElementsAre(0));
}

TEST_F(PassPlannerTest, AnswerDoesNotYieldToALongPrompt) {
  AddAnswer();
  AddPrompt(4000);
  EXPECT_THAT(GetPlan().answers, ElementsAre(0));
}

TEST_F(PassPlannerTest, AnswerThatWasTakenOverRunsAtOnce) {
  AddPrompt(300);
  SessionSnapshot& answer = AddAnswer();
  answer.admission_time = answer.first_token_time = answer.last_token_time;
  answer.has_had_answer_pass = false;
  answer.pending_row_count = 3;
  snapshot_.answer_pass_progress = {0.9};
  EXPECT_THAT(GetPlan().answers, ElementsAre(1));
  EXPECT_TRUE(GetPlan().pauses_prompts);
}

TEST_F(PassPlannerTest, OnlySeveralTakeoversOnASlowNetworkRestartTheRunningPasses) {
  AddPrompt(300);
  AddAnswer().is_runnable = false;
  snapshot_.answer_pass_progress = {0.9};
  snapshot_.excess_round_trip = 1ms;
  for (const bool is_restart_expected : {false, true}) {
    SessionSnapshot& answer = AddAnswer();
    answer.admission_time = answer.first_token_time = answer.last_token_time = snapshot_.now - 2s;
    answer.has_had_answer_pass = false;
    EXPECT_EQ(GetPlan().restarts_answer_passes, is_restart_expected);
    EXPECT_TRUE(GetPlan().pauses_prompts);
    EXPECT_EQ(GetPlan().network_wait, 1ms);
  }
  snapshot_.excess_round_trip = {};
  EXPECT_FALSE(GetPlan().restarts_answer_passes);
}

TEST_F(PassPlannerTest, PromptsPauseWhileAnAnswerIsLateButNotWhileItIsStuck) {
  AddPrompt(300);
  AddAnswer().is_runnable = false;
  for (const auto& [gap, is_paused] : {std::pair(1s, false), {2s, true}, {3s, true}, {4s, false}}) {
    snapshot_.now = TimePoint(20s + gap);
    EXPECT_EQ(GetPlan().pauses_prompts, is_paused) << gap.count();
  }
}

TEST_F(PassPlannerTest, AnswerOfANarrowModelWaitsLessAndPausesPromptsSooner) {
  snapshot_.excess_round_trip = 2ms;
  AddAnswer();
  AddPrompt(300);
  for (const auto& [lane_row_count, yield_time, pausing_gap] :
       {std::tuple(16U, 1000ms, 2800ms), {64U, 250ms, 1300ms}}) {
    snapshot_.min_lane_row_count = lane_row_count;
    snapshot_.now = TimePoint(20s);
    EXPECT_EQ(GetPlan().answer_time, snapshot_.now + yield_time);
    snapshot_.now += pausing_gap - 1ms;
    EXPECT_FALSE(GetPlan().pauses_prompts);
    snapshot_.now += 1ms;
    EXPECT_TRUE(GetPlan().pauses_prompts);
  }
}

TEST_F(PassPlannerTest, SlowNetworkLeavesItsWaitsToTheBurstsPrompts) {
  snapshot_.excess_round_trip = 1ms;
  AddAnswer();
  EXPECT_EQ(GetPlan().network_wait, 1ms);
  AddPrompt(300);
  for (const auto& [gap, is_paused] : {std::pair(2s, false), {3s, true}, {4s, true}, {5s, false}}) {
    snapshot_.now = TimePoint(20s + gap);
    EXPECT_EQ(GetPlan().pauses_prompts, is_paused) << gap.count();
    EXPECT_EQ(GetPlan().network_wait, is_paused ? 1ms : 0ms);
  }
}

TEST_F(PassPlannerTest, AnswersWaitOnlyForAPassInItsSecondHalf) {
  AddAnswer();
  snapshot_.answer_pass_progress = {0.4};
  EXPECT_THAT(GetPlan().answers, ElementsAre(0));
  snapshot_.answer_pass_progress = {0.6};
  EXPECT_THAT(GetPlan().answers, IsEmpty());
}

TEST_F(PassPlannerTest, OwnerOfManyAnswersOffersNoRows) {
  AddAnswer();
  EXPECT_GT(GetPlan().offered_row_count, 0);
  for (int count = 0; count < 7; ++count) AddAnswer();
  EXPECT_EQ(GetPlan().offered_row_count, 0);
}

}  // namespace
}  // namespace codedlm::coordinator
