#include "coordinator/control/scheduling/owner_crashes.h"

#include <algorithm>

#include "base/liveness_detector.h"

namespace codedlm::coordinator {
namespace {

// A process can look alive for one silence timeout after its end, so only a recent heartbeat
// refutes a suspicion, and the suspicion stays in the record for longer than that timeout.
constexpr Duration kMaxRefutingHeartbeatAge = kCoordinatorSilenceTimeout / 3;
constexpr Duration kSuspicionRemovalDelay = 2 * kCoordinatorSilenceTimeout;

bool IsProcessHeard(const CoordinatorView& view, uint64_t process_id) {
  return view.process_id == process_id &&
         view.report.silence_time.value_or(Duration::zero()) <= kMaxRefutingHeartbeatAge;
}

bool HasOtherCoordinatorCrashed(const RequestEntry& entry, std::span<const CoordinatorView> views) {
  const CrashRecord& record = entry.run_record.crashes;
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (id != entry.assignment.owner_id && record.HasProcessEnded(id, views[id].process_id)) {
      return true;
    }
  }
  return false;
}

bool IsMarkedUnreliable(const CrashRecord& record, uint32_t id) {
  return std::ranges::count(record.unreliable_coordinator_ids, id) > 0;
}

// Marks the other coordinators that have failed as unreliable, and returns whether any mark is new.
bool MarkFailedCoordinators(const RequestEntry& entry, std::span<const CoordinatorView> views,
                            CrashRecord& record) {
  const size_t marked_count = record.unreliable_coordinator_ids.size();
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (id != entry.assignment.owner_id && !IsMarkedUnreliable(record, id) &&
        record.HasProcessEnded(id, views[id].process_id)) {
      record.unreliable_coordinator_ids.push_back(id);
    }
  }
  return record.unreliable_coordinator_ids.size() > marked_count;
}

// Returns the proven crashes, and the suspected ones whose processes are still silent.
uint32_t SumCrashCounts(const CrashRecord& record, std::span<const CoordinatorView> views) {
  uint32_t count = record.count;
  const size_t size =
      std::min({views.size(), record.suspected_counts.size(), record.crashed_process_ids.size()});
  for (size_t id = 0; id < size; ++id) {
    if (!IsProcessHeard(views[id], record.crashed_process_ids[id]))
      count += record.suspected_counts[id];
  }
  return count;
}

// Whether the request would need no isolation without the last crash of coordinator `id`.
bool IsCrashDecisive(const CrashRecord& record, uint32_t id,
                     std::span<const CoordinatorView> views) {
  return id < record.crashed_process_ids.size() && record.crashed_process_ids[id] != 0 &&
         SumCrashCounts(record, views) == kIsolationCrashCount;
}

// Counts the suspected crashes that a new process proves, and removes the refuted ones.
void ResolveSuspicions(CrashRecord& record, std::span<const CoordinatorView> views,
                       Duration record_age) {
  if (record.suspected_counts.empty()) return;
  record.suspected_counts.resize(views.size());
  record.crashed_process_ids.resize(views.size());
  for (size_t id = 0; id < views.size(); ++id) {
    if (views[id].process_id == 0) continue;
    const bool has_restarted = views[id].process_id != record.crashed_process_ids[id];
    if (has_restarted) record.count += record.suspected_counts[id];
    const bool is_refuted = record_age >= kSuspicionRemovalDelay &&
                            IsProcessHeard(views[id], record.crashed_process_ids[id]);
    if (has_restarted || is_refuted) record.suspected_counts[id] = 0;
  }
}

// Returns the stored record with what has happened since it was written, except for process_ids.
CrashRecord UpdateCrashRecord(const RequestEntry& entry, std::span<const CoordinatorView> views,
                              TimePoint time) {
  CrashRecord record = entry.run_record.crashes;
  const Duration record_age = time - entry.assignment_time;
  const uint32_t stored_count = SumCrashCounts(record, views);
  const bool has_other_cause = HasOtherCoordinatorCrashed(entry, views);
  const bool has_new_token = entry.last_token_record_revision > entry.assignment_revision;
  if (has_new_token && (has_other_cause || record_age >= kCrashWindow)) {
    record.count = 0;
    record.suspected_counts.clear();
    record.unreliable_coordinator_ids.clear();
  } else if (stored_count >= kRefusalCrashCount && MarkFailedCoordinators(entry, views, record)) {
    record.count = kIsolationCrashCount;
    record.suspected_counts.clear();
  }
  if (HasOwnerCrashed(entry, views)) {
    const uint32_t id = *entry.assignment.owner_id;
    record.last_owner_id = id;
    record.crashed_process_ids.resize(views.size());
    record.suspected_counts.resize(views.size());
    if (record.crashed_process_ids[id] != record.process_ids[id])
      record.count += record.suspected_counts[id];
    record.crashed_process_ids[id] = record.process_ids[id];
    // Before isolation, a crash counts in any case: several such requests can crash all owners.
    // Later, one before any new token is stronger evidence, and counts twice.
    const uint32_t isolated_count = has_other_cause ? 0 : (has_new_token ? 1 : 2);
    record.suspected_counts[id] = stored_count < kIsolationCrashCount ? 1 : isolated_count;
  }
  ResolveSuspicions(record, views, record_age);
  return record;
}

// Whether the process `process_id` of coordinator `id` owns the request, or ended as its owner.
bool WasOwnedByProcess(const RequestEntry& entry, uint32_t id, uint64_t process_id) {
  const CrashRecord& record = entry.run_record.crashes;
  const auto has_process = [&](const std::vector<uint64_t>& process_ids) {
    return id < process_ids.size() && process_ids[id] == process_id;
  };
  return (entry.assignment.owner_id == id && has_process(record.process_ids)) ||
         has_process(record.crashed_process_ids);
}

}  // namespace

bool HasOwnerCrashed(const RequestEntry& entry, std::span<const CoordinatorView> views) {
  const std::optional<uint32_t> id = entry.assignment.owner_id;
  return id && *id < views.size() &&
         entry.run_record.crashes.HasProcessEnded(*id, views[*id].process_id);
}

uint32_t CountOwnerCrashes(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time) {
  const CrashRecord& stored = entry.run_record.crashes;
  // Planners call this for every active request, so the usual case copies no record.
  if (stored.count == 0 && stored.suspected_counts.empty() && !HasOwnerCrashed(entry, views))
    return 0;
  return SumCrashCounts(UpdateCrashRecord(entry, views, time), views);
}

bool IsCrashCauseConfirmed(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time) {
  return !entry.assignment.owner_id && time - entry.assignment_time >= kCrashWindow &&
         CountOwnerCrashes(entry, views, time) >= kRefusalCrashCount;
}

void ApplyUnrelatedCrashes(const RequestEntry& entry, const StationState& state,
                           std::span<const CoordinatorView> views, CrashRecord& record) {
  if (entry.assignment.owner_id) return;
  const CrashRecord& stored = entry.run_record.crashes;
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (views[id].process_id == 0 || !stored.HasProcessEnded(id, views[id].process_id)) continue;
    bool was_idle = true;
    bool was_isolating = false;
    for (const auto& [order, other] : state.GetActiveRequests()) {
      if (!WasOwnedByProcess(*other, id, stored.process_ids[id])) continue;
      was_idle = false;
      was_isolating |= other->run_record.crashes.count >= kIsolationCrashCount;
    }
    if (was_idle && !IsMarkedUnreliable(record, id)) {
      record.count = 0;
      record.suspected_counts.clear();
      record.unreliable_coordinator_ids.push_back(id);
    } else if (!was_isolating && record.count > 0 && IsCrashDecisive(stored, id, views)) {
      --record.count;
      record.crashed_process_ids[id] = 0;
    }
  }
}

CrashRecord PlanCrashRecord(const RequestEntry& entry, std::optional<uint32_t> owner_id,
                            std::span<const CoordinatorView> views, TimePoint time) {
  CrashRecord record = UpdateCrashRecord(entry, views, time);
  const uint32_t count = SumCrashCounts(record, views);
  const bool is_reassigned = owner_id != entry.assignment.owner_id || HasOwnerCrashed(entry, views);
  if (is_reassigned || (!owner_id && count < kIsolationCrashCount)) record.process_ids.clear();
  if (!owner_id && count < kIsolationCrashCount) return record;
  const bool is_new = record.process_ids.empty();
  record.process_ids.resize(views.size());
  for (uint32_t id = 0; id < views.size(); ++id) {
    // Each write of the record restarts kCrashWindow, so a restart loop must not change the record.
    if (!owner_id && IsMarkedUnreliable(record, id) && !IsCrashDecisive(record, id, views)) {
      record.process_ids[id] = 0;
      continue;
    }
    // A coordinator that was down at the assignment is compared from its return on.
    const bool is_unknown = record.process_ids[id] == 0 && count > 0;
    const bool is_suspected =
        id != owner_id && id < record.suspected_counts.size() && record.suspected_counts[id] > 0;
    if (views[id].process_id != 0 && !is_suspected && (is_new || is_unknown || !owner_id))
      record.process_ids[id] = views[id].process_id;
  }
  return record;
}

}  // namespace codedlm::coordinator
