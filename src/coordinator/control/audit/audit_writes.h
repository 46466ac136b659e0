#pragma once

#include <cstdint>
#include <string>

#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/write_queue.h"

namespace codedlm::coordinator {

// Plans one transaction with this coordinator's changes of audits. A report that decides an audit
// is committed together with its verdict and all consequences, so no crash can separate them.
class AuditTransaction {
 public:
  // The references outlive this object. `revision` is that of `state`.
  AuditTransaction(const RequestLogOptions& options, const StationState& state,
                   store::Revision revision)
      : options_(options), state_(state), revision_(revision), ledger_(state.GetAuditLedger()) {}

  bool IsFull() const;
  // Takes a pending audit at most once, and signs a confirmation.
  void AddReport(const RequestEntry& entry, AuditReport report);
  // These two do nothing if the transaction is full, or already changes this audit. UpdateVerdict
  // decides a pending audit whose missing auditors are in quarantine or no longer configured.
  void UpdateVerdict(const RequestEntry& entry);
  void SkipAudit(const RequestEntry& entry, std::string reason);
  store::Transaction Finish() &&;

 private:
  bool CanChangeAudit(const RequestEntry& entry) const;
  // Returns the coordinators that may report.
  uint64_t GetAuditorMask() const;
  // `request` is the record of `entry`, with any new report.
  void WriteVerdict(const RequestEntry& entry, RequestRecord request);
  void SignReport(const RequestRecord& request, AuditReport& report);
  void AddCorrection(RequestRecord& request, const std::optional<AuditReport>& agreed_report);
  void WriteAudit(const RequestEntry& entry, const AuditRecord& audit);

  const RequestLogOptions& options_;
  const StationState& state_;
  store::Revision revision_;
  AuditLedger ledger_;
  store::Transaction transaction_;
  bool has_failure_ = false;
};

// Returns the audit with which the submission `spec` starts, and adapts `spec` to it.
Result<AuditRecord> MakeInitialAudit(const RequestLogOptions& options, RequestSpec& spec);

// Succeeds once the coordinator is not in quarantine, and has a cache epoch after `revision`, the
// mirror's. Only a peer station's audit may have found it faulty, which purges nothing here.
Mutation MakeQuarantineRelease(uint32_t coordinator_id, store::Revision revision);
// Succeeds once the peer station `name` is not in quarantine.
Mutation MakePeerRelease(std::string name, store::Revision revision);

}  // namespace codedlm::coordinator
