#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/station_state.h"

// Finds a request that crashes its owners, whatever the cause. A crash cannot be told from a kill
// or a power cut, so the evidence is that coordinators crash with this request, and not without it.
// Only a new process id proves a crash: a silent owner counts until it is heard again.

namespace codedlm::coordinator {

// From kIsolationCrashCount on, a request runs alone on its owner. At this count it runs nowhere,
// and is refused unless ApplyUnrelatedCrashes lowers the count within kCrashWindow.
inline constexpr uint32_t kRefusalCrashCount = kIsolationCrashCount + 6;
// A request's crashes are forgotten when it gets a token, and its owner either lasts this long or
// fails together with all other coordinators.
inline constexpr Duration kCrashWindow = std::chrono::seconds(10);

// Whether the request has an owner, and the process that it was assigned to is gone.
bool HasOwnerCrashed(const RequestEntry& entry, std::span<const CoordinatorView> views);

// Returns the stored count, updated with what has happened since the request was assigned.
uint32_t CountOwnerCrashes(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time);

// Whether the crashes have stopped since the request was suspended at kRefusalCrashCount.
bool IsCrashCauseConfirmed(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time);

// Subtracts from the planned `record` the crashes of each coordinator that has now failed without
// this request, and without an isolated one. The crashes of the other coordinators remain.
void ApplyUnrelatedCrashes(const RequestEntry& entry, const StationState& state,
                           std::span<const CoordinatorView> views, CrashRecord& record);

// Returns the one of `candidates`, which must not be empty, on which the request's isolation runs.
uint32_t ChooseIsolationOwner(const CrashRecord& record, std::vector<uint32_t> candidates);

// Returns the record to store when the request has, or keeps, the owner `owner_id`.
CrashRecord PlanCrashRecord(const RequestEntry& entry, std::optional<uint32_t> owner_id,
                            std::span<const CoordinatorView> views, TimePoint time);

}  // namespace codedlm::coordinator
