#include "coordinator/control/log/crash_ledger.h"

#include <algorithm>
#include <utility>

namespace codedlm::coordinator {
namespace {

bool LacksCrash(const RequestEntry* entry, uint64_t report_id) {
  return entry != nullptr && !entry->record->IsFinished() &&
         std::ranges::count(entry->run_record.crashes.crashes, report_id, &OwnerCrash::report_id) ==
             0;
}

void PlanCrashRecord(const RequestEntry& entry, CrashRecord crashes,
                     store::Transaction& transaction) {
  // The assigner gives a request that needs isolation an owner to itself.
  const Assignment assignment = crashes.NeedsIsolation() ? Assignment() : entry.assignment;
  entry.RequireSameAssignment(transaction);
  transaction.puts.push_back(EncodeAssignment(entry.record->id, assignment,
                                              {entry.run_record.progress, std::move(crashes)}));
}

Mutation MakeCrashAddition(const std::string& request_id, const OwnerCrash& crash) {
  auto plan = [=](const StationState& state,
                  store::Transaction& transaction) -> std::optional<Status> {
    const RequestEntry* entry = state.FindRequest(request_id);
    if (!LacksCrash(entry, crash.report_id)) return Status();
    CrashRecord crashes = entry->run_record.crashes;
    crashes.crashes.push_back(crash);
    PlanCrashRecord(*entry, std::move(crashes), transaction);
    return std::nullopt;
  };
  return {.subject = MakeAssignmentKey(request_id), .plan = std::move(plan)};
}

// Succeeds without a write if the record is no longer `checked_crashes`.
Mutation MakeCrashClearance(const std::string& request_id, const CrashRecord& checked_crashes) {
  auto plan = [=](const StationState& state,
                  store::Transaction& transaction) -> std::optional<Status> {
    const RequestEntry* entry = state.FindRequest(request_id);
    if (entry == nullptr || entry->record->IsFinished() ||
        entry->run_record.crashes != checked_crashes)
      return Status();
    PlanCrashRecord(*entry, {.passed_probation_count = checked_crashes.passed_probation_count + 1},
                    transaction);
    return std::nullopt;
  };
  return {.subject = MakeAssignmentKey(request_id), .plan = std::move(plan)};
}

}  // namespace

void CrashLedger::SetRunningRequests(const std::vector<std::string>& request_ids) {
  has_running_requests_ = !request_ids.empty();
  if (options_.crash_reports != nullptr) options_.crash_reports->SetRunningRequests(request_ids);
}

void CrashLedger::SetRunningReplays(const std::vector<std::string>& request_ids) {
  if (options_.crash_reports == nullptr || has_running_requests_) return;
  std::vector<std::string> replay_ids = request_ids;
  for (std::string& id : replay_ids) id.insert(0, kReplayIdPrefix);
  options_.crash_reports->SetRunningRequests(replay_ids);
}

bool CrashLedger::HasUncommittedCrash(const RequestEntry& entry) const {
  return options_.crash_reports != nullptr &&
         std::ranges::any_of(options_.crash_reports->GetReports(), [&](const CrashReport& report) {
           return report.request_ids.contains(entry.record->id) && LacksCrash(&entry, report.id);
         });
}

void CrashLedger::CommitReports() {
  if (options_.crash_reports == nullptr || !mirror_.IsLoaded()) return;
  for (const CrashReport& report : std::vector(options_.crash_reports->GetReports())) {
    const OwnerCrash crash{report.id, options_.coordinator_id, report.request_ids.size() == 1};
    bool is_committed = true;
    for (const std::string& id : report.request_ids) {
      if (!LacksCrash(mirror_.GetState().FindRequest(id), report.id)) continue;
      is_committed = false;
      if (!writes_.HasSubject(MakeAssignmentKey(id)))
        writes_.AddMutation(MakeCrashAddition(id, crash));
    }
    if (is_committed) options_.crash_reports->RemoveReport(report.id);
  }
}

void CrashLedger::RecordProgress(const RequestEntry& entry, Duration run_time) {
  const CrashRecord& crashes = entry.run_record.crashes;
  if (crashes.crashes.empty() || run_time < crashes.GetProbationTime()) return;
  if (!writes_.HasSubject(MakeAssignmentKey(entry.record->id)))
    writes_.AddMutation(MakeCrashClearance(entry.record->id, crashes));
}

}  // namespace codedlm::coordinator
