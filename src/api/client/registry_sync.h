#pragma once

#include <map>
#include <string>

#include "station/cooperative_registry.h"

namespace codedlm::api {

struct SyncReport {
  size_t confirmed_count = 0;                 // Stations whose store has every record.
  std::map<std::string, std::string> errors;  // By the name of each other station.
};

// Saves the registry, and exchanges records with all stations of the cooperative at once.
Result<SyncReport> SynchronizeStations(station::CooperativeRegistry& cooperative);

std::string FormatSyncReport(const SyncReport& report);

}  // namespace codedlm::api
