#pragma once

#include "base/status.h"
#include "launcher/local_station_options.h"

namespace codedlm::launcher {

// Runs a whole station on this machine until SIGINT, SIGTERM or SIGHUP, then stops the nodes that
// it started. Writes cluster.json once the station is ready, and removes it at the end. Fails if a
// node exits before that. Call it on the main thread.
Status RunLocalStation(const LocalStationOptions& options);

}  // namespace codedlm::launcher
