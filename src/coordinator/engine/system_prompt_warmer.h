#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "coordinator/engine/session_table.h"

namespace codedlm::coordinator {

// The request id of the warmer's job, whose token is discarded. No real id has a space.
inline constexpr std::string_view kSystemPromptRequestId = "for the system prompt";

// Keeps the operator's system prompt in the cache, so that no question waits for it. An idle owner
// computes it at the start, and again whenever its blocks have been lost or evicted.
class SystemPromptWarmer {
 public:
  // Does nothing if `tokens` is empty or exceeds `plan`. `sessions` outlives this object.
  SystemPromptWarmer(std::vector<TokenId> tokens, const MemoryPlan& plan, text::TextCodec codec,
                     SessionTable& sessions);

  // Call only while the engine can compute.
  void HandleTick();

 private:
  InferenceJob job_;
  bool is_enabled_;
  text::TextCodec codec_;
  SessionTable& sessions_;
  uint64_t idle_tick_count_ = 0;
};

}  // namespace codedlm::coordinator
