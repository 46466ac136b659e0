#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/scheduling/reader_tracker.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// The requests that this replica has not committed yet, by the argument of FindSubmission.
using PendingSubmissions = std::map<std::string, std::shared_ptr<const RequestRecord>>;

// Both return kResourceExhausted if the station has no room for `request`.

// Checks max_queued_requests, max_queued_requests_per_user and the backlog of audits.
Status CheckQueueLimits(const RequestLogOptions& options, const StationState& state,
                        std::span<const CoordinatorView> views, const ReaderTracker& readers,
                        const PendingSubmissions& pending_submissions,
                        const RequestRecord& request);

// Checks max_protected_bytes and the reserve. A delivered request that finished at or before
// `loaded_revision`, at which the mirror was loaded, has an unknown age and does not count.
Status CheckProtectedBytes(const RequestLogOptions& options, const StationState& state,
                           store::Revision loaded_revision, TimePoint time,
                           const PendingSubmissions& pending_submissions,
                           const RequestRecord& request);

}  // namespace codedlm::coordinator
