#pragma once

#include <map>
#include <string>
#include <vector>

#include "station/cooperative_registry.h"

namespace codedlm::admin {

struct SyncReport {
  size_t confirmed_count = 0;                 // Stations whose store has every record.
  std::map<std::string, std::string> errors;  // By the name of each other station.
  // By the name of each station that has no record, and that no other station will therefore tell.
  std::map<std::string, std::string> unlisted_errors;
  // By the directory name of each removed station that may accept member keys.
  std::map<std::string, std::string> removal_errors;
};

// Saves the registry, and exchanges records with all stations of the cooperative at once. A removed
// station gets only its removal, until it has confirmed that or is marked as erased. With
// `resends_removals` it always gets it, because a restored store may lack it, and only the mark
// excuses a missing reply.
Result<SyncReport> SynchronizeStations(station::CooperativeRegistry& cooperative,
                                       bool resends_removals = false);

// Records the operator's statement that the removed station in stations/`name` will not run again.
Status MarkStationErased(station::CooperativeRegistry& cooperative, const std::string& name);

std::string FormatSyncReport(const SyncReport& report);

}  // namespace codedlm::admin
