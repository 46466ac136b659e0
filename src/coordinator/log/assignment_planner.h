#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "coordinator/log/log_options.h"
#include "coordinator/log/peer_monitor.h"
#include "coordinator/log/station_state.h"

namespace codedlm {

struct PlannedAssignment {
  const RequestEntry* entry = nullptr;
  Assignment assignment;
};

// For each user with active requests, a number that is higher for a more recently served user.
using ServiceOrder = std::map<std::string, uint64_t>;

// Returns the assignments that must change, the most urgent first:
// - the requests of a dead or paused owner move, to their standbys if possible;
// - queued requests go to the owners with the least work, the user with the fewest running requests
//   first; an idle coordinator is skipped while an owner has fewer than min_jobs_per_owner;
// - each owner's requests are spread evenly over the other coordinators as standbys.
std::vector<PlannedAssignment> PlanAssignments(const StationState& state,
                                               std::span<const CoordinatorView> views,
                                               const RequestLogOptions& options,
                                               ServiceOrder& service_order);

}  // namespace codedlm
