#include "store/member_decision.h"

#include <algorithm>
#include <utility>

#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

using enum MemberAction::Kind;
using std::chrono::seconds;

// Longer than an election, in which a member that has just been promoted can take part.
constexpr Duration kLearnerQuorumTimeout = seconds(8);
constexpr Duration kSnapshotDelay = seconds(2);  // From a write until its snapshot is on disk.
constexpr Duration kLogRescanInterval = seconds(30);
constexpr Duration kSoleSurvivorDelay = seconds(2);
// etcd also exits for reasons that pass, such as a busy port or a lack of memory.
constexpr Duration kFailingVoterDelay = seconds(30);
constexpr uint32_t kPersistentFailureCount = 16;  // About 30 s of restarts.
constexpr const char* kCopyReason = "copying the store from the leader";
constexpr const char* kEpochReason =
    "waiting for all three voting coordinators, to continue from the newest disk";

MemberAction MakeWait(std::string reason) { return {.wait_reason = std::move(reason)}; }

// A full or read-only disk explains a failing member, and a fresh copy would fail too.
bool IsDataSuspected(const proto::MemberState& state) {
  return state.is_failing() && !state.lacks_space();
}

// Returns why a peer's state makes this disk's data obsolete; empty if none does.
std::string_view FindPeerObjection(const VoterStates& voters, const proto::MemberState& own) {
  for (const proto::MemberState* peer : voters) {
    if (peer == nullptr || peer == &own) continue;
    if (own.has_legacy_marker() && peer->rejects_legacy_markers())
      return "it is another station's, or from before this station's upgrade";
    if (own.needs_new_cluster() && !peer->needs_new_cluster() &&
        GetMarkerEpoch(peer->marker()) == GetMarkerEpoch(own.marker())) {
      return "another disk has continued its epoch";
    }
  }
  return {};
}

// Returns why this voter gives up data that cannot serve; empty if it keeps it.
std::string_view FindOwnObjection(const MemberSnapshot& snapshot) {
  const proto::MemberState& own = snapshot.GetOwnState();
  // The other disks then start another epoch.
  if ((own.is_damaged() || IsDataSuspected(own)) && HasSupersededCopy(snapshot.voters))
    return "it was chosen to continue the store, but is damaged";
  if (IsDuplicateSource(snapshot.voters, snapshot.options.coordinator_id))
    return "another disk continues its epoch";
  // The other two then wait for the devices or the administrator, and not for this member's vote.
  if (snapshot.failure_count >= kPersistentFailureCount && IsDataSuspected(own) &&
      HasUndecidedFork(snapshot.voters) && own.marker() < FindHighestMarker(snapshot.voters)) {
    return "etcd cannot run on it, and the other two logs contradict each other";
  }
  if (snapshot.time - snapshot.attached_time <= kLearnerQuorumTimeout) return {};
  return "the cluster lost its quorum before this member could vote";
}

// Whether this disk names no station, and has made two disks of another etcd cluster obsolete. A
// new epoch keeps etcd's cluster id, which derives from the peer URLs of the first boot.
bool SupersedesOtherCluster(const MemberSnapshot& snapshot) {
  const auto has_other_cluster = [&](const auto* peer) {
    return peer != nullptr && peer->obsolete_cluster_id() != 0 &&
           peer->obsolete_cluster_id() != snapshot.cluster_id;
  };
  return snapshot.GetOwnState().has_legacy_marker() && snapshot.cluster_id != 0 &&
         std::ranges::count_if(snapshot.voters, has_other_cluster) == 2;
}

// Whether the members cannot correct their peer URLs by consensus. Either none reaches another, or
// one receives another's messages, in which case etcd also rejects the update as a duplicate.
bool AreUrlsIrreparable(const EtcdOptions& options, const VoterStates& voters,
                        const std::vector<EtcdMember>& members) {
  if (members.size() < 2 || !MayStartEpoch(voters, options.coordinator_id)) return false;
  size_t current_count = 0;
  size_t peer_member_count = 0;
  bool has_published_peer = false;
  bool has_misdirected_member = false;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const auto member = std::ranges::find(members, voters[id]->member_id(), &EtcdMember::id);
    const auto holder =
        std::ranges::find(members, MakePeerUrl(options.coordinators[id]), &EtcdMember::peer_url);
    if (id != options.coordinator_id) {
      has_published_peer |= voters[id]->member_id() != 0;
      peer_member_count += member != members.end();
    }
    if (holder == members.end()) continue;
    // A URL is of use only while its own member runs there.
    current_count += voters[id]->is_running() && voters[id]->marker() > 0 &&
                     (voters[id]->member_id() == 0 || member == holder);
    has_misdirected_member |= FindMemberOwner(options, voters, members, *holder) != id;
  }
  // A list without the peers' members describes another cluster.
  if (has_published_peer && peer_member_count == 0) return false;
  return has_misdirected_member || (current_count == 0 && !HasLeader(voters));
}

// Returns kProposeEpoch, or else kWait with what the administrator must decide, if anything.
MemberAction DecideEpochProposal(const MemberSnapshot& snapshot) {
  const VoterStates& voters = snapshot.voters;
  const proto::MemberState& own = snapshot.GetOwnState();
  const uint32_t own_id = snapshot.options.coordinator_id;
  if (AreUrlsIrreparable(snapshot.options, voters, snapshot.stored_members))
    return {kProposeEpoch, "the voters have new addresses"};
  const std::optional<proto::StoreLoss> loss = FindPossibleLoss(voters);
  if (!loss || own.marker() == 0) return {};
  MemberAction report = MakeWait(DescribePossibleLoss(snapshot.options, *loss));
  if (own.is_damaged() && loss->kept_marker() == 0) return report;
  const bool is_sole_disk = HasOnlyData(voters, own_id) && HasIntactData(own);
  if (snapshot.time - snapshot.quorum_time <
      (is_sole_disk ? kSoleSurvivorDelay : kFailingVoterDelay))
    return {};
  if (is_sole_disk) {
    if (!snapshot.trust.has_read_quorum) return report;
    return {kProposeEpoch, "the other coordinators have lost their data"};
  }
  if (MayAbandonFailingVoters(voters)) {
    return {MayStartEpoch(voters, own_id) ? kProposeEpoch : kWait,
            "etcd cannot run on the other voters"};
  }
  if (!HasForkWithoutMajority(voters)) return report;
  return MakeWait(
      "the logs of two voters contradict each other, and the third voter has no data. Restore its "
      "disk, or start the devices and continue with 'codedlm store accept-loss'");
}

// Two replaced disks may return, or may still run. Any write that they confirm on n - k + 1 devices
// either precedes this record on an honest device, which then reports it, or is refused after it.
MemberAction DecideDeviceFence(const MemberSnapshot& snapshot, Marker marker) {
  // The record replaces this coordinator's previous one, which may prove a loss.
  if (snapshot.trust.has_read_quorum && !snapshot.GetOwnState().has_unchecked_marker()) {
    if (snapshot.fence_marker != marker) return {.kind = kFenceDevices, .marker = marker};
    if (snapshot.confirmed_marker >= marker) return {.kind = kWriteSourceMarker, .marker = marker};
  }
  const std::optional<proto::StoreLoss> loss = FindPossibleLoss(snapshot.voters);
  if (loss && snapshot.time - snapshot.incomplete_time > snapshot.options.witness_timeout)
    return MakeWait(DescribePossibleLoss(snapshot.options, *loss));
  return MakeWait("recording the new epoch on the devices");
}

// For a voter that has voted in the pending epoch, with all voters in contact.
std::optional<MemberAction> DecideRecoverySource(const MemberSnapshot& snapshot) {
  const VoterStates& voters = snapshot.voters;
  const proto::MemberState& own = snapshot.GetOwnState();
  const uint32_t own_id = snapshot.options.coordinator_id;
  const bool is_source =
      IsRecoverySource(voters, own_id) && snapshot.time >= snapshot.write_retry_time;
  if (IsLossAccepted(voters)) {
    if (!is_source) return std::nullopt;
    return {{.kind = kWriteSourceMarker, .marker = MakeMarker(own.accepted_epoch(), 1)}};
  }
  const std::optional<proto::StoreLoss> loss = FindPossibleLoss(voters);
  if (loss && loss->kept_marker() < loss->lost_marker())
    return MakeWait(DescribePossibleLoss(snapshot.options, *loss));
  // An untrusted voter first reads the devices, or records that it could not.
  if (!is_source || (!own.is_trusted() && own.awaits_witnesses())) return std::nullopt;
  // The source's log has every voter's durable revision.
  const Marker marker =
      MakeMarker(own.accepted_epoch(), GetMarkerRevision(FindHighestMarker(voters)));
  if (!IsFencedByPeer(voters, own_id)) return DecideDeviceFence(snapshot, marker);
  return {{.kind = kWriteSourceMarker, .marker = marker}};
}

// For a stopped member with a marker, while an epoch is pending.
MemberAction DecideEpochStep(const MemberSnapshot& snapshot) {
  const VoterStates& voters = snapshot.voters;
  const proto::MemberState& own = snapshot.GetOwnState();
  const uint32_t epoch = own.accepted_epoch();
  MemberAction wait = MakeWait(snapshot.write_error.empty() ? kEpochReason : snapshot.write_error);
  if (own.saved_epoch() < epoch && snapshot.time >= snapshot.write_retry_time)
    return {.kind = kSaveEpoch, .wait_reason = wait.wait_reason};
  if (CountVotersInContact(voters) < voters.size() ||
      std::max(own.saved_epoch(), snapshot.attempted_epoch) < epoch) {
    return wait;
  }
  // A disk that is now missing may have continued this epoch. One epoch must have one history.
  if (snapshot.resumed_epoch == epoch &&
      std::ranges::count(voters, 0, &proto::MemberState::marker) > 0) {
    return {kProposeEpoch, "the previous one was interrupted"};
  }
  if (own.epoch_vote().epoch() != epoch) return {kVote};
  return DecideRecoverySource(snapshot).value_or(wait);
}

// Returns nullopt if the member must not run. An up-to-date one needs no restriction.
std::optional<CatchUpPlan> PlanRun(const MemberSnapshot& snapshot) {
  if (snapshot.GetOwnState().is_trusted()) return CatchUpPlan();
  if (!snapshot.trust.required_marker || snapshot.trust.unchecked_record) return std::nullopt;
  return PlanCatchUp(snapshot.voters, snapshot.options.coordinator_id,
                     *snapshot.trust.required_marker);
}

// Returns why a member whose data is usable must not start yet; empty if it may.
std::string FindStartBlocker(const MemberSnapshot& snapshot) {
  const VoterStates& voters = snapshot.voters;
  const proto::MemberState& own = snapshot.GetOwnState();
  if (own.accepted_epoch() != 0 && FindHighestMarker(voters) > 0) return kEpochReason;
  if (!snapshot.trust.start_blocker.empty()) return snapshot.trust.start_blocker;
  if (!PlanRun(snapshot)) return DescribeCatchUpWait(snapshot.options, voters, snapshot.trust);
  // Only a peer can tell that a log has forked, or that a marker of version 1 is another station's.
  if (CountVotersInContact(voters) <= voters.size() / 2)
    return "waiting for a second voting coordinator";
  if (HasLeader(voters) && !snapshot.is_own_member.has_value())
    return "asking the leader whether this disk holds this coordinator's member";
  if (own.needs_new_cluster() && voters.size() > 1 &&
      !HasOnlyData(voters, snapshot.options.coordinator_id)) {
    return "waiting for all three voting coordinators, to continue from this disk";
  }
  return {};
}

MemberAction DecideStart(const MemberSnapshot& snapshot) {
  const proto::MemberState& own = snapshot.GetOwnState();
  if (!snapshot.is_log_complete) {
    const bool is_scan_due = snapshot.time - snapshot.scan_time > kLogRescanInterval;
    // A read may have failed.
    return {.kind = is_scan_due ? kScanLog : kWait, .wait_reason = snapshot.last_failure};
  }
  if (own.is_forked()) {
    return MakeWait(
        "this disk's log contradicts another voter's or the devices' record; waiting for both "
        "other voters");
  }
  if (std::string reason = FindStartBlocker(snapshot); !reason.empty()) return MakeWait(reason);
  return {.kind = own.needs_new_cluster() ? kForceNewCluster : kStart,
          .wait_reason = own.is_failing() ? snapshot.last_failure : "",
          .only_peer_id = PlanRun(snapshot)->only_peer_id};
}

// Returns why etcd would refuse this voter as a new member; empty if it would not.
std::string FindJoinObstacle(const MemberSnapshot& snapshot) {
  const proto::MemberState& own = snapshot.GetOwnState();
  std::vector<uint32_t> member_versions;
  for (const proto::MemberState* voter : snapshot.voters) {
    if (voter != nullptr && voter != &own && voter->has_data())
      member_versions.push_back(voter->etcd_minor_version());
  }
  return CheckEtcdCanJoin(own.etcd_minor_version(), member_versions).GetMessage();
}

MemberAction DecideJoin(const MemberSnapshot& snapshot) {
  if (std::string obstacle = FindJoinObstacle(snapshot); !obstacle.empty())
    return MakeWait(std::move(obstacle));
  const uint64_t token = snapshot.GetOwnState().join_token();
  for (const proto::MemberState* voter : snapshot.voters) {
    if (voter != nullptr && token != 0 && voter->admission().join_token() == token)
      return {.kind = kJoinCluster,
              .wait_reason = kCopyReason,
              .members = voter->admission().members()};
  }
  return {.kind = kRequestAdmission, .wait_reason = kCopyReason};
}

MemberAction DecideWithoutData(const MemberSnapshot& snapshot) {
  const VoterStates& voters = snapshot.voters;
  if (IsFirstBoot(voters) && !(HasLeader(voters) && snapshot.failure_count > 0)) {
    if (snapshot.trust.required_marker != 0)
      return MakeWait("waiting for the devices to confirm a first boot");
    return {.kind = snapshot.trust.start_blocker.empty() ? kCreateCluster : kWait,
            .wait_reason = snapshot.trust.start_blocker};
  }
  if (HasLeader(voters)) return DecideJoin(snapshot);
  if (snapshot.GetOwnState().is_obsolete() && CountVotersInContact(voters) == voters.size() &&
      FindHighestMarker(voters) == 0 && FindEpoch(voters) == 0) {
    return MakeWait(fmt::format(
        "the data in {} is unusable, because {}. Waiting for coordinators that have data; for a "
        "first boot, delete that directory and restart",
        snapshot.options.directory.string(), snapshot.obsolete_reason));
  }
  return MakeWait(
      "this coordinator has no store data, and waits for two coordinators that have, or for all "
      "three");
}

MemberAction DecideStoppedMember(const MemberSnapshot& snapshot) {
  const proto::MemberState& own = snapshot.GetOwnState();
  if (snapshot.time < snapshot.earliest_start_time) return MakeWait(snapshot.last_failure);
  if (!own.has_data()) return DecideWithoutData(snapshot);
  // A voter whose removal would end the quorum restarts instead. A stuck one first waits, so that
  // the leader loses its quorum, and forgets how far this log matched its own.
  const bool is_replaceable =
      own.marker() == 0 || (AreOthersVoting(snapshot.voters, snapshot.options.coordinator_id) &&
                            FindJoinObstacle(snapshot).empty());
  const bool awaits_replacement = snapshot.time < snapshot.replacement_deadline;
  if (is_replaceable && HasLeader(snapshot.voters) && (awaits_replacement || IsDataSuspected(own)))
    return DecideJoin(snapshot);
  if (awaits_replacement && (is_replaceable || !own.is_damaged()))
    return MakeWait("waiting for a leader to copy the store from");
  return DecideStart(snapshot);
}

// Returns why the running member must restart with other peers, or stop; empty if it may continue.
std::string_view FindPeerChange(const MemberSnapshot& snapshot) {
  const std::optional<CatchUpPlan> plan = PlanRun(snapshot);
  if (!plan) return "it is behind, and no current member supports it";
  if (plan->only_peer_id == snapshot.only_peer_id) return {};
  if (snapshot.GetOwnState().is_trusted()) return "it has caught up, and may reach both peers";
  // A peer that was current at this member's start is still current while it is out of contact.
  const bool may_continue =
      snapshot.only_peer_id
          ? !plan->only_peer_id && FindLeader(snapshot.voters) == snapshot.only_peer_id
          : CountVotersInContact(snapshot.voters) < snapshot.voters.size();
  return may_continue ? "" : "it is behind, and the set of current peers has changed";
}

MemberAction DecideRunningMember(const MemberSnapshot& snapshot) {
  const proto::MemberState& own = snapshot.GetOwnState();
  if (own.is_forked()) return {kStop, "its log contradicts its peers' committed entries"};
  if (const std::string_view cause = FindPeerChange(snapshot); !cause.empty())
    return {kStop, std::string(cause)};
  if (snapshot.time - snapshot.healthy_time > snapshot.options.stuck_timeout)
    return {kStopForReplacement, "it does not follow the leader"};
  if (own.is_damaged() &&
      MayReplaceDamagedMember(snapshot.voters, snapshot.options.coordinator_id) &&
      FindJoinObstacle(snapshot).empty())
    return {kStopForReplacement, "its content is damaged or differs from the others'"};
  // After a loss, a forced cluster's database can hold writes that its log lacks. After a restart
  // the log begins at a snapshot, so new members copy the database instead of replaying the log.
  if (snapshot.forced_write_time && snapshot.time - *snapshot.forced_write_time > kSnapshotDelay)
    return {kStop, "it is now the only member"};
  std::string reason;
  if (own.voting_member_id() == 0 && own.is_failing()) reason = snapshot.last_failure;
  if (own.is_learner() || own.is_starting_learner()) reason = kCopyReason;
  return {.kind = own.is_damaged() || snapshot.has_dispute ? kYieldLeadership : kKeepRunning,
          .wait_reason = reason};
}

// For data that is valid and scanned. `is_lost` means that the devices have proved a loss.
MemberAction DecideProgress(const MemberSnapshot& snapshot, bool is_lost) {
  const proto::MemberState& own = snapshot.GetOwnState();
  if (own.accepted_epoch() != 0 && FindHighestMarker(snapshot.voters) > 0) {
    if (own.is_running()) return {kStop, "the store continues in a new epoch"};
    if (own.marker() > 0) return DecideEpochStep(snapshot);
  }
  if (is_lost) return own.is_running() ? DecideRunningMember(snapshot) : MemberAction();
  MemberAction proposal = DecideEpochProposal(snapshot);
  if (proposal.kind == kProposeEpoch) return proposal;
  MemberAction action =
      own.is_running() ? DecideRunningMember(snapshot) : DecideStoppedMember(snapshot);
  if (own.is_damaged() || IsDataSuspected(own)) {
    if (const std::string obstacle = FindJoinObstacle(snapshot); !obstacle.empty())
      action.wait_reason = "this disk's data must be copied again, but " + obstacle;
  }
  if (proposal.wait_reason) action.wait_reason = proposal.wait_reason;
  return action;
}

}  // namespace

std::optional<MemberAction> DecideDataValidity(const MemberSnapshot& snapshot) {
  const VoterStates& voters = snapshot.voters;
  const proto::MemberState& own = snapshot.GetOwnState();
  const Marker highest_marker = FindHighestMarker(voters);
  // The disk that superseded this one was lost before it had been copied.
  if (CountVotersInContact(voters) == voters.size() &&
      GetMarkerEpoch(highest_marker) < snapshot.superseding_epoch) {
    return {{kReloadData}};
  }
  if (!own.has_data()) return std::nullopt;
  if (snapshot.is_own_member == false)
    return {{kMarkObsolete, "it is another coordinator's member, or a removed one"}};
  if (const std::string_view cause = FindPeerObjection(voters, own); !cause.empty())
    return {{kMarkObsolete, std::string(cause)}};
  // It publishes the cluster id that the scan reads.
  if (own.marker() > 0 && (own.is_running() || snapshot.is_log_scanned) &&
      GetMarkerEpoch(own.marker()) < GetMarkerEpoch(highest_marker))
    return {
        {.kind = kMarkObsolete, .cause = "it is from an earlier epoch", .marker = highest_marker}};
  if (const std::string_view cause = FindOwnObjection(snapshot); !cause.empty())
    return {{kMarkObsolete, std::string(cause)}};
  return std::nullopt;
}

MemberAction DecideMemberAction(const MemberSnapshot& snapshot) {
  const proto::MemberState& own = snapshot.GetOwnState();
  if (std::optional<MemberAction> action = DecideDataValidity(snapshot)) return *action;
  // A log that has lost its tail would let this member vote for a leader without those entries.
  if (own.has_data() && !own.is_running() && !snapshot.is_log_scanned) return {kScanLog};
  if (SupersedesOtherCluster(snapshot)) {
    return {own.is_running() ? kStop : kWait, "its data may be another station's",
            "this disk has a later epoch than both other voters', but is from another etcd "
            "cluster. If it is another station's, stop this coordinator and move its store/ away; "
            "otherwise do that on both others"};
  }
  const std::optional<proto::StoreLoss> loss = FindLoss(snapshot.voters);
  MemberAction action = DecideProgress(snapshot, loss.has_value());
  if (loss) {
    action.wait_reason = DescribeLoss(*loss) +
                         (own.has_fork() ? ". Continue" : ". Restore a newer disk, or continue") +
                         " with 'codedlm store accept-loss'";
  }
  return action;
}

}  // namespace codedlm::store
