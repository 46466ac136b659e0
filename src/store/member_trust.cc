#include "store/member_trust.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

// A new station may have no device yet. Devices that are running connect within this time.
constexpr Duration kFirstBootWitnessTimeout = std::chrono::seconds(2);
// After a pause or a partition, a peer's old states arrive first, and hide a working cluster.
constexpr Duration kCurrentStateDelay = std::chrono::seconds(1);
constexpr Duration kTrustSaveRetryDelay = std::chrono::seconds(2);
constexpr size_t kLossIdBytes = 6;  // JavaScript is exact to 53 bits.

std::string DescribeUndecidedFork(const EtcdOptions& options) {
  return fmt::format(
      "the logs of two voters contradict each other, and only the devices can tell which one has "
      "the acknowledged writes. Start {} devices. If that is impossible, stop the voters, move "
      "store/ away on all but the one to keep, start them, and run 'codedlm store accept-loss'",
      options.data_shard_count + options.max_faulty_count);
}

}  // namespace

std::string DescribeLoss(const proto::StoreLoss& loss) {
  if (loss.kept_marker() >= loss.lost_marker()) {
    return fmt::format(
        "the only usable disk has revision {}. Any requests, new API keys, key revocations, "
        "exclusions and board replacements that only the other disks have are lost",
        GetMarkerRevision(loss.kept_marker()));
  }
  const bool is_same_epoch =
      GetMarkerEpoch(loss.kept_marker()) == GetMarkerEpoch(loss.lost_marker());
  return fmt::format(
      "the coordinators' disks end at revision {}, but revision {}{} was confirmed. The requests, "
      "new API keys, key revocations, exclusions and board replacements in between are lost",
      GetMarkerRevision(loss.kept_marker()), GetMarkerRevision(loss.lost_marker()),
      is_same_epoch ? "" : " of a later epoch");
}

std::string DescribePossibleLoss(const EtcdOptions& options, const proto::StoreLoss& loss) {
  const std::string remedy =
      loss.kept_marker() < loss.lost_marker()
          ? fmt::format("no intact disk has revision {}. Restore one",
                        GetMarkerRevision(loss.lost_marker()))
          : fmt::format(
                "only one voter has usable data. Restore another's, start {} devices if the "
                "others are empty",
                std::max(options.data_shard_count + options.max_faulty_count,
                         options.device_count - options.data_shard_count + 1));
  return remedy + ", or continue with 'codedlm store accept-loss'";
}

std::string DescribeCatchUpWait(const EtcdOptions& options, const VoterStates& voters,
                                const TrustStatus& trust) {
  const proto::MemberState& own = *voters[options.coordinator_id];
  if (trust.unchecked_record) {
    return fmt::format(
        "the store started at revision {} without its devices, which know revision {}; waiting for "
        "all three voting coordinators to tell whether that is a loss",
        GetMarkerRevision(own.unchecked_marker()), GetMarkerRevision(*trust.unchecked_record));
  }
  if (!trust.required_marker) {
    return fmt::format(
        "waiting for all three voting coordinators, or for {} devices, to confirm "
        "that this disk is current",
        options.data_shard_count + options.max_faulty_count);
  }
  return fmt::format(
      "this disk has revision {}; waiting for a coordinator that has revision {}, or for all three "
      "voting coordinators to establish its loss",
      GetMarkerRevision(FindEffectiveMarker(voters, own)),
      GetMarkerRevision(*trust.required_marker));
}

MemberTrust::MemberTrust(const MemberContext& context, WitnessClient& witnesses)
    : MemberContext(context),
      witnesses_(witnesses),
      start_time_(loop_.GetTime()),
      trust_(directory_->ReadTrust()) {
  state_.set_awaits_witnesses(true);
  const std::string station_id = ComputeStationId(options_.station_secret);
  if (trust_.station_id() != station_id) trust_.Clear();
  trust_.set_station_id(station_id);
  written_bytes_ = trust_.SerializeAsString();
  exchange_.SetGenerations({trust_.generations().begin(), trust_.generations().end()});
  PublishTrust();
}

TrustStatus MemberTrust::UpdateTrust(const VoterStates& voters) {
  const std::vector<uint32_t>& generations = exchange_.GetGenerations();
  trust_.mutable_generations()->Assign(generations.begin(), generations.end());
  const TimePoint time = loop_.GetTime();
  if (time - std::exchange(update_time_, time) > kCurrentStateDelay ||
      CountVotersInContact(voters) < voters.size())
    contact_start_time_ = time;
  AdoptPeerReports(voters);
  UpdateDeviceRecords(voters);
  CheckLateWitnesses(voters);
  if (trust_.has_fork()) {
    state_.set_is_trusted(false);
    required_marker_.reset();
  } else if (const std::optional<proto::StoreLoss> loss = FindLoss(voters)) {
    trust_.set_witnessed_marker(std::max(trust_.witnessed_marker(), loss->lost_marker()));
  }
  if (!trust_.has_fork() && !state_.is_trusted() && !NeedsDevicesForFork()) {
    UpdateRequiredMarker(voters);
    PublishTrust();
    state_.set_is_trusted(state_.has_data() && required_marker_ && !FindUncheckedRecord(voters) &&
                          FindLogMarker(voters, state_) >= *required_marker_);
  }
  PublishTrust();
  return {required_marker_, FindUncheckedRecord(voters), witnesses_.HasReadQuorum(),
          FindStartBlocker()};
}

void MemberTrust::UpdateDeviceRecords(const VoterStates& voters) {
  // The other voters may have confirmed writes without this one since it read the devices.
  const bool had_only_data = std::exchange(has_only_data_, HasOnlyData(voters, own_id_));
  const bool had_undecided_fork = std::exchange(
      has_undecided_fork_, HasUndecidedFork(voters) || HasForkWithoutTrustedVoter(voters));
  if ((has_only_data_ && !had_only_data) || (has_undecided_fork_ && !had_undecided_fork)) {
    witnesses_.RestartRead();
    start_time_ = loop_.GetTime();
  }
  const uint32_t valid_epoch = FindValidEpoch(voters);
  const uint32_t epoch = FindEpoch(voters);
  state_.set_witnessed_marker(
      std::max(witnesses_.FindHighestRecord(valid_epoch, epoch),
               RebaseMarker(trust_.witnessed_marker(), valid_epoch, epoch)));
  *state_.mutable_witness_record() = witnesses_.GetHighestRecord();
  const Duration timeout =
      IsFirstBoot(voters) ? kFirstBootWitnessTimeout : options_.witness_timeout;
  state_.set_awaits_witnesses(!witnesses_.HasReadQuorum() &&
                              loop_.GetTime() - start_time_ < timeout);
}

void MemberTrust::AdoptPeerReports(const VoterStates& voters) {
  const uint32_t epoch = FindEpoch(voters);
  state_.set_accepted_epoch(epoch > GetMarkerEpoch(FindHighestMarker(voters)) ? epoch : 0);
  for (const proto::MemberState* peer : voters) {
    if (peer == nullptr || peer == &state_) continue;
    if (peer->loss_epoch() > trust_.loss_epoch()) {
      trust_.set_loss_epoch(peer->loss_epoch());
      trust_.set_refuted_mask(peer->refuted_mask());
    }
    if (peer->has_fork() && peer->fork().lost_marker() > 0 &&
        (!trust_.has_fork() || GetMarkerEpoch(peer->fork().lost_marker()) >
                                   GetMarkerEpoch(trust_.fork().lost_marker()))) {
      *trust_.mutable_fork() = peer->fork();
    }
    AdoptCheck(*peer);
  }
  // No epoch starts during a fork, unless its loss has been accepted.
  if (trust_.has_fork() && GetMarkerEpoch(trust_.fork().lost_marker()) < FindValidEpoch(voters))
    trust_.clear_fork();
  const uint32_t check_epoch = GetOwnCheckOrder().first;
  if (trust_.has_fork() || check_epoch < trust_.loss_epoch()) trust_.set_is_check_pending(false);
  PublishTrust();
}

CheckOrder MemberTrust::GetOwnCheckOrder() const {
  return MakeCheckOrder(trust_.check_number(), trust_.check_marker(), trust_.check_loss_epoch());
}

void MemberTrust::AdoptCheck(const proto::MemberState& peer) {
  if (GetCheckOrder(peer) > GetOwnCheckOrder()) {
    const bool is_pending = peer.has_unchecked_marker();
    StartCheck(peer.check_number(), is_pending ? peer.unchecked_marker() : peer.checked_marker(),
               peer.check_loss_epoch());
  }
  if (peer.has_checked_marker() && GetCheckOrder(peer) == GetOwnCheckOrder())
    trust_.set_is_check_pending(false);
}

void MemberTrust::StartCheck(uint64_t check_number, Marker marker, uint32_t loss_epoch) {
  trust_.set_check_loss_epoch(loss_epoch);
  trust_.set_check_number(check_number);
  trust_.set_check_marker(marker);
  trust_.set_is_check_pending(true);
  trust_.clear_unchecked_record();
  // A replaced disk may have read the devices before it confirmed a write with them.
  if (state_.is_trusted() || loss_epoch != 0) witnesses_.RestartRead();
}

std::optional<Marker> MemberTrust::FindUncheckedRecord(const VoterStates& voters) const {
  const Marker record = std::max(
      trust_.unchecked_record(),
      witnesses_.FindHighestRecord(GetMarkerEpoch(trust_.check_marker()), FindEpoch(voters)));
  if (!trust_.is_check_pending() || record <= trust_.check_marker()) return std::nullopt;
  return record;
}

// No coordinator writes to the devices while a voter has an unchecked marker, so a higher record
// is from a history that these disks have lost.
void MemberTrust::CheckLateWitnesses(const VoterStates& voters) {
  if (const std::optional<Marker> record = FindUncheckedRecord(voters)) {
    trust_.set_unchecked_record(*record);
    // An absent voter may have ended the check, and written since. The peer that it did so with
    // may have lost its disk, so even a majority can only stop and wait.
    const size_t contact_count = CountVotersInContact(voters);
    if (contact_count > voters.size() / 2) state_.set_is_trusted(false);
    if (contact_count == voters.size()) ReportFork(trust_.check_marker(), *record);
  } else if (witnesses_.HasReadQuorum()) {
    trust_.set_is_check_pending(false);
  }
}

// The markers of a working cluster are no bound for the records that it writes.
bool MemberTrust::MayStartCheck(const VoterStates& voters) const {
  return !HasLeader(voters) && (state_.has_data() || IsFirstBoot(voters)) &&
         update_time_ - contact_start_time_ >= kCurrentStateDelay;
}

void MemberTrust::UpdateRequiredMarker(const VoterStates& voters) {
  std::optional<Marker> marker = FindRequiredMarker(voters, own_id_, witnesses_.HasReadQuorum());
  if (required_marker_ && GetMarkerEpoch(*required_marker_) < FindValidEpoch(voters))
    required_marker_.reset();
  const bool has_stopped_waiting = std::ranges::any_of(voters, [&](const auto* voter) {
    return voter != nullptr && !voter->awaits_witnesses() &&
           (voter == &state_ || voter->has_unchecked_marker());
  });
  if (!marker && CountVotersInContact(voters) == voters.size() && !FindLoss(voters) &&
      (has_stopped_waiting || IsLossAccepted(voters))) {
    marker = std::max(*FindRequiredMarker(voters, own_id_, /*has_read_quorum=*/true),
                      FindHighestMarker(voters));
    if (!required_marker_ && !trust_.is_check_pending() &&
        GetMarkerEpoch(*marker) >= trust_.loss_epoch()) {
      if (!MayStartCheck(voters)) return;
      StartCheck(trust_.check_number() + 1, FindHighestMarker(voters), /*loss_epoch=*/0);
    }
  }
  // The highest marker may be from unprotected writes that the other two voters have lost. They can
  // then never reach it, and its disk can be replaced only when both vote.
  if (CountVoters(voters, &proto::MemberState::is_running) > 1 && !catch_up_time_)
    catch_up_time_ = loop_.GetTime();
  if (marker && catch_up_time_ && loop_.GetTime() - *catch_up_time_ > options_.stuck_timeout &&
      witnesses_.HasReadQuorum() && CountVotersInContact(voters) == voters.size()) {
    marker = std::min(*marker, FindMajorityMarker(voters, own_id_));
  }
  // Each result is sufficient by itself, and keeping the lowest avoids chasing a busy cluster.
  if (marker) required_marker_ = std::min(*marker, required_marker_.value_or(*marker));
}

bool MemberTrust::IsTrustSaved() const {
  return !is_saving_ && trust_.SerializeAsString() == written_bytes_;
}

std::string MemberTrust::FindStartBlocker() const {
  if (NeedsDevicesForFork()) return DescribeUndecidedFork(options_);
  // A restart must remember that the store has started without its devices.
  if (!trust_.is_check_pending() || (IsTrustSaved() && save_status_.IsOk())) return {};
  return save_status_.IsOk() ? "recording that the store starts without its devices"
                             : save_status_.GetMessage();
}

void MemberTrust::PublishTrust() {
  state_.set_loss_epoch(trust_.loss_epoch());
  state_.set_refuted_mask(trust_.refuted_mask());
  state_.clear_fork();
  if (trust_.has_fork()) *state_.mutable_fork() = trust_.fork();
  // The end of a check lets the coordinators write higher records. After a restart, those would
  // look like a loss to a voter whose file still has the check.
  if (trust_.is_check_pending()) {
    state_.set_check_loss_epoch(trust_.check_loss_epoch());
    state_.set_check_number(trust_.check_number());
    state_.set_unchecked_marker(trust_.check_marker());
    state_.clear_checked_marker();
  } else if (trust_.check_number() != 0 && IsTrustSaved()) {
    state_.set_check_loss_epoch(trust_.check_loss_epoch());
    state_.set_check_number(trust_.check_number());
    state_.set_checked_marker(trust_.check_marker());
    state_.clear_unchecked_marker();
  }
  if (is_saving_ ||
      (IsTrustSaved() && (save_status_.IsOk() || loop_.GetTime() < save_retry_time_))) {
    return;
  }
  is_saving_ = true;
  written_bytes_ = trust_.SerializeAsString();
  RunOnDisk([trust = trust_](const auto& disk) { return disk.WriteTrust(trust); }, guard_,
            [this](const Status& status) {
              is_saving_ = false;
              if (!status.IsOk() && save_status_.IsOk()) spdlog::warn("{}", status.GetMessage());
              save_status_ = status;
              save_retry_time_ = loop_.GetTime() + kTrustSaveRetryDelay;
              PublishTrust();
              exchange_.PublishState();
            });
}

void MemberTrust::ReportFork(Marker kept_marker, Marker lost_marker) {
  // Both get the current epoch, so that only a later one ends the fork.
  const Marker epoch_start = MakeMarker(FindEpoch(exchange_.GetVoterStates()), 0);
  const auto raise_epoch = [&](Marker marker) {
    return std::max(marker, epoch_start + GetMarkerRevision(marker));
  };
  trust_.mutable_fork()->set_kept_marker(raise_epoch(kept_marker));
  trust_.mutable_fork()->set_lost_marker(raise_epoch(lost_marker));
  trust_.set_is_check_pending(false);
  PublishTrust();
}

Result<proto::StoreLoss> MemberTrust::FindAcceptableLoss(const VoterStates& voters) {
  if (CountVotersInContact(voters) < voters.size()) {
    return MakeError(StatusCode::kUnavailable,
                     "only {} of {} voting coordinators are in contact. Start the others, with an "
                     "empty disk if need be, so that the newest disk can be chosen",
                     CountVotersInContact(voters), voters.size());
  }
  // The records no longer count once a loss is accepted, so they must have decided a fork before.
  UpdateDeviceRecords(voters);
  if (NeedsDevicesForFork())
    return Status(StatusCode::kUnavailable, DescribeUndecidedFork(options_));
  if (HasUnreportedFork(voters)) {
    return MakeError(StatusCode::kUnavailable,
                     "a voter is still comparing its log with the devices' record; try again");
  }
  std::optional<proto::StoreLoss> loss = FindLoss(voters);
  if (!loss) loss = FindPossibleLoss(voters);
  if (!loss) return MakeError(StatusCode::kConflict, "the store has lost no revision");
  if (const std::optional<uint32_t> holder_id = FindOutvotedRecordHolder(voters)) {
    return MakeError(
        StatusCode::kConflict,
        "only coordinator {} has the devices' revision, and both other voters have another "
        "history. Stop the voters, move store/ away on all but one that served last, start them, "
        "and run 'codedlm store accept-loss' if 'codedlm status' still asks for it",
        *holder_id);
  }
  return *loss;
}

Result<int64_t> MemberTrust::IdentifyLoss() {
  const VoterStates voters = exchange_.GetVoterStates();
  CODEDLM_ASSIGN_OR_RETURN(const proto::StoreLoss loss, FindAcceptableLoss(voters));
  Hasher hasher;
  hasher.AddInteger(loss.kept_marker()).AddInteger(loss.lost_marker());
  const Digest digest = hasher.AddInteger(FindEpoch(voters)).FinishDigest();
  int64_t id = 0;
  std::memcpy(&id, digest.data(), kLossIdBytes);
  return id;
}

Result<std::string> MemberTrust::AcceptLoss() {
  const VoterStates voters = exchange_.GetVoterStates();
  CODEDLM_ASSIGN_OR_RETURN(const proto::StoreLoss loss, FindAcceptableLoss(voters));
  std::string description = DescribeLoss(loss);
  // kept_marker counts only intact disks, but another disk can be the survivor too.
  if (loss.kept_marker() == 0 && !FindLoss(voters)) {
    description =
        "no disk is known to be intact. Any requests, new API keys, key revocations, exclusions "
        "and board replacements that the surviving disk lacks are lost";
  }
  spdlog::warn("the administrator has accepted a loss: {}", description);
  // A repeated command keeps the result of the first one, which could still use the records.
  if (!IsLossAccepted(voters)) trust_.clear_refuted_mask();
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (IsRefutedByDevices(voters, id)) trust_.set_refuted_mask(trust_.refuted_mask() | (1U << id));
  }
  trust_.set_loss_epoch(std::max(GetMarkerEpoch(loss.lost_marker()), FindEpoch(voters)) + 1);
  state_.set_accepted_epoch(trust_.loss_epoch());
  // No device learns of this epoch, so two replaced disks can still confirm writes with them. Those
  // are a further loss, which the devices report when they answer.
  if (!witnesses_.HasReadQuorum()) {
    StartCheck(trust_.check_number() + 1, std::max(loss.lost_marker(), FindHighestMarker(voters)),
               trust_.loss_epoch());
  }
  PublishTrust();
  exchange_.PublishState();
  return description;
}

}  // namespace codedlm::store
