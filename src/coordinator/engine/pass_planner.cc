#include "coordinator/engine/pass_planner.h"

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "coordinator/engine/recomputation_order.h"

namespace codedlm::coordinator {
namespace {

// journal/merged-lanes.md has the measurements behind these values.

// The token gap up to which prompt rows lengthen an answer pass. A long prompt gets half of it,
// because it slows the answers for minutes.
constexpr Duration kRidingPassTime = std::chrono::milliseconds(1600);
constexpr uint32_t kMaxShortPromptRowCount = 2048;
// On a slow network, a pass without prompt rows already takes a third of this many round trips.
constexpr int kRidingRoundTripCount = 500;
// An owner with this many answers has no time for other owners' prompts.
constexpr uint32_t kBusyAnswerCount = 5;

bool IsAnswer(const SessionSnapshot& session) {
  return session.answer_token_count > 0 && session.pending_row_count <= kMaxAnswerRowCount;
}

// Its client has already waited for an unknown time.
bool IsArrival(const SessionSnapshot& answer) {
  return answer.last_token_time == answer.admission_time && !answer.has_had_answer_pass;
}

// Takeovers go first, then short prompts, then longer recomputations, and then the other prompts.
std::pair<int, uint64_t> GetPromptOrder(const SessionSnapshot& session) {
  if (session.answer_token_count == 0)
    return {session.overtakes_recomputations ? 1 : 3, session.prompt_rank};
  return {session.pending_row_count <= RecomputationOrder::kMaxTakeoverRowCount ? 0 : 2,
          session.pending_row_count};
}

uint32_t CountRidingRows(const EngineSnapshot& snapshot, const SessionSnapshot& prompt,
                         uint32_t answer_count) {
  const bool is_short =
      prompt.answer_token_count > 0 || prompt.pending_row_count <= kMaxShortPromptRowCount;
  const Duration pass_time =
      kRidingPassTime / (is_short ? 1 : 2) + kRidingRoundTripCount * snapshot.excess_round_trip;
  const int64_t row_count =
      snapshot.row_time > Duration::zero() ? pass_time / snapshot.row_time : 0;
  const uint32_t min_count =
      std::min(DivideRoundingUp(snapshot.min_lane_row_count, 2U), snapshot.max_row_count / 2);
  return std::max<int64_t>(min_count,
                           std::min<int64_t>(row_count, snapshot.max_row_count) - answer_count);
}

}  // namespace

PassPlan PlanPasses(const EngineSnapshot& snapshot) {
  const std::vector<SessionSnapshot>& sessions = snapshot.sessions;
  PassPlan plan;
  for (size_t index = 0; index < sessions.size(); ++index) {
    if (sessions[index].is_runnable)
      (IsAnswer(sessions[index]) ? plan.answers : plan.prompts).push_back(index);
  }
  std::ranges::stable_sort(plan.prompts, {},
                           [&](size_t index) { return GetPromptOrder(sessions[index]); });
  // The progress clock of a decoding session runs while it waits, so those sessions take turns.
  std::ranges::stable_sort(plan.answers, {},
                           [&](size_t index) { return sessions[index].last_token_time; });

  // Beside answers, a pass of prompts gets what fits one lane.
  const uint32_t answer_count = std::ranges::count_if(sessions, IsAnswer);
  const uint32_t row_count =
      answer_count == 0 ? snapshot.max_row_count
                        : std::min(snapshot.max_row_count, 2 * snapshot.min_lane_row_count - 1);
  // Another owner waits for the slice. A small pass delays it little, and prevents the next one.
  plan.prompt_row_count =
      snapshot.is_computing_slice ? std::min(row_count, snapshot.min_lane_row_count) : row_count;
  if (answer_count < kBusyAnswerCount) plan.offered_row_count = row_count;
  // An answer that is not runnable may be waiting for a prompt's block, or for its own cache.
  const bool has_answer_pass = !plan.answers.empty() || !snapshot.answer_pass_progress.empty();
  if (!plan.prompts.empty() && has_answer_pass)
    plan.riding_row_count = CountRidingRows(snapshot, sessions[plan.prompts.front()], answer_count);

  const auto count_answers = [&](const auto& is_counted) {
    return std::ranges::count_if(plan.answers,
                                 [&](size_t index) { return is_counted(sessions[index]); });
  };
  // Several answers arrive together when their owner has failed, and their clients have waited
  // longest. On a slow network, one pass for all answers ends sooner than theirs beside another.
  plan.restarts_answer_passes = snapshot.excess_round_trip > Duration::zero() &&
                                !snapshot.answer_pass_progress.empty() &&
                                count_answers(IsArrival) > 1;
  // Two passes merge because one of them always ends while the other is in its second half.
  if (count_answers(std::not_fn(&SessionSnapshot::has_had_answer_pass)) == 0 &&
      std::ranges::any_of(snapshot.answer_pass_progress,
                          [](double progress) { return progress >= 0.5; })) {
    plan.answers.clear();
  }
  return plan;
}

}  // namespace codedlm::coordinator
