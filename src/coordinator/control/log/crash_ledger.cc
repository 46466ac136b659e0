#include "coordinator/control/log/crash_ledger.h"

#include <algorithm>
#include <cstring>
#include <functional>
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

// Returns nullopt unless the request is in its control period, and the discount changes its record.
std::optional<CrashRecord> DiscountOwnCrashes(const RequestLogOptions& options,
                                              const RequestEntry* entry) {
  if (entry == nullptr || entry->record->IsFinished()) return std::nullopt;
  CrashRecord crashes = entry->run_record.crashes;
  if (!crashes.IsRequestFatal(options.coordinator_count) ||
      !crashes.DiscountCrashes(options.coordinator_id)) {
    return std::nullopt;
  }
  return crashes;
}

Mutation MakeCrashDiscount(const RequestLogOptions& options, const std::string& request_id) {
  auto plan = [&options, request_id](const StationState& state,
                                     store::Transaction& transaction) -> std::optional<Status> {
    const RequestEntry* entry = state.FindRequest(request_id);
    std::optional<CrashRecord> crashes = DiscountOwnCrashes(options, entry);
    if (!crashes) return Status();
    PlanCrashRecord(*entry, *std::move(crashes), transaction);
    return std::nullopt;
  };
  return {.subject = MakeAssignmentKey(request_id), .plan = std::move(plan)};
}

bool IsControlId(const std::string& id) { return id.starts_with(kControlIdPrefix); }

}  // namespace

void CrashLedger::SetRunningRequests(const std::vector<std::string>& request_ids) {
  request_ids_ = request_ids;
  replay_ids_.clear();
  UpdateReportText();
}

void CrashLedger::SetRunningReplays(const std::vector<std::string>& request_ids) {
  if (!request_ids_.empty()) return;
  replay_ids_ = request_ids;
  for (std::string& id : replay_ids_) id.insert(0, kReplayIdPrefix);
  UpdateReportText();
}

void CrashLedger::UpdateReportText() {
  if (options_.crash_reports == nullptr) return;
  std::vector<std::string> ids = request_ids_.empty() ? replay_ids_ : request_ids_;
  const bool are_all_cleared = std::ranges::all_of(request_ids_, [this](const std::string& id) {
    const RequestEntry* entry = mirror_.GetState().FindRequest(id);
    return entry != nullptr && entry->run_record.crashes.passed_probation_count > 0 &&
           !entry->run_record.crashes.NeedsIsolation();
  });
  if (are_all_cleared) ids.insert(ids.end(), control_ids_.begin(), control_ids_.end());
  options_.crash_reports->SetRunningRequests(ids);
}

bool CrashLedger::HasUncommittedCrash(const RequestEntry& entry) const {
  return options_.crash_reports != nullptr &&
         std::ranges::any_of(options_.crash_reports->GetReports(), [&](const CrashReport& report) {
           return report.request_ids.contains(entry.record->id) && LacksCrash(&entry, report.id);
         });
}

void CrashLedger::CommitReports() {
  if (options_.crash_reports == nullptr || !mirror_.IsLoaded()) return;
  const StationState& state = mirror_.GetState();
  std::vector<std::string> control_ids;
  for (const auto& [order, entry] : state.GetUnfinishedRequests()) {
    if (entry->run_record.crashes.IsRequestFatal(options_.coordinator_count))
      control_ids.push_back(kControlIdPrefix + entry->record->id);
  }
  if (std::exchange(control_ids_, control_ids) != control_ids) UpdateReportText();

  for (const CrashReport& report : std::vector(options_.crash_reports->GetReports())) {
    const OwnerCrash crash{
        report.id, options_.coordinator_id,
        std::ranges::count_if(report.request_ids, std::not_fn(IsControlId)) == 1};
    bool is_committed = true;
    for (const std::string& name : report.request_ids) {
      const bool is_control = IsControlId(name);
      const std::string id = name.substr(is_control ? std::strlen(kControlIdPrefix) : 0);
      const RequestEntry* entry = state.FindRequest(id);
      if (is_control ? !DiscountOwnCrashes(options_, entry) : !LacksCrash(entry, report.id))
        continue;
      is_committed = false;
      if (writes_.HasSubject(MakeAssignmentKey(id))) continue;
      writes_.AddMutation(is_control ? MakeCrashDiscount(options_, id)
                                     : MakeCrashAddition(id, crash));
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
