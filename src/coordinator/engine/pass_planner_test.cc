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

  EngineSnapshot snapshot_{.max_row_count = 64, .min_lane_row_count = 16};
};

TEST_F(PassPlannerTest, PacesAnswersByTheLastPassTime) {
  AddAnswer();
  snapshot_.station = {.answer_count = 1, .user_count = 4, .has_prompt_pass = true};
  for (const auto& [pass_time, expected_delay] :
       {std::pair(200ms, 600ms), std::pair(700ms, 1000ms), std::pair(1400ms, 500ms)}) {
    snapshot_.last_answer_pass_time = pass_time;
    EXPECT_EQ(GetPlan().earliest_answer_start_time, TimePoint(20s + expected_delay));
  }
  snapshot_.last_answer_pass_time = 100ms;
  EXPECT_EQ(GetPlan().earliest_answer_start_time, TimePoint());
}

TEST_F(PassPlannerTest, PacesAnswersOnlyWhileEnoughUsersWaitForRunningPrompts) {
  AddAnswer();
  snapshot_.last_answer_pass_time = 700ms;
  const auto is_paced = [&](const StationDemand& station) {
    snapshot_.station = station;
    return GetPlan().earliest_answer_start_time != TimePoint();
  };
  EXPECT_TRUE(is_paced({.answer_count = 20, .user_count = 25, .has_prompt_pass = true}));
  EXPECT_FALSE(is_paced({.answer_count = 21, .user_count = 25, .has_prompt_pass = true}));
  EXPECT_FALSE(is_paced({.answer_count = 1, .user_count = 3, .has_prompt_pass = true}));
  EXPECT_FALSE(is_paced({.answer_count = 9, .user_count = 1, .has_prompt_pass = true}));
  EXPECT_FALSE(is_paced({.answer_count = 1, .user_count = 25, .has_prompt_pass = false}));
}

TEST_F(PassPlannerTest, PacesNoFirstTokenArrivalOrLongAnswer) {
  AddAnswer();
  snapshot_.last_answer_pass_time = 700ms;
  snapshot_.station = {.answer_count = 2, .user_count = 25, .has_prompt_pass = true};
  AddAnswer(64);
  EXPECT_EQ(GetPlan().earliest_answer_start_time, TimePoint(21s));
  snapshot_.sessions.back().answer_token_count = 65;
  EXPECT_EQ(GetPlan().earliest_answer_start_time, TimePoint());
  snapshot_.sessions.pop_back();
  AddAnswer().admission_time = TimePoint(20s);
  EXPECT_EQ(GetPlan().earliest_answer_start_time, TimePoint());
  snapshot_.sessions.pop_back();
  AddPrompt(1);
  EXPECT_EQ(GetPlan().earliest_answer_start_time, TimePoint());
}

TEST_F(PassPlannerTest, OrdersPromptsByRankAfterSessionsThatLostTheirCache) {
  AddPrompt(300);
  AddPrompt(100);
  AddAnswer().pending_row_count = 900;
  AddPrompt(50).is_runnable = false;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(2, 1, 0));
  EXPECT_EQ(GetPlan().prompt_limits.row_count, 64);
}

TEST_F(PassPlannerTest, ShortPromptOvertakesALongRecomputationButNoTakeover) {
  AddAnswer().pending_row_count = 129;
  AddPrompt(20).overtakes_recomputations = true;
  AddAnswer().pending_row_count = 128;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(1, 0));
  EXPECT_THAT(GetPlan().takeovers, ElementsAre(2));
  snapshot_.sessions.back().has_had_prompt_pass = true;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(2, 1, 0));
}

TEST_F(PassPlannerTest, TakeoversShareAPassOfOneBlockAndTheShortestGoesFirst) {
  snapshot_.max_row_count = 128;
  for (const uint32_t row_count : {63, 17, 16}) AddAnswer().pending_row_count = row_count;
  AddPrompt(40);
  EXPECT_THAT(GetPlan().takeovers, ElementsAre(1, 0));
  EXPECT_EQ(GetPlan().takeover_row_count, 64);
  EXPECT_THAT(GetPlan().answers, ElementsAre(2));
  EXPECT_THAT(GetPlan().prompts, ElementsAre(3));
}

TEST_F(PassPlannerTest, PromptGetsAWholePassBesideAnyNumberOfAnswers) {
  AddPrompt(2048);
  for (int count = 0; count < 100; ++count) AddAnswer();
  EXPECT_EQ(GetPlan().prompt_limits.row_count, 64);
  EXPECT_EQ(GetPlan().prompt_limits.busy_peer_row_count, 64);
  snapshot_.is_computing_slice = true;
  EXPECT_EQ(GetPlan().prompt_limits.row_count, 16);
}

TEST_F(PassPlannerTest, LongPromptGetsOneLaneBesideAnswersUnlessItsClientHasTokens) {
  AddPrompt(2049);
  EXPECT_EQ(GetPlan().prompt_limits.row_count, 64);
  EXPECT_EQ(GetPlan().prompt_limits.busy_peer_row_count, 31);
  AddAnswer();
  EXPECT_EQ(GetPlan().prompt_limits.row_count, 31);
  snapshot_.sessions.front().answer_token_count = 1;
  EXPECT_EQ(GetPlan().prompt_limits.row_count, 64);
  EXPECT_EQ(GetPlan().prompt_limits.busy_peer_row_count, 64);
}

TEST_F(PassPlannerTest, LastRowOfAPromptWaitsForTheNextAnswerPass) {
  AddPrompt(300);
  AddPrompt(1);
  AddAnswer();
  EXPECT_THAT(GetPlan().prompts, ElementsAre(0));
  EXPECT_TRUE(GetPlan().prompt_limits.leaves_last_rows);
  EXPECT_THAT(GetPlan().answers, ElementsAre(1, 2));
  snapshot_.sessions.back().is_runnable = false;
  snapshot_.answer_pass_progress = {0.1};
  EXPECT_THAT(GetPlan().prompts, ElementsAre(0));
  EXPECT_THAT(GetPlan().answers, IsEmpty());
}

TEST_F(PassPlannerTest, LastRowDoesNotWaitForAStuckAnswerPass) {
  AddPrompt(1);
  AddAnswer().is_runnable = false;
  snapshot_.answer_pass_progress = {0.1};
  snapshot_.answer_pass_age = 3s;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(0));
  EXPECT_FALSE(GetPlan().prompt_limits.leaves_last_rows);
}

TEST_F(PassPlannerTest, PromptsKeepTheirLastRowsIfNoAnswerPassRunsOrCanStart) {
  AddPrompt(300);
  AddPrompt(1);
  AddAnswer().is_runnable = false;
  EXPECT_THAT(GetPlan().prompts, ElementsAre(1, 0));
  EXPECT_FALSE(GetPlan().prompt_limits.leaves_last_rows);
}

TEST(AnswerPassLatenessTest, FollowsTheProgressAndTheRoundTrip) {
  EXPECT_FALSE(IsAnswerPassLate(50ms, 0, 0ms));
  EXPECT_FALSE(IsAnswerPassLate(700ms, 0.5, 0ms));
  EXPECT_TRUE(IsAnswerPassLate(900ms, 0.5, 0ms));
  EXPECT_FALSE(IsAnswerPassLate(900ms, 0.5, 1ms));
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

}  // namespace
}  // namespace codedlm::coordinator
