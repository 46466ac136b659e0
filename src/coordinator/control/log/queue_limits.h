#pragma once

#include <map>
#include <span>
#include <string>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/scheduling/reader_tracker.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Returns kResourceExhausted if the queue has no room for another request of `user`.
// `pending_submissions` has the user of each uncommitted request, by request id.
Status CheckQueueLimits(const RequestLogOptions& options, const StationState& state,
                        std::span<const CoordinatorView> views, const ReaderTracker& readers,
                        const std::map<std::string, std::string>& pending_submissions,
                        const std::string& user);

}  // namespace codedlm::coordinator
