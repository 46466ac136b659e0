#pragma once

#include "coordinator/health/health_summary.pb.h"
#include "coordinator/health/station_health.h"

namespace codedlm::coordinator {

// Leaves station_name, model_name and url empty.
proto::HealthSummary MakeHealthSummary(const StationStatus& status, const StationHealth& health);

StationHealth ReadStationHealth(const proto::HealthSummary& summary);

// One station of the fleet.
struct FleetMember {
  std::string name;
  bool is_local = false;
  bool is_reachable = false;
  std::optional<Duration> silence_time;  // The age of `summary`; nullopt if none has arrived.
  proto::HealthSummary summary;
};

}  // namespace codedlm::coordinator
