#pragma once

#include "station/boards/station_installer.h"

namespace codedlm::admin {

struct UpdateOptions {
  bool is_all_at_once = false;
  bool replaces_api_key = false;
  Duration timeout{};                        // That of WaitForCompletion, for each step.
  std::vector<std::string> board_addresses;  // As for StationInstaller::StartServer.
};

// Checks station.toml, gives the boards their changed files, and waits until their nodes serve
// again. If they do not, the boards get their former files back. A second call continues an
// interrupted one, or one whose rollback did not reach every board. Returns a report.
Result<std::string> UpdateStation(const station::StationDirectory& directory,
                                  const UpdateOptions& options);

}  // namespace codedlm::admin
