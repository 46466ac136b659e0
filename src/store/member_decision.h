#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/etcd_client.h"
#include "store/etcd_options.h"
#include "store/member_exchange.h"
#include "store/member_trust.h"

// The store's recovery, as pure functions of a snapshot. MemberSupervisor executes the result.

namespace codedlm::store {

// Everything that one voter knows at `time`. The other time points are on the same clock.
struct MemberSnapshot {
  const proto::MemberState& GetOwnState() const { return *voters[options.coordinator_id]; }

  const EtcdOptions& options;
  TimePoint time;
  VoterStates voters;
  TrustStatus trust;

  // The disk.
  // On a clone of another coordinator's disk, etcd would impersonate that member. The owner file
  // decides, or else the leader's member list.
  std::optional<bool> is_own_member;
  uint64_t cluster_id = 0;  // etcd's, from the scan of the log.
  std::string obsolete_reason;
  uint32_t superseding_epoch = 0;  // Nonzero if only this epoch makes the data obsolete.
  bool is_log_scanned = false;     // Since the member last ran.
  bool is_log_complete = false;    // Whether the log then reached the marker's index.
  TimePoint scan_time;

  // The etcd process.
  uint32_t failure_count = 0;  // Consecutive exits.
  std::string last_failure;
  TimePoint earliest_start_time;
  TimePoint replacement_deadline;  // Until then, the member stays stopped if it can be replaced.
  std::optional<uint32_t> only_peer_id;    // As in CatchUpPlan.
  bool has_dispute = false;                // Its database and a peer's differ.
  std::vector<EtcdMember> stored_members;  // Its member list, if that has just been read.
  TimePoint healthy_time;   // When it last served a call, ran alone, or made progress.
  TimePoint attached_time;  // When IsLearnerWithoutQuorum was last false.
  TimePoint quorum_time;    // When IsQuorumLost was last false; later after a forced start.
  std::optional<TimePoint> forced_write_time;  // Of the first write of a forced cluster.

  // The pending epoch.
  uint32_t resumed_epoch = 0;    // Pending on the disk at the start, and not yet examined.
  uint32_t attempted_epoch = 0;  // Of the latest kSaveEpoch, which may have failed.
  std::string write_error;       // Of the latest kSaveEpoch or kWriteSourceMarker.
  TimePoint write_retry_time;
  TimePoint incomplete_time;    // When it last lacked a voter, or the own vote.
  Marker fence_marker = 0;      // Of the latest kFenceDevices.
  Marker confirmed_marker = 0;  // The highest that the devices have confirmed to this voter.
};

struct MemberAction {
  enum class Kind {
    kWait,
    kScanLog,
    kMarkObsolete,      // Stop, and report no data. The files stay until kJoinCluster.
    kReloadData,        // Undo kMarkObsolete.
    kCreateCluster,     // The first boot.
    kRequestAdmission,  // Ask the leader to replace this member by a learner.
    kJoinCluster,       // Discard the data, and start as that learner.
    kStart,
    kKeepRunning,
    kYieldLeadership,  // Also keeps running.
    kStop,
    kStopForReplacement,
    // The store continues from one disk, the recovery source, in these steps.
    kProposeEpoch,
    kSaveEpoch,          // This member never runs in an earlier epoch again.
    kVote,               // Publish the end of the log, by which the source is chosen.
    kFenceDevices,       // Only if no peer has saved the epoch.
    kWriteSourceMarker,  // Every other disk is obsolete from then on.
    kForceNewCluster,
  };

  Kind kind = Kind::kWait;
  std::string cause;                       // For the log.
  std::optional<std::string> wait_reason;  // For operators; nullopt keeps the previous one.
  std::optional<uint32_t> only_peer_id;    // For kStart.
  std::string members;                     // For kJoinCluster, as in EtcdLaunch.
  // For kFenceDevices and kWriteSourceMarker. For kMarkObsolete, the superseding marker or 0.
  Marker marker = 0;
};

MemberAction DecideMemberAction(const MemberSnapshot& snapshot);

// Returns kMarkObsolete or kReloadData, if either is due. These precede all other actions, and do
// not depend on `snapshot.trust`, which data that is about to become obsolete must not influence.
std::optional<MemberAction> DecideDataValidity(const MemberSnapshot& snapshot);

}  // namespace codedlm::store
