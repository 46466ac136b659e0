#pragma once

#include <span>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Returns at most `max_count` finished requests to delete: those older than retention_period, and
// each user's oldest delivered ones beyond that user's quota of max_retained_requests and
// max_retained_bytes. Users have equal quotas, and what one does not use is divided among the
// others. The station's newest requests within those two limits are exempt from the quotas, so up
// to twice each limit is retained. A request stays while a coordinator of `views` reports a reader,
// whose mirror may not have the outcome yet.
std::vector<const RequestEntry*> ListExpiredRequests(const StationState& state,
                                                     std::span<const CoordinatorView> views,
                                                     const RequestLogOptions& options,
                                                     TimePoint time, size_t max_count);

// Adds the write of the RetentionClock to `transaction` when it is due.
void PlanRetentionClock(const StationState& state, const RequestLogOptions& options, TimePoint time,
                        store::Transaction& transaction);

}  // namespace codedlm::coordinator
