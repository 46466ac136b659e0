#include "coordinator/engine/user_shares.h"

#include <algorithm>
#include <map>

namespace codedlm::coordinator {

void LimitUserShares(std::span<const SessionShare> sessions,
                     std::span<const uint32_t> station_scopes, PassPlan& plan) {
  std::map<uint32_t, uint32_t> session_counts;  // By scope.
  for (const uint32_t scope : station_scopes) ++session_counts[scope];
  const auto is_light = [](const auto& entry) { return entry.second <= kMaxLightSessionCount; };
  if (std::ranges::none_of(session_counts, is_light)) return;
  const auto is_limited = [&](size_t index) {
    return session_counts[sessions[index].scope_hash] > kMaxUnlimitedSessionCount;
  };

  std::map<uint32_t, uint32_t> answer_counts;  // By scope.
  for (const SessionShare& session : sessions)
    answer_counts[session.scope_hash] += session.is_in_answer_pass ? 1 : 0;
  // The answers that have waited longest come first, so they take turns.
  std::vector<size_t> answers;
  for (const size_t index : plan.answers) {
    if (!is_limited(index) || ++answer_counts[sessions[index].scope_hash] <= kLimitedAnswerCount)
      answers.push_back(index);
  }
  plan.answers = std::move(answers);

  if (std::ranges::all_of(plan.prompts, is_limited)) {
    plan.prompt_limits.row_count = std::min(plan.prompt_limits.row_count, kLimitedPromptRowCount);
    plan.prompt_limits.busy_peer_row_count = 0;
  } else {
    std::erase_if(plan.prompts, is_limited);
  }
}

}  // namespace codedlm::coordinator
