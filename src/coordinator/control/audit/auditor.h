#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/control/audit/audit_writes.h"
#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/state/committer.h"

namespace codedlm::coordinator {

// Has this coordinator's engine replay the requests that it should audit, and commits the reports.
// It also applies the ledger's purges. All its durable state is in the store.
class Auditor {
 public:
  // Receives the ids of the running replays, whenever they change.
  using ReplayListener = std::function<void(const std::vector<std::string>& request_ids)>;

  // The references outlive this object, and `loop` also outlives the engine.
  Auditor(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
          Mirror& mirror, const CoordinatorMonitor& peers, LogCounters& counters,
          ReplayListener on_replays_changed);

  // Call before the generator learns of the change. A reload also restarts all replays.
  void OnMirrorChanged(const ChangeSummary& summary, bool is_reload);
  void RunTick();
  AuditSummary GetSummary() const;

 private:
  struct Replay {
    ReplayProgress results;  // From the answer's first token.
    size_t sent_token_count = 0;
    CallbackGuard guard;
  };

  void ApplyLedger();
  bool IsStationBusy() const;
  // Returns for how long the audit of a finished request could have run.
  Duration GetWaitTime(const RequestEntry& entry) const;
  // With `may_substitute`, it also takes a request whose two auditors are overdue.
  bool IsOwnAudit(const RequestEntry& entry, bool may_substitute) const;
  // Returns this coordinator's oldest audit that has waited for max_deferral_time, or null.
  const RequestEntry* FindDeferredAudit() const;
  // As FindDeferredAudit, but returns null during the pause after each such audit.
  const RequestEntry* SelectDeferredAudit(bool is_idle);
  // Returns the requests that this coordinator should replay, the most urgent first.
  std::vector<const RequestEntry*> SelectRequests(bool is_idle, const RequestEntry* deferred) const;
  std::vector<const RequestEntry*> SelectIdleRequests(bool may_start) const;
  void UpdateReplays();
  void StopOtherReplays(const std::vector<const RequestEntry*>& entries, ReplayUpdate& update);
  void StartReplay(const RequestEntry& entry, ReplayUpdate& update);
  void AppendTokens(const RequestRecord& request, bool is_due, ReplayUpdate& update);
  void HandleProgress(const std::string& id, ReplayProgress progress);
  void CommitReports();
  // Ends the audits for which no further report can come.
  void EndBlockedAudits(AuditTransaction& transaction) const;

  const RequestLogOptions& options_;
  EventLoop& loop_;
  Mirror& mirror_;
  const CoordinatorMonitor& peers_;
  ReplayListener on_replays_changed_;
  Committer committer_;
  std::map<std::string, Replay> replays_;
  std::set<std::string> crashed_ids_;  // From this coordinator's crash reports.
  TimePoint busy_time_;                // When the station last had other work.
  TimePoint next_append_time_;
  std::string deferred_id_;        // Of the deferred audit that is running; empty if none.
  TimePoint deferred_start_time_;  // Of that audit, or the earliest for the next one.
  bool is_idle_ = false;           // As the engine knows it.
};

}  // namespace codedlm::coordinator
