#pragma once

#include <cstdint>
#include <span>

#include "coordinator/engine/pass_planner.h"

// Keeps one user's many requests from slowing another user's few. A user is a cache scope here.
namespace codedlm::coordinator {

// A user with at most this many foreground sessions in the station is light.
inline constexpr uint32_t kMaxLightSessionCount = 2;
// While any user is light, a user with more sessions than this is limited.
inline constexpr uint32_t kMaxUnlimitedSessionCount = 12;
// What a limited user gets on each owner at one time. journal/background-work.md has the effects.
inline constexpr uint32_t kLimitedAnswerCount = 4;
inline constexpr uint32_t kLimitedPromptRowCount = 8;

struct SessionShare {
  uint32_t scope_hash = 0;
  bool is_in_answer_pass = false;
};

// Removes from `plan` what exceeds the share of a limited user. `sessions` has the indexes of the
// plan, and `station_scopes` has the scope_hash of each foreground session of all owners.
void LimitUserShares(std::span<const SessionShare> sessions,
                     std::span<const uint32_t> station_scopes, PassPlan& plan);

}  // namespace codedlm::coordinator
