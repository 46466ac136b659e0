#pragma once

#include "client/station_client.h"

namespace codedlm::admin {

struct UpgradeOptions {
  std::string version;  // That of the package.
  // Returns why install_package would fail on a board. Called on several threads at once.
  std::function<Status(const std::string& address)> check_login;
  // Installs the package on a board, which restarts its nodes. Called on several threads at once.
  std::function<Status(const std::string& address)> install_package;
  Duration timeout{};  // That of WaitForCompletion, for each step.
};

// Upgrades every board that has another version, each as soon as it is safe to restart, and waits
// for the cluster version. The devices that never become safe restart together while the station is
// drained. A second call continues an interrupted one. Refuses a downgrade, and a station whose
// coordinators have a version before 0.5.0.
Status UpgradeStation(client::StationClient& client, const UpgradeOptions& options);

}  // namespace codedlm::admin
