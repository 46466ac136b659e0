#pragma once

#include <functional>
#include <string>

#include "store/member_context.h"

namespace codedlm::store {

// Keeps the marker file, and the fields of the own state that repeat its content.
class MarkerFile : private MemberContext {
 public:
  explicit MarkerFile(const MemberContext& context);

  // Blocks. Returns false, and publishes nothing, if the file names another station.
  bool LoadMarker();
  // Publishes that there is no marker. The file stays.
  void ClearMarker();
  // Adds the station's id to `marker`. It is published after the write, unless `guard` has ended.
  void WriteMarker(proto::StoredMarker marker, const CallbackGuard& guard,
                   std::function<void(const Status&)> on_done);

  // Raises the marker's revision and terms to those that `log` proves, if it is of the same epoch.
  void RaiseMarker(const LogSummary& log);
  // Sets is_damaged in the own state, and in the file if there is one.
  void ReportDamage();

  const proto::StoredMarker& GetMarker() const { return published_marker_; }
  // Whether the own state's content_digest has been newer than the file's for a while. The saved
  // one is useful only until etcd compacts its revision.
  bool IsDigestOverdue() const;

 private:
  // Reads the file again, because a write may be queued. `on_done` gets 0 unless it has changed.
  void UpdateFile(std::function<bool(proto::StoredMarker&)> change,
                  std::function<void(const proto::StoredMarker&)> on_done);
  void PublishMarker(const proto::StoredMarker& marker);

  std::string station_id_;
  proto::StoredMarker published_marker_;
  TimePoint write_time_;
  TimePoint next_raise_time_;
  CallbackGuard guard_;
};

}  // namespace codedlm::store
