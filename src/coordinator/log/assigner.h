#pragma once

#include "coordinator/log/assignment_planner.h"
#include "coordinator/log/committer.h"
#include "coordinator/log/log_options.h"
#include "coordinator/log/pause_tracker.h"
#include "coordinator/log/peer_monitor.h"

namespace codedlm {

// Commits the station-wide decisions: owners and standbys, refusals and cancellations, and the
// deletion of old requests. One replica acts at a time, which makes the balance exact; two at once
// are safe.
class Assigner {
 public:
  Assigner(const RequestLogOptions& options, EventLoop& loop, KeyValueStore& store, Mirror& mirror,
           const PeerMonitor& peers, ReaderTracker& readers, LogCounters& counters);

  // Call every kHeartbeatInterval. Also advances `readers`.
  void RunTick();
  // Call when an owner may be needed or free.
  void CommitDecisions() { CommitDecisions(/*may_balance=*/false); }

 private:
  void CommitDecisions(bool may_balance);
  void PlanDeletions(Transaction& transaction) const;

  const RequestLogOptions& options_;
  EventLoop& loop_;
  Mirror& mirror_;
  const PeerMonitor& peers_;
  ReaderTracker& readers_;
  Committer committer_;
  PauseTracker pauses_;
  OwnerBalancer balancer_;
  TimePoint last_tick_time_;
};

}  // namespace codedlm
