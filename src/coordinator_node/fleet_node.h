#pragma once

#include <memory>
#include <optional>

#include "api/api_options.h"
#include "base/gated_transport.h"
#include "base/worker_pool.h"
#include "coordinator/fleet/fleet_generator.h"
#include "coordinator/health/health_exchange.h"
#include "coordinator/registry/registry_replica.h"
#include "library/library_replica.h"
#include "net/transport_multiplexer.h"
#include "station/peer_station_links.h"

namespace codedlm::coordinator_node {

// The parts of a coordinator that deal with other stations.
class FleetNode {
 public:
  // Returns null for a coordinator with neither a cooperative nor peers in a fleet file. `options`
  // lacks the peers. Jobs and their tokens wait for `gate`.
  static Result<std::unique_ptr<FleetNode>> Create(const station::CoordinatorConfig& config,
                                                   coordinator::FleetOptions options,
                                                   net::AsioEventLoop& loop,
                                                   coordinator::Generator& engine, CheckGate gate);
  FleetNode(station::FleetMembership membership, station::PeerStationLinks links,
            coordinator::FleetOptions options, EventLoop& loop, coordinator::Generator& engine,
            CheckGate gate);

  coordinator::FleetGenerator& GetGenerator() { return generator_; }
  // Call before the loop runs.
  void ConnectStation(coordinator::RequestLog& log, coordinator::HealthExchange& health);
  // Does nothing outside a cooperative. Call after ConnectStation, and before the loop runs.
  Status ConnectLibrary(const station::CoordinatorConfig& config, Transport& coordinators);
  const std::string& GetStationName() const { return links_.GetStationName(); }
  // Sets the members that concern other stations. Call after ConnectStation.
  Status ExtendApiOptions(api::ApiOptions& options);

 private:
  // Returns the coordinator CA of the present peer `name`, or an empty string.
  std::string FindAuthority(const std::string& name);

  EventLoop& loop_;
  station::FleetMembership membership_;
  std::map<std::string, std::string> authorities_;  // As in FleetConfig, for the current registry.
  station::PeerStationLinks links_;
  net::TransportMultiplexer channels_;
  GatedTransport job_channel_;
  coordinator::FleetGenerator generator_;
  std::unique_ptr<coordinator::RegistryReplica> registry_;
  std::unique_ptr<WorkerPool> library_worker_;
  std::unique_ptr<library::LibraryReplica> library_;
};

}  // namespace codedlm::coordinator_node
