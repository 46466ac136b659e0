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
constexpr Duration kMarkerRetryDelay = milliseconds(200);
// One exit may be a signal or a busy port; after this many, the data is suspected.
constexpr uint32_t kFailingExitCount = 2;
constexpr Duration kRestartDelayPerFailure = milliseconds(200);
constexpr Duration kMaxRestartDelay = seconds(5);
constexpr Duration kStableUptime = seconds(10);
// A member that cannot follow a live leader for this long is replaced.
constexpr Duration kStuckTimeout = seconds(60);
// How long a member that was stopped for replacement waits for the others to have a leader.
constexpr Duration kReplacementTimeout = seconds(10);
constexpr Duration kSoleSurvivorDelay = seconds(2);
// Longer than an election, in which a member that has just been promoted can take part.
constexpr Duration kStrandedLearnerDelay = seconds(8);
// A member has replayed its log, and has had time for an election.
constexpr Duration kUrlCheckInterval = seconds(3);
constexpr Duration kSnapshotDelay = seconds(2);  // From a write until its snapshot is on disk.
constexpr const char* kUnusedPrefix = "~unused/";

uint64_t DrawJoinToken() {
  uint64_t token = 0;
  FillSecureRandom({reinterpret_cast<uint8_t*>(&token), sizeof(token)});
  return token | 1;
}

}  // namespace

MemberSupervisor::MemberSupervisor(const EtcdOptions& options, EventLoop& loop,
                                   const std::vector<std::unique_ptr<EtcdClient>>& voter_clients,
                                   MemberExchange& exchange, WitnessClient& witnesses,
                                   EventLoop::Task on_marker_changed)
    : options_(options),
      loop_(loop),
      client_(*voter_clients[options.coordinator_id]),
      exchange_(exchange),
      witnesses_(witnesses),
      on_marker_changed_(std::move(on_marker_changed)),
      state_(exchange.GetOwnState()),
      directory_(options.directory),
      process_(options, directory_.GetDataDirectory(), directory_.GetLogFile()),
      trust_(options, loop, exchange, witnesses),
      owner_check_(options, loop, voter_clients),
      shared_data_time_(loop.GetTime()),
      attached_time_(loop.GetTime()),
      timer_(loop, kSupervisionInterval, [this] { RunTick(); }) {
  state_.set_is_obsolete(owner_check_.IsForeign());
  if (state_.is_obsolete()) {
    spdlog::warn("the store's data must be copied again: it is another coordinator's member");
    return;
  }
  state_.set_has_data(directory_.HasData());
  state_.set_marker(directory_.ReadMarker());
  state_.set_saved_epoch(directory_.ReadEpoch());
}

Marker MemberSupervisor::GetRequestedMarker() const {
  return state_.is_trusted() ? 0 : trust_.GetRequiredMarker().value_or(0);
}

void MemberSupervisor::RunTick() {
  if (const std::optional<std::string> description = process_.PollExit()) HandleExit(*description);
  if (process_.IsStopping() || is_discarding_) return;
  const VoterStates voters = exchange_.GetVoterStates();
  if (const std::string_view reason = FindObsoleteReason(voters); !reason.empty()) {
    spdlog::warn("the store's data must be copied again: {}", reason);
    state_.set_is_obsolete(true);
    state_.set_has_data(false);
    state_.set_marker(0);
    state_.set_is_trusted(false);
    state_.set_is_failing(false);
    return StopMember({});
  }
  trust_.UpdateTrust(voters);
  const bool must_save_epoch =
      state_.marker() > 0 && state_.saved_epoch() < state_.accepted_epoch();
  if (must_save_epoch || IsChosenSurvivor(voters, options_.coordinator_id)) {
    if (process_.IsStarted()) return StopMember("the store continues in a new epoch");
    if (std::exchange(is_starting_epoch_, true)) return;
    if (must_save_epoch) return SaveAcceptedEpoch();
    return WriteMarker(MakeMarker(FindEpoch(voters), GetMarkerRevision(state_.marker())), guard_);
  }
  if (state_.is_leader() || !IsSoleSurvivor(voters, options_.coordinator_id)) {
    shared_data_time_ = std::max(shared_data_time_, loop_.GetTime());
  }
  const std::optional<proto::StoreLoss> loss = FindLoss(voters);
  if (loss) {
    SetWaitReason(DescribeLoss(*loss) +
                  ". Restore a newer disk, or continue with 'codedlm store accept-loss'");
  }
  if (process_.IsStarted()) return SuperviseRunningMember(voters);
  if (!loss) SetWaitReason(SuperviseStoppedMember(voters));
}

std::string_view MemberSupervisor::FindObsoleteReason(const VoterStates& voters) {
  const TimePoint time = loop_.GetTime();
  if (!IsStrandedLearner(voters, options_.coordinator_id)) attached_time_ = time;
  if (!state_.has_data()) return {};
  // A new member has no log until etcd has written one, and has no marker before that.
  if (!process_.IsStarted() || state_.marker() > 0) owner_check_.CheckOwner(voters);
  if (owner_check_.IsForeign()) return "it is another coordinator's member, or a removed one";
  if (state_.marker() > 0 &&
      GetMarkerEpoch(state_.marker()) < GetMarkerEpoch(FindHighestMarker(voters))) {
    return "it is from an earlier epoch";
  }
  if (time - attached_time_ > kStrandedLearnerDelay)
    return "the cluster lost its quorum before this member could vote";
  return {};
}

void MemberSupervisor::SaveAcceptedEpoch() {
  const uint32_t epoch = state_.accepted_epoch();
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      [directory = directory_, status, epoch] { *status = directory.WriteEpoch(epoch); },
      guard_.WrapCallback([this, status, epoch] {
        is_starting_epoch_ = false;
        if (!status->IsOk()) return SetWaitReason(status->GetMessage());
        state_.set_saved_epoch(epoch);
      }));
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
  if (!state_.has_data()) state_.set_marker(0);
  earliest_start_time_ =
      loop_.GetTime() + std::min(failure_count_ * kRestartDelayPerFailure, kMaxRestartDelay);
}

void MemberSupervisor::SuperviseRunningMember(const VoterStates& voters) {
  const TimePoint time = loop_.GetTime();
  if (state_.is_leader() || !HasLeader(voters)) healthy_time_ = time;
  if (!trust_.MayRun(voters)) return StopMember("it is behind, and no current member supports it");
  if (time - healthy_time_ > kStuckTimeout) {
    replacement_deadline_ = time + kReplacementTimeout;
    return StopMember("it does not follow the leader");
  }
  if (time - shared_data_time_ > kSoleSurvivorDelay) {
    forces_new_cluster_ = true;
    // The replaced disks may return. An epoch hides the devices' records, so those must be known.
    if (witnesses_.HasReadQuorum()) state_.set_accepted_epoch(FindEpoch(voters) + 1);
    return StopMember("the other coordinators have lost their data");
  }
  if (is_divergent_ && AreAllVoting(voters)) {
    is_divergent_ = false;
    replacement_deadline_ = time + kReplacementTimeout;
    return StopMember("its content is damaged or differs from the others'");
  }
  // A forced cluster's database can hold writes that were dropped from its log. After a restart
  // the log begins at a snapshot, so new members copy the database instead of replaying the log.
  if (!is_forced_ || !is_marker_checked_) forced_write_time_ = time;
  if (time - forced_write_time_ > kSnapshotDelay) return StopMember("it is now the only member");
  CheckPeerUrls(voters);
  UpdateElectionHold();
  InitializeLogExtent();
  ProbeMember();
  UpdateMarker();
}

std::string MemberSupervisor::SuperviseStoppedMember(const VoterStates& voters) {
  const uint32_t own_id = options_.coordinator_id;
  const TimePoint time = loop_.GetTime();
  if (time < earliest_start_time_) return last_failure_;
  const bool has_leader = HasLeader(voters);
  if (!state_.has_data() && IsFirstBoot(voters) && !(has_leader && failure_count_ > 0)) {
    if (trust_.GetRequiredMarker() != 0) return "waiting for the devices to confirm a first boot";
    state_.clear_join_token();
    DiscardDataAndStart({.creates_cluster = true});
    return {};
  }
  // A full disk explains a failing member, and a fresh copy would fail too.
  const bool is_suspected = state_.is_failing() && !state_.lacks_space();
  if (has_leader && (!state_.has_data() || is_suspected || time < replacement_deadline_)) {
    return JoinCluster(voters);
  }
  state_.clear_join_token();
  if (!state_.has_data()) {
    return "this coordinator has no store data, and waits for two coordinators that have, or for "
           "all three";
  }
  if (time < replacement_deadline_) return "waiting for a leader to copy the store from";
  if (!trust_.MayRun(voters)) return trust_.DescribeWait();
  if (has_leader && !owner_check_.IsOwnerKnown())
    return "asking the leader whether this disk holds this coordinator's member";
  StartMember({.forces_new_cluster =
                   std::exchange(forces_new_cluster_, false) && IsSoleSurvivor(voters, own_id)});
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
  is_discarding_ = true;
  auto status = std::make_shared<Status>();
  auto on_discarded = [this, status, launch] {
    is_discarding_ = false;
    state_.clear_join_token();
    state_.set_marker(0);
    if (!status->IsOk()) return HandleExit(status->GetMessage());
    // A new member has promised nothing, so it has nothing to forget.
    state_.set_is_trusted(true);
    state_.set_is_failing(false);
    state_.set_is_obsolete(false);
    owner_check_.ResetOwner();
    is_divergent_ = false;
    StartMember(launch);
  };
  loop_.RunInBackground([directory = directory_, status] { *status = directory.DiscardData(); },
                        guard_.WrapCallback(on_discarded));
}

void MemberSupervisor::StartMember(const EtcdLaunch& launch) {
  Status status = CreateDirectories(options_.directory);
  if (status.IsOk()) status = process_.StartProcess(launch);
  if (!status.IsOk()) return HandleExit(status.GetMessage());
  process_guard_.emplace();
  is_probing_ = false;
  is_updating_marker_ = false;
  is_marker_checked_ = false;
  is_forced_ = launch.forces_new_cluster;
  start_time_ = healthy_time_ = loop_.GetTime();
  next_url_check_time_ = start_time_ + kUrlCheckInterval;
  // A forced member needs time to replay its log and elect itself.
  shared_data_time_ = start_time_ + (launch.forces_new_cluster ? kStuckTimeout : Duration::zero());
  state_.set_has_data(true);
  state_.set_is_running(true);
}

void MemberSupervisor::StopMember(std::string_view reason) {
  if (!reason.empty()) spdlog::warn("stopping the etcd member: {}", reason);
  process_.StopProcess();
  process_guard_.reset();
  state_.set_is_running(false);
  state_.set_is_leader(false);
  state_.set_is_learner(false);
  state_.clear_voting_member_id();
  exchange_.PublishState();
}

// After all voters have moved, no member can reach another, and only a quorum could correct their
// peer URLs. The newest disk then continues alone in a new epoch, and the others copy it.
void MemberSupervisor::CheckPeerUrls(const VoterStates& voters) {
  const uint32_t own_id = options_.coordinator_id;
  if (HasLeader(voters)) next_url_check_time_ = loop_.GetTime() + kUrlCheckInterval;
  if (loop_.GetTime() < next_url_check_time_ || !MayStartEpoch(voters, own_id)) return;
  next_url_check_time_ = loop_.GetTime() + kUrlCheckInterval;
  auto has_moved = std::make_shared<bool>();
  auto compare_urls = [options = options_, own_id, has_moved] {
    const auto urls = FetchPeerUrls(
        options.credentials, {GetLocalHost(options), options.coordinators[own_id].peer_port});
    *has_moved = urls.IsOk() && urls->size() > 1 &&
                 std::ranges::none_of(options.coordinators, [&](const EtcdAddress& address) {
                   return std::ranges::count(*urls, MakePeerUrl(address)) > 0;
                 });
  };
  loop_.RunInBackground(compare_urls, process_guard_->WrapCallback([this, own_id, has_moved] {
    const VoterStates states = exchange_.GetVoterStates();
    if (!*has_moved || !MayStartEpoch(states, own_id)) return;
    spdlog::info("all voters have new addresses, so the store continues from the newest disk");
    state_.set_accepted_epoch(FindEpoch(states) + 1);
  }));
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
        const bool is_voting = status.IsOk() && status->has_leader && !status->is_learner;
        state_.set_voting_member_id(is_voting ? status->member_id : 0);
        if (!is_voting) return;
        if (HasLeader(exchange_.GetVoterStates())) next_probe_time_ = time + kProbeInterval;
        healthy_time_ = time;
        wait_reason_.clear();
        if (time - start_time_ < kStableUptime) return;
        failure_count_ = 0;
        state_.set_is_failing(false);
      }));
}

void MemberSupervisor::UpdateMarker() {
  // The first marker ends the first boot. After each start, the old one is checked against the
  // data.
  const uint32_t epoch =
      state_.marker() > 0 ? GetMarkerEpoch(state_.marker()) : FindEpoch(exchange_.GetVoterStates());
  const Marker requested = std::max({exchange_.GetRequestedMarker(), GetRequestedMarker(),
                                     state_.marker(), MakeMarker(epoch, 1)});
  if (!process_guard_ || is_updating_marker_) return;
  if (state_.marker() == requested && is_marker_checked_) return;
  if (requested <= attempted_marker_ && loop_.GetTime() < marker_retry_time_) return;
  is_updating_marker_ = true;
  attempted_marker_ = requested;
  // A write that changes nothing, not a read: etcd syncs its commit index only together with a log
  // entry, and --force-new-cluster drops every entry above the synced index. Once this entry is
  // applied here, the synced index covers `requested`, which was committed before it.
  auto on_applied = [this, requested, epoch](const Result<StorePosition>& position) {
    marker_retry_time_ = loop_.GetTime() + kMarkerRetryDelay;
    is_marker_checked_ |= position.IsOk();
    const Marker applied = position.IsOk() ? MakeMarker(epoch, position->revision) : 0;
    is_updating_marker_ = position.IsOk() && std::min(applied, requested) != state_.marker();
    if (!is_updating_marker_) return;
    if (applied < state_.marker()) {
      trust_.ReportFork(applied, state_.marker());
      state_.set_marker(applied);
    }
    WriteMarker(std::min(applied, requested), *process_guard_);
  };
  client_.CommitTransaction({.deleted_prefixes = {kUnusedPrefix}},
                            process_guard_->WrapCallback(on_applied));
}

void MemberSupervisor::WriteMarker(Marker marker, CallbackGuard& guard) {
  auto status = std::make_shared<Status>();
  auto on_written = [this, status, marker] {
    is_updating_marker_ = is_starting_epoch_ = false;
    if (!status->IsOk()) {
      marker_retry_time_ = loop_.GetTime() + kMaxRestartDelay;
      return spdlog::warn("{}", status->GetMessage());
    }
    state_.set_marker(marker);
    exchange_.PublishState();
    on_marker_changed_();
    UpdateMarker();
  };
  loop_.RunInBackground(
      [directory = directory_, status, marker] { *status = directory.WriteMarker(marker); },
      guard.WrapCallback(on_written));
}

}  // namespace codedlm::store
