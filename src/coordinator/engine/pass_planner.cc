#include "coordinator/engine/pass_planner.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "coordinator/engine/recomputation_order.h"

namespace codedlm::coordinator {
namespace {

// journal/prompts-beside-answers.md has the measurements behind these values.

// The duration of an answer pass up to which prompts may slow it.
constexpr Duration kTargetPassTime = std::chrono::milliseconds(1400);
// On a slow network, a pass without prompts beside it already takes a third of this many round
// trips.
constexpr int kTargetRoundTripCount = 500;
// A pass may trail its target by this fraction of the model, which one late round can cost.
constexpr double kToleratedLag = 0.05;
// A longer prompt would slow the answers for minutes, so it gets one lane beside them.
constexpr uint32_t kMaxShortPromptRowCount = 2048;

// journal/answer-pacing.md has the measurements behind these values.

// The token gap of paced answers. The delay's limit keeps a gap with a late pass below 3 s.
constexpr Duration kPacedTokenGap = std::chrono::milliseconds(1900);
constexpr Duration kMaxPacingDelay = std::chrono::milliseconds(1000);
constexpr int kMaxPacingDelayPassCount = 3;
// Delays between shorter passes would save the prompts too little time.
constexpr Duration kMinPacedPassTime = std::chrono::milliseconds(150);
// A longer answer is not paced, so the end of one burst does not wait for the prompts of the next.
constexpr uint32_t kMaxPacedTokenCount = 64;
constexpr uint32_t kMinWaitingUserCount = 3;
constexpr uint32_t kMaxAnswersPerWaitingUser = 4;

bool IsAnswer(const SessionSnapshot& session) {
  return session.answer_token_count > 0 && session.pending_row_count <= kMaxAnswerRowCount;
}

// Its client has already waited for an unknown time.
bool IsArrival(const SessionSnapshot& answer) {
  return answer.last_token_time == answer.admission_time && !answer.has_had_answer_pass;
}

// The last rows of a longer recomputation stay with the prompts, whose passes peers can share.
bool IsTakeover(const SessionSnapshot& session) {
  return session.answer_token_count > 0 && !session.has_had_prompt_pass &&
         session.pending_row_count <= RecomputationOrder::kMaxTakeoverRowCount;
}

// Short recomputations go first, then short prompts, longer recomputations, and the other prompts.
std::pair<int, uint64_t> GetPromptOrder(const SessionSnapshot& session) {
  if (session.answer_token_count == 0)
    return {session.overtakes_recomputations ? 1 : 3, session.prompt_rank};
  return {session.pending_row_count <= RecomputationOrder::kMaxTakeoverRowCount ? 0 : 2,
          session.pending_row_count};
}

PromptLimits ChoosePromptLimits(const EngineSnapshot& snapshot, const SessionSnapshot& first_prompt,
                                bool has_answers) {
  const bool is_long = first_prompt.answer_token_count == 0 &&
                       first_prompt.pending_row_count > kMaxShortPromptRowCount;
  const uint32_t busy_row_count =
      is_long ? std::min(snapshot.max_row_count, 2 * snapshot.min_lane_row_count - 1)
              : snapshot.max_row_count;
  const uint32_t row_count = has_answers ? busy_row_count : snapshot.max_row_count;
  // Another owner waits for the slice. A small pass delays it little, and prevents the next one.
  return {.row_count = snapshot.is_computing_slice
                           ? std::min(row_count, snapshot.min_lane_row_count)
                           : row_count,
          .busy_peer_row_count = busy_row_count};
}

// Each answer pass reads all shards for a few rows, which delays every waiting prompt.
TimePoint ChooseEarliestAnswerStart(const EngineSnapshot& snapshot, const PassPlan& plan) {
  const auto [answer_count, user_count, has_running_prompts] = snapshot.station;
  const bool has_prompt_pass = has_running_prompts || !plan.prompts.empty();
  const uint32_t waiting_user_count = user_count - std::min(user_count, answer_count);
  const Duration pass_time = snapshot.last_answer_pass_time;
  if (plan.answers.empty() || !has_prompt_pass || waiting_user_count < kMinWaitingUserCount ||
      answer_count > kMaxAnswersPerWaitingUser * waiting_user_count ||
      pass_time < kMinPacedPassTime) {
    return {};
  }
  TimePoint oldest_token_time = TimePoint::max();
  for (const size_t index : plan.answers) {
    const SessionSnapshot& session = snapshot.sessions[index];
    const bool has_token_from_this_owner = session.last_token_time > session.admission_time;
    if (!has_token_from_this_owner || session.answer_token_count > kMaxPacedTokenCount) return {};
    oldest_token_time = std::min(oldest_token_time, session.last_token_time);
  }
  return oldest_token_time + std::min({kPacedTokenGap - pass_time, kMaxPacingDelay,
                                       kMaxPacingDelayPassCount * pass_time});
}

}  // namespace

PassPlan PlanPasses(const EngineSnapshot& snapshot) {
  const std::vector<SessionSnapshot>& sessions = snapshot.sessions;
  // An answer that is not runnable may be waiting for a prompt's block, or for its own cache.
  const bool has_answers = !snapshot.answer_pass_progress.empty() ||
                           std::ranges::any_of(sessions, [](const SessionSnapshot& session) {
                             return session.is_runnable && IsAnswer(session);
                           });
  // A pass can be stuck in the cache rounds of one answer, which a prompt must not wait for.
  const bool leaves_last_rows =
      has_answers && std::ranges::none_of(snapshot.answer_pass_progress, [&](double progress) {
        return IsAnswerPassLate(snapshot.answer_pass_age / 2, progress, snapshot.excess_round_trip);
      });
  // One open block. Each further row would lengthen the token gaps of the owner's other answers.
  PassPlan plan{.takeover_row_count =
                    std::min<uint32_t>(snapshot.max_row_count, model::kBlockPositions)};
  std::vector<size_t> last_rows;
  for (size_t index = 0; index < sessions.size(); ++index) {
    const SessionSnapshot& session = sessions[index];
    if (!session.is_runnable) continue;
    if (IsAnswer(session)) {
      plan.answers.push_back(index);
    } else if (IsTakeover(session)) {
      plan.takeovers.push_back(index);
    } else {
      (leaves_last_rows && session.pending_row_count == 1 ? last_rows : plan.prompts)
          .push_back(index);
    }
  }
  const auto get_order = [&](size_t index) { return GetPromptOrder(sessions[index]); };
  std::ranges::stable_sort(plan.takeovers, {}, get_order);
  std::ranges::stable_sort(plan.prompts, {}, get_order);

  if (!plan.prompts.empty())
    plan.prompt_limits = ChoosePromptLimits(snapshot, sessions[plan.prompts.front()], has_answers);
  plan.prompt_limits.leaves_last_rows = leaves_last_rows;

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
  if (!plan.answers.empty()) std::ranges::copy(last_rows, std::back_inserter(plan.answers));
  // The progress clock of a decoding session runs while it waits, so those sessions take turns.
  std::ranges::stable_sort(plan.answers, {},
                           [&](size_t index) { return sessions[index].last_token_time; });
  plan.earliest_answer_start_time = ChooseEarliestAnswerStart(snapshot, plan);
  return plan;
}

bool IsAnswerPassLate(Duration elapsed_time, double progress, Duration excess_round_trip) {
  return elapsed_time >
         (kTargetPassTime + kTargetRoundTripCount * excess_round_trip) * (progress + kToleratedLag);
}

}  // namespace codedlm::coordinator
