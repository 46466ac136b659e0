#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "store/election_hold.h"
#include "store/epoch_change.h"
#include "store/etcd_client.h"
#include "store/etcd_log.h"
#include "store/etcd_options.h"
#include "store/etcd_process.h"
#include "store/log_extents.h"
#include "store/marker_file.h"
#include "store/member_directory.h"
#include "store/member_exchange.h"
#include "store/member_trust.h"
#include "store/member_verifier.h"
#include "store/owner_check.h"
#include "store/witness_client.h"

namespace codedlm::store {

// Runs this coordinator's etcd member as start_policy.h allows, and keeps its marker. It discards
// the member's data only after a leader has removed that member from a working cluster.
class MemberSupervisor {
 public:
  // `voter_clients[id]` calls the member of voter `id` only. `on_marker_changed` runs after a
  // write.
  MemberSupervisor(const EtcdOptions& options, EventLoop& loop,
                   const std::vector<std::unique_ptr<EtcdClient>>& voter_clients,
                   MemberExchange& exchange, WitnessClient& witnesses,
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
  std::string GetWaitReason() const;

 private:
  void LoadData();
  void RunTick();
  void ExcludeOwnPause();
  void HandleExit(const std::string& description);
  // Returns why this disk's data must never run again; empty if it may.
  std::string_view FindObsoleteReason(const VoterStates& voters);
  // Whether this disk names no station, and has made two disks of another etcd cluster obsolete.
  bool SupersedesOtherCluster(const VoterStates& voters) const;
  void MarkDataObsolete(std::string_view reason);
  void ScanMemberLog();
  bool IsLogComplete() const { return log_ && log_->last_index >= marker_file_.GetLogIndex(); }
  void ClearFailures();
  void SetWaitReason(const std::string& reason);
  void SuperviseRunningMember(const VoterStates& voters);
  void YieldLeadership(const VoterStates& voters);
  // Returns the wait reason.
  std::string SuperviseStoppedMember(const VoterStates& voters);
  std::string JoinCluster(const VoterStates& voters);
  void DiscardDataAndStart(const EtcdLaunch& launch);
  void ForceNewCluster();
  void StartMember(const EtcdLaunch& launch);
  void StopMember(std::string_view reason);
  void UpdateElectionHold();
  void InitializeLogExtent();
  void MeasureProgress();
  void ProbeMember();

  const EtcdOptions& options_;
  EventLoop& loop_;
  const std::vector<std::unique_ptr<EtcdClient>>& voter_clients_;
  EtcdClient& client_;
  MemberExchange& exchange_;
  EventLoop::Task on_marker_changed_;
  proto::MemberState& state_;
  MemberDirectory directory_;
  EtcdProcess process_;
  LogStallDetector stalls_;
  // Used on the background thread.
  std::shared_ptr<LogExtentInitializer> extents_ = std::make_shared<LogExtentInitializer>();
  TimePoint next_extent_time_;
  MemberTrust trust_;
  OwnerCheck owner_check_;
  MarkerFile marker_file_;
  EpochChange epoch_change_;
  LogSummary latest_log_;                   // From the latest scan, which `verifier_` resumes.
  std::optional<MemberVerifier> verifier_;  // While the member runs.

  std::optional<LogSummary> log_;  // From the scan of a stopped member until its start.
  TimePoint scan_time_;
  uint64_t scanned_index_ = 0;  // The log's last index at that time.
  uint64_t member_id_ = 0;
  std::string obsolete_reason_;
  uint32_t superseding_epoch_ = 0;  // Nonzero if only this epoch makes the data obsolete.
  TimePoint tick_time_;

  uint32_t failure_count_ = 0;  // Consecutive exits.
  std::string last_failure_;
  std::string wait_reason_;
  bool needs_operator_ = false;  // The running member's wait_reason_ outlasts a successful probe.
  // Until this time, the member stays stopped unless it can be replaced.
  TimePoint replacement_deadline_;
  // When the member started, or last ran with a leader or without blocking a lagging voter.
  TimePoint nonblocking_time_;
  // Until this time, the member stays stopped if it would block a lagging voter.
  TimePoint catch_up_deadline_;
  TimePoint earliest_start_time_;
  TimePoint start_time_;
  // When the member last knew its leader, had none to follow, or made progress.
  TimePoint healthy_time_;
  TimePoint progress_sample_time_;
  uint64_t member_progress_ = 0;
  TimePoint attached_time_;  // When this was last not a stranded learner.
  bool is_forced_ = false;   // The latest process forced a new cluster, and admits no member.
  TimePoint forced_write_time_;
  bool is_accessing_data_ = false;  // On the background thread, while the member is stopped.

  bool is_probing_ = false;
  TimePoint next_transfer_time_;
  TimePoint next_probe_time_;

  std::optional<CallbackGuard> process_guard_;  // For calls to the current process.
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::store
