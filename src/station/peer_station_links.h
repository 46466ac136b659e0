#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/tls_transport.h"
#include "station/fleet_config.h"

namespace codedlm::station {

// A coordinator's connections to a changing set of other stations.
class PeerStationLinks {
 public:
  static Result<PeerStationLinks> Create(net::AsioEventLoop& loop, const CoordinatorConfig& config,
                                         const FleetConfig& fleet);

  Transport& GetTransport() const { return *transport_; }
  const std::string& GetStationName() const { return station_name_; }
  // By peer index. An index is never reused, and the name of a removed peer is empty.
  const std::vector<std::string>& GetPeerNames() const { return peer_names_; }

  // Returns null unless `name` is a present peer.
  const PeerStation* FindPeer(const std::string& name) const;

  // A peer that is unchanged keeps its index and its connection.
  void SetPeers(const std::vector<PeerStation>& peers);

 private:
  PeerStationLinks() = default;

  std::unique_ptr<net::StationTransport> transport_;
  std::string station_name_;
  std::vector<PeerStation> peers_;  // By peer index.
  std::vector<std::string> peer_names_;
};

}  // namespace codedlm::station
