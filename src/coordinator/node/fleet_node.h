#pragma once

#include <memory>
#include <optional>

#include "coordinator/fleet/fleet_generator.h"
#include "coordinator/health/health_exchange.h"
#include "coordinator/registry/registry_replica.h"
#include "net/transport_multiplexer.h"
#include "station/peer_station_links.h"

namespace codedlm {

// The parts of a coordinator that deal with other stations.
class FleetNode {
 public:
  // Returns null for a coordinator with neither a cooperative nor peers in a fleet file. `options`
  // lacks the peers.
  static Result<std::unique_ptr<FleetNode>> Create(const CoordinatorConfig& config,
                                                   FleetOptions options, AsioEventLoop& loop,
                                                   Generator& engine);
  FleetNode(FleetMembership membership, PeerStationLinks links, FleetOptions options,
            EventLoop& loop, Generator& engine);

  FleetGenerator& GetGenerator() { return generator_; }
  // Call before the loop runs.
  void ConnectStation(RequestLog& log, HealthExchange& health);
  // Null before ConnectStation, and outside a cooperative.
  RegistryReplica* GetRegistry() { return registry_.get(); }

 private:
  EventLoop& loop_;
  FleetMembership membership_;
  PeerStationLinks links_;
  TransportMultiplexer channels_;
  FleetGenerator generator_;
  std::unique_ptr<RegistryReplica> registry_;
};

}  // namespace codedlm
