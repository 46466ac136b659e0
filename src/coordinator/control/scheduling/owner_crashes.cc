#include "coordinator/control/scheduling/owner_crashes.h"

#include "base/liveness_detector.h"

namespace codedlm::coordinator {
namespace {

bool HasOtherCoordinatorCrashed(const RequestEntry& entry, std::span<const CoordinatorView> views) {
  const CrashRecord& record = entry.run_record.crashes;
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (id != entry.assignment.owner_id && record.HasProcessEnded(id, views[id].process_id)) {
      return true;
    }
  }
  return false;
}

// Two assigners can briefly disagree on whether a process is alive, and then return a request to it
// after every commit. A process that really falls silent again is missed much later.
bool IsCrashAlreadyCounted(const RequestEntry& entry, TimePoint time) {
  const CrashRecord& record = entry.run_record.crashes;
  const uint32_t id = *entry.assignment.owner_id;
  return id < record.crashed_process_ids.size() &&
         record.crashed_process_ids[id] == record.process_ids[id] &&
         time - entry.assignment_time < kCoordinatorSilenceTimeout / 2;
}

}  // namespace

bool HasOwnerCrashed(const RequestEntry& entry, std::span<const CoordinatorView> views) {
  const std::optional<uint32_t> id = entry.assignment.owner_id;
  return id && *id < views.size() &&
         entry.run_record.crashes.HasProcessEnded(*id, views[*id].process_id);
}

uint32_t CountOwnerCrashes(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time) {
  uint32_t count = entry.run_record.crashes.count;
  const bool has_other_cause = HasOtherCoordinatorCrashed(entry, views);
  const bool is_isolated = count >= kIsolationCrashCount;
  const bool has_new_token = entry.last_token_record_revision > entry.assignment_revision;
  if (has_new_token && (has_other_cause || time - entry.assignment_time >= kCrashWindow)) count = 0;
  if (!HasOwnerCrashed(entry, views) || IsCrashAlreadyCounted(entry, time)) return count;
  // Before isolation, a crash counts in any case: several such requests can crash all owners.
  if (!is_isolated) return count + 1;
  if (has_other_cause) return count;
  // A crash before any new token is stronger evidence, and counts twice.
  return count + (has_new_token ? 1 : 2);
}

CrashRecord PlanCrashRecord(const RequestEntry& entry, std::optional<uint32_t> owner_id,
                            std::span<const CoordinatorView> views, TimePoint time) {
  CrashRecord record = entry.run_record.crashes;
  record.count = CountOwnerCrashes(entry, views, time);
  const bool has_crashed = HasOwnerCrashed(entry, views);
  if (has_crashed) {
    const uint32_t id = *entry.assignment.owner_id;
    record.last_owner_id = id;
    record.crashed_process_ids.resize(views.size());
    record.crashed_process_ids[id] = record.process_ids[id];
  }
  if (has_crashed || owner_id != entry.assignment.owner_id) record.process_ids.clear();
  if (owner_id && record.process_ids.empty()) {
    for (const CoordinatorView& view : views) record.process_ids.push_back(view.process_id);
  }
  return record;
}

}  // namespace codedlm::coordinator
