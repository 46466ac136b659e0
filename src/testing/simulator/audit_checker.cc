#include "testing/simulator/audit_checker.h"

#include <algorithm>

#include "coordinator/control/state/station_state.h"

namespace codedlm::testing {
namespace {

using coordinator::AuditState;

bool IsRightAnswer(const coordinator::RequestRecord& record, const ExpectedRequest& expected) {
  if (record.HasResult())
    return record.answer == expected.answer && record.state == expected.final_state;
  return std::ranges::mismatch(record.answer, expected.answer).in1 == record.answer.end();
}

}  // namespace

void AuditChecker::InspectReplica(coordinator::RequestLog& log) {
  if (scenario_.audit_mode == station::AuditMode::kOff) return;
  CheckQuarantines(log.GetState());
  counts_["separated caches"] = log.GetAuditLedger().separation_revision > 0 ? 1 : 0;
  is_settled_ = log.CheckStoreAccess().IsOk();
  original_count_ = 0;
  for (const coordinator::ListedRequest& listed : log.ListRequests()) {
    const coordinator::RequestRecord& record = *listed.request;
    original_count_ += record.audit.correction_depth == 0 ? 1 : 0;
    if (const std::string& id = record.audit.correction_id; !id.empty())
      is_settled_ &= checked_ids_.contains(id);
    if (checked_ids_.contains(record.id)) continue;
    is_settled_ = false;
    if (!record.IsFinished() || record.GetAuditState() == AuditState::kPending) continue;
    // Unlike the list, a read checks the replica's memory.
    log.GetRequest(record.id, [this](const Result<coordinator::SharedRequest>& request) {
      if (request.IsOk() && (*request)->GetAuditState() != AuditState::kPending &&
          checked_ids_.insert((*request)->id).second) {
        CheckAudit(**request);
      }
    });
  }
}

void AuditChecker::CheckQuarantines(const coordinator::StationState& state) {
  for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) {
    if (!state.IsQuarantined(id)) continue;
    counts_["quarantines"] = 1;
    const bool is_repaired = state.GetTrustRevision(id) > 0;
    if (!scenario_.miscomputation || id != scenario_.miscomputing_id || is_repaired)
      checker_.ReportViolation("audit", fmt::format("the honest coordinator {} is blamed", id));
  }
}

void AuditChecker::CheckAudit(const coordinator::RequestRecord& record) {
  const ExpectedRequest& expected = checker_.FindExpectedRequest(record.spec);
  const bool is_right = IsRightAnswer(record, expected);
  const auto report = [&](std::string_view problem) {
    checker_.ReportViolation("audit", fmt::format("request {} {}", record.id, problem));
  };
  // Of a required audit, a replica shows only the released tokens.
  if (record.GetAuditState() != AuditState::kFailed || record.audit.is_required) {
    if (!is_right) report("has a wrong answer that is not flagged");
  } else if (is_right) {
    report("has failed its audit with the right answer");
  }
  if (record.GetAuditState() == AuditState::kPassed) {
    ++counts_[record.audit.correction_depth > 0 ? "passed corrections" : "passed audits"];
  } else if (record.GetAuditState() == AuditState::kFailed) {
    ++counts_["failed audits"];
    if (!scenario_.miscomputation) report("has failed its audit without a faulty coordinator");
    if (record.audit.correction_id.empty() && record.state != coordinator::RequestState::kCancelled)
      report("has failed its audit, and has no correction");
  } else if (!record.answer.empty() && !record.audit.is_required) {
    report("is not audited: " + record.audit.reason);
  }
}

}  // namespace codedlm::testing
