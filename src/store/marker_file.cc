#include "store/marker_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <tuple>
#include <utility>

#include "store/start_policy.h"
#include "store/station_mac.h"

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

MarkerFile::MarkerFile(const EtcdOptions& options, EventLoop& loop, MemberExchange& exchange)
    : loop_(loop),
      exchange_(exchange),
      directory_(options.directory),
      station_id_(ComputeStationId(options.station_secret)) {}

bool MarkerFile::LoadMarker() {
  const proto::StoredMarker marker = directory_.ReadStoredMarker();
  if (!marker.station_id().empty() && marker.station_id() != station_id_) return false;
  PublishMarker(marker);
  if (marker.is_damaged()) exchange_.GetOwnState().set_is_damaged(true);
  if (marker.has_content_digest())
    *exchange_.GetOwnState().mutable_content_digest() = marker.content_digest();
  return true;
}

void MarkerFile::RaiseMarker(const LogSummary& log) {
  proto::StoredMarker raised = published_marker_;
  if (loop_.GetTime() < next_raise_time_ || !AdvanceMarkerToLog(log, raised)) return;
  next_raise_time_ = loop_.GetTime() + kRaiseRetryDelay;
  auto stored = std::make_shared<proto::StoredMarker>();
  // The file is read again, because another write may be queued.
  auto write_marker = [directory = directory_, stored, log] {
    proto::StoredMarker marker = directory.ReadStoredMarker();
    if (!AdvanceMarkerToLog(log, marker)) return;
    const Status status = directory.WriteMarker(marker);
    if (!status.IsOk()) return spdlog::warn("{}", status.GetMessage());
    *stored = marker;
  };
  loop_.RunInBackground(write_marker, guard_.WrapCallback([this, stored] {
    const Marker marker = exchange_.GetOwnState().marker();
    if (marker == 0 || marker > stored->marker() ||
        GetMarkerEpoch(marker) != GetMarkerEpoch(stored->marker())) {
      return;
    }
    spdlog::info("store: this disk's log has revision {} in term {}, which its marker lacked",
                 GetMarkerRevision(stored->marker()), stored->committed_entry().term());
    PublishMarker(*stored);
    exchange_.PublishState();
  }));
}

void MarkerFile::SaveDamage() {
  loop_.RunInBackground(
      [directory = directory_] {
        proto::StoredMarker marker = directory.ReadStoredMarker();
        if (marker.marker() == 0) return;
        marker.set_is_damaged(true);
        const Status status = directory.WriteMarker(marker);
        if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
      },
      [] {});
}

void MarkerFile::ClearMarker() {
  PublishMarker({});
  exchange_.GetOwnState().clear_content_digest();
}

bool MarkerFile::IsDigestOverdue() const {
  return exchange_.GetOwnState().content_digest().revision() != digest_revision_ &&
         (digest_revision_ == 0 || loop_.GetTime() - write_time_ > kDigestSaveInterval);
}

void MarkerFile::WriteMarker(proto::StoredMarker marker, const CallbackGuard& guard,
                             std::function<void(const Status&)> on_done) {
  marker.set_station_id(station_id_);
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      [directory = directory_, status, marker] { *status = directory.WriteMarker(marker); },
      guard.WrapCallback([this, status, marker, on_done = std::move(on_done)] {
        if (status->IsOk()) {
          PublishMarker(marker);
          exchange_.PublishState();
        }
        on_done(*status);
      }));
}

void MarkerFile::PublishMarker(const proto::StoredMarker& marker) {
  proto::MemberState& state = exchange_.GetOwnState();
  state.set_marker(marker.marker());
  state.set_has_legacy_marker(marker.marker() > 0 && marker.station_id().empty());
  state.set_needs_new_cluster(marker.needs_new_cluster());
  state.set_rejects_legacy_markers(marker.rejects_legacy_markers());
  *state.mutable_committed_entry() = marker.committed_entry();
  *state.mutable_term_starts() = marker.term_starts();
  published_marker_ = marker;
  digest_revision_ = marker.content_digest().revision();
  write_time_ = loop_.GetTime();
}

}  // namespace codedlm::store
