#pragma once

#include <functional>
#include <string>

#include "base/event_loop.h"
#include "store/etcd_log.h"
#include "store/etcd_options.h"
#include "store/member_directory.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// Keeps the marker file, and the fields of the own state that repeat its content.
class MarkerFile {
 public:
  MarkerFile(const EtcdOptions& options, EventLoop& loop, MemberExchange& exchange);

  // Blocks. Returns false, and publishes nothing, if the file names another station.
  bool LoadMarker();
  // Publishes that there is no marker. The file stays.
  void ClearMarker();
  // Adds the station's id to `marker`. It is published after the write, unless `guard` has ended.
  void WriteMarker(proto::StoredMarker marker, const CallbackGuard& guard,
                   std::function<void(const Status&)> on_done);

  // Raises the marker's revision and terms to those that `log` proves, if it is of the same epoch.
  void RaiseMarker(const LogSummary& log);
  // Adds is_damaged to the file, if there is one.
  void SaveDamage();

  uint64_t GetLogIndex() const { return published_marker_.log_index(); }
  // Whether the own state's content_digest has been newer than the file's for a while. The saved
  // one is useful only until etcd compacts its revision.
  bool IsDigestOverdue() const;

 private:
  void PublishMarker(const proto::StoredMarker& marker);

  EventLoop& loop_;
  MemberExchange& exchange_;
  MemberDirectory directory_;
  std::string station_id_;
  proto::StoredMarker published_marker_;
  Revision digest_revision_ = 0;
  TimePoint write_time_;
  TimePoint next_raise_time_;
  CallbackGuard guard_;
};

}  // namespace codedlm::store
