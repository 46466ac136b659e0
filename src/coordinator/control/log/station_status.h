#pragma once

#include <span>

#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Merges the committed state with the coordinators' heartbeats. Leaves `counters` zero.
StationStatus BuildStationStatus(const RequestLogOptions& options, const StationState& state,
                                 std::span<const CoordinatorView> views);

}  // namespace codedlm::coordinator
