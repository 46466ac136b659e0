#include "store/member_trust.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

// A new station may have no device yet. Devices that are running connect within this time.
constexpr Duration kFirstBootWitnessTimeout = std::chrono::seconds(2);

}  // namespace

std::string DescribeLoss(const proto::StoreLoss& loss) {
  const bool is_same_epoch =
      GetMarkerEpoch(loss.kept_marker()) == GetMarkerEpoch(loss.lost_marker());
  return fmt::format(
      "the coordinators' disks end at revision {}, but revision {}{} was confirmed. The requests, "
      "new API keys, key revocations, exclusions and board replacements in between are lost",
      GetMarkerRevision(loss.kept_marker()), GetMarkerRevision(loss.lost_marker()),
      is_same_epoch ? "" : " of a later epoch");
}

MemberTrust::MemberTrust(const EtcdOptions& options, EventLoop& loop, MemberExchange& exchange,
                         WitnessClient& witnesses)
    : options_(options),
      loop_(loop),
      exchange_(exchange),
      witnesses_(witnesses),
      state_(exchange.GetOwnState()),
      start_time_(loop.GetTime()) {
  state_.set_awaits_witnesses(true);
}

void MemberTrust::UpdateTrust(const VoterStates& voters) {
  AdoptPeerReports(voters);
  // The lost voters may have confirmed writes without this one since it read the devices. Their
  // replacements cannot find that out, because devices connect only once there is a model.
  const bool has_only_data = HasOnlyData(voters, options_.coordinator_id);
  if (!std::exchange(has_only_data_, has_only_data) && has_only_data) {
    witnesses_.RestartRead();
    start_time_ = loop_.GetTime();
  }
  const Marker witnessed_marker = witnesses_.GetHighestMarker();
  state_.set_witnessed_marker(
      GetMarkerEpoch(witnessed_marker) >= FindEpoch(voters) ? witnessed_marker : 0);
  const Duration timeout =
      IsFirstBoot(voters) ? kFirstBootWitnessTimeout : options_.witness_timeout;
  state_.set_awaits_witnesses(!witnesses_.HasReadQuorum() &&
                              loop_.GetTime() - start_time_ < timeout);
  CheckLateWitnesses(voters);
  if (state_.has_fork()) {
    state_.set_is_trusted(false);
    required_marker_.reset();
  } else if (!state_.is_trusted()) {
    UpdateRequiredMarker(voters);
    state_.set_is_trusted(state_.has_data() && required_marker_ &&
                          state_.marker() >= *required_marker_);
  }
}

void MemberTrust::AdoptPeerReports(const VoterStates& voters) {
  const uint32_t epoch = FindEpoch(voters);
  state_.set_accepted_epoch(epoch > GetMarkerEpoch(FindHighestMarker(voters)) ? epoch : 0);
  for (const proto::MemberState* peer : voters) {
    if (peer == nullptr || peer == &state_) continue;
    if (peer->has_fork() && !state_.has_fork()) *state_.mutable_fork() = peer->fork();
    if (peer->has_unchecked_marker() && !state_.has_unchecked_marker() && !state_.is_trusted() &&
        !state_.has_checked_marker()) {
      state_.set_unchecked_marker(peer->unchecked_marker());
    }
  }
  if (state_.has_fork() && GetMarkerEpoch(state_.fork().lost_marker()) < epoch) state_.clear_fork();
}

// No coordinator writes to the devices while a voter has an unchecked marker, so a higher record
// is from a history that these disks have lost.
void MemberTrust::CheckLateWitnesses(const VoterStates& voters) {
  if (!state_.has_unchecked_marker()) return;
  const Marker marker = state_.unchecked_marker();
  const bool is_checked_by_peer = std::ranges::any_of(voters, [&](const auto* voter) {
    return voter != nullptr && voter->has_checked_marker() && voter->checked_marker() >= marker;
  });
  if (!is_checked_by_peer && state_.witnessed_marker() > marker) {
    // A voter that is cut off cannot know whether the others have checked, and written since.
    if (CountVotersInContact(voters) > voters.size() / 2)
      ReportFork(marker, state_.witnessed_marker());
  } else if (is_checked_by_peer || witnesses_.HasReadQuorum() || witnesses_.HasWriteQuorum()) {
    state_.set_checked_marker(marker);
    state_.clear_unchecked_marker();
  }
}

void MemberTrust::UpdateRequiredMarker(const VoterStates& voters) {
  const uint32_t own_id = options_.coordinator_id;
  std::optional<Marker> marker = FindRequiredMarker(voters, own_id, witnesses_.HasReadQuorum());
  if (!marker && !required_marker_ && HasAllMarkers(voters) &&
      (!state_.awaits_witnesses() || state_.has_unchecked_marker() ||
       state_.has_checked_marker())) {
    marker = FindRequiredMarker(voters, own_id, /*has_read_quorum=*/true);
    if (!state_.has_unchecked_marker() && !state_.has_checked_marker() && !FindLoss(voters))
      state_.set_unchecked_marker(*marker);
  }
  if (!marker) {
    if (state_.accepted_epoch() != 0) required_marker_.reset();
    return;
  }
  // Each result is sufficient by itself, and keeping the lowest avoids chasing a busy cluster.
  required_marker_ = std::min(*marker, required_marker_.value_or(*marker));
}

bool MemberTrust::MayRun(const VoterStates& voters) const {
  // The survivor of an accepted loss first writes its marker.
  if (state_.accepted_epoch() != 0 && FindHighestMarker(voters) > 0 && !state_.is_running())
    return false;
  return state_.is_trusted() ||
         (required_marker_ && MayCatchUp(voters, options_.coordinator_id, *required_marker_));
}

std::string MemberTrust::DescribeWait() const {
  if (state_.accepted_epoch() != 0)
    return "waiting for all three voting coordinators, to continue from the newest disk";
  if (!required_marker_) {
    return fmt::format(
        "waiting for all three voting coordinators, or for {} devices, to confirm "
        "that this disk is current",
        options_.data_shard_count + options_.max_faulty_count);
  }
  return fmt::format(
      "this disk has revision {}; waiting for a coordinator that has revision {}, or for all three "
      "voting coordinators to establish its loss",
      GetMarkerRevision(state_.marker()), GetMarkerRevision(*required_marker_));
}

void MemberTrust::ReportFork(Marker kept_marker, Marker lost_marker) {
  state_.mutable_fork()->set_kept_marker(kept_marker);
  state_.mutable_fork()->set_lost_marker(lost_marker);
}

Result<std::string> MemberTrust::AcceptLoss() {
  const VoterStates voters = exchange_.GetVoterStates();
  if (CountVotersInContact(voters) < voters.size()) {
    return MakeError(StatusCode::kUnavailable,
                     "only {} of {} voting coordinators are in contact. Start the others, with an "
                     "empty disk if need be, so that the newest disk can be chosen",
                     CountVotersInContact(voters), voters.size());
  }
  const std::optional<proto::StoreLoss> loss = FindLoss(voters);
  if (!loss) return MakeError(StatusCode::kConflict, "the store has lost no revision");
  const std::string description = DescribeLoss(*loss);
  spdlog::warn("the administrator has accepted a loss: {}", description);
  state_.set_accepted_epoch(GetMarkerEpoch(loss->lost_marker()) + 1);
  exchange_.PublishState();
  return description;
}

}  // namespace codedlm::store
