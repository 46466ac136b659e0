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
  // By the name of each removed station that has not confirmed that it refuses member keys.
  std::map<std::string, std::string> removal_errors;
  // Those that have confirmed it earlier, but not in this synchronization.
  std::vector<std::string> unreachable_removed_stations;
};

// Saves the registry, and exchanges records with all stations of the cooperative at once. A removed
// station gets only its removal, until it has confirmed that or its directory is gone. With
// `resends_removals`, it also gets a confirmed one, which a restored store may lack.
Result<SyncReport> SynchronizeStations(station::CooperativeRegistry& cooperative,
                                       bool resends_removals = false);

std::string FormatSyncReport(const SyncReport& report);

}  // namespace codedlm::admin
