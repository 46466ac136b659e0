#pragma once

#include <optional>
#include <string>

#include "store/member_context.h"
#include "store/start_policy.h"
#include "store/witness_client.h"

namespace codedlm::store {

struct TrustStatus {
  std::optional<Marker> required_marker;  // The member is up to date once it has reached this.
  // A witnessed revision above that of a start without devices, which may be a loss.
  std::optional<Marker> unchecked_record;
  bool has_read_quorum = false;
  std::string start_blocker;  // Why no member may start, however current; empty if one may.
};

// Decides whether this voter's disk holds every protected revision, and detects revisions that no
// disk holds. It keeps is_trusted, and the fields about witnesses and losses, in the own state.
// What restricts the store is also saved, so that a restart does not end the restriction.
class MemberTrust : private MemberContext {
 public:
  MemberTrust(const MemberContext& context, WitnessClient& witnesses);

  // Call periodically.
  TrustStatus UpdateTrust(const VoterStates& voters);
  // The marker that this member needs the others to reach before it can run; 0 if none.
  Marker GetRequestedMarker() const {
    return state_.is_trusted() ? 0 : required_marker_.value_or(0);
  }

  // Reports that the store runs on a history that forked at `kept_marker`. All members then stop.
  void ReportFork(Marker kept_marker, Marker lost_marker);
  // Starts the next epoch, and returns a description of the loss. Fails with kConflict if nothing
  // is lost or the operator must choose a disk, and with kUnavailable while a voter is out of
  // contact or NeedsDevicesForFork holds.
  Result<std::string> AcceptLoss();
  Result<int64_t> IdentifyLoss();  // As in EtcdStore.

 private:
  // Returns the loss that AcceptLoss would accept, or its error.
  Result<proto::StoreLoss> FindAcceptableLoss(const VoterStates& voters);
  // Reads the devices again if the voters' states require it, and publishes their records.
  void UpdateDeviceRecords(const VoterStates& voters);
  // Whether there is an undecided fork, and too few devices have answered since it became known.
  bool NeedsDevicesForFork() const { return has_undecided_fork_ && !witnesses_.HasReadQuorum(); }
  std::string FindStartBlocker() const;
  void AdoptPeerReports(const VoterStates& voters);
  void CheckLateWitnesses(const VoterStates& voters);
  void UpdateRequiredMarker(const VoterStates& voters);
  CheckOrder GetOwnCheckOrder() const;
  void AdoptCheck(const proto::MemberState& peer);
  bool MayStartCheck(const VoterStates& voters) const;
  void StartCheck(uint64_t check_number, Marker marker, uint32_t loss_epoch);
  // Returns the highest record that the devices have shown, if it is above the unchecked marker.
  std::optional<Marker> FindUncheckedRecord(const VoterStates& voters) const;
  // Copies `trust_` to the own state, and to the disk.
  void PublishTrust();
  bool IsTrustSaved() const;

  WitnessClient& witnesses_;
  TimePoint start_time_;  // Of the latest read of the devices.
  TimePoint update_time_;
  TimePoint contact_start_time_;  // Since then, all voters have been in contact without a pause.
  bool has_only_data_ = false;
  bool has_undecided_fork_ = false;
  std::optional<Marker> required_marker_;
  std::optional<TimePoint>
      catch_up_time_;  // When this voter, untrusted, first saw two members run.

  proto::StoredTrust trust_;
  std::string written_bytes_;  // `trust_` at the latest attempt to save it.
  bool is_saving_ = false;
  Status save_status_;
  TimePoint save_retry_time_;
  CallbackGuard guard_;
};

// Says which revisions are lost and what they may have held.
std::string DescribeLoss(const proto::StoreLoss& loss);
// Says why a member that is not up to date may not run.
std::string DescribeCatchUpWait(const EtcdOptions& options, const VoterStates& voters,
                                const TrustStatus& trust);
// Says why the store waits, for a result of FindPossibleLoss, and how it can continue.
std::string DescribePossibleLoss(const EtcdOptions& options, const proto::StoreLoss& loss);

}  // namespace codedlm::store
