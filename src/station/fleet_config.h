#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "cooperative/registry.h"
#include "net/endpoint.h"
#include "station/config.h"

namespace codedlm::station {

inline constexpr size_t kMaxFleetStationCount = 128;
inline constexpr std::string_view kStationNameRule = "1 to 63 ASCII letters, digits, '-' or '_'";

bool IsValidStationName(const std::string& name);

// A coordinator connects to the coordinator with the same id at each other station.
struct PeerStation {
  std::string name;
  std::string coordinator_ca;  // As PEM.
  net::Endpoint endpoint;
  bool operator==(const PeerStation&) const = default;
};

// One coordinator's part of a fleet file. docs/guide/fleet.md describes the file.
struct FleetConfig {
  std::string station_name;
  uint16_t listen_port = 0;
  std::vector<PeerStation> peers;  // By name; without stations that lack this coordinator's id.
  // The coordinator CA of each other station as PEM, by name; also of those that `peers` lacks.
  std::map<std::string, std::string> authorities;
};

// Reads `config.fleet_file`, in which the own station is the one with this coordinator's CA.
Result<FleetConfig> LoadFleetConfig(const CoordinatorConfig& config);

// The two sources of a coordinator's peers.
struct FleetMembership {
  uint32_t coordinator_id = 0;
  FleetConfig fleet;  // Its peers are those of the fleet file, if there is one.
  std::optional<cooperative::Registry>
      registry;  // In a cooperative: as of this coordinator's enrollment.

  // Returns the peers by name. A record of `current` overrides the fleet file's entry.
  std::vector<PeerStation> ListPeers(const cooperative::Registry& current) const;
  // Likewise returns FleetConfig::authorities.
  std::map<std::string, std::string> ListAuthorities(const cooperative::Registry& current) const;
};

Result<FleetMembership> LoadFleetMembership(const CoordinatorConfig& config);

}  // namespace codedlm::station
