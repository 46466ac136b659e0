#pragma once

#include <optional>
#include <string>

#include "store/election_hold.h"
#include "store/etcd_process.h"
#include "store/marker_file.h"
#include "store/member_context.h"
#include "store/member_decision.h"
#include "store/member_verifier.h"

namespace codedlm::store {

// Observes this coordinator's etcd member and its disk, and executes DecideMemberAction.
class MemberSupervisor : private MemberContext {
 public:
  // `on_marker_changed` runs after a write.
  MemberSupervisor(const MemberContext& context, EtcdProcess& process, WitnessClient& witnesses,
                   EventLoop::Task on_marker_changed);

  // Sets is_forked before the next tick if the log contradicts both peers, whose markers would
  // otherwise confirm a revision of the lost history. Call it for each received state.
  void DetectFork();
  // Raises the marker if any coordinator requests a higher one.
  void UpdateMarker();
  Marker GetRequestedMarker() const { return trust_.GetRequestedMarker(); }
  // The member serves nothing, and is replaced as soon as the other two can form a quorum.
  void ReportDivergence();
  // Starts a ContentCheck of the running member, which is damaged if that fails.
  void CheckContent();
  void TransferLeadership(uint32_t successor_id);
  Result<std::string> AcceptLoss() { return trust_.AcceptLoss(); }
  Result<int64_t> IdentifyLoss() { return trust_.IdentifyLoss(); }
  std::string GetWaitReason() const;

 private:
  void RunTick();
  // These update the snapshot and the own state.
  void CheckOwner();
  void UpdateTimers();
  void ObserveHistory();
  void CompareLogs(const VoterStates& voters);
  void HandleExit(const std::string& description);
  void MonitorMember();
  void MeasureProgress();
  void ReadStoredMembers();
  void ProbeMember();

  void ExecuteAction(const MemberAction& action);
  void ExecuteEpochAction(const MemberAction& action);
  // As RunOnDisk, but no tick runs until `on_done` has.
  template <typename Work, typename Callback>
  void AccessDisk(Work work, Callback on_done);
  void LoadData();
  void MarkDataObsolete(const std::string& reason, uint32_t superseding_epoch = 0);
  void SetSupersedingEpoch(uint32_t epoch);
  void ClearFailures();
  void ScanMemberLog();
  void RequestAdmission();
  void DiscardDataAndStart(const EtcdLaunch& launch);
  void StartMember(const EtcdLaunch& launch);
  void StopMember();
  void RecordEpochWrite(const Status& status);
  void WriteSourceMarker(Marker marker);

  EtcdProcess& process_;
  WitnessClient& witnesses_;
  EventLoop::Task on_marker_changed_;
  MemberSnapshot snapshot_;  // Its `voters` are valid only during a tick.
  LogStallDetector stalls_;
  MemberTrust trust_;
  MarkerFile marker_file_;
  LogSummary latest_log_;                   // From the latest scan, which `verifier_` resumes.
  std::optional<MemberVerifier> verifier_;  // While the member runs.

  uint64_t scanned_index_ = 0;  // The log's last index at the latest scan of a stopped member.
  uint64_t member_id_ = 0;
  uint64_t member_progress_ = 0;
  std::string wait_reason_;
  bool is_forced_ = false;  // The latest process forced a new cluster, and admits no member.
  bool is_accessing_disk_ = false;
  TimePoint start_time_;
  TimePoint progress_sample_time_;
  TimePoint next_extent_time_;
  TimePoint next_url_check_time_;
  TimePoint next_transfer_time_;
  bool is_forcing_election_ = false;
  TimePoint next_probe_time_;

  std::optional<CallbackGuard> process_guard_;  // For calls to the current process.
  std::optional<CallbackGuard> owner_guard_;    // Exists during the call of CheckOwner.
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::store
