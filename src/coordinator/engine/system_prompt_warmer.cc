#include "coordinator/engine/system_prompt_warmer.h"

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kSystemPromptCheckTicks = ConvertToTicks(std::chrono::seconds(1));

InferenceJob MakeSystemPromptJob(std::vector<TokenId> tokens) {
  const auto token_count = static_cast<uint32_t>(tokens.size());
  return {.request_id = std::string(kSystemPromptRequestId),
          .tokens = std::move(tokens),
          .prompt_token_count = token_count,
          .parameters = {.max_token_count = 1}};
}

}  // namespace

SystemPromptWarmer::SystemPromptWarmer(std::vector<TokenId> tokens, const MemoryPlan& plan,
                                       text::TextCodec codec, SessionTable& sessions)
    : job_(MakeSystemPromptJob(std::move(tokens))),
      is_enabled_(!job_.tokens.empty() &&
                  plan.CheckSessionFits(job_.GetMaxTotalTokenCount()).IsOk()),
      codec_(std::move(codec)),
      sessions_(sessions) {}

void SystemPromptWarmer::HandleTick() {
  if (!is_enabled_ || !sessions_.GetAdmittedSessions().empty() || !sessions_.HasRoomFor(job_)) {
    return;
  }
  const uint64_t tick = idle_tick_count_++;
  if (tick == 0 || (tick % kSystemPromptCheckTicks == 0 && !sessions_.TouchCachedPrompt(job_))) {
    sessions_.AdmitInternalJob(job_, codec_);
  }
}

}  // namespace codedlm::coordinator
