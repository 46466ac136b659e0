#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>

#include "store/etcd_log.h"
#include "store/marker.h"
#include "store/member_exchange.h"
#include "store/stored_member.pb.h"

// When an etcd member may run. Raft assumes that a disk never loses what it has synced; a member on
// an old or empty disk breaks that, and its vote can elect a leader without a committed write.
// In each function, `voters[own_id]` is this coordinator's state.

namespace codedlm::store {

// Counts the voters in contact whose state satisfies `predicate`.
template <typename Predicate>
size_t CountVoters(const VoterStates& voters, Predicate predicate) {
  return std::ranges::count_if(voters, [&](const auto* state) {
    return state != nullptr && std::invoke(predicate, *state);
  });
}
size_t CountVotersInContact(const VoterStates& voters);

// These two consider the voters in contact. The epoch includes one that has only been accepted.
Marker FindHighestMarker(const VoterStates& voters);
uint32_t FindEpoch(const VoterStates& voters);

// The voter's marker, or one less if it equals the devices' record but precedes the record's term.
// That disk has either missed an election or is a short fork, so it must catch up from a peer.
Marker FindEffectiveMarker(const VoterStates& voters, const proto::MemberState& state);
// The same, or the applied_marker of the running member if that is higher.
Marker FindLogMarker(const VoterStates& voters, const proto::MemberState& state);

// The epoch of the data that voter `id`, which is in contact, has or is about to copy.
uint32_t FindMemberEpoch(const VoterStates& voters, uint32_t id);

// The lowest epoch whose records and losses still count.
uint32_t FindValidEpoch(const VoterStates& voters);

// Whether the administrator has accepted a loss, and no marker has the resulting epoch yet.
bool IsLossAccepted(const VoterStates& voters);

// Whether the voter has a marker, and no known damage.
bool HasIntactData(const proto::MemberState& state);

// Whether the voter's member runs, is trusted and is no learner.
bool IsVoting(const proto::MemberState& state);

// Whether coordinators may read and write through the voter's member.
bool IsServing(const proto::MemberState& state);

std::optional<uint32_t> FindLeader(const VoterStates& voters);

// Whether a voter in contact leads the cluster, which therefore has a quorum.
bool HasLeader(const VoterStates& voters);

// Whether there are two other voters, and both vote, so that this one can be spared.
bool AreOthersVoting(const VoterStates& voters, uint32_t own_id);

// Whether this damaged voter may stop its member to be replaced. Two of them take turns.
bool MayReplaceDamagedMember(const VoterStates& voters, uint32_t own_id);

// Whether no store has ever worked here. It takes every voter's word, so that two blank disks
// cannot outvote a coordinator that is merely down.
bool IsFirstBoot(const VoterStates& voters);

// Whether only this voter has data, so that no quorum of the old cluster can ever form again.
bool HasOnlyData(const VoterStates& voters, uint32_t own_id);

// Whether, in addition, that data has every revision that the voters have read from the devices.
bool IsSoleSurvivor(const VoterStates& voters, uint32_t own_id);

// Whether this voter has data without a marker, as a learner does, in a cluster that has lost its
// quorum and has only one voter with a marker. That voter must become the recovery source.
bool IsLearnerWithoutQuorum(const VoterStates& voters, uint32_t own_id);

// Whether no quorum can form with the disks as they are, and no recovery source is starting. A sole
// survivor counts only while its member runs.
bool IsQuorumLost(const VoterStates& voters, uint32_t own_id);

// Whether this voter must carry its data into the epoch that has just been started. Of the intact
// disks it has the most up-to-date log, which includes every committed entry that any of them has.
// If the devices have refuted neither of two forked logs, it has the lower marker. Of equal logs,
// one on a disk with free space is preferred.
bool IsRecoverySource(const VoterStates& voters, uint32_t own_id);

// Whether a peer with a lower id has also become the source of this stopped voter's epoch, because
// a disk's state changed while they compared. Neither starts while the other reports data.
bool IsDuplicateSource(const VoterStates& voters, uint32_t own_id);

// Whether another voter has saved that epoch. Once the survivor has a marker of it, no quorum of
// the earlier epoch can then form, even after a restart.
bool IsFencedByPeer(const VoterStates& voters, uint32_t own_id);

// Whether nobody has copied the survivor yet, and a voter still has the data that it superseded.
bool HasSupersededCopy(const VoterStates& voters);

// Whether one intact disk has every known revision, and the others are empty or fail with free
// space.
bool MayAbandonFailingVoters(const VoterStates& voters);

// Whether this voter may start an epoch by itself, because that loses no protected revision.
bool MayStartEpoch(const VoterStates& voters, uint32_t own_id);

// Whether every voter is in contact, and has a marker that names this station.
bool HaveAllCurrentMarkers(const VoterStates& voters);

// Returns a marker that includes every protected write, or nullopt if none is known yet. That takes
// this voter's read quorum of devices, or two other voters that are trusted. A member whose marker
// has reached the result is trusted.
std::optional<Marker> FindRequiredMarker(const VoterStates& voters, uint32_t own_id,
                                         bool has_read_quorum);
// As FindRequiredMarker with a read quorum and all voters in contact, but it ignores a marker that
// only one peer has reached. Such a revision is protected only if the devices have it.
Marker FindMajorityMarker(const VoterStates& voters, uint32_t own_id);

// Returns the confirmed revisions that no voter has, if there are any.
std::optional<proto::StoreLoss> FindLoss(const VoterStates& voters);

// Returns the highest intact marker and the highest known one, if the store may never continue
// unless the administrator accepts a loss. The two can be equal, since absent disks may have more.
std::optional<proto::StoreLoss> FindPossibleLoss(const VoterStates& voters);

// Whether this voter may take its marker from its log, because no intact disk's marker has the
// highest known revision. Otherwise a marker advances only through a quorum.
bool MayRaiseMarker(const VoterStates& voters, uint32_t own_id);

// The epoch and the number of a check. The disks of two epochs can have used the same number.
using CheckOrder = std::pair<uint32_t, uint64_t>;
CheckOrder MakeCheckOrder(uint64_t check_number, Marker check_marker, uint32_t check_loss_epoch);
CheckOrder GetCheckOrder(const proto::MemberState& state);
// Returns the marker at which the store has started without its devices, until they confirm it.
std::optional<Marker> FindUnconfirmedMarker(const VoterStates& voters);

// Whether a coordinator may replace its record on the devices, which may be the proof of a loss.
bool MayWriteWitnesses(const VoterStates& voters);

// Appends the terms that `log` has started up to the marker's log_index, and keeps the latest ones.
void AppendTermStarts(const LogSummary& log, proto::StoredMarker& marker);

// Whether both markers were written under the same leader, so that their revisions are of one
// history. A marker of format version 1 has no term, and matches every other.
bool HaveSameHistory(const proto::MemberState& first, const proto::MemberState& second);

// Returns the term start for the record of a revision that only `holders` have. There is none if
// all voters have it.
std::optional<proto::TermStart> FindRecordedTermStart(const VoterStates& voters,
                                                      const VoterStates& holders);
// Whether the marker of voter `id` has reached the devices' highest record in another history than
// that record names, unless two members run, and one has reached it in that voter's history.
bool ContradictsDeviceRecord(const VoterStates& voters, uint32_t id);

// Counts the peers whose committed entries cannot be in one Raft history with `log`, because two
// voters have continued after the rollback of one. Raft compares only terms and indexes, so it
// could join the two histories, or elect a leader whose entries no follower accepts.
size_t CountContradictedPeers(const VoterStates& voters, uint32_t own_id, const LogSummary& log);
// Whether `log` contradicts a peer, and no other peer with a marker is in contact and agrees.
bool IsLogForked(const VoterStates& voters, uint32_t own_id, const LogSummary& log);
// Whether two voters' logs contradict each other, and the third is in contact and has no marker.
bool HasForkWithoutMajority(const VoterStates& voters);
// Whether, in addition, only the other one has reached the revision that the devices have recorded,
// or neither has, and only this one contradicts the record's term.
bool IsForkRefutedByDevices(const VoterStates& voters, uint32_t own_id);
// Whether this voter lacks the devices' revision, and its marker alone contradicts that of a peer
// that has it. It can never catch up, and must not delay a third voter that can.
bool ContradictsCurrentPeer(const VoterStates& voters, uint32_t own_id);
// Whether two intact disks contradict each other, and the third voter is in contact but supports
// neither. Only the devices can then tell which history was acknowledged.
bool HasUndecidedFork(const VoterStates& voters);
// Whether all voters are in contact, none is trusted, and two markers contradict each other. Two
// disks that agree can then both be from the lost history.
bool HasForkWithoutTrustedVoter(const VoterStates& voters);
// Whether the devices' record shows that the disk of voter `id` is from a lost history.
bool IsRefutedByDevices(const VoterStates& voters, uint32_t id);
// Returns the only voter with the devices' record, if both others have another history. Either can
// be the acknowledged one, because a record can arrive late. All voters must be in contact.
std::optional<uint32_t> FindOutvotedRecordHolder(const VoterStates& voters);
// Whether the devices' record refutes a disk whose voter does not yet report it as failing.
bool HasUnreportedFork(const VoterStates& voters);

struct CatchUpPlan {
  // If set, the member's etcd refuses every other peer, in both directions.
  std::optional<uint32_t> only_peer_id;
};

// Returns how a member below `required_marker` may run; nullopt if no trusted member with that
// revision runs. It may reach only peers that have the revision, because its disk may have
// forgotten a write. Every majority with it then has a member that wins or blocks each election.
std::optional<CatchUpPlan> PlanCatchUp(const VoterStates& voters, uint32_t own_id,
                                       Marker required_marker);

}  // namespace codedlm::store
