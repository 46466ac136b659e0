#pragma once

#include "launcher/local_station_options.h"
#include "launcher/port_reservation.h"
#include "station/station_directory.h"

namespace codedlm::launcher {

inline constexpr const char* kLoopbackAddress = "127.0.0.1";

// Returns the validated spec of a station on this machine, and reserves its ports in `ports`. An
// existing station keeps its addresses and code, on which its stored data depends. Writes nothing.
// `cores` is empty unless the nodes are pinned.
Result<station::StationSpec> PlanLocalStation(const LocalStationOptions& options,
                                              const std::vector<uint32_t>& cores,
                                              const station::StationDirectory& directory,
                                              PortReservation& ports);

}  // namespace codedlm::launcher
