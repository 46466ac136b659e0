#pragma once

#include <span>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/scheduling/owner_balancer.h"
#include "coordinator/control/scheduling/queue_order.h"
#include "coordinator/control/state/log_options.h"

namespace codedlm::coordinator {

struct PlanningInput {
  const StationState& state;
  std::span<const CoordinatorView> views;
  const RequestLogOptions& options;
  const ReaderTracker& readers;
  const OwnerBalancer& balancer;
  TimePoint time;
};

// Returns the assignments that must change, the most urgent first:
// - unread requests lose their owners while any other request is active;
// - of the requests whose owners crash repeatedly, one at a time gets an owner to itself;
// - the requests of a dead, paused or impaired owner move, to their standbys if possible;
// - queued requests go, in the order of OrderQueue, to the owners with the least work, which
//   includes fetching the prompt's cached blocks; an idle coordinator is skipped while an owner has
//   fewer than min_jobs_per_owner;
// - a user with few running requests preempts those of a user with more, if no owner has room;
// - each owner's requests are spread evenly over the other coordinators as standbys.
std::vector<PlannedAssignment> PlanAssignments(const PlanningInput& input);

}  // namespace codedlm::coordinator
