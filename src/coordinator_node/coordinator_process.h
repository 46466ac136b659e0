#pragma once

#include "base/status.h"
#include "coordinator/engine/row_group.h"
#include "station/config.h"

namespace codedlm::coordinator_node {

// Serves as the configured coordinator until SIGINT or SIGTERM. The calling thread runs the store,
// the request log and the API; a second thread runs the engine, so that a long computation delays
// neither heartbeats nor clients. After a failed self-check, the process executes its program
// again.
Status RunCoordinator(const station::CoordinatorConfig& config,
                      coordinator::ProductFilter filter_products = {});

}  // namespace codedlm::coordinator_node
