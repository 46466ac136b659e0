#pragma once

#include "station/boards/station_installer.h"

namespace codedlm::admin {

struct UpdateOptions {
  bool is_all_at_once = false;
  bool replaces_api_key = false;
  bool allows_unsafe_layout = false;                                  // Skips CheckLiarTolerance.
  uint32_t timeout_seconds = station::kDefaultRolloutTimeoutSeconds;  // As in SpecRecord.
  std::vector<std::string> board_addresses;  // As for StationInstaller::StartServer.
};

// Writes station.toml as the next generation of the station's spec, and waits for the rollout,
// which the coordinators run. It keeps no state, so a repeated call only waits again. Without the
// store, and for new addresses or a new name, this computer gives the boards their files. Returns
// a report.
Result<std::string> UpdateStation(const station::StationDirectory& directory,
                                  const UpdateOptions& options);

}  // namespace codedlm::admin
