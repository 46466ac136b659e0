#pragma once

#include <optional>
#include <span>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/station_state.h"

// Finds a request that crashes its owners, whatever the cause. A crash cannot be told from a kill
// or a power cut, so the evidence is that crashes follow this request, and spare the other
// coordinators. Only a new process proves a crash: a silent owner counts until it is heard again.

namespace codedlm::coordinator {

// From kIsolationCrashCount on, a request runs alone on its owner. At this count it runs nowhere,
// and is refused unless a coordinator's crash within kCrashWindow lowers the count. A coordinator
// that keeps failing is no evidence about the crashes of the others, so only its first failure does
// that.
inline constexpr uint32_t kRefusalCrashCount = kIsolationCrashCount + 6;
// A request's crashes are forgotten when it gets a token, and its owner lasts this long.
inline constexpr Duration kCrashWindow = std::chrono::seconds(10);

// Whether the request has an owner, and the process that it was assigned to is gone.
bool HasOwnerCrashed(const RequestEntry& entry, std::span<const CoordinatorView> views);

// Returns the stored count, updated with what has happened since the request was assigned.
uint32_t CountOwnerCrashes(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time);

// Whether the crashes have stopped since the request was suspended at kRefusalCrashCount.
bool IsCrashCauseConfirmed(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           TimePoint time);

// Lowers the count of the planned `record` for crashes while the request waited for its isolation.
// A coordinator's first crash without any request clears the count, and marks it as unreliable.
// At kIsolationCrashCount, any other crash outside an isolation cancels that coordinator's last
// crash as the owner.
void ApplyUnrelatedCrashes(const RequestEntry& entry, const StationState& state,
                           std::span<const CoordinatorView> views, CrashRecord& record);

// Returns the record to store when the request has, or keeps, the owner `owner_id`.
CrashRecord PlanCrashRecord(const RequestEntry& entry, std::optional<uint32_t> owner_id,
                            std::span<const CoordinatorView> views, TimePoint time);

}  // namespace codedlm::coordinator
