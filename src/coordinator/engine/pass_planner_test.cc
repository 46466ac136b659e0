#include "coordinator/engine/pass_planner.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Sessions are admitted at 0 s unless a test says otherwise.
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
                                                           .last_token_time = TimePoint(20s),
                                                           .has_had_answer_pass = true});
  }

  PassPlan GetPlan() const { return PlanPasses(snapshot_); }

  EngineSnapshot snapshot_{.row_time = 40ms, .max_row_count = 64, .min_lane_row_count = 16};
};

TEST_F(PassPlannerTest, OrdersPromptsByRankAfterSessionsThatLostTheirCache) {
  AddPrompt(300);
  AddPrompt(100);
  AddAnswer().pending_row_count = 900;
  AddPrompt(50).is_runnable = false;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(2, 1, 0));
  EXPECT_EQ(GetPlan().prompt_row_count, 64);
}

TEST_F(PassPlannerTest, ShortPromptOvertakesALongRecomputationButNoTakeover) {
  AddAnswer().pending_row_count = 129;
  AddPrompt(20).overtakes_recomputations = true;
  AddAnswer().pending_row_count = 128;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(2, 1, 0));
}

TEST_F(PassPlannerTest, PromptRowsFillAnAnswerPassUpToItsTargetTime) {
  AddPrompt(300);
  EXPECT_EQ(GetPlan().riding_row_count, 0);
  for (int count = 0; count < 8; ++count) AddAnswer();
  EXPECT_EQ(GetPlan().answers.size(), 8);
  EXPECT_EQ(GetPlan().riding_row_count, 1600 / 40 - 8);
  snapshot_.excess_round_trip = 800us;
  EXPECT_EQ(GetPlan().riding_row_count, 2000 / 40 - 8);
  snapshot_.row_time = 1ms;
  EXPECT_EQ(GetPlan().riding_row_count, 64 - 8);
}

TEST_F(PassPlannerTest, LongPromptSlowsTheAnswersLessUnlessItsClientHasTokens) {
  AddAnswer();
  SessionSnapshot& prompt = AddPrompt(4000);
  EXPECT_EQ(GetPlan().riding_row_count, 800 / 40 - 1);
  prompt.answer_token_count = 1;
  EXPECT_EQ(GetPlan().riding_row_count, 1600 / 40 - 1);
}

TEST_F(PassPlannerTest, PromptGetsSomeRowsBesideAnyNumberOfAnswers) {
  AddPrompt(300);
  for (int count = 0; count < 100; ++count) AddAnswer();
  EXPECT_EQ(GetPlan().riding_row_count, 8);
  snapshot_.row_time = {};
  EXPECT_EQ(GetPlan().riding_row_count, 8);
  snapshot_.max_row_count = 4;
  EXPECT_EQ(GetPlan().riding_row_count, 2);
}

TEST_F(PassPlannerTest, PromptRidesOnlyIfAnAnswerPassRunsOrCanStart) {
  AddPrompt(300);
  AddAnswer().is_runnable = false;
  EXPECT_EQ(GetPlan().riding_row_count, 0);
  snapshot_.answer_pass_progress = {0.1};
  EXPECT_GT(GetPlan().riding_row_count, 0);
}

TEST_F(PassPlannerTest, SeparatePromptPassBesideAnswersFitsOneLane) {
  AddAnswer();
  AddPrompt(300);
  EXPECT_EQ(GetPlan().prompt_row_count, 31);
}

TEST_F(PassPlannerTest, AnswerThatWasTakenOverRunsAtOnce) {
  AddPrompt(300);
  SessionSnapshot& answer = AddAnswer();
  answer.admission_time = answer.last_token_time;
  answer.has_had_answer_pass = false;
  answer.pending_row_count = 3;
  snapshot_.answer_pass_progress = {0.9};
  EXPECT_THAT(GetPlan().answers, ElementsAre(1));
}

TEST_F(PassPlannerTest, OnlySeveralTakeoversOnASlowNetworkRestartTheRunningPasses) {
  AddPrompt(300);
  AddAnswer().is_runnable = false;
  snapshot_.answer_pass_progress = {0.9};
  snapshot_.excess_round_trip = 1ms;
  for (const bool is_restart_expected : {false, true}) {
    SessionSnapshot& answer = AddAnswer();
    answer.admission_time = answer.last_token_time;
    answer.has_had_answer_pass = false;
    EXPECT_EQ(GetPlan().restarts_answer_passes, is_restart_expected);
  }
  snapshot_.excess_round_trip = {};
  EXPECT_FALSE(GetPlan().restarts_answer_passes);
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
