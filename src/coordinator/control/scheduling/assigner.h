#pragma once

#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/scheduling/assignment_planner.h"
#include "coordinator/control/scheduling/progress_clock.h"
#include "coordinator/control/state/committer.h"
#include "coordinator/control/state/log_options.h"

namespace codedlm::coordinator {

// Commits the station-wide decisions: owners and standbys, refusals and cancellations, and the
// deletion of old requests. One replica acts at a time, which makes the balance exact; two at once
// are safe.
class Assigner {
 public:
  Assigner(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
           Mirror& mirror, const CoordinatorMonitor& peers, ReaderTracker& readers,
           LogCounters& counters);

  // Call every kHeartbeatInterval. Also advances `readers`.
  void RunTick();
  // Call when an owner may be needed or free.
  void CommitDecisions() { CommitDecisions(/*may_balance=*/false); }
  void SetRecoveryExpected(bool is_expected) { clock_.SetRecoveryExpected(is_expected); }
  std::string DescribeStall() const { return clock_.DescribeStall(); }

 private:
  void CommitDecisions(bool may_balance);
  RunRecord PlanRunRecord(const PlannedAssignment& plan) const;
  void PlanDeletions(store::Transaction& transaction) const;

  const RequestLogOptions& options_;
  EventLoop& loop_;
  Mirror& mirror_;
  const CoordinatorMonitor& peers_;
  ReaderTracker& readers_;
  Committer committer_;
  ProgressClock clock_;
  OwnerBalancer balancer_;
  TimePoint last_tick_time_;
};

}  // namespace codedlm::coordinator
