#pragma once

#include <span>
#include <string>

#include "coordinator/control/heartbeats/coordinator_view.h"

namespace codedlm::coordinator {

// Returns kResourceExhausted if a request of `token_count` tokens, prompt and answer together,
// exceeds the capacity of every live coordinator that has the model.
Status CheckReportedCapacity(const Digest& model_digest, uint64_t token_count,
                             std::span<const CoordinatorView> views);

// Returns the message of CheckReportedCapacity for `request`; empty if a coordinator can still
// run it.
std::string FindMemoryError(const RequestRecord& request, std::span<const CoordinatorView> views);

// Returns null unless the request has an owner that is alive and can run it.
const GeneratorStatus* FindOwnerStatus(const RequestRecord& request,
                                       std::span<const CoordinatorView> views);

// Returns how many coordinators without a final report must still replay `request`.
size_t CountRequiredAuditors(const RequestRecord& request);

// Returns why the audit of `request` cannot end now; empty if enough coordinators can replay it.
std::string FindAuditPauseReason(const RequestRecord& request,
                                 std::span<const CoordinatorView> views);

// Returns why no verified round can finish for the active request; empty if one can, or if the
// request only waits for its turn or for a new owner.
std::string FindPauseReason(const RequestRecord& request, std::span<const CoordinatorView> views);

// Returns why the active request waits for a drain, a model change or a re-encoding to end; empty
// if it does not. Such a request has no owner, unless it waits only for its audit.
std::string FindMaintenanceReason(const RequestRecord& request, const MaintenanceRecord& record,
                                  std::span<const CoordinatorView> views);

// Whether no coordinator can answer `request` now, and maintenance may be the cause. It must then
// have no paused owner, because its progress clock would run.
bool AwaitsMaintenance(const RequestRecord& request, const MaintenanceRecord& record,
                       std::span<const CoordinatorView> views);

}  // namespace codedlm::coordinator
