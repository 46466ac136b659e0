#include "store/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/file.h"
#include "base/random.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kSupervisionInterval = milliseconds(50);
constexpr Duration kProbeInterval = milliseconds(500);
constexpr Duration kUnsettledProbeInterval = milliseconds(100);
// A transfer that fails blocks all writes for an election timeout.
constexpr Duration kTransferRetryDelay = seconds(5);
// One exit may be a signal or a busy port; after this many, the data is suspected.
constexpr uint32_t kFailingExitCount = 2;
constexpr Duration kRestartDelayPerFailure = milliseconds(200);
constexpr Duration kMaxRestartDelay = seconds(5);
constexpr Duration kStableUptime = seconds(10);
constexpr Duration kForcedStartTimeout = seconds(60);
// How long a member that was stopped for replacement waits for the others to have a leader.
constexpr Duration kReplacementTimeout = seconds(10);
// Longer than an election, in which a member that has just been promoted can take part.
constexpr Duration kStrandedLearnerDelay = seconds(8);
constexpr Duration kSnapshotDelay = seconds(2);  // From a write until its snapshot is on disk.
// A longer gap between two ticks is a pause of this process, in which it observed nothing.
constexpr Duration kMaxTickGap = seconds(1);
constexpr Duration kProgressSampleInterval = seconds(2);
constexpr Duration kLogRescanInterval = seconds(30);

uint64_t DrawJoinToken() {
  uint64_t token = 0;
  FillSecureRandom({reinterpret_cast<uint8_t*>(&token), sizeof(token)});
  return token | 1;
}

// Returns 0 if the log is unreadable.
uint64_t ReadClusterId(const MemberDirectory& directory) {
  return directory.ReadIdentity().value_or(proto::EtcdIdentity()).cluster_id();
}

}  // namespace

MemberSupervisor::MemberSupervisor(const EtcdOptions& options, EventLoop& loop,
                                   const std::vector<std::unique_ptr<EtcdClient>>& voter_clients,
                                   MemberExchange& exchange, WitnessClient& witnesses,
                                   EventLoop::Task on_marker_changed)
    : options_(options),
      loop_(loop),
      voter_clients_(voter_clients),
      client_(*voter_clients[options.coordinator_id]),
      exchange_(exchange),
      on_marker_changed_(std::move(on_marker_changed)),
      state_(exchange.GetOwnState()),
      directory_(options.directory),
      process_(options, directory_.GetDataDirectory(), directory_.GetLogFile()),
      trust_(options, loop, exchange, witnesses),
      owner_check_(options, loop, voter_clients),
      marker_file_(options, loop, exchange),
      epoch_change_(options, loop, exchange, witnesses, marker_file_, [this] { ClearFailures(); }),
      tick_time_(loop.GetTime()),
      attached_time_(loop.GetTime()),
      timer_(loop, kSupervisionInterval, [this] { RunTick(); }) {
  state_.set_is_unverified(true);
  state_.set_incarnation_id(DrawJoinToken());
  LoadData();
}

void MemberSupervisor::LoadData() {
  if (owner_check_.IsForeign()) return MarkDataObsolete("it is another coordinator's member");
  if (!marker_file_.LoadMarker()) return MarkDataObsolete("it belongs to another station");
  superseding_epoch_ = 0;
  state_.set_is_superseded(false);
  state_.clear_obsolete_cluster_id();
  state_.set_is_obsolete(false);
  state_.set_has_data(directory_.HasData());
  epoch_change_.LoadSavedEpoch();
}

void MemberSupervisor::DetectFork() {
  if (CountContradictedPeers(exchange_.GetVoterStates(), options_.coordinator_id, latest_log_) == 2)
    state_.set_is_forked(true);
}

void MemberSupervisor::UpdateMarker() {
  if (verifier_) verifier_->UpdateMarker();
}

void MemberSupervisor::CheckContent() {
  if (verifier_) verifier_->CheckContent();
}

std::string MemberSupervisor::GetWaitReason() const {
  if (!wait_reason_.empty()) return wait_reason_;
  if (state_.is_damaged())
    return "this disk's data is damaged, and is copied again once both other voters run";
  if (!verifier_) return {};
  if (!verifier_->GetDispute().empty())
    return verifier_->GetDispute() + "; waiting for all three voting coordinators";
  if (verifier_->IsCheckingContent() && HasLeader(exchange_.GetVoterStates()))
    return "verifying this disk's content";
  return {};
}

void MemberSupervisor::ReportDivergence() {
  // A single voter has no other copy.
  if (voter_clients_.size() == 1 || !state_.has_data() || state_.is_damaged()) return;
  state_.set_is_damaged(true);
  marker_file_.SaveDamage();
}

void MemberSupervisor::RunTick() {
  ExcludeOwnPause();
  if (const std::optional<std::string> description = process_.PollExit()) HandleExit(*description);
  if (process_.IsStopping() || is_accessing_data_) return;
  const VoterStates voters = exchange_.GetVoterStates();
  if (const std::string_view reason = FindObsoleteReason(voters); !reason.empty())
    return MarkDataObsolete(reason);
  // The disk that superseded this one was lost before it had been copied.
  if (CountVotersInContact(voters) == voters.size() &&
      GetMarkerEpoch(FindHighestMarker(voters)) < superseding_epoch_) {
    LoadData();
  }
  state_.set_member_id(state_.has_data() && owner_check_.IsOwnerKnown() ? member_id_ : 0);
  trust_.UpdateTrust(voters);
  if (state_.has_data() && !process_.IsStarted() && !log_) return ScanMemberLog();
  if (SupersedesOtherCluster(voters)) {
    if (process_.IsStarted()) StopMember("its data may be another station's");
    return SetWaitReason(
        "this disk has a later epoch than both other voters', but is from another etcd cluster. If "
        "it is another station's, stop this coordinator and move its store/ away; otherwise do "
        "that on both others");
  }
  const bool contradicts_devices = ContradictsDeviceRecord(voters, options_.coordinator_id) ||
                                   ContradictsCurrentPeer(voters, options_.coordinator_id);
  // The choice of an epoch's survivor depends on is_forked, so a lost contact must not clear it.
  state_.set_is_forked(contradicts_devices ||
                       IsLogForked(voters, options_.coordinator_id, latest_log_) ||
                       (state_.is_forked() && state_.accepted_epoch() != 0));
  if (contradicts_devices ||
      CountContradictedPeers(voters, options_.coordinator_id, latest_log_) == 2 ||
      IsForkRefutedByDevices(voters, options_.coordinator_id)) {
    last_failure_ = "the other voters have continued without the end of this disk's log";
    state_.set_is_failing(true);
  }
  if (MayRaiseMarker(voters, options_.coordinator_id)) marker_file_.RaiseMarker(latest_log_);

  const std::optional<proto::StoreLoss> loss = FindLoss(voters);
  std::string reason;
  if (loss) {
    reason = DescribeLoss(*loss) +
             (state_.has_fork() ? ". Continue" : ". Restore a newer disk, or continue") +
             " with 'codedlm store accept-loss'";
  }
  if (state_.accepted_epoch() != 0 && FindHighestMarker(voters) > 0) {
    if (process_.IsStarted()) return StopMember("the store continues in a new epoch");
    if (state_.marker() > 0) {
      const std::string epoch_reason = epoch_change_.ContinueEpoch(voters, *log_);
      return SetWaitReason(loss ? reason : epoch_reason);
    }
  }
  if (!loss) reason = epoch_change_.ProposeEpoch(voters);
  if (process_.IsStarted()) {
    if (std::exchange(needs_operator_, !reason.empty()) || needs_operator_) SetWaitReason(reason);
    return SuperviseRunningMember(voters);
  }
  const std::string start_reason = loss ? "" : SuperviseStoppedMember(voters);
  SetWaitReason(reason.empty() ? start_reason : reason);
}

void MemberSupervisor::ExcludeOwnPause() {
  const TimePoint time = loop_.GetTime();
  if (time - std::exchange(tick_time_, time) < kMaxTickGap) return;
  healthy_time_ = attached_time_ = nonblocking_time_ = forced_write_time_ = time;
  epoch_change_.DeferProposal({});
}

std::string_view MemberSupervisor::FindObsoleteReason(const VoterStates& voters) {
  const TimePoint time = loop_.GetTime();
  if (!IsStrandedLearner(voters, options_.coordinator_id)) attached_time_ = time;
  if (!state_.has_data()) return {};
  // A new member has no log until etcd has written one, and has no marker before that.
  if (!process_.IsStarted() || state_.marker() > 0) owner_check_.CheckOwner(voters);
  if (owner_check_.IsForeign()) return "it is another coordinator's member, or a removed one";
  const uint32_t epoch = GetMarkerEpoch(state_.marker());
  for (const proto::MemberState* peer : voters) {
    if (peer == nullptr || peer == &state_) continue;
    if (state_.has_legacy_marker() && peer->rejects_legacy_markers())
      return "it is another station's, or from before this station's upgrade";
    if (state_.needs_new_cluster() && !peer->needs_new_cluster() &&
        GetMarkerEpoch(peer->marker()) == epoch) {
      return "another disk has continued its epoch";
    }
  }
  if (state_.marker() > 0 && epoch < GetMarkerEpoch(FindHighestMarker(voters))) {
    superseding_epoch_ = GetMarkerEpoch(FindHighestMarker(voters));
    state_.set_is_superseded(state_.saved_epoch() == superseding_epoch_);
    state_.set_obsolete_cluster_id(ReadClusterId(directory_));
    return "it is from an earlier epoch";
  }
  // The other disks then start another epoch.
  if ((state_.is_damaged() || (state_.is_failing() && !state_.lacks_space())) &&
      HasSupersededCopy(voters)) {
    return "it was chosen to continue the store, but is damaged";
  }
  if (time - attached_time_ > kStrandedLearnerDelay)
    return "the cluster lost its quorum before this member could vote";
  return {};
}

// A new epoch keeps etcd's cluster id, which derives from the peer URLs of the first boot.
bool MemberSupervisor::SupersedesOtherCluster(const VoterStates& voters) const {
  const auto has_other_cluster = [&](const auto* peer) {
    return peer != nullptr && peer->obsolete_cluster_id() != 0 &&
           peer->obsolete_cluster_id() != ReadClusterId(directory_);
  };
  return state_.has_legacy_marker() && std::ranges::count_if(voters, has_other_cluster) == 2 &&
         ReadClusterId(directory_) != 0;
}

void MemberSupervisor::MarkDataObsolete(std::string_view reason) {
  spdlog::warn("the store's data must be copied again: {}", reason);
  obsolete_reason_ = reason;
  marker_file_.ClearMarker();
  state_.set_is_obsolete(true);
  state_.set_has_data(false);
  state_.set_is_trusted(false);
  ClearFailures();
  state_.clear_member_id();
  state_.clear_epoch_vote();
  // An epoch that no other voter knows may be another station's.
  if (superseding_epoch_ == 0) {
    state_.clear_saved_epoch();
    state_.clear_accepted_epoch();
  }
  StopMember({});
}

// A log that has lost its tail would let this member vote for a leader without those entries.
void MemberSupervisor::ScanMemberLog() {
  is_accessing_data_ = true;
  auto log = std::make_shared<LogSummary>();
  loop_.RunInBackground(
      [path = directory_.GetWriteAheadLogDirectory(), log] { *log = ScanLog(path); },
      guard_.WrapCallback([this, log] {
        is_accessing_data_ = false;
        log_ = *log;
        latest_log_ = *log;
        scan_time_ = loop_.GetTime();
        member_id_ = log->member_id;
        // A restart is enough for a stuck member whose log has grown. On a slow link it also drops
        // the duplicates that the leader has queued, one with each heartbeat.
        if (std::exchange(scanned_index_, log->last_index) < log->last_index &&
            !state_.is_damaged())
          replacement_deadline_ = {};
        if (IsLogComplete()) return;
        last_failure_ =
            fmt::format("etcd's write-ahead log in {} ends at index {}, but had reached index {}",
                        directory_.GetWriteAheadLogDirectory().string(), log->last_index,
                        marker_file_.GetLogIndex());
        spdlog::error("{}", last_failure_);
        state_.set_is_failing(true);
      }));
}

void MemberSupervisor::ClearFailures() {
  failure_count_ = 0;
  state_.set_is_failing(false);
  state_.set_is_damaged(false);
}

void MemberSupervisor::SetWaitReason(const std::string& reason) {
  if (reason != wait_reason_ && !reason.empty()) spdlog::info("store: {}", reason);
  wait_reason_ = reason;
}

void MemberSupervisor::HandleExit(const std::string& description) {
  spdlog::warn("{}", description);
  StopMember({});
  last_failure_ = description;
  ++failure_count_;
  state_.set_has_data(directory_.HasData() && !state_.is_obsolete());
  state_.set_is_failing(state_.has_data() && failure_count_ >= kFailingExitCount);
  if (!state_.has_data()) marker_file_.ClearMarker();
  earliest_start_time_ =
      loop_.GetTime() + std::min(failure_count_ * kRestartDelayPerFailure, kMaxRestartDelay);
}

void MemberSupervisor::SuperviseRunningMember(const VoterStates& voters) {
  const TimePoint time = loop_.GetTime();
  if (state_.is_leader() || !HasLeader(voters)) healthy_time_ = time;
  // Without a leader, staying up is all that a member can show.
  if (!HasLeader(voters) && time - start_time_ > kStableUptime) state_.set_is_failing(false);
  if (state_.is_forked()) return StopMember("its log contradicts its peers' committed entries");
  if (!trust_.MayRun(voters)) return StopMember("it is behind, and no current member supports it");
  // A restarted learner answers no status call without a quorum, which needs the lagging voter.
  if (HasLeader(voters) || !IsNewMemberBlockingCatchUp(voters, options_.coordinator_id))
    nonblocking_time_ = time;
  if (time - nonblocking_time_ > kStrandedLearnerDelay) {
    catch_up_deadline_ = time + options_.stuck_timeout;
    return StopMember("there is no leader, and it keeps a lagging voter from running");
  }
  if (time - healthy_time_ > options_.stuck_timeout) {
    replacement_deadline_ = time + kReplacementTimeout;
    return StopMember("it does not follow the leader");
  }
  if (state_.is_damaged() && MayReplaceDamagedMember(voters, options_.coordinator_id)) {
    replacement_deadline_ = time + kReplacementTimeout;
    return StopMember("its content is damaged or differs from the others'");
  }
  if (state_.is_damaged() || !verifier_->GetDispute().empty()) YieldLeadership(voters);
  // After a loss, a forced cluster's database can hold writes that its log lacks. After a restart
  // the log begins at a snapshot, so new members copy the database instead of replaying the log.
  if (!is_forced_ || state_.needs_new_cluster()) forced_write_time_ = time;
  if (time - forced_write_time_ > kSnapshotDelay) return StopMember("it is now the only member");
  UpdateElectionHold();
  InitializeLogExtent();
  MeasureProgress();
  ProbeMember();
  verifier_->VerifyMember();
}

void MemberSupervisor::YieldLeadership(const VoterStates& voters) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (voters[id] != nullptr && IsServing(*voters[id])) TransferLeadership(id);
  }
}

std::string MemberSupervisor::SuperviseStoppedMember(const VoterStates& voters) {
  const uint32_t own_id = options_.coordinator_id;
  const TimePoint time = loop_.GetTime();
  if (time < earliest_start_time_) return last_failure_;
  const bool has_leader = HasLeader(voters);
  if (!state_.has_data() && IsFirstBoot(voters) && !(has_leader && failure_count_ > 0)) {
    if (trust_.GetRequiredMarker() != 0) return "waiting for the devices to confirm a first boot";
    if (!trust_.IsCheckSaved()) return trust_.DescribeWait();
    state_.clear_join_token();
    DiscardDataAndStart({.creates_cluster = true});
    return {};
  }
  // A full disk explains a failing member, and a fresh copy would fail too.
  const bool is_suspected = state_.is_failing() && !state_.lacks_space();
  // A voter whose removal would end the quorum restarts instead.
  const bool is_replaceable = state_.marker() == 0 || AreOthersVoting(voters, own_id);
  if (has_leader && is_replaceable &&
      (!state_.has_data() || is_suspected || time < replacement_deadline_)) {
    return JoinCluster(voters);
  }
  state_.clear_join_token();
  if (state_.is_obsolete() && CountVotersInContact(voters) == voters.size() &&
      FindHighestMarker(voters) == 0 && FindEpoch(voters) == 0) {
    return fmt::format(
        "the data in {} is unusable, because {}. Waiting for coordinators that have data; for a "
        "first boot, delete that directory and restart",
        options_.directory.string(), obsolete_reason_);
  }
  if (!state_.has_data()) {
    return "this coordinator has no store data, and waits for two coordinators that have, or for "
           "all three";
  }
  if (time < replacement_deadline_ && is_replaceable)
    return "waiting for a leader to copy the store from";
  if (!IsLogComplete()) {
    if (time - scan_time_ > kLogRescanInterval) log_.reset();  // A read may have failed.
    return last_failure_;
  }
  if (state_.is_forked())
    return "this disk's log contradicts another voter's or the devices' record; waiting for both "
           "other voters";
  if (!trust_.MayRun(voters)) return trust_.DescribeWait();
  if (time < catch_up_deadline_ && IsNewMemberBlockingCatchUp(voters, own_id))
    return "waiting for a lagging voter to catch up";
  if (has_leader && !owner_check_.IsOwnerKnown())
    return "asking the leader whether this disk holds this coordinator's member";
  if (!state_.needs_new_cluster()) {
    StartMember({});
  } else if (voters.size() == 1 || HasOnlyData(voters, own_id)) {
    ForceNewCluster();
  } else {
    return "waiting for all three voting coordinators, to continue from this disk";
  }
  return state_.is_failing() ? last_failure_ : "";
}

std::string MemberSupervisor::JoinCluster(const VoterStates& voters) {
  if (state_.join_token() == 0) state_.set_join_token(DrawJoinToken());
  for (const proto::MemberState* voter : voters) {
    if (voter == nullptr || voter->admission().join_token() != state_.join_token()) continue;
    replacement_deadline_ = {};
    DiscardDataAndStart({.members = voter->admission().members()});
    break;
  }
  return "copying the store from the leader";
}

void MemberSupervisor::DiscardDataAndStart(const EtcdLaunch& launch) {
  is_accessing_data_ = true;
  auto status = std::make_shared<Status>();
  auto on_discarded = [this, status, launch] {
    is_accessing_data_ = false;
    state_.clear_join_token();
    marker_file_.ClearMarker();
    state_.set_incarnation_id(DrawJoinToken());
    superseding_epoch_ = 0;
    state_.set_is_superseded(false);
    state_.clear_obsolete_cluster_id();
    member_id_ = scanned_index_ = 0;
    latest_log_ = {};
    log_.reset();
    if (!status->IsOk()) return HandleExit(status->GetMessage());
    // A new member has promised nothing, so it has nothing to forget.
    state_.set_is_trusted(true);
    state_.set_is_starting_learner(!launch.creates_cluster);
    state_.set_is_failing(false);
    state_.set_is_obsolete(false);
    owner_check_.ResetOwner();
    state_.set_is_damaged(false);
    StartMember(launch);
  };
  loop_.RunInBackground([directory = directory_, status] { *status = directory.DiscardData(); },
                        guard_.WrapCallback(on_discarded));
}

void MemberSupervisor::ForceNewCluster() {
  is_accessing_data_ = true;
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      [path = directory_.GetWriteAheadLogDirectory(), status] { *status = CommitLogTail(path); },
      guard_.WrapCallback([this, status] {
        is_accessing_data_ = false;
        if (!status->IsOk()) return HandleExit(status->GetMessage());
        StartMember({.forces_new_cluster = true});
      }));
}

void MemberSupervisor::StartMember(const EtcdLaunch& launch) {
  Status status = CreateDirectories(options_.directory);
  if (status.IsOk()) status = process_.StartProcess(launch);
  if (!status.IsOk()) return HandleExit(status.GetMessage());
  process_guard_.emplace();
  is_probing_ = false;
  log_.reset();
  start_time_ = healthy_time_ = nonblocking_time_ = loop_.GetTime();
  replacement_deadline_ = {};
  // The only member of a forced cluster needs time to replay its log and elect itself.
  const bool is_only_member = is_forced_ || launch.forces_new_cluster;
  if (!state_.is_failing())
    epoch_change_.DeferProposal(is_only_member ? kForcedStartTimeout : Duration::zero());
  epoch_change_.RestartUrlCheck();
  is_forced_ = launch.forces_new_cluster;
  verifier_.emplace(options_, loop_, voter_clients_, exchange_, trust_, marker_file_, latest_log_,
                    on_marker_changed_);
  state_.clear_epoch_vote();
  state_.set_has_data(true);
  state_.set_is_running(true);
}

void MemberSupervisor::StopMember(std::string_view reason) {
  if (!reason.empty()) spdlog::warn("stopping the etcd member: {}", reason);
  process_.StopProcess();
  process_guard_.reset();
  verifier_.reset();
  state_.set_is_unverified(true);
  state_.clear_applied_marker();
  state_.clear_raft_term();
  state_.set_is_running(false);
  state_.set_is_leader(false);
  state_.set_is_learner(false);
  state_.clear_voting_member_id();
  exchange_.PublishState();
}

void MemberSupervisor::UpdateElectionHold() {
  const bool is_stalled =
      stalls_.AddSample(FindBlockedLogCall(process_.GetProcessId()), loop_.GetTime());
  state_.set_log_stall_fraction(stalls_.GetStallFraction());
  if (is_stalled != state_.is_log_stalled()) {
    state_.set_is_log_stalled(is_stalled);
    exchange_.PublishState();
  }
  process_.SetSuspended(ShouldHoldElection(exchange_.GetVoterStates(), options_.coordinator_id));
}

void MemberSupervisor::TransferLeadership(uint32_t successor_id) {
  const VoterStates voters = exchange_.GetVoterStates();
  const proto::MemberState* successor =
      successor_id < voters.size() ? voters[successor_id] : nullptr;
  if (!state_.is_leader() || loop_.GetTime() < next_transfer_time_ || successor == nullptr ||
      successor->voting_member_id() == 0 || !successor->is_trusted() ||
      successor->is_log_stalled()) {
    return;
  }
  next_transfer_time_ = loop_.GetTime() + kTransferRetryDelay;
  spdlog::info("store: transferring the leadership to coordinator {}", successor_id);
  client_.TransferLeadership(successor->voting_member_id(), [](const Status&) {});
}

void MemberSupervisor::InitializeLogExtent() {
  if (loop_.GetTime() < next_extent_time_) return;
  next_extent_time_ = TimePoint::max();
  loop_.RunInBackground(
      [extents = extents_, pid = process_.GetProcessId()] { extents->InitializeNextExtent(pid); },
      guard_.WrapCallback([this] { next_extent_time_ = loop_.GetTime() + seconds(1); }));
}

// A member answers no call while it replays its log or copies the leader's data.
void MemberSupervisor::MeasureProgress() {
  const TimePoint time = loop_.GetTime();
  if (time - std::max(healthy_time_, progress_sample_time_) < kProgressSampleInterval) return;
  progress_sample_time_ = time;
  auto progress = std::make_shared<uint64_t>();
  auto measure = [pid = process_.GetProcessId(), path = directory_.GetSnapshotDirectory(),
                  progress] { *progress = MeasureDiskProgress(pid, path); };
  loop_.RunInBackground(measure, process_guard_->WrapCallback([this, progress] {
    if (std::exchange(member_progress_, *progress) != *progress) healthy_time_ = loop_.GetTime();
  }));
}

void MemberSupervisor::ProbeMember() {
  if (is_probing_ || loop_.GetTime() < next_probe_time_) return;
  is_probing_ = true;
  client_.GetMemberStatus(
      process_guard_->WrapCallback([this](const Result<EtcdMemberStatus>& status) {
        const TimePoint time = loop_.GetTime();
        is_probing_ = false;
        next_probe_time_ = time + kUnsettledProbeInterval;
        state_.set_is_leader(status.IsOk() && status->is_leader && !is_forced_);
        state_.set_is_learner(status.IsOk() && status->is_learner);
        if (status.IsOk()) state_.set_is_starting_learner(false);
        const bool is_voting = status.IsOk() && status->has_leader && !status->is_learner;
        state_.set_voting_member_id(is_voting ? status->member_id : 0);
        if (status.IsOk()) member_id_ = status->member_id;
        if (!is_voting) return;
        state_.set_raft_term(status->term);
        if (HasLeader(exchange_.GetVoterStates())) next_probe_time_ = time + kProbeInterval;
        healthy_time_ = time;
        if (!needs_operator_) wait_reason_.clear();
        if (time - start_time_ < kStableUptime) return;
        failure_count_ = 0;
        state_.set_is_failing(false);
      }));
}

}  // namespace codedlm::store
