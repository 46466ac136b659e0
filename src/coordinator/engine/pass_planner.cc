#include "coordinator/engine/pass_planner.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// journal/one-scheduler.md has the measurements behind these values.

// A longer prompt would not end before the answers stop yielding.
constexpr uint32_t kMaxBurstPromptRowCount = 2048;
// An answer yields only for its first tokens, and waits this long after each.
constexpr uint32_t kMaxYieldingTokenCount = 64;
constexpr Duration kYieldTime = std::chrono::milliseconds(1000);
// Prompts pause from this long after that wait, and until the token gap reaches the maximum. A
// longer gap has another cause.
constexpr Duration kMinPausingPassTime = std::chrono::milliseconds(800);
constexpr Duration kMaxPausingGap = std::chrono::milliseconds(3500);
// On a slow network, prompts would pause in every answer pass. They start to pause this many excess
// round trips later, and resume twice as many later; see journal/slow-networks.md.
constexpr int kPausingDelayFactor = 500;
// The min_lane_row_count of the wide models for which those times were measured.
constexpr uint32_t kWideModelLaneRowCount = 16;
// With faster passes, a burst ends too soon for the gain to be worth uneven gaps.
constexpr Duration kMinYieldingPassTime = std::chrono::milliseconds(125);
// An owner with this many answers has no time for other owners' prompts.
constexpr int kBusyAnswerCount = 5;

bool IsAnswer(const SessionSnapshot& session) {
  return session.answer_token_count > 0 && session.pending_row_count <= kMaxAnswerRowCount;
}

// The client of an answer that was taken over has already waited for an unknown time.
bool IsTakenOver(const SessionSnapshot& answer) {
  return answer.last_token_time == answer.admission_time;
}

// An answer's wait gains the prompts what its rows cost, which is less on a narrow model. The
// passes of such a model can still be slow, because each round takes a round trip.
Duration ScaleToRowCost(Duration wait, const EngineSnapshot& snapshot) {
  return wait * kWideModelLaneRowCount /
         std::max(kWideModelLaneRowCount, snapshot.min_lane_row_count);
}

Duration GetMaxPausingGap(const EngineSnapshot& snapshot) {
  return kMaxPausingGap + 2 * kPausingDelayFactor * snapshot.excess_round_trip;
}

bool IsLate(const SessionSnapshot& answer, const EngineSnapshot& snapshot) {
  const Duration gap = snapshot.now - answer.last_token_time;
  const Duration delay = kPausingDelayFactor * snapshot.excess_round_trip;
  const Duration min_gap = ScaleToRowCost(kYieldTime + delay, snapshot) + kMinPausingPassTime;
  return (IsTakenOver(answer) || gap >= min_gap) && gap < GetMaxPausingGap(snapshot);
}

// The last request of a burst needs as many passes for its answer as the first one, so the burst
// ends soonest if the answers wait for the prompts that arrived before they started. Later prompts
// yield to the answers instead.
bool DoesAnswerYield(const SessionSnapshot& answer, TimePoint prompt_time) {
  return prompt_time == TimePoint::min() || (prompt_time < answer.first_token_time &&
                                             answer.answer_token_count < kMaxYieldingTokenCount);
}

}  // namespace

PassPlan PlanPasses(const EngineSnapshot& snapshot) {
  const std::vector<SessionSnapshot>& sessions = snapshot.sessions;
  PassPlan plan;
  bool has_late_answer = false;
  TimePoint prompt_time = snapshot.peer_prompt_time;
  for (size_t index = 0; index < sessions.size(); ++index) {
    const SessionSnapshot& session = sessions[index];
    if (session.is_runnable) (IsAnswer(session) ? plan.answers : plan.prompts).push_back(index);
    if (IsAnswer(session)) {
      has_late_answer |= IsLate(session, snapshot);
    } else if (session.answer_token_count > 0) {
      prompt_time = TimePoint::min();  // It has lost its cache, and its client is waiting.
    } else if (session.pending_row_count <= kMaxBurstPromptRowCount) {
      plan.prompt_time = std::min(plan.prompt_time, session.admission_time);
    }
  }
  // Of answers that are out of phase, one can be late at all times. The progress clock of a paused
  // prompt runs, so the prompts then keep half of the time.
  plan.pauses_prompts = has_late_answer && snapshot.excess_pause_time < GetMaxPausingGap(snapshot);
  prompt_time = std::min(prompt_time, plan.prompt_time);
  const bool do_answers_yield = std::ranges::all_of(sessions, [&](const SessionSnapshot& session) {
    return !IsAnswer(session) || DoesAnswerYield(session, prompt_time);
  });

  std::ranges::stable_sort(plan.prompts, {}, [&](size_t index) {
    const SessionSnapshot& session = sessions[index];
    return session.answer_token_count > 0 ? std::pair<int, uint64_t>(0, session.pending_row_count)
                                          : std::pair(1, session.prompt_rank);
  });
  // The progress clock of a decoding session runs while it waits, so those sessions take turns.
  std::ranges::stable_sort(plan.answers, {},
                           [&](size_t index) { return sessions[index].last_token_time; });
  // Beside answers that do not yield, prompts get what fits one lane.
  const uint32_t row_count =
      do_answers_yield ? snapshot.max_row_count
                       : std::min(snapshot.max_row_count, 2 * snapshot.min_lane_row_count - 1);
  // Another owner waits for the slice. A small pass delays it little, and prevents the next one.
  plan.prompt_row_count =
      snapshot.is_computing_slice ? std::min(row_count, snapshot.min_lane_row_count) : row_count;
  if (do_answers_yield || std::ranges::count_if(sessions, IsAnswer) < kBusyAnswerCount)
    plan.offered_row_count = row_count;

  if (plan.answers.empty()) return plan;
  const bool has_new_answer = !std::ranges::all_of(
      plan.answers, [&](size_t index) { return sessions[index].has_had_answer_pass; });
  if (!do_answers_yield || has_late_answer) plan.network_wait = snapshot.excess_round_trip;
  // Several answers arrive together when their owner has failed, and their clients have waited
  // longest. On a slow network, one pass for all answers ends sooner than theirs beside another.
  const auto is_arrival = [&](size_t index) {
    return IsTakenOver(sessions[index]) && !sessions[index].has_had_answer_pass;
  };
  plan.restarts_answer_passes = snapshot.excess_round_trip > Duration::zero() &&
                                !snapshot.answer_pass_progress.empty() &&
                                std::ranges::count_if(plan.answers, is_arrival) > 1;
  const TimePoint answer_time =
      sessions[plan.answers.front()].last_token_time + ScaleToRowCost(kYieldTime, snapshot);
  if (do_answers_yield && snapshot.answer_pass_time >= kMinYieldingPassTime && !has_late_answer &&
      snapshot.now < answer_time) {
    plan.answer_time = answer_time;
    plan.answers.clear();
  }
  // Two passes merge because one of them always ends while the other is in its second half.
  if (!has_new_answer && std::ranges::any_of(snapshot.answer_pass_progress,
                                             [](double progress) { return progress >= 0.5; })) {
    plan.answers.clear();
  }
  return plan;
}

}  // namespace codedlm::coordinator
