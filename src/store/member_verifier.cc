#include "store/member_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kMarkerRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kMarkerWriteRetryDelay = std::chrono::seconds(5);
constexpr Duration kLogTailScanInterval = std::chrono::milliseconds(500);

}  // namespace

MemberVerifier::MemberVerifier(const MemberContext& context, MemberTrust& trust,
                               MarkerFile& marker_file, LogSummary& log,
                               EventLoop::Task on_marker_changed)
    : MemberContext(context),
      trust_(trust),
      marker_file_(marker_file),
      log_(log),
      on_marker_changed_(std::move(on_marker_changed)),
      revision_check_(
          context, [this] { CheckContent(); },
          [this](Marker kept_marker) { HandleLoss(kept_marker); }) {}

void MemberVerifier::VerifyMember() {
  revision_check_.CheckRevision();
  PublishVerification();
  if (loop_.GetTime() < next_scan_time_) return;
  next_scan_time_ = TimePoint::max();
  ScanLogTail([this] { next_scan_time_ = loop_.GetTime() + kLogTailScanInterval; });
}

void MemberVerifier::ScanLogTail(EventLoop::Task on_done) {
  RunOnDisk([log = log_](const auto& disk) { return disk.ScanLog(log); }, guard_,
            [this, on_done = std::move(on_done)](const LogSummary& log) {
              log_ = log;
              on_done();
            });
}

void MemberVerifier::CheckContent() {
  content_check_.emplace(static_cast<const MemberContext&>(*this), [this](const Status& status) {
    if (!status.IsOk()) {
      spdlog::error("this replica of the store must be copied again: {}", status.GetMessage());
      marker_file_.ReportDamage();
    }
    is_content_verified_ = status.IsOk();
    PublishVerification();
  });
}

void MemberVerifier::PublishVerification() {
  if (state_.is_unverified() == IsVerified()) {
    state_.set_is_unverified(!IsVerified());
    exchange_.PublishState();
  }
  UpdateMarker();
}

void MemberVerifier::HandleLoss(Marker kept_marker) {
  if (HasSupersededCopy(exchange_.GetVoterStates())) return state_.set_is_damaged(true);
  trust_.ReportFork(kept_marker, state_.marker());
}

// A marker of version 1 gets this station's id only once the member is trusted.
bool MemberVerifier::IsFileOutdated(const VoterStates& voters) const {
  const bool lacks_term = state_.raft_term() > state_.committed_entry().term();
  return state_.needs_new_cluster() || marker_file_.IsDigestOverdue() ||
         ((lacks_term || state_.has_legacy_marker()) && state_.is_trusted()) ||
         (!state_.rejects_legacy_markers() && HaveAllCurrentMarkers(voters));
}

// A single voter has no peer to compare with, so its checksum must cover what it acknowledges.
Marker MemberVerifier::LimitMarkerByChecksum(Marker marker) const {
  if (voter_clients_.size() > 1 || !state_.has_content_digest()) return marker;
  const Marker covered = MakeMarker(GetMarkerEpoch(marker), state_.content_digest().revision());
  return std::max(state_.marker(), std::min(marker, covered));
}

void MemberVerifier::UpdateMarker() {
  const VoterStates voters = exchange_.GetVoterStates();
  // A new member takes its epoch from the voters in contact, so it waits for one with a marker.
  const Marker highest_marker = FindHighestMarker(voters);
  has_seen_later_epoch_ |= GetMarkerEpoch(highest_marker) > 0;
  if (highest_marker == 0 && has_seen_later_epoch_) return;
  if (!IsVerified() || state_.is_damaged() || is_updating_marker_) return;
  // The first marker ends the first boot.
  const uint32_t epoch = FindMemberEpoch(voters, own_id_);
  const Marker requested = std::max({exchange_.GetRequestedMarker(), trust_.GetRequestedMarker(),
                                     state_.marker(), MakeMarker(epoch, 1)});
  const bool is_file_outdated = IsFileOutdated(voters);
  const bool is_current = state_.marker() == requested && !is_file_outdated;
  is_write_failing_ &= !is_current;
  if (is_current) return;
  if (requested <= attempted_marker_ && loop_.GetTime() < marker_retry_time_) return;
  is_updating_marker_ = true;
  attempted_marker_ = requested;
  const uint64_t term = std::exchange(retry_term_, std::nullopt).value_or(state_.raft_term());
  // A write that changes nothing, not a read: etcd syncs its commit index only together with a log
  // entry. Once this entry is applied here, the synced index covers `requested`, which was
  // committed before it.
  auto on_applied = [=, this](const Result<StorePosition>& position) {
    marker_retry_time_ = loop_.GetTime() + kMarkerRetryDelay;
    is_updating_marker_ = false;
    is_write_failing_ = !position.IsOk();
    if (is_write_failing_) return;
    const Marker applied = MakeMarker(epoch, position->revision);
    if (applied < state_.marker()) return revision_check_.RestartCheck();
    const Marker marker = LimitMarkerByChecksum(std::min(applied, requested));
    if (marker != state_.marker() || is_file_outdated) WriteMarker(marker, term);
  };
  // The entry names a revision that precedes it, for a voter whose marker does not follow in time.
  client_.ReadPosition(guard_.WrapCallback([=, this](const Result<StorePosition>& position) {
    if (!position.IsOk()) return on_applied(position);
    client_.CommitEmptyWrite(std::min(MakeMarker(epoch, position->revision), requested),
                             guard_.WrapCallback(on_applied));
  }));
}

void MemberVerifier::WriteMarker(Marker marker, uint64_t term) {
  is_updating_marker_ = true;
  auto on_written = [this](const Status& status) {
    is_updating_marker_ = false;
    if (!status.IsOk()) {
      marker_retry_time_ = loop_.GetTime() + kMarkerWriteRetryDelay;
      return spdlog::warn("{}", status.GetMessage());
    }
    on_marker_changed_();
    UpdateMarker();
  };
  // The log's index is read last, so that it covers the marker and the digest.
  proto::StoredMarker stored;
  stored.set_marker(marker);
  if (state_.has_content_digest()) *stored.mutable_content_digest() = state_.content_digest();
  stored.set_rejects_legacy_markers(state_.rejects_legacy_markers() ||
                                    HaveAllCurrentMarkers(exchange_.GetVoterStates()));
  auto on_status = [this, stored, term,
                    on_written](const Result<EtcdMemberStatus>& status) mutable {
    is_updating_marker_ = status.IsOk();
    if (!is_updating_marker_) return;
    // A new revision with the committed entry of an earlier term could hide a fork.
    if (status->term != term) {
      is_updating_marker_ = false;
      retry_term_ = status->term;
      marker_retry_time_ = {};
      return UpdateMarker();
    }
    stored.set_log_index(status->applied_index);
    stored.mutable_committed_entry()->set_term(term);
    stored.mutable_committed_entry()->set_index(status->applied_index);
    ScanLogTail([this, stored, on_written]() mutable {
      // Damage may have been saved meanwhile, and this write would erase it.
      is_updating_marker_ = !state_.is_damaged();
      if (!is_updating_marker_) return;
      // A new member continues the leader's history, but its log can begin at a snapshot.
      const VoterStates voters = exchange_.GetVoterStates();
      const uint32_t source_id =
          state_.marker() == 0 ? FindLeader(voters).value_or(own_id_) : own_id_;
      *stored.mutable_term_starts() = voters[source_id]->term_starts();
      AppendTermStarts(log_, stored);
      marker_file_.WriteMarker(stored, guard_, on_written);
    });
  };
  client_.GetMemberStatus(guard_.WrapCallback(on_status));
}

}  // namespace codedlm::store
