#include "store/epoch_change.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "store/etcd_process.h"
#include "store/member_trust.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kSoleSurvivorDelay = std::chrono::seconds(2);
// etcd also exits for reasons that pass, such as a busy port or a lack of memory.
constexpr Duration kFailingVoterDelay = std::chrono::seconds(30);
// A member has replayed its log, and has had time for an election.
constexpr Duration kUrlCheckInterval = std::chrono::seconds(3);
constexpr Duration kEpochWriteRetryDelay = std::chrono::seconds(1);

// Whether the members cannot correct their peer URLs by consensus. Either none reaches another, or
// one receives another's messages, in which case etcd also rejects the update as a duplicate.
bool AreUrlsIrreparable(const EtcdOptions& options, const VoterStates& voters,
                        const std::vector<EtcdMember>& members) {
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
  if (members.size() < 2 || (has_published_peer && peer_member_count == 0)) return false;
  return has_misdirected_member || (current_count == 0 && !HasLeader(voters));
}

}  // namespace

EpochChange::EpochChange(const EtcdOptions& options, EventLoop& loop, MemberExchange& exchange,
                         WitnessClient& witnesses, MarkerFile& marker_file,
                         EventLoop::Task on_chosen)
    : options_(options),
      loop_(loop),
      exchange_(exchange),
      witnesses_(witnesses),
      marker_file_(marker_file),
      on_chosen_(std::move(on_chosen)),
      state_(exchange.GetOwnState()),
      directory_(options.directory),
      quorum_time_(loop.GetTime()) {
  state_.set_supports_epoch_votes(true);
}

void EpochChange::LoadSavedEpoch() {
  state_.set_saved_epoch(state_.marker() > 0 ? directory_.ReadEpoch() : 0);
  state_.clear_epoch_vote();
  resumed_epoch_ =
      state_.saved_epoch() > GetMarkerEpoch(state_.marker()) ? state_.saved_epoch() : 0;
}

void EpochChange::DeferProposal(Duration duration) {
  quorum_time_ = std::max(quorum_time_, loop_.GetTime() + duration);
}

void EpochChange::RestartUrlCheck() {
  next_url_check_time_ = loop_.GetTime() + kUrlCheckInterval;
  url_guard_.emplace();
}

std::string EpochChange::ProposeEpoch(const VoterStates& voters) {
  const uint32_t own_id = options_.coordinator_id;
  const TimePoint time = loop_.GetTime();
  CheckPeerUrls(voters);
  if (state_.is_leader() && !state_.is_damaged()) quorum_time_ = time;
  const std::optional<proto::StoreLoss> loss = FindPossibleLoss(voters);
  const bool is_survivor_starting = std::ranges::any_of(voters, [](const auto* state) {
    return state != nullptr && state->needs_new_cluster() && HasIntactData(*state);
  });
  if (!loss || is_survivor_starting) DeferProposal({});
  if (!loss || state_.marker() == 0) return {};
  if (state_.is_damaged() && loss->kept_marker() == 0) return DescribePossibleLoss(options_, *loss);

  if (HasOnlyData(voters, own_id) && HasIntactData(state_)) {
    if (!state_.is_running() || !IsSoleSurvivor(voters, own_id)) DeferProposal({});
    if (time - quorum_time_ < kSoleSurvivorDelay) return {};
    if (!witnesses_.HasReadQuorum()) return DescribePossibleLoss(options_, *loss);
    StartEpoch(voters, "the other coordinators have lost their data");
    return {};
  }
  if (time - quorum_time_ < kFailingVoterDelay) return {};
  if (!MayAbandonFailingVoters(voters)) {
    if (!HasForkWithoutMajority(voters)) return DescribePossibleLoss(options_, *loss);
    return "the logs of two voters contradict each other, and the third voter has no data. Restore "
           "its disk, or start the devices and continue with 'codedlm store accept-loss'";
  }
  if (MayStartEpoch(voters, own_id)) StartEpoch(voters, "etcd cannot run on the other voters");
  return {};
}

void EpochChange::CheckPeerUrls(const VoterStates& voters) {
  const uint32_t own_id = options_.coordinator_id;
  if (!state_.is_running() || loop_.GetTime() < next_url_check_time_ ||
      !MayStartEpoch(voters, own_id)) {
    return;
  }
  next_url_check_time_ = loop_.GetTime() + kUrlCheckInterval;
  auto members = std::make_shared<std::vector<EtcdMember>>();
  auto fetch_members = [options = options_, own_id, members] {
    Result<std::vector<EtcdMember>> stored = FetchStoredMembers(
        options.credentials, {GetLocalHost(options), options.coordinators[own_id].peer_port});
    if (stored.IsOk()) *members = *std::move(stored);
  };
  loop_.RunInBackground(fetch_members, url_guard_->WrapCallback([this, own_id, members] {
    const VoterStates states = exchange_.GetVoterStates();
    if (!state_.is_running() || !MayStartEpoch(states, own_id)) return;
    if (AreUrlsIrreparable(options_, states, *members))
      return StartEpoch(states, "the voters have new addresses");
    // The configured addresses cannot change while this process runs.
    const bool are_all_known =
        std::ranges::all_of(states, [](const auto* state) { return state->member_id() != 0; });
    if (members->size() == states.size() && are_all_known && HasLeader(states))
      next_url_check_time_ = TimePoint::max();
  }));
}

void EpochChange::StartEpoch(const VoterStates& voters, std::string_view reason) {
  state_.set_accepted_epoch(FindEpoch(voters) + 1);
  spdlog::info("store: starting epoch {}, because {}", state_.accepted_epoch(), reason);
  exchange_.PublishState();
}

std::string EpochChange::ContinueEpoch(const VoterStates& voters, const LogSummary& log) {
  const uint32_t epoch = state_.accepted_epoch();
  const bool has_all_voters = CountVotersInContact(voters) == voters.size();
  std::string reason =
      write_status_.IsOk()
          ? "waiting for all three voting coordinators, to continue from the newest disk"
          : write_status_.GetMessage();
  if (!has_all_voters || state_.epoch_vote().epoch() != epoch) incomplete_time_ = loop_.GetTime();
  if (is_writing_) return reason;
  const bool may_write = loop_.GetTime() >= write_retry_time_;
  if (state_.saved_epoch() < epoch && may_write) {
    SaveEpoch(epoch);
    return reason;
  }
  if (!has_all_voters || std::max(state_.saved_epoch(), attempted_epoch_) < epoch) return reason;
  // A disk that is now missing may have continued this epoch. One epoch must have one history.
  if (std::exchange(resumed_epoch_, 0) == epoch &&
      std::ranges::any_of(voters, [](const auto* state) { return state->marker() == 0; })) {
    StartEpoch(voters, "the previous one was interrupted");
    return reason;
  }
  proto::EpochVote& vote = *state_.mutable_epoch_vote();
  vote.set_epoch(epoch);
  vote.set_log_term(log.last_term);
  vote.set_log_index(log.last_index);

  const bool is_accepted = IsLossAccepted(voters);
  const std::optional<proto::StoreLoss> loss = FindPossibleLoss(voters);
  if (!is_accepted && loss && loss->kept_marker() < loss->lost_marker())
    return DescribePossibleLoss(options_, *loss);
  // An untrusted voter first reads the devices, or records that it could not.
  if (!IsChosenSurvivor(voters, options_.coordinator_id) || !may_write ||
      (!is_accepted && !state_.is_trusted() && state_.awaits_witnesses())) {
    return reason;
  }
  // The survivor's log has every voter's marker, unless a loss was accepted.
  const Marker marker =
      MakeMarker(epoch, is_accepted ? 1 : GetMarkerRevision(FindHighestMarker(voters)));
  if (!is_accepted && !IsFencedByPeer(voters, options_.coordinator_id) && !FenceDevices(marker)) {
    const bool is_overdue = loop_.GetTime() - incomplete_time_ > options_.witness_timeout;
    return loss && is_overdue ? DescribePossibleLoss(options_, *loss)
                              : "recording the new epoch on the devices";
  }
  if (is_accepted) state_.clear_content_digest();
  WriteSurvivorMarker(marker, log.last_index);
  return reason;
}

void EpochChange::SaveEpoch(uint32_t epoch) {
  is_writing_ = true;
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      [directory = directory_, status, epoch] { *status = directory.WriteEpoch(epoch); },
      guard_.WrapCallback([this, status, epoch] {
        is_writing_ = false;
        attempted_epoch_ = epoch;
        write_status_ = *status;
        if (status->IsOk()) return state_.set_saved_epoch(epoch);
        write_retry_time_ = loop_.GetTime() + kEpochWriteRetryDelay;
      }));
}

// Two replaced disks may return, or may still run. Any write that they confirm on n - k + 1 devices
// either precedes this record on an honest device, which then reports it, or is refused after it.
bool EpochChange::FenceDevices(Marker marker) {
  // The record replaces this coordinator's former one, which may prove a loss.
  if (!witnesses_.HasReadQuorum() || state_.has_unchecked_marker()) return false;
  if (std::exchange(fence_marker_, marker) == marker)
    return witnesses_.GetConfirmedMarker() >= marker;
  witnesses_.RestartRead();
  witnesses_.WriteMarker(marker);
  return false;
}

void EpochChange::WriteSurvivorMarker(Marker marker, uint64_t log_index) {
  is_writing_ = true;
  proto::StoredMarker stored;
  stored.set_marker(marker);
  stored.set_log_index(log_index);
  stored.set_needs_new_cluster(true);
  if (state_.has_content_digest()) *stored.mutable_content_digest() = state_.content_digest();
  stored.set_rejects_legacy_markers(state_.rejects_legacy_markers());
  marker_file_.WriteMarker(stored, guard_, [this, marker](const Status& status) {
    is_writing_ = false;
    write_status_ = status;
    if (!status.IsOk()) {
      write_retry_time_ = loop_.GetTime() + kEpochWriteRetryDelay;
      return;
    }
    spdlog::info("this disk is the newest, so it continues the store in a new epoch");
    // The record stops the disks that were absent.
    if (!state_.has_unchecked_marker()) witnesses_.WriteMarker(marker);
    on_chosen_();
  });
}

}  // namespace codedlm::store
