#include "store/marker_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "store/start_policy.h"
#include "store/witness_client.h"

namespace codedlm::store {
namespace {

constexpr Duration kDigestSaveInterval = std::chrono::seconds(20);  // The history covers 60 s.
constexpr Duration kRaiseRetryDelay = std::chrono::seconds(2);

// Gives `marker` the revision and the committed terms that `log` proves. Returns whether either is
// higher than before.
bool AdvanceMarkerToLog(const LogSummary& log, proto::StoredMarker& marker) {
  if (marker.marker() == 0 || GetMarkerEpoch(marker.marker()) != GetMarkerEpoch(log.proven_marker))
    return false;
  const auto get_position = [&] {
    const auto& starts = marker.term_starts();
    return std::tuple(marker.marker(), marker.committed_entry().term(),
                      starts.empty() ? 0 : starts.rbegin()->term());
  };
  const auto previous_position = get_position();
  const uint64_t commit_index = std::min(log.hard_state.commit_index(), log.last_index);
  marker.set_marker(std::max(marker.marker(), log.proven_marker));
  marker.set_log_index(std::max(marker.log_index(), commit_index));
  AppendTermStarts(log, marker);
  // A log that begins at a snapshot lacks its term's start. A member that knows no later term has
  // learned of the commit in the entry's own term.
  if (!log.terms.empty() && log.terms.rbegin()->first <= commit_index &&
      log.last_term == log.hard_state.term() && log.last_term > marker.committed_entry().term()) {
    marker.mutable_committed_entry()->set_term(log.last_term);
    marker.mutable_committed_entry()->set_index(commit_index);
  }
  return get_position() != previous_position;
}

}  // namespace

MarkerFile::MarkerFile(const MemberContext& context)
    : MemberContext(context), station_id_(ComputeStationId(options_.station_secret)) {}

bool MarkerFile::LoadMarker() {
  const proto::StoredMarker marker = directory_->ReadStoredMarker();
  if (!marker.station_id().empty() && marker.station_id() != station_id_) return false;
  PublishMarker(marker);
  if (marker.is_damaged()) state_.set_is_damaged(true);
  if (marker.has_content_digest()) *state_.mutable_content_digest() = marker.content_digest();
  return true;
}

void MarkerFile::RaiseMarker(const LogSummary& log) {
  proto::StoredMarker raised = published_marker_;
  if (loop_.GetTime() < next_raise_time_ || !AdvanceMarkerToLog(log, raised)) return;
  next_raise_time_ = loop_.GetTime() + kRaiseRetryDelay;
  UpdateFile([log](auto& marker) { return AdvanceMarkerToLog(log, marker); },
             [this](const proto::StoredMarker& stored) {
               if (state_.marker() == 0 || state_.marker() > stored.marker() ||
                   GetMarkerEpoch(state_.marker()) != GetMarkerEpoch(stored.marker())) {
                 return;
               }
               spdlog::info(
                   "store: this disk's log has revision {} in term {}, which its marker lacked",
                   GetMarkerRevision(stored.marker()), stored.committed_entry().term());
               PublishMarker(stored);
               exchange_.PublishState();
             });
}

void MarkerFile::ReportDamage() {
  state_.set_is_damaged(true);
  const auto set_damage = [](proto::StoredMarker& marker) {
    marker.set_is_damaged(true);
    return marker.marker() != 0;
  };
  UpdateFile(set_damage, [](const auto&) {});
}

void MarkerFile::UpdateFile(std::function<bool(proto::StoredMarker&)> change,
                            std::function<void(const proto::StoredMarker&)> on_done) {
  const auto update_file = [change = std::move(change)](const MemberDirectory& disk) {
    proto::StoredMarker marker = disk.ReadStoredMarker();
    if (!change(marker)) return proto::StoredMarker();
    const Status status = disk.WriteMarker(marker);
    if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
    return status.IsOk() ? marker : proto::StoredMarker();
  };
  RunOnDisk(update_file, guard_, std::move(on_done));
}

void MarkerFile::ClearMarker() {
  PublishMarker({});
  state_.clear_content_digest();
}

bool MarkerFile::IsDigestOverdue() const {
  const Revision saved_revision = published_marker_.content_digest().revision();
  return state_.content_digest().revision() != saved_revision &&
         (saved_revision == 0 || loop_.GetTime() - write_time_ > kDigestSaveInterval);
}

void MarkerFile::WriteMarker(proto::StoredMarker marker, const CallbackGuard& guard,
                             std::function<void(const Status&)> on_done) {
  marker.set_station_id(station_id_);
  RunOnDisk([marker](const auto& disk) { return disk.WriteMarker(marker); }, guard,
            [this, marker, on_done = std::move(on_done)](const Status& status) {
              if (status.IsOk()) {
                PublishMarker(marker);
                exchange_.PublishState();
              }
              on_done(status);
            });
}

void MarkerFile::PublishMarker(const proto::StoredMarker& marker) {
  state_.set_marker(marker.marker());
  state_.set_has_legacy_marker(marker.marker() > 0 && marker.station_id().empty());
  state_.set_needs_new_cluster(marker.needs_new_cluster());
  state_.set_rejects_legacy_markers(marker.rejects_legacy_markers());
  *state_.mutable_committed_entry() = marker.committed_entry();
  *state_.mutable_term_starts() = marker.term_starts();
  published_marker_ = marker;
  write_time_ = loop_.GetTime();
}

}  // namespace codedlm::store
