#include "coordinator/engine/prompt_priority.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// journal/prompt-priority.md compares the rules.
constexpr size_t kMinBurstPromptCount = 2;
// A larger backlog would not end before the answers stop yielding.
constexpr uint32_t kMaxBurstRowCount = 4096;
constexpr uint32_t kMaxYieldingTokenCount = 192;
constexpr uint32_t kMaxYieldedPassCount = 64;

// With faster passes, a burst ends too soon for the gain to be worth uneven gaps.
constexpr Duration kMinYieldingPassTime = std::chrono::milliseconds(125);
constexpr Duration kYieldingPeriod = std::chrono::milliseconds(1600);

}  // namespace

bool UpdatePromptPriority(const std::vector<std::shared_ptr<Session>>& sessions) {
  std::vector<Session*> prompts;
  uint32_t row_count = 0;
  bool can_answers_yield = true;
  for (const std::shared_ptr<Session>& session : sessions) {
    if (session->IsRecovering()) {
      if (session->sequence->GetPendingCount() > model::kBlockPositions) return true;
    } else if (session->IsDecoding()) {
      const size_t token_count =
          session->sequence->GetTokens().size() - session->job.prompt_token_count;
      can_answers_yield = can_answers_yield && token_count < kMaxYieldingTokenCount &&
                          session->yielded_pass_count < kMaxYieldedPassCount;
    } else {
      prompts.push_back(session.get());
      // The rows of one that has not started may be a prefix that another computes.
      if (session->computed_prompt_count > 0 || session->is_in_pass) {
        row_count += session->sequence->GetPendingCount();
      }
    }
  }
  if (!can_answers_yield || row_count > kMaxBurstRowCount) return false;
  if (prompts.size() >= kMinBurstPromptCount) {
    for (Session* prompt : prompts) prompt->is_in_burst = true;
  }
  return std::ranges::any_of(prompts, &Session::is_in_burst);
}

Duration ComputeYieldingPassPeriod(Duration pass_time) {
  return pass_time < kMinYieldingPassTime ? Duration::zero() : kYieldingPeriod;
}

}  // namespace codedlm::coordinator
