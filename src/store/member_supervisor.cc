#include "store/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

using enum MemberAction::Kind;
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
// The only member of a forced cluster needs time to replay its log and elect itself.
constexpr Duration kForcedStartTimeout = seconds(60);
// How long a member that was stopped for replacement waits for the others to have a leader.
constexpr Duration kReplacementTimeout = seconds(10);
// A longer gap between two ticks is a pause of this process, in which it observed nothing.
constexpr Duration kMaxTickGap = seconds(1);
constexpr Duration kProgressSampleInterval = seconds(2);
// A member has replayed its log, and has had time for an election.
constexpr Duration kUrlCheckInterval = seconds(3);
constexpr Duration kEpochWriteRetryDelay = seconds(1);

uint64_t GenerateToken() {
  uint64_t token = 0;
  FillSecureRandom({reinterpret_cast<uint8_t*>(&token), sizeof(token)});
  return token | 1;
}

}  // namespace

MemberSupervisor::MemberSupervisor(const MemberContext& context, EtcdProcess& process,
                                   WitnessClient& witnesses, EventLoop::Task on_marker_changed)
    : MemberContext(context),
      process_(process),
      witnesses_(witnesses),
      on_marker_changed_(std::move(on_marker_changed)),
      snapshot_{.options = options_},
      trust_(context, witnesses),
      marker_file_(context),
      timer_(loop_, kSupervisionInterval, [this] { RunTick(); }) {
  state_.set_etcd_minor_version(options_.minor_version);
  state_.set_is_unverified(true);
  state_.set_incarnation_id(GenerateToken());
  if (const auto owner_id = directory_->ReadOwner()) snapshot_.is_own_member = owner_id == own_id_;
  LoadData();
}

void MemberSupervisor::DetectFork() {
  if (CountContradictedPeers(exchange_.GetVoterStates(), own_id_, latest_log_) == 2)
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
  marker_file_.ReportDamage();
}

template <typename Work, typename Callback>
void MemberSupervisor::AccessDisk(Work work, Callback on_done) {
  is_accessing_disk_ = true;
  RunOnDisk(work, guard_, [this, on_done](const auto& result) {
    is_accessing_disk_ = false;
    on_done(result);
  });
}

void MemberSupervisor::RunTick() {
  if (const std::optional<std::string> description = process_.PollExit()) HandleExit(*description);
  if (process_.IsStopping() || is_accessing_disk_) return;
  snapshot_.voters = exchange_.GetVoterStates();
  CheckOwner();
  state_.set_member_id(state_.has_data() && snapshot_.is_own_member == true ? member_id_ : 0);
  UpdateTimers();
  if (!DecideDataValidity(snapshot_)) ObserveHistory();
  const MemberAction action = DecideMemberAction(snapshot_);
  const std::string reason = action.wait_reason.value_or(wait_reason_);
  if (std::exchange(wait_reason_, reason) != reason && !reason.empty())
    spdlog::info("store: {}", reason);
  if (action.kind != kRequestAdmission && action.kind != kJoinCluster) state_.clear_join_token();
  ExecuteAction(action);
  snapshot_.stored_members.clear();
}

void MemberSupervisor::UpdateTimers() {
  const VoterStates& voters = snapshot_.voters;
  const TimePoint time = loop_.GetTime();
  const bool was_paused = time - std::exchange(snapshot_.time, time) >= kMaxTickGap;
  const auto reset_timer = [&](TimePoint& start_time, bool is_timing) {
    if (was_paused || !is_timing) start_time = std::max(start_time, time);
  };
  reset_timer(snapshot_.healthy_time,
              !state_.is_leader() && CountVoters(voters, &proto::MemberState::is_running) > 1);
  reset_timer(snapshot_.attached_time, IsLearnerWithoutQuorum(voters, own_id_));
  reset_timer(snapshot_.quorum_time, IsQuorumLost(voters, own_id_));
  reset_timer(snapshot_.incomplete_time,
              CountVotersInContact(voters) == voters.size() && state_.accepted_epoch() != 0 &&
                  state_.epoch_vote().epoch() == state_.accepted_epoch());
  if (snapshot_.forced_write_time)
    reset_timer(*snapshot_.forced_write_time, !state_.needs_new_cluster());
}

void MemberSupervisor::ObserveHistory() {
  const VoterStates& voters = snapshot_.voters;
  if (state_.has_data() && !state_.is_running() && !snapshot_.is_log_scanned) return;
  snapshot_.trust = trust_.UpdateTrust(voters);
  snapshot_.confirmed_marker = witnesses_.GetConfirmedMarker();
  snapshot_.has_dispute = verifier_ && !verifier_->GetDispute().empty();
  // Without a leader, staying up is all that a member can show.
  const bool lacks_leader =
      state_.is_running() && !HasLeader(voters) && snapshot_.time - start_time_ > kStableUptime;
  if (lacks_leader) state_.set_is_failing(false);
  CompareLogs(voters);
  // Two running members that have no leader, or different databases, can have forked after their
  // markers, which then show it.
  const bool may_be_forked =
      snapshot_.has_dispute ||
      (lacks_leader && CountVoters(voters, &proto::MemberState::is_running) > 1);
  if (MayRaiseMarker(voters, own_id_) || marker_file_.GetMarker().is_backup() ||
      (may_be_forked && !state_.has_legacy_marker()))
    marker_file_.RaiseMarker(latest_log_);
}

void MemberSupervisor::CompareLogs(const VoterStates& voters) {
  const bool contradicts_devices =
      ContradictsDeviceRecord(voters, own_id_) || ContradictsCurrentPeer(voters, own_id_);
  // The choice of a recovery source depends on is_forked, so a lost contact must not clear it.
  state_.set_is_forked(contradicts_devices || IsLogForked(voters, own_id_, latest_log_) ||
                       (state_.is_forked() && state_.accepted_epoch() != 0));
  if (contradicts_devices || CountContradictedPeers(voters, own_id_, latest_log_) == 2 ||
      IsForkRefutedByDevices(voters, own_id_)) {
    snapshot_.last_failure = "the other voters have continued without the end of this disk's log";
    state_.set_is_failing(true);
  }
}

void MemberSupervisor::ExecuteAction(const MemberAction& action) {
  switch (action.kind) {
    case kScanLog:
      return ScanMemberLog();
    case kMarkObsolete:
      return MarkDataObsolete(action.cause, GetMarkerEpoch(action.marker));
    case kReloadData:
      return LoadData();
    case kRequestAdmission:
      return RequestAdmission();
    case kCreateCluster:
    case kJoinCluster:
      return DiscardDataAndStart({action.members, action.kind == kCreateCluster});
    case kStart:
      return StartMember({.only_peer = exchange_.FindPeerIdentity(action.only_peer_id)});
    case kYieldLeadership:
      for (uint32_t id = 0; id < snapshot_.voters.size(); ++id) TransferLeadership(id);
      [[fallthrough]];
    case kKeepRunning:
      return MonitorMember();
    case kStopForReplacement:
      snapshot_.replacement_deadline = snapshot_.time + kReplacementTimeout;
      [[fallthrough]];
    case kStop:
      spdlog::warn("stopping the etcd member: {}", action.cause);
      return StopMember();
    default:
      return ExecuteEpochAction(action);
  }
}

void MemberSupervisor::ExecuteEpochAction(const MemberAction& action) {
  const uint32_t epoch = state_.accepted_epoch();
  switch (action.kind) {
    case kProposeEpoch:
      state_.set_accepted_epoch(FindEpoch(snapshot_.voters) + 1);
      spdlog::info("store: starting epoch {}, because {}", state_.accepted_epoch(), action.cause);
      return exchange_.PublishState();
    case kSaveEpoch:
      return AccessDisk([epoch](const auto& disk) { return disk.WriteEpoch(epoch); },
                        [this, epoch](const Status& status) {
                          snapshot_.attempted_epoch = epoch;
                          if (status.IsOk()) state_.set_saved_epoch(epoch);
                          RecordEpochWrite(status);
                        });
    case kVote:
      snapshot_.resumed_epoch = 0;
      state_.mutable_epoch_vote()->set_epoch(epoch);
      state_.mutable_epoch_vote()->set_log_term(latest_log_.last_term);
      return state_.mutable_epoch_vote()->set_log_index(latest_log_.last_index);
    case kFenceDevices:
      snapshot_.fence_marker = action.marker;
      witnesses_.RestartRead();
      return witnesses_.WriteMarker(action.marker);
    case kWriteSourceMarker:
      return WriteSourceMarker(action.marker);
    case kForceNewCluster:
      return AccessDisk([](const auto& disk) { return disk.CommitLogTail(); },
                        [this](const Status& status) {
                          if (!status.IsOk()) return HandleExit(status.GetMessage());
                          StartMember({.forces_new_cluster = true});
                        });
    default:
      CODEDLM_CHECK(action.kind == kWait);
  }
}

// The leader removes the member when it sees the token. The disk's failure may be why etcd has
// exited, and lacks_space shows that up to a second later.
void MemberSupervisor::RequestAdmission() {
  if (state_.join_token() != 0) return;
  if (!state_.has_data() || state_.lacks_space()) return state_.set_join_token(GenerateToken());
  AccessDisk([](const auto& disk) { return disk.GetFreeBytes(); },
             [this](uint64_t free_bytes) {
               if (free_bytes >= options_.reserved_disk_bytes)
                 state_.set_join_token(GenerateToken());
             });
}

void MemberSupervisor::CheckOwner() {
  const std::optional<uint32_t> leader_id = FindLeader(snapshot_.voters);
  // A new member knows its id once it has a marker. An unreadable log gives the id 0.
  const bool is_id_known =
      state_.is_running() ? state_.marker() > 0 && member_id_ != 0 : snapshot_.is_log_scanned;
  if (!state_.has_data() || !is_id_known || snapshot_.is_own_member.has_value() || owner_guard_ ||
      !leader_id)
    return;
  const auto on_members = [this](const Result<std::vector<EtcdMember>>& members) {
    owner_guard_.reset();
    if (!members.IsOk()) return;
    const auto member = std::ranges::find(*members, member_id_, &EtcdMember::id);
    snapshot_.is_own_member =
        member != members->end() &&
        FindMemberOwner(options_, VoterStates(voter_clients_.size()), *members, *member) == own_id_;
    if (*snapshot_.is_own_member)
      RunOnDisk([id = own_id_](const auto& disk) { return disk.WriteOwner(id); }, guard_,
                [](const Status& status) {
                  if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
                });
  };
  voter_clients_[*leader_id]->ListMembers(owner_guard_.emplace().WrapCallback(on_members));
}

void MemberSupervisor::LoadData() {
  if (snapshot_.is_own_member == false)
    return MarkDataObsolete("it is another coordinator's member");
  if (!marker_file_.LoadMarker()) return MarkDataObsolete("it belongs to another station");
  SetSupersedingEpoch(0);
  state_.set_is_obsolete(false);
  state_.set_has_data(directory_->HasData());
  state_.set_saved_epoch(state_.marker() > 0 ? directory_->ReadEpoch() : 0);
  state_.clear_epoch_vote();
  const bool is_pending = state_.saved_epoch() > GetMarkerEpoch(state_.marker());
  snapshot_.resumed_epoch = is_pending ? state_.saved_epoch() : 0;
}

void MemberSupervisor::SetSupersedingEpoch(uint32_t epoch) {
  snapshot_.superseding_epoch = epoch;
  state_.set_is_superseded(epoch != 0 && state_.saved_epoch() == epoch);
  state_.set_obsolete_cluster_id(epoch != 0 ? latest_log_.cluster_id : 0);
}

void MemberSupervisor::MarkDataObsolete(const std::string& reason, uint32_t superseding_epoch) {
  spdlog::warn("the store's data must be copied again: {}", reason);
  snapshot_.obsolete_reason = reason;
  SetSupersedingEpoch(superseding_epoch);
  marker_file_.ClearMarker();
  state_.set_is_obsolete(true);
  state_.set_has_data(false);
  state_.set_is_trusted(false);
  ClearFailures();
  state_.clear_member_id();
  state_.clear_epoch_vote();
  // An epoch that no other voter knows may be another station's.
  if (superseding_epoch == 0) {
    state_.clear_saved_epoch();
    state_.clear_accepted_epoch();
  }
  StopMember();
}

void MemberSupervisor::ClearFailures() {
  snapshot_.failure_count = 0;
  state_.set_is_failing(false);
  state_.set_is_damaged(false);
}

void MemberSupervisor::ScanMemberLog() {
  AccessDisk(
      [](const auto& disk) { return disk.ScanLog({}); },
      [this](const LogSummary& log) {
        latest_log_ = log;
        snapshot_.is_log_scanned = true;
        snapshot_.scan_time = loop_.GetTime();
        member_id_ = log.member_id;
        snapshot_.cluster_id = log.cluster_id;
        // A restart is enough for a stuck member whose log has grown. On a slow link it also drops
        // the duplicates that the leader has queued, one with each heartbeat.
        if (std::exchange(scanned_index_, log.last_index) < log.last_index && !state_.is_damaged())
          snapshot_.replacement_deadline = {};
        snapshot_.is_log_complete = log.last_index >= marker_file_.GetMarker().log_index();
        if (snapshot_.is_log_complete) return;
        snapshot_.last_failure =
            fmt::format("etcd's write-ahead log in {} ends at index {}, but had reached index {}",
                        directory_->GetWriteAheadLogDirectory().string(), log.last_index,
                        marker_file_.GetMarker().log_index());
        spdlog::error("{}", snapshot_.last_failure);
        state_.set_is_failing(true);
      });
}

void MemberSupervisor::HandleExit(const std::string& description) {
  spdlog::warn("{}", description);
  StopMember();
  snapshot_.last_failure = description;
  const uint32_t failure_count = ++snapshot_.failure_count;
  state_.set_has_data(directory_->HasData() && !state_.is_obsolete());
  state_.set_is_failing(state_.has_data() && failure_count >= kFailingExitCount);
  if (!state_.has_data()) marker_file_.ClearMarker();
  snapshot_.earliest_start_time =
      loop_.GetTime() + std::min(failure_count * kRestartDelayPerFailure, kMaxRestartDelay);
}

void MemberSupervisor::DiscardDataAndStart(const EtcdLaunch& launch) {
  const auto on_discarded = [this, launch](const Status& status) {
    state_.clear_join_token();
    marker_file_.ClearMarker();
    state_.set_incarnation_id(GenerateToken());
    SetSupersedingEpoch(0);
    member_id_ = scanned_index_ = 0;
    latest_log_ = {};
    snapshot_.is_log_scanned = false;
    if (!status.IsOk()) return HandleExit(status.GetMessage());
    // A new member has promised nothing, so it has nothing to forget.
    state_.set_is_trusted(true);
    state_.set_is_starting_learner(!launch.creates_cluster);
    state_.set_is_failing(false);
    state_.set_is_obsolete(false);
    state_.set_is_damaged(false);
    snapshot_.is_own_member.reset();
    owner_guard_.reset();
    StartMember(launch);
  };
  snapshot_.replacement_deadline = {};
  AccessDisk([](const auto& disk) { return disk.DiscardData(); }, on_discarded);
}

void MemberSupervisor::StartMember(const EtcdLaunch& launch) {
  if (const Status status = process_.StartProcess(launch); !status.IsOk())
    return HandleExit(status.GetMessage());
  process_guard_.emplace();
  next_probe_time_ = start_time_ = snapshot_.healthy_time = loop_.GetTime();
  next_url_check_time_ = start_time_ + kUrlCheckInterval;
  snapshot_.is_log_scanned = false;
  snapshot_.replacement_deadline = {};
  if (launch.only_peer) snapshot_.only_peer_id = launch.only_peer->index;
  if (launch.forces_new_cluster) snapshot_.forced_write_time = start_time_;
  const bool is_only_member = is_forced_ || launch.forces_new_cluster;
  if (!state_.is_failing()) {
    snapshot_.quorum_time = std::max(
        snapshot_.quorum_time, start_time_ + (is_only_member ? kForcedStartTimeout : Duration()));
  }
  is_forced_ = launch.forces_new_cluster;
  verifier_.emplace(static_cast<const MemberContext&>(*this), trust_, marker_file_, latest_log_,
                    on_marker_changed_);
  state_.clear_epoch_vote();
  state_.set_has_data(true);
  state_.set_is_running(true);
}

void MemberSupervisor::StopMember() {
  process_.StopProcess();
  process_guard_.reset();
  verifier_.reset();
  snapshot_.only_peer_id.reset();
  snapshot_.forced_write_time.reset();
  snapshot_.stored_members.clear();
  state_.set_is_unverified(true);
  state_.clear_applied_marker();
  state_.clear_raft_term();
  state_.set_is_running(false);
  state_.set_is_leader(false);
  state_.set_is_learner(false);
  state_.clear_voting_member_id();
  exchange_.PublishState();
}

void MemberSupervisor::RecordEpochWrite(const Status& status) {
  snapshot_.write_error = status.GetMessage();
  if (!status.IsOk()) snapshot_.write_retry_time = loop_.GetTime() + kEpochWriteRetryDelay;
}

void MemberSupervisor::WriteSourceMarker(Marker marker) {
  if (IsLossAccepted(snapshot_.voters)) state_.clear_content_digest();
  proto::StoredMarker stored;
  stored.set_marker(marker);
  stored.set_log_index(latest_log_.last_index);
  stored.set_needs_new_cluster(true);
  if (state_.has_content_digest()) *stored.mutable_content_digest() = state_.content_digest();
  stored.set_rejects_legacy_markers(state_.rejects_legacy_markers());
  is_accessing_disk_ = true;
  marker_file_.WriteMarker(stored, guard_, [this, marker](const Status& status) {
    is_accessing_disk_ = false;
    RecordEpochWrite(status);
    if (!status.IsOk()) return;
    spdlog::info("this disk is the newest, so it continues the store in a new epoch");
    // The record stops the disks that were absent.
    if (!state_.has_unchecked_marker()) witnesses_.WriteMarker(marker);
    snapshot_.is_log_complete = true;
    ClearFailures();
  });
}

void MemberSupervisor::TransferLeadership(uint32_t successor_id) {
  const VoterStates voters = exchange_.GetVoterStates();
  const proto::MemberState* successor =
      successor_id < voters.size() ? voters[successor_id] : nullptr;
  if (!state_.is_leader() || loop_.GetTime() < next_transfer_time_ || successor == nullptr ||
      successor->voting_member_id() == 0 || !IsServing(*successor) || successor->is_log_stalled()) {
    return;
  }
  next_transfer_time_ = loop_.GetTime() + kTransferRetryDelay;
  spdlog::info("store: transferring the leadership to coordinator {}", successor_id);
  client_.TransferLeadership(successor->voting_member_id(), [](const Status&) {});
}

void MemberSupervisor::MonitorMember() {
  const bool is_stalled = stalls_.AddSample(process_.FindBlockedLogCall(), snapshot_.time);
  state_.set_log_stall_fraction(stalls_.GetStallFraction());
  if (is_stalled != state_.is_log_stalled()) {
    state_.set_is_log_stalled(is_stalled);
    exchange_.PublishState();
  }
  const Duration transfer_age = snapshot_.time - next_transfer_time_ + kTransferRetryDelay;
  is_forcing_election_ =
      ShouldForceElection(snapshot_.voters, own_id_, transfer_age, is_forcing_election_);
  process_.SetSuspended(is_forcing_election_ || ShouldHoldElection(snapshot_.voters, own_id_));
  if (snapshot_.time >= next_extent_time_) {
    next_extent_time_ = TimePoint::max();
    loop_.RunInBackground(process_.MakeExtentInitializer(), guard_.WrapCallback([this] {
      next_extent_time_ = loop_.GetTime() + seconds(1);
    }));
  }
  ReadStoredMembers();
  MeasureProgress();
  ProbeMember();
  verifier_->VerifyMember();
}

void MemberSupervisor::ReadStoredMembers() {
  const VoterStates& voters = snapshot_.voters;
  if (!MayStartEpoch(voters, own_id_)) return;
  // The configured addresses cannot change while this process runs.
  if (snapshot_.stored_members.size() == voters.size() && HasLeader(voters) &&
      std::ranges::count(voters, 0, &proto::MemberState::member_id) == 0) {
    next_url_check_time_ = TimePoint::max();
  }
  if (snapshot_.time < next_url_check_time_) return;
  next_url_check_time_ = snapshot_.time + kUrlCheckInterval;
  RunOnDisk([read_members = process_.MakeMemberReader()](const auto&) { return read_members(); },
            *process_guard_, [this](const auto& members) { snapshot_.stored_members = members; });
}

// A member answers no call while it replays its log or copies the leader's data.
void MemberSupervisor::MeasureProgress() {
  const TimePoint last_time = std::max(snapshot_.healthy_time, progress_sample_time_);
  if (snapshot_.time - last_time < kProgressSampleInterval) return;
  progress_sample_time_ = snapshot_.time;
  RunOnDisk(
      [read_progress = process_.MakeProgressReader()](const auto&) { return read_progress(); },
      *process_guard_,
      [this](uint64_t progress) {
        if (std::exchange(member_progress_, progress) != progress)
          snapshot_.healthy_time = loop_.GetTime();
      });
}

void MemberSupervisor::ProbeMember() {
  if (snapshot_.time < next_probe_time_) return;
  next_probe_time_ = TimePoint::max();
  client_.GetMemberStatus(
      process_guard_->WrapCallback([this](const Result<EtcdMemberStatus>& status) {
        const TimePoint time = loop_.GetTime();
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
        // Raft never repairs a member that has applied an entry which a rollback has erased.
        if (!verifier_->AreCallsFailing()) snapshot_.healthy_time = time;
        if (time - start_time_ < kStableUptime) return;
        snapshot_.failure_count = 0;
        state_.set_is_failing(false);
      }));
}

}  // namespace codedlm::store
