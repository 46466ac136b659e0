#include "coordinator/control/scheduling/owner_crashes.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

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

template <typename Value>
Value GetValueOrZero(const std::vector<Value>& values, size_t id) {
  return id < values.size() ? values[id] : 0;
}

bool HasNewToken(const RequestEntry& entry) {
  return entry.last_token_record_revision > entry.owner_revision;
}

// Whether `view` shows a process that crashed as the owner, as another assigner's can for a moment.
bool IsViewStale(const CrashRecord& record, uint32_t id, const CoordinatorView& view) {
  return view.process_id != 0 && view.process_id == GetValueOrZero(record.crashed_process_ids, id);
}

// Whether coordinator `id` has proven crashes in `record`, which its next failure subtracts.
bool IsCoordinatorMonitored(const CrashRecord& record, uint32_t id, const CoordinatorView& view) {
  return GetValueOrZero(record.proven_counts, id) > 0 &&
         GetValueOrZero(record.suspected_counts, id) == 0 && !IsViewStale(record, id, view);
}

// Whether another coordinator has failed since the assignment, and so have all the others, except
// those that were already down.
bool HaveAllOtherCoordinatorsFailed(const RequestEntry& entry,
                                    std::span<const CoordinatorView> views) {
  const CrashRecord& record = entry.run_record.crashes;
  bool has_failure = false;
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (id == entry.assignment.owner_id) continue;
    if (record.HasProcessEnded(id, views[id].process_id)) {
      has_failure = true;
    } else if (GetValueOrZero(record.process_ids, id) != 0) {
      return false;
    }
  }
  return has_failure;
}

// Lists the coordinators that have crashed as the request's owner, and have now failed without it.
std::vector<uint32_t> ListUnrelatedFailures(const RequestEntry& entry,
                                            std::span<const CoordinatorView> views) {
  const CrashRecord& record = entry.run_record.crashes;
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (id != entry.assignment.owner_id && IsCoordinatorMonitored(record, id, views[id]) &&
        record.HasProcessEnded(id, views[id].process_id)) {
      ids.push_back(id);
    }
  }
  return ids;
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

void ConfirmSuspicion(CrashRecord& record, size_t id) {
  record.count += record.suspected_counts[id];
  record.proven_counts[id] += std::exchange(record.suspected_counts[id], 0);
}

void ResizeCrashRecord(CrashRecord& record, size_t coordinator_count) {
  record.crashed_process_ids.resize(coordinator_count);
  record.suspected_counts.resize(coordinator_count);
  record.proven_counts.resize(coordinator_count);
}

// Counts the suspected crashes that a new process proves, and removes the refuted ones.
void ResolveSuspicions(CrashRecord& record, std::span<const CoordinatorView> views,
                       Duration record_age) {
  if (record.suspected_counts.empty()) return;
  ResizeCrashRecord(record, views.size());
  for (size_t id = 0; id < views.size(); ++id) {
    if (views[id].process_id == 0 || record.suspected_counts[id] == 0) continue;
    if (views[id].process_id != record.crashed_process_ids[id]) {
      ConfirmSuspicion(record, id);
    } else if (record_age >= kSuspicionRemovalDelay &&
               IsProcessHeard(views[id], record.crashed_process_ids[id])) {
      record.suspected_counts[id] = 0;
      record.crashed_process_ids[id] = 0;
    }
  }
}

// Returns the stored record with what has happened since it was written, except for process_ids.
CrashRecord UpdateCrashRecord(const RequestEntry& entry, std::span<const CoordinatorView> views,
                              TimePoint time) {
  CrashRecord record = entry.run_record.crashes;
  const bool is_isolated = SumCrashCounts(record, views) >= kIsolationCrashCount;
  // Without a new token the crash counts, because several fatal requests can crash all owners.
  const bool is_station_outage = HasNewToken(entry) && HasOwnerCrashed(entry, views) &&
                                 HaveAllOtherCoordinatorsFailed(entry, views);
  if (is_station_outage || (HasNewToken(entry) && time - entry.owner_time >= kCrashWindow)) {
    record.count = 0;
    record.suspected_counts.clear();
    record.proven_counts.clear();
    record.crashed_process_ids.clear();
  }
  if (!is_station_outage && HasOwnerCrashed(entry, views)) {
    const uint32_t id = *entry.assignment.owner_id;
    record.last_owner_id = id;
    ResizeCrashRecord(record, views.size());
    if (record.crashed_process_ids[id] != record.process_ids[id]) ConfirmSuspicion(record, id);
    record.crashed_process_ids[id] = record.process_ids[id];
    // A late heartbeat can return the request to a process that has already crashed.
    if (record.suspected_counts[id] == 0) {
      record.had_new_token = HasNewToken(entry);
      // A crash in isolation before any new token is stronger evidence, and counts twice.
      record.suspected_counts[id] = is_isolated && !record.had_new_token ? 2 : 1;
    }
  }
  ResolveSuspicions(record, views, time - entry.assignment_time);
  return record;
}

// Whether the process `process_id` of coordinator `id` owns the request, or ended as its owner.
bool WasOwnedByProcess(const RequestEntry& entry, uint32_t id, uint64_t process_id) {
  const CrashRecord& record = entry.run_record.crashes;
  return GetValueOrZero(record.crashed_process_ids, id) == process_id ||
         (entry.assignment.owner_id == id && GetValueOrZero(record.process_ids, id) == process_id);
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
         CountOwnerCrashes(entry, views, time) >= kRefusalCrashCount &&
         ListUnrelatedFailures(entry, views).empty();
}

void ApplyUnrelatedCrashes(const RequestEntry& entry, const StationState& state,
                           std::span<const CoordinatorView> views, CrashRecord& record) {
  for (const uint32_t id : ListUnrelatedFailures(entry, views)) {
    const uint64_t process_id = entry.run_record.crashes.process_ids[id];
    const bool was_isolating =
        std::ranges::any_of(state.GetActiveRequests(), [&](const auto& pair) {
          const RequestEntry& other = *pair.second;
          return other.run_record.crashes.count >= kIsolationCrashCount &&
                 WasOwnedByProcess(other, id, process_id);
        });
    if (was_isolating || id >= record.proven_counts.size()) continue;
    // Several requests that crash their owners before any token must not end each other's
    // isolation.
    const uint32_t min_count = record.had_new_token || HasNewToken(entry)
                                   ? 0
                                   : std::min(record.count, kIsolationCrashCount);
    record.count -= std::min(std::exchange(record.proven_counts[id], 0), record.count - min_count);
  }
}

uint32_t ChooseIsolationOwner(const CrashRecord& record, std::vector<uint32_t> candidates) {
  const auto has_crashed = [&](uint32_t id) {
    return GetValueOrZero(record.crashed_process_ids, id) != 0;
  };
  // Another crash of such a coordinator would be subtracted again.
  const auto has_subtracted_crashes = [&](uint32_t id) {
    return has_crashed(id) &&
           GetValueOrZero(record.proven_counts, id) + GetValueOrZero(record.suspected_counts, id) ==
               0;
  };
  // Round robin over at least two, so that one faulty board does not get a request refused.
  if (std::ranges::count_if(candidates, std::not_fn(has_subtracted_crashes)) >= 2)
    std::erase_if(candidates, has_subtracted_crashes);
  const uint32_t first_id = record.last_owner_id.value_or(0) + 1;
  return std::ranges::min(
      candidates, {}, [&](uint32_t id) { return std::tuple(has_crashed(id), id < first_id, id); });
}

CrashRecord PlanCrashRecord(const RequestEntry& entry, std::optional<uint32_t> owner_id,
                            std::span<const CoordinatorView> views, TimePoint time) {
  CrashRecord record = UpdateCrashRecord(entry, views, time);
  const bool is_reassigned = owner_id != entry.assignment.owner_id || HasOwnerCrashed(entry, views);
  if (is_reassigned) record.process_ids.clear();
  if (!owner_id && record.count == 0) return record;
  const bool has_new_owner = owner_id && record.process_ids.empty();
  record.process_ids.resize(views.size());
  for (uint32_t id = 0; id < views.size(); ++id) {
    // A coordinator that was down at the assignment is compared from its return on.
    const bool is_first_view =
        owner_id && record.process_ids[id] == 0 && !IsViewStale(record, id, views[id]);
    // Each write of the record delays a refusal, so without an owner only a monitored coordinator's
    // restart causes one.
    if (has_new_owner ||
        (id != owner_id && (is_first_view || IsCoordinatorMonitored(record, id, views[id])))) {
      record.process_ids[id] = views[id].process_id;
    }
  }
  return record;
}

}  // namespace codedlm::coordinator
