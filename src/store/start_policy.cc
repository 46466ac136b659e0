#include "store/start_policy.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

namespace codedlm::store {
namespace {

constexpr int kMaxTermStartCount = 64;

// The voter with the highest rank is the recovery source.
struct RecoveryRank {
  auto operator<=>(const RecoveryRank&) const = default;  // NOLINT(modernize-use-nullptr)

  bool has_marker = false;
  uint32_t epoch = 0;
  bool is_intact = false;
  bool is_unrefuted = false;
  Marker fork_preference = 0;  // Of two forked disks, the one with the lower marker wins.
  std::pair<uint64_t, uint64_t> log_end;  // The last term and index, as in a Raft election.
  bool has_space = false;
};

// Returns the highest value of `get_value` among the voters in contact.
template <typename Getter>
auto FindMaximum(const VoterStates& voters, Getter get_value) {
  std::invoke_result_t<Getter, const proto::MemberState&> maximum{};
  for (const proto::MemberState* state : voters) {
    if (state != nullptr) maximum = std::max(maximum, std::invoke(get_value, *state));
  }
  return maximum;
}

// Records from before an accepted loss are ignored.
Marker FindWitnessedMarker(const VoterStates& voters) {
  return FindMaximum(voters, [&](const auto& state) {
    return RebaseMarker(state.witnessed_marker(), FindValidEpoch(voters), FindEpoch(voters));
  });
}

bool HasMarker(const proto::MemberState& state) { return state.marker() > 0; }

uint64_t GetMarkerTerm(const proto::MemberState& state) {
  const auto& starts = state.term_starts();
  return std::max(state.committed_entry().term(), starts.empty() ? 0 : starts.rbegin()->term());
}

// Returns the term that a disk needs in addition to the devices' revision; 0 if it needs none.
uint64_t FindRequiredTerm(const VoterStates& voters) {
  const Marker marker = FindWitnessedMarker(voters);
  if (GetMarkerRevision(marker) <= 1) return 0;  // It precedes every write of the epoch.
  uint64_t term = 0;
  for (const proto::MemberState* state : voters) {
    if (state == nullptr || state->witness_record().marker() != marker) continue;
    const proto::WitnessRecord& record = state->witness_record();
    if (record.has_short_form()) return 0;
    if (term == 0 || record.term_start().term() < term) term = record.term_start().term();
  }
  // The record can be a late one from a history that a trusted majority has replaced.
  const size_t earlier_count = CountVoters(voters, [&](const auto& state) {
    return IsVoting(state) && state.marker() >= marker && GetMarkerTerm(state) < term;
  });
  return earlier_count > 1 ? 0 : term;
}

// Returns `marker`, which a disk has reached in `term`, but less than the devices' record if `term`
// precedes the required one. The disk's revision of that number may be from a lost history.
Marker LimitMarkerByTerm(const VoterStates& voters, Marker marker, uint64_t term) {
  if (term == 0 || term >= FindRequiredTerm(voters)) return marker;
  return std::min(marker, FindWitnessedMarker(voters) - 1);
}

Marker FindHighestEffectiveMarker(const VoterStates& voters) {
  return FindMaximum(voters, [&](const auto& state) { return FindEffectiveMarker(voters, state); });
}

// The highest marker of an intact disk, and the highest that any disk or device has.
proto::StoreLoss CompareIntactMarkers(const VoterStates& voters) {
  proto::StoreLoss markers;
  markers.set_kept_marker(FindMaximum(voters, [&](const auto& state) {
    return HasIntactData(state) ? FindEffectiveMarker(voters, state) : 0;
  }));
  markers.set_lost_marker(std::max(FindHighestMarker(voters), FindWitnessedMarker(voters)));
  return markers;
}

bool HasIntactCopyOfAll(const VoterStates& voters) {
  const proto::StoreLoss markers = CompareIntactMarkers(voters);
  return markers.kept_marker() >= markers.lost_marker() && !FindLoss(voters);
}

// Whether `log` is known to have no entry of `term` at `index`.
bool LacksEntry(const LogSummary& log, uint64_t term, uint64_t index) {
  const auto next = log.terms.upper_bound(index);
  return index > log.last_index ||
         (next != log.terms.begin() && std::prev(next)->second.term != term);
}

// A term has one leader, so its entries are the same in every log.
bool DiffersFromTermStart(uint64_t first_index, uint32_t checksum, const proto::TermStart& start) {
  return first_index != start.first_index() ||
         (checksum != 0 && start.checksum() != 0 && checksum != start.checksum());
}

// Whether the history with `start` has no entry of `term`, because `start` follows an earlier one.
bool SkipsTerm(const proto::TermStart& start, uint64_t term) {
  return start.previous_term() != 0 && start.previous_term() < term && term < start.term();
}

// Whether the marker lists a term start that cannot be in one history with `start`.
bool ListsOtherStart(const proto::MemberState& state, const proto::TermStart& start) {
  return std::ranges::any_of(state.term_starts(), [&](const auto& own) {
    if (own.term() == start.term())
      return DiffersFromTermStart(own.first_index(), own.checksum(), start);
    return SkipsTerm(start, own.term()) || SkipsTerm(own, start.term());
  });
}

// Whether the marker cannot be of a history with `start`, whatever its revision.
bool ExcludesTermStart(const proto::MemberState& state, const proto::TermStart& start) {
  const proto::CommittedEntry& entry = state.committed_entry();
  return ListsOtherStart(state, start) ||
         (entry.term() < start.term() && entry.index() >= start.first_index());
}

bool ContradictsTermStarts(const proto::MemberState& state, const proto::MemberState& other) {
  return std::ranges::any_of(other.term_starts(),
                             [&](const auto& start) { return ExcludesTermStart(state, start); });
}

// Whether both markers are from two histories of one epoch.
bool AreMarkersForked(const proto::MemberState& first, const proto::MemberState& second) {
  return GetMarkerEpoch(first.marker()) == GetMarkerEpoch(second.marker()) &&
         (ContradictsTermStarts(first, second) || ContradictsTermStarts(second, first));
}

// Counts the forked pairs among the voters that satisfy `predicate`. All must be in contact.
size_t CountForkedPairs(const VoterStates& voters, bool (*predicate)(const proto::MemberState&)) {
  size_t pair_count = 0;
  for (size_t id = 0; id < voters.size(); ++id) {
    for (const proto::MemberState* other : std::span(voters).first(id))
      pair_count +=
          predicate(*voters[id]) && predicate(*other) && AreMarkersForked(*voters[id], *other);
  }
  return pair_count;
}

// Whether a marker that has reached the revision of `record` shows another history.
bool ContradictsRecord(const proto::MemberState& state, const proto::WitnessRecord& record) {
  const proto::TermStart& start = record.term_start();
  const auto& starts = state.term_starts();
  if (GetMarkerTerm(state) == 0) return false;
  if (GetMarkerTerm(state) < start.term()) {
    return state.marker() > record.marker() ||
           state.committed_entry().index() >= start.first_index();
  }
  const auto next = std::ranges::upper_bound(starts, start.term(), {}, &proto::TermStart::term);
  if (ListsOtherStart(state, start)) return true;
  // A later term must follow the recorded one, and its second entry if the record has that.
  return next != starts.end() &&
         next->first_index() <= start.first_index() + (start.checksum() != 0 ? 1 : 0);
}

bool ContradictsTermStart(const LogSummary& log, const proto::MemberState& state,
                          const proto::TermStart& start) {
  // The marker also lists terms that began before the scanned part of the log.
  if (ListsOtherStart(state, start)) return true;
  for (const auto& [first_index, own] : log.terms) {
    if (own.term != start.term() || first_index == log.terms.begin()->first) continue;
    return DiffersFromTermStart(first_index, own.checksum, start);
  }
  return start.first_index() <= std::min(log.hard_state.commit_index(), log.last_index) &&
         LacksEntry(log, start.term(), start.first_index());
}

bool ContradictsPeer(const LogSummary& log, const proto::MemberState& own,
                     const proto::MemberState& peer) {
  const proto::CommittedEntry& entry = peer.committed_entry();
  return (entry.term() != 0 && log.last_term > entry.term() &&
          LacksEntry(log, entry.term(), entry.index())) ||
         std::ranges::any_of(peer.term_starts(), [&](const auto& start) {
           return ContradictsTermStart(log, own, start);
         });
}

}  // namespace

size_t CountVotersInContact(const VoterStates& voters) {
  return voters.size() - std::ranges::count(voters, nullptr);
}

Marker FindHighestMarker(const VoterStates& voters) {
  return FindMaximum(voters, &proto::MemberState::marker);
}

Marker FindEffectiveMarker(const VoterStates& voters, const proto::MemberState& state) {
  // ContradictsDeviceRecord decides about a higher marker.
  if (state.marker() > FindWitnessedMarker(voters)) return state.marker();
  return LimitMarkerByTerm(voters, state.marker(), GetMarkerTerm(state));
}

Marker FindLogMarker(const VoterStates& voters, const proto::MemberState& state) {
  const uint64_t term = std::max(GetMarkerTerm(state), state.raft_term());
  return std::max(FindEffectiveMarker(voters, state),
                  LimitMarkerByTerm(voters, state.applied_marker(), term));
}

uint32_t FindEpoch(const VoterStates& voters) {
  return std::max({FindValidEpoch(voters), FindMaximum(voters, &proto::MemberState::accepted_epoch),
                   FindMaximum(voters, &proto::MemberState::saved_epoch)});
}

uint32_t FindMemberEpoch(const VoterStates& voters, uint32_t id) {
  return voters[id]->marker() > 0 ? GetMarkerEpoch(voters[id]->marker()) : FindEpoch(voters);
}

uint32_t FindValidEpoch(const VoterStates& voters) {
  return std::max(GetMarkerEpoch(FindHighestMarker(voters)),
                  FindMaximum(voters, &proto::MemberState::loss_epoch));
}

bool IsLossAccepted(const VoterStates& voters) {
  return FindValidEpoch(voters) > GetMarkerEpoch(FindHighestMarker(voters));
}

bool HasIntactData(const proto::MemberState& state) {
  return state.marker() > 0 && !state.is_failing() && !state.is_damaged();
}

bool IsVoting(const proto::MemberState& state) {
  return state.is_running() && state.is_trusted() && !state.is_learner() &&
         (state.marker() > 0 || state.voting_member_id() != 0);
}

bool IsServing(const proto::MemberState& state) {
  return state.is_trusted() && !state.is_unverified() && !state.is_damaged();
}

std::optional<uint32_t> FindLeader(const VoterStates& voters) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (voters[id] != nullptr && voters[id]->is_leader()) return id;
  }
  return std::nullopt;
}

bool HasLeader(const VoterStates& voters) { return FindLeader(voters).has_value(); }

bool AreOthersVoting(const VoterStates& voters, uint32_t own_id) {
  return CountVoters(voters, [&](const auto& state) {
           return &state != voters[own_id] && IsVoting(state);
         }) == 2;
}

bool MayReplaceDamagedMember(const VoterStates& voters, uint32_t own_id) {
  return AreOthersVoting(voters, own_id) && CountVoters(voters, IsServing) > 0 &&
         std::ranges::find_if(voters, &proto::MemberState::is_damaged) - voters.begin() == own_id;
}

bool IsFirstBoot(const VoterStates& voters) {
  return voters.size() == CountVoters(voters, [](const auto& state) {
           return state.marker() == 0 && !state.is_failing() && !state.is_obsolete();
         });
}

bool HasOnlyData(const VoterStates& voters, uint32_t own_id) {
  const auto is_empty_peer = [&](const auto& state) {
    return &state != voters[own_id] && !state.has_data() && !state.is_running();
  };
  return CountVoters(voters, is_empty_peer) == 2 && voters[own_id]->marker() > 0;
}

bool IsSoleSurvivor(const VoterStates& voters, uint32_t own_id) {
  return HasOnlyData(voters, own_id) &&
         !FindMaximum(voters, &proto::MemberState::awaits_witnesses) &&
         FindEffectiveMarker(voters, *voters[own_id]) >= FindWitnessedMarker(voters);
}

bool IsLearnerWithoutQuorum(const VoterStates& voters, uint32_t own_id) {
  if (CountVotersInContact(voters) < voters.size() || HasLeader(voters)) return false;
  return voters[own_id]->has_data() && voters[own_id]->marker() == 0 &&
         CountVoters(voters, HasMarker) == 1 && !FindLoss(voters) &&
         !FindMaximum(voters, &proto::MemberState::is_failing);
}

bool IsQuorumLost(const VoterStates& voters, uint32_t own_id) {
  const proto::MemberState& own = *voters[own_id];
  const auto is_starting = [](const auto* state) {
    return state->needs_new_cluster() && HasIntactData(*state);
  };
  if (!FindPossibleLoss(voters) || std::ranges::any_of(voters, is_starting)) return false;
  return !HasOnlyData(voters, own_id) || !HasIntactData(own) ||
         (own.is_running() && IsSoleSurvivor(voters, own_id));
}

bool IsRecoverySource(const VoterStates& voters, uint32_t own_id) {
  const Marker highest_marker = FindHighestMarker(voters);
  const uint32_t epoch = FindEpoch(voters);
  if (CountVotersInContact(voters) < voters.size() || highest_marker == 0 ||
      GetMarkerEpoch(highest_marker) == epoch || FindLoss(voters) ||
      !(IsLossAccepted(voters) || HasIntactCopyOfAll(voters))) {
    return false;
  }
  const bool have_all_voted = std::ranges::all_of(voters, [&](const auto* state) {
    return state->marker() == 0 || state->epoch_vote().epoch() == epoch;
  });
  const bool has_fork = HasForkWithoutMajority(voters);
  uint32_t refuted_mask = 0;
  for (const proto::MemberState* state : voters) {
    if (state->loss_epoch() > GetMarkerEpoch(highest_marker)) refuted_mask |= state->refuted_mask();
  }
  // All voters must use the same ranks, and version 0.5.0 ignores lacks_space.
  const bool ranks_space = std::ranges::all_of(voters, &proto::MemberState::etcd_minor_version);
  const auto get_rank = [&](const proto::MemberState* state) {
    const bool is_refuted =
        (refuted_mask >> (std::ranges::find(voters, state) - voters.begin())) & 1;
    return RecoveryRank{
        .has_marker = state->marker() > 0,
        .epoch = GetMarkerEpoch(state->marker()),
        .is_intact = HasIntactData(*state) && !is_refuted,
        .is_unrefuted = !is_refuted,
        .fork_preference = has_fork ? -state->marker() : 0,
        .log_end = {state->epoch_vote().log_term(), state->epoch_vote().log_index()},
        .has_space = ranks_space && !state->lacks_space()};
  };
  return have_all_voted &&
         std::ranges::max_element(voters, {}, get_rank) - voters.begin() == own_id;
}

bool IsDuplicateSource(const VoterStates& voters, uint32_t own_id) {
  const proto::MemberState& own = *voters[own_id];
  return own.needs_new_cluster() && !own.is_running() &&
         std::ranges::any_of(std::span(voters).first(own_id), [&](const auto* peer) {
           return peer != nullptr && peer->needs_new_cluster() &&
                  GetMarkerEpoch(peer->marker()) == GetMarkerEpoch(own.marker());
         });
}

bool IsFencedByPeer(const VoterStates& voters, uint32_t own_id) {
  return std::ranges::any_of(voters, [&](const auto* state) {
    return state != nullptr && state != voters[own_id] && state->marker() > 0 &&
           state->saved_epoch() == FindEpoch(voters);
  });
}

bool HasSupersededCopy(const VoterStates& voters) {
  return CountVotersInContact(voters) == voters.size() &&
         std::ranges::count_if(voters, &proto::MemberState::has_data) == 1 &&
         std::ranges::any_of(voters, &proto::MemberState::is_superseded);
}

bool MayAbandonFailingVoters(const VoterStates& voters) {
  return CountVoters(voters, HasIntactData) == 1 && HasIntactCopyOfAll(voters) &&
         std::ranges::all_of(voters, [](const auto* state) {
           return state != nullptr && (HasIntactData(*state) || !state->has_data() ||
                                       (state->is_failing() && !state->lacks_space()));
         });
}

bool MayStartEpoch(const VoterStates& voters, uint32_t own_id) {
  const proto::MemberState& own = *voters[own_id];
  return CountVotersInContact(voters) == voters.size() && HasIntactCopyOfAll(voters) &&
         own.is_trusted() && HasIntactData(own) &&
         GetMarkerEpoch(own.marker()) == FindEpoch(voters);
}

bool HaveAllCurrentMarkers(const VoterStates& voters) {
  return std::ranges::all_of(voters, [](const auto* state) {
    return state != nullptr && state->marker() > 0 && !state->has_legacy_marker();
  });
}

std::optional<Marker> FindRequiredMarker(const VoterStates& voters, uint32_t own_id,
                                         bool has_read_quorum) {
  Marker marker = FindWitnessedMarker(voters);
  uint32_t trusted_peer_count = 0;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    // A failing member may never deliver what its marker promises, so it counts as absent.
    if (voters[id] == nullptr || voters[id]->is_failing() || ContradictsDeviceRecord(voters, id))
      continue;
    marker = std::max(marker, voters[id]->marker());
    // A member that has just been created or admitted is trusted, but holds nothing yet.
    if (id != own_id && voters[id]->is_trusted() && voters[id]->marker() > 0) ++trusted_peer_count;
  }
  if (has_read_quorum || trusted_peer_count == 2) return marker;
  return std::nullopt;
}

Marker FindMajorityMarker(const VoterStates& voters, uint32_t own_id) {
  std::vector<Marker> markers;
  for (const proto::MemberState* state : voters) markers.push_back(state->marker());
  std::ranges::sort(markers);
  return std::max(
      {FindWitnessedMarker(voters), voters[own_id]->marker(), markers[markers.size() / 2]});
}

std::optional<proto::StoreLoss> FindLoss(const VoterStates& voters) {
  for (const proto::MemberState* state : voters) {
    if (state != nullptr && state->has_fork() &&
        GetMarkerEpoch(state->fork().lost_marker()) >= FindValidEpoch(voters)) {
      return state->fork();
    }
  }
  proto::StoreLoss loss;
  loss.set_kept_marker(FindHighestEffectiveMarker(voters));
  loss.set_lost_marker(FindWitnessedMarker(voters));
  // In a working cluster, a device can be ahead of the markers that were last published.
  if (CountVotersInContact(voters) < voters.size() ||
      CountVoters(voters, &proto::MemberState::is_failing) > 0 || HasLeader(voters) ||
      loss.kept_marker() >= loss.lost_marker())
    return std::nullopt;
  return loss;
}

std::optional<proto::StoreLoss> FindPossibleLoss(const VoterStates& voters) {
  const auto is_intact_leader = [](const auto& state) {
    return state.is_leader() && !state.is_damaged();
  };
  if (CountVotersInContact(voters) < voters.size() || CountVoters(voters, is_intact_leader) > 0 ||
      FindHighestMarker(voters) == 0 ||
      (CountVoters(voters, HasIntactData) > voters.size() / 2 && HasIntactCopyOfAll(voters) &&
       !HasForkWithoutMajority(voters))) {
    return std::nullopt;
  }
  proto::StoreLoss loss = CompareIntactMarkers(voters);
  if (HasForkWithoutMajority(voters) && CountVoters(voters, HasIntactData) == 2) {
    // As in IsRecoverySource. The higher marker is from another history, so it is no known loss.
    for (const proto::MemberState* state : voters) {
      if (state->marker() > 0) loss.set_kept_marker(std::min(loss.kept_marker(), state->marker()));
    }
    loss.set_lost_marker(loss.kept_marker());
  }
  return loss;
}

bool MayRaiseMarker(const VoterStates& voters, uint32_t own_id) {
  const proto::MemberState& own = *voters[own_id];
  const std::optional<proto::StoreLoss> loss = FindPossibleLoss(voters);
  return loss && loss->kept_marker() < loss->lost_marker() && HasIntactData(own) &&
         !own.has_legacy_marker() && std::ranges::none_of(voters, &proto::MemberState::is_forked);
}

CheckOrder MakeCheckOrder(uint64_t check_number, Marker check_marker, uint32_t check_loss_epoch) {
  return {std::max(GetMarkerEpoch(check_marker), check_loss_epoch), check_number};
}

CheckOrder GetCheckOrder(const proto::MemberState& state) {
  return MakeCheckOrder(state.check_number(),
                        std::max(state.unchecked_marker(), state.checked_marker()),
                        state.check_loss_epoch());
}

std::optional<Marker> FindUnconfirmedMarker(const VoterStates& voters) {
  const CheckOrder order = FindMaximum(voters, GetCheckOrder);
  std::optional<Marker> marker;
  bool is_checked = false;
  for (const proto::MemberState* state : voters) {
    if (state == nullptr) continue;
    if (state->has_fork()) return state->fork().kept_marker();
    if (GetCheckOrder(*state) != order) continue;
    is_checked |= state->has_checked_marker();
    if (state->has_unchecked_marker()) marker = state->unchecked_marker();
  }
  return is_checked ? std::nullopt : marker;
}

bool MayWriteWitnesses(const VoterStates& voters) {
  // A majority includes a voter that knows of each unchecked start.
  return CountVotersInContact(voters) > voters.size() / 2 &&
         CountVoters(voters, &proto::MemberState::has_unchecked_marker) == 0 &&
         CountVoters(voters, &proto::MemberState::has_fork) == 0;
}

void AppendTermStarts(const LogSummary& log, proto::StoredMarker& marker) {
  auto& starts = *marker.mutable_term_starts();
  for (const auto& [first_index, own] : log.terms) {
    if (first_index == log.terms.begin()->first || first_index > marker.log_index()) continue;
    if (!starts.empty() && own.term <= starts.rbegin()->term()) {
      // The previous marker may have preceded the term's second entry.
      proto::TermStart& last = *starts.rbegin();
      if (last.term() == own.term && last.checksum() == 0) last.set_checksum(own.checksum);
      continue;
    }
    proto::TermStart& start = *starts.Add();
    start.set_term(own.term);
    start.set_first_index(first_index);
    start.set_checksum(own.checksum);
    start.set_previous_term(std::prev(log.terms.find(first_index))->second.term);
  }
  starts.DeleteSubrange(0, std::max(0, starts.size() - kMaxTermStartCount));
}

bool HaveSameHistory(const proto::MemberState& first, const proto::MemberState& second) {
  if (GetMarkerTerm(first) == 0 || GetMarkerTerm(second) == 0) return true;
  return GetMarkerTerm(first) == GetMarkerTerm(second) &&
         std::ranges::none_of(first.term_starts(),
                              [&](const auto& start) { return ListsOtherStart(second, start); });
}

std::optional<proto::TermStart> FindRecordedTermStart(const VoterStates& voters,
                                                      const VoterStates& holders) {
  if (holders.size() == voters.size()) return std::nullopt;
  for (const proto::MemberState* state : holders) {
    const auto& starts = state->term_starts();
    if (starts.empty() || starts.rbegin()->term() != GetMarkerTerm(*state)) continue;
    proto::TermStart start = *starts.rbegin();
    // A record with a checksum claims that the term's second entry is committed. A marker that was
    // raised from the log can have committed only the first.
    const proto::CommittedEntry& entry = state->committed_entry();
    if (entry.term() == start.term() && entry.index() == start.first_index())
      start.clear_checksum();
    return start;
  }
  return std::nullopt;
}

bool ContradictsDeviceRecord(const VoterStates& voters, uint32_t id) {
  const proto::MemberState& own = *voters[id];
  const Marker marker = FindWitnessedMarker(voters);
  if (own.marker() < marker || GetMarkerEpoch(own.marker()) != GetMarkerEpoch(marker)) return false;
  // The record can be a late one from a history that a running majority has replaced.
  const bool is_majority_running = CountVoters(voters, &proto::MemberState::is_running) > 1;
  bool is_contradicted = false;
  for (const proto::MemberState* state : voters) {
    if (state == nullptr) continue;
    // A record above a start without devices is reported as a loss of all three disks.
    if (state->has_fork() || (state->has_unchecked_marker() && state->unchecked_marker() < marker))
      return false;
    if (is_majority_running && state->is_running() && state->marker() >= marker &&
        HaveSameHistory(own, *state))
      return false;
    const proto::WitnessRecord& record = state->witness_record();
    is_contradicted |=
        record.marker() == marker && record.has_term_start() && ContradictsRecord(own, record);
  }
  return is_contradicted;
}

size_t CountContradictedPeers(const VoterStates& voters, uint32_t own_id, const LogSummary& log) {
  const proto::MemberState* own = voters[own_id];
  return std::ranges::count_if(voters, [&](const auto* peer) {
    if (peer == nullptr || peer == own || own->marker() == 0 ||
        GetMarkerEpoch(peer->marker()) != GetMarkerEpoch(own->marker())) {
      return false;
    }
    return ContradictsPeer(log, *own, *peer);
  });
}

bool IsLogForked(const VoterStates& voters, uint32_t own_id, const LogSummary& log) {
  const size_t contradicted_count = CountContradictedPeers(voters, own_id, log);
  return contradicted_count > 0 && contradicted_count + 1 == CountVoters(voters, HasMarker);
}

bool HasForkWithoutMajority(const VoterStates& voters) {
  return CountVotersInContact(voters) == voters.size() &&
         std::ranges::any_of(voters, &proto::MemberState::is_forked) &&
         std::ranges::count(voters, 0, &proto::MemberState::marker) == 1;
}

bool IsForkRefutedByDevices(const VoterStates& voters, uint32_t own_id) {
  if (!HasForkWithoutMajority(voters)) return false;
  const Marker marker = FindWitnessedMarker(voters);
  if (marker <= FindHighestEffectiveMarker(voters))
    return FindEffectiveMarker(voters, *voters[own_id]) < marker;
  return GetMarkerEpoch(marker) == GetMarkerEpoch(voters[own_id]->marker()) &&
         std::ranges::any_of(voters, [&](const auto* reader) {
           const proto::WitnessRecord& record = reader->witness_record();
           const auto excludes_record = [&](const auto* state) {
             return ExcludesTermStart(*state, record.term_start());
           };
           return record.marker() == marker && excludes_record(voters[own_id]) &&
                  std::ranges::count_if(voters, excludes_record) == 1;
         });
}

bool ContradictsCurrentPeer(const VoterStates& voters, uint32_t own_id) {
  const proto::MemberState& own = *voters[own_id];
  const Marker marker = FindWitnessedMarker(voters);
  if (CountVotersInContact(voters) < voters.size() || FindEffectiveMarker(voters, own) >= marker)
    return false;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const proto::MemberState& peer = *voters[id];
    const auto contradicts_peer = [&](const auto* state) { return AreMarkersForked(*state, peer); };
    // If the third voter contradicts that peer too, the record is a late one from a lost history.
    if (FindEffectiveMarker(voters, peer) >= marker && contradicts_peer(&own) &&
        std::ranges::count_if(voters, contradicts_peer) == 1 &&
        !ContradictsDeviceRecord(voters, id)) {
      return true;
    }
  }
  return false;
}

bool HasUndecidedFork(const VoterStates& voters) {
  if (CountVotersInContact(voters) < voters.size()) return false;
  return CountForkedPairs(voters, HasIntactData) == 1 ||
         (HasForkWithoutMajority(voters) && CountVoters(voters, HasIntactData) == 2);
}

bool HasForkWithoutTrustedVoter(const VoterStates& voters) {
  return CountVotersInContact(voters) == voters.size() &&
         std::ranges::none_of(voters, &proto::MemberState::is_trusted) &&
         CountForkedPairs(voters, [](const auto&) { return true; }) > 0;
}

bool IsRefutedByDevices(const VoterStates& voters, uint32_t id) {
  return voters[id]->marker() > 0 &&
         (ContradictsDeviceRecord(voters, id) || IsForkRefutedByDevices(voters, id) ||
          ContradictsCurrentPeer(voters, id));
}

std::optional<uint32_t> FindOutvotedRecordHolder(const VoterStates& voters) {
  const Marker marker = FindWitnessedMarker(voters);
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const auto is_fork = [&](const auto* state) { return AreMarkersForked(*state, *voters[id]); };
    const auto is_lagging = [&](const auto* state) {
      return FindEffectiveMarker(voters, *state) < marker;
    };
    // The record refutes a fork that has reached it, but not a lagging one.
    if (!is_lagging(voters[id]) && !IsRefutedByDevices(voters, id) &&
        std::ranges::count_if(voters, is_fork) == 2 && std::ranges::any_of(voters, is_lagging)) {
      return id;
    }
  }
  return std::nullopt;
}

bool HasUnreportedFork(const VoterStates& voters) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (voters[id] != nullptr && HasIntactData(*voters[id]) && IsRefutedByDevices(voters, id))
      return true;
  }
  return false;
}

std::optional<CatchUpPlan> PlanCatchUp(const VoterStates& voters, uint32_t own_id,
                                       Marker required_marker) {
  std::optional<uint32_t> source_id;
  size_t current_count = 0;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const proto::MemberState* state = voters[id];
    if (id == own_id || state == nullptr || FindLogMarker(voters, *state) < required_marker ||
        ContradictsDeviceRecord(voters, id)) {
      continue;
    }
    ++current_count;
    if (state->is_running() && state->is_trusted()) source_id = id;
  }
  if (!source_id) return std::nullopt;
  return CatchUpPlan{current_count == 2 ? std::nullopt : source_id};
}

}  // namespace codedlm::store
