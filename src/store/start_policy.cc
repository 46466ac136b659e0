#include "store/start_policy.h"

#include <algorithm>
#include <utility>

namespace codedlm::store {
namespace {

// Returns the highest value of `field` among the voters in contact.
template <typename Value>
Value FindMaximum(const VoterStates& voters, Value (proto::MemberState::*field)() const) {
  Value maximum = 0;
  for (const proto::MemberState* state : voters) {
    if (state != nullptr) maximum = std::max(maximum, (state->*field)());
  }
  return maximum;
}

// Records from before an accepted loss are ignored.
Marker FindWitnessedMarker(const VoterStates& voters) {
  const Marker marker = FindMaximum(voters, &proto::MemberState::witnessed_marker);
  return GetMarkerEpoch(marker) >= FindEpoch(voters) ? marker : 0;
}

}  // namespace

size_t CountVotersInContact(const VoterStates& voters) {
  return voters.size() - std::ranges::count(voters, nullptr);
}

Marker FindHighestMarker(const VoterStates& voters) {
  return FindMaximum(voters, &proto::MemberState::marker);
}

uint32_t FindEpoch(const VoterStates& voters) {
  return std::max({GetMarkerEpoch(FindHighestMarker(voters)),
                   FindMaximum(voters, &proto::MemberState::accepted_epoch),
                   FindMaximum(voters, &proto::MemberState::saved_epoch)});
}

std::optional<uint32_t> FindLeader(const VoterStates& voters) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (voters[id] != nullptr && voters[id]->is_leader()) return id;
  }
  return std::nullopt;
}

bool HasLeader(const VoterStates& voters) { return FindLeader(voters).has_value(); }

bool AreAllVoting(const VoterStates& voters) {
  return voters.size() > 1 && std::all_of(voters.begin(), voters.end(), [](const auto* state) {
           return state != nullptr && state->is_running() && state->marker() > 0;
         });
}

bool IsFirstBoot(const VoterStates& voters) {
  return std::all_of(voters.begin(), voters.end(), [](const proto::MemberState* state) {
    return state != nullptr && state->marker() == 0 && !state->is_failing() &&
           !state->is_obsolete();
  });
}

bool HasOnlyData(const VoterStates& voters, uint32_t own_id) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const proto::MemberState* state = voters[id];
    if (id != own_id && (state == nullptr || state->has_data() || state->is_running()))
      return false;
  }
  return voters.size() > 1 && voters[own_id]->marker() > 0;
}

bool IsSoleSurvivor(const VoterStates& voters, uint32_t own_id) {
  return HasOnlyData(voters, own_id) &&
         !FindMaximum(voters, &proto::MemberState::awaits_witnesses) &&
         voters[own_id]->marker() >= FindWitnessedMarker(voters);
}

bool IsStrandedLearner(const VoterStates& voters, uint32_t own_id) {
  if (CountVotersInContact(voters) < voters.size() || HasLeader(voters)) return false;
  const auto marked_count =
      std::ranges::count_if(voters, [](const auto* state) { return state->marker() > 0; });
  return voters[own_id]->has_data() && voters[own_id]->marker() == 0 && marked_count == 1 &&
         !FindLoss(voters) && !FindMaximum(voters, &proto::MemberState::is_failing);
}

bool IsChosenSurvivor(const VoterStates& voters, uint32_t own_id) {
  const Marker highest_marker = FindHighestMarker(voters);
  if (CountVotersInContact(voters) < voters.size() || highest_marker == 0 ||
      GetMarkerEpoch(highest_marker) == FindEpoch(voters)) {
    return false;
  }
  const size_t unsaved_count = std::ranges::count_if(voters, [&](const auto* state) {
    return state->marker() > 0 && state->saved_epoch() < FindEpoch(voters);
  });
  if (unsaved_count > voters.size() / 2) return false;
  return std::ranges::find(voters, highest_marker, &proto::MemberState::marker) - voters.begin() ==
         own_id;
}

bool MayStartEpoch(const VoterStates& voters, uint32_t own_id) {
  const proto::MemberState& own = *voters[own_id];
  return HasAllMarkers(voters) && !HasLeader(voters) && !FindLoss(voters) && own.is_trusted() &&
         own.marker() > 0 && own.marker() == FindHighestMarker(voters) &&
         GetMarkerEpoch(own.marker()) == FindEpoch(voters);
}

bool HasAllMarkers(const VoterStates& voters) {
  return std::ranges::all_of(
      voters, [](const auto* state) { return state != nullptr && !state->is_failing(); });
}

std::optional<Marker> FindRequiredMarker(const VoterStates& voters, uint32_t own_id,
                                         bool has_read_quorum) {
  Marker marker = FindWitnessedMarker(voters);
  uint32_t trusted_peer_count = 0;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    // A failing member may never deliver what its marker promises, so it counts as absent.
    if (voters[id] == nullptr || voters[id]->is_failing()) continue;
    marker = std::max(marker, voters[id]->marker());
    // A member that has just been created or admitted is trusted, but holds nothing yet.
    if (id != own_id && voters[id]->is_trusted() && voters[id]->marker() > 0) ++trusted_peer_count;
  }
  if (has_read_quorum || trusted_peer_count == 2) return marker;
  return std::nullopt;
}

std::optional<proto::StoreLoss> FindLoss(const VoterStates& voters) {
  for (const proto::MemberState* state : voters) {
    if (state != nullptr && state->has_fork() &&
        GetMarkerEpoch(state->fork().lost_marker()) >= FindEpoch(voters)) {
      return state->fork();
    }
  }
  proto::StoreLoss loss;
  loss.set_kept_marker(FindHighestMarker(voters));
  loss.set_lost_marker(FindWitnessedMarker(voters));
  // In a working cluster, a device can be ahead of the markers that were last published.
  if (!HasAllMarkers(voters) || HasLeader(voters) || loss.kept_marker() >= loss.lost_marker())
    return std::nullopt;
  return loss;
}

bool MayCatchUp(const VoterStates& voters, uint32_t own_id, Marker required_marker) {
  bool has_current_peer = false;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const proto::MemberState* state = voters[id];
    if (id == own_id || state == nullptr) continue;
    if (state->marker() >= required_marker) {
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

}  // namespace codedlm::store
