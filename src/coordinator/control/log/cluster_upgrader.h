#pragma once

#include <string>

#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/state/committer.h"

namespace codedlm::coordinator {

// Raises the cluster version to kMaxClusterVersion: it saves a snapshot, commits the raise, and
// runs the migrations. Every coordinator runs one, and the transactions' conditions order them.
class ClusterUpgrader {
 public:
  // `on_committed` runs after each attempt, because the write queue waits for the migrations.
  ClusterUpgrader(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
                  Mirror& mirror, const CoordinatorMonitor& peers, LogCounters& counters,
                  EventLoop::Task on_committed);

  void RunTick();

 private:
  // Whether a majority of the voters supports the version, and no other coordinator has been heard
  // for max_absence_time. An empty store has nothing that an absent coordinator could need.
  bool CanRaiseVersion() const;
  // `entries` has the JSON objects of the keys below `first_key`.
  void ReadSnapshot(store::Revision revision, std::string first_key, std::string entries);
  void SaveSnapshot(std::string content);
  void FinishSnapshot(const Status& status);

  const RequestLogOptions& options_;
  EventLoop& loop_;
  store::KeyValueStore& store_;
  Mirror& mirror_;
  const CoordinatorMonitor& peers_;
  Committer committer_;
  TimePoint start_time_;
  TimePoint next_snapshot_time_;  // TimePoint::max() while a snapshot is in progress.
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
