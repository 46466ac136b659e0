#include "store/start_policy.h"

#include <algorithm>
#include <utility>

namespace codedlm {

bool HasLeader(const VoterStates& voters) {
  return std::any_of(voters.begin(), voters.end(), [](const proto::MemberState* state) {
    return state != nullptr && state->is_leader();
  });
}

bool AreAllVoting(const VoterStates& voters) {
  return voters.size() > 1 && std::all_of(voters.begin(), voters.end(), [](const auto* state) {
           return state != nullptr && state->is_running() && state->marker() > 0;
         });
}

bool IsFirstBoot(const VoterStates& voters) {
  return std::all_of(voters.begin(), voters.end(), [](const proto::MemberState* state) {
    return state != nullptr && state->marker() == 0 && !state->is_failing();
  });
}

bool IsSoleSurvivor(const VoterStates& voters, uint32_t own_id) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const proto::MemberState* state = voters[id];
    if (id != own_id && (state == nullptr || state->has_data() || state->is_running()))
      return false;
  }
  return voters.size() > 1 && voters[own_id]->marker() > 0;
}

std::optional<Revision> FindRequiredRevision(const VoterStates& voters,
                                             std::optional<Revision> witnessed_revision) {
  Revision highest_marker = 0;
  bool has_all_markers = true;
  for (const proto::MemberState* state : voters) {
    // A failing member may never deliver what its marker promises, so it counts as absent.
    if (state == nullptr || state->is_failing()) {
      has_all_markers = false;
    } else {
      highest_marker = std::max(highest_marker, state->marker());
    }
  }
  if (has_all_markers) return highest_marker;
  if (!witnessed_revision) return std::nullopt;
  return std::max(highest_marker, *witnessed_revision);
}

bool MayCatchUp(const VoterStates& voters, uint32_t own_id, Revision required_revision) {
  bool has_current_peer = false;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const proto::MemberState* state = voters[id];
    if (id == own_id || state == nullptr) continue;
    if (state->marker() >= required_revision) {
      has_current_peer |= state->is_running();
      continue;
    }
    // Two lagging members could elect each other, so they catch up one at a time, the
    // higher marker first and then the lower id.
    const bool is_running = state->is_running() && state->is_trusted() && !state->is_learner();
    const bool has_priority =
        std::pair(state->marker(), own_id) > std::pair(voters[own_id]->marker(), id) &&
        state->has_data() && !state->is_failing();
    if (is_running || has_priority) return false;
  }
  return has_current_peer;
}

}  // namespace codedlm
