#pragma once

#include <cstdint>
#include <optional>

#include "store/marker.h"
#include "store/member_exchange.h"

// When an etcd member may run. Raft assumes that a disk never loses what it has synced; a member on
// an old or empty disk breaks that, and its vote can elect a leader without a committed write.
// In each function, `voters[own_id]` is this coordinator's state.

namespace codedlm::store {

size_t CountVotersInContact(const VoterStates& voters);

// These two consider the voters in contact. The epoch includes one that has only been accepted.
Marker FindHighestMarker(const VoterStates& voters);
uint32_t FindEpoch(const VoterStates& voters);

std::optional<uint32_t> FindLeader(const VoterStates& voters);

// Whether a voter in contact leads the cluster, which therefore has a quorum.
bool HasLeader(const VoterStates& voters);

// Whether there are three running voters, so that one can be spared.
bool AreAllVoting(const VoterStates& voters);

// Whether no store has ever worked here. It takes every voter's word, so that two blank disks
// cannot outvote a coordinator that is merely down.
bool IsFirstBoot(const VoterStates& voters);

// Whether only this voter has data, so that no quorum of the old cluster can ever form again.
bool HasOnlyData(const VoterStates& voters, uint32_t own_id);

// Whether, in addition, that data has every revision that the voters have read from the devices.
bool IsSoleSurvivor(const VoterStates& voters, uint32_t own_id);

// Whether this voter has data without a marker, as a learner does, in a cluster that has lost its
// quorum and has only one voter with a marker. That voter must become the sole survivor.
bool IsStrandedLearner(const VoterStates& voters, uint32_t own_id);

// Whether this voter must carry its data into the epoch that has just been started. That waits
// until enough voters have saved the epoch that no quorum of the earlier one can form, even after a
// restart.
bool IsChosenSurvivor(const VoterStates& voters, uint32_t own_id);

// Whether this voter may start an epoch by itself, because that loses no protected revision.
bool MayStartEpoch(const VoterStates& voters, uint32_t own_id);

// Whether every voter is in contact, and none is failing.
bool HasAllMarkers(const VoterStates& voters);

// Returns a marker that includes every protected write, or nullopt if none is known yet. That takes
// this voter's read quorum of devices, or two other voters that are trusted. A member whose marker
// has reached the result is trusted.
std::optional<Marker> FindRequiredMarker(const VoterStates& voters, uint32_t own_id,
                                         bool has_read_quorum);

// Returns the confirmed revisions that no voter has, if there are any.
std::optional<proto::StoreLoss> FindLoss(const VoterStates& voters);

// Whether a member below `required_marker` may run now, to catch up. It may while every majority
// that it can be part of has a member at that revision, which wins or blocks each election.
bool MayCatchUp(const VoterStates& voters, uint32_t own_id, Marker required_marker);

}  // namespace codedlm::store
