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

// Upgrades every board that has another version, each as soon as it is safe to restart. The devices
// that never become safe, as after a change of their protocol, restart together while the station
// is drained. A second call continues an interrupted one.
Status UpgradeStation(client::StationClient& client, const UpgradeOptions& options);

}  // namespace codedlm::admin
