#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/records.h"

// The decisions of an audit, as pure functions. docs/design/audit.md explains them. In a mask, bit
// i stands for coordinator i, or for kExternalProducerId.

namespace codedlm::coordinator {

// A separation of the caches ends after this many passed answers, about half a day's.
inline constexpr uint32_t kSeparatedAnswerCount = 25;

// Returns the unsigned report of a replay that has the results in `replay`, from the first token.
AuditReport CompareReplay(const RequestRecord& request, const ReplayProgress& replay);

// Returns the coordinators that should replay `request` now: two, or all that can if a report has
// found anything wrong or `is_overdue`. Those with a final report count, but are not returned.
std::vector<uint32_t> ChooseAuditors(const RequestRecord& request,
                                     std::span<const CoordinatorView> views, bool is_overdue);

// Returns how many tokens of `request` two coordinators have confirmed, without its last one.
uint32_t CountReleasableTokens(const RequestRecord& request);

// Returns whether a report objects to `request`, or a coordinator in quarantine has contributed to
// its answer. Such a request is audited first.
bool IsSuspicious(const RequestRecord& request, uint64_t quarantined_mask);

struct Verdict {
  AuditState state = AuditState::kPending;
  // For kFailed: the report on which two coordinators agree, if any.
  std::optional<AuditReport> agreed_report;
  uint64_t outvoted_mask = 0;     // Auditors whose report two others contradict.
  uint64_t suspect_mask = 0;      // At least one of them has made the answer wrong.
  uint64_t unconfirmed_mask = 0;  // The producers of a failed answer without an agreed report.
  std::string faulty_peer_name;   // Set if one peer station is the only suspect.
};

// `auditor_mask` has the coordinators that may still report, also those that are down.
Verdict DecideVerdict(const RequestRecord& request, uint64_t auditor_mask);

// What the store knows beside the ledger.
struct VerdictContext {
  std::string request_id;
  store::Revision submission_revision = 0;
  store::Revision current_revision = 0;
  // By coordinator id: when its board was approved or released, and its entry of FailureCounts.
  std::vector<store::Revision> trust_revisions;
  std::vector<uint32_t> failure_counts;
};

// Records the consequences of a final `verdict`: quarantines, purges and the separation of caches.
void ApplyVerdict(const Verdict& verdict, const VerdictContext& context, AuditLedger& ledger);

}  // namespace codedlm::coordinator
