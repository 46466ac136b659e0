#pragma once

#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/engine/session.h"

namespace codedlm::coordinator {

// Returns whether an owner's prompts have priority over its answers, and records that in the
// admitted `sessions`.
//
// A prompt normally gets only the time that the answers leave. In a burst, though, the last prompt
// still needs as many passes for its answer as the first one, so the burst ends soonest if the
// answers start together. Answers that are far along, or have yielded for long, never yield.
bool UpdatePromptPriority(const std::vector<std::shared_ptr<Session>>& sessions);

// Returns the time from one answer pass's start to the next one's while prompts have priority.
Duration ComputeYieldingPassPeriod(Duration pass_time);

}  // namespace codedlm::coordinator
