#include "station/peer_station_links.h"

#include <algorithm>

namespace codedlm::station {

Result<PeerStationLinks> PeerStationLinks::Create(net::AsioEventLoop& loop,
                                                  const CoordinatorConfig& config,
                                                  const FleetConfig& fleet) {
  // The id in the channel name keeps a station's other coordinators off this connection.
  net::TlsTransportOptions options{
      .channel_name = fmt::format("stations-{}", config.id),
      .credentials = config.credentials,
      .listen_endpoint = net::Endpoint{config.listen_address, fleet.listen_port},
      .limits = {.max_payload_bytes = 0,
                 .max_queued_bytes = size_t{8} << 20,
                 .max_frames_per_second = 20'000}};
  PeerStationLinks links;
  CODEDLM_ASSIGN_OR_RETURN(links.transport_, net::CreateStationTransport(loop, std::move(options)));
  links.station_name_ = fleet.station_name;
  links.SetPeers(fleet.peers);
  return links;
}

const PeerStation* PeerStationLinks::FindPeer(const std::string& name) const {
  const auto peer = std::ranges::find(peers_, name, &PeerStation::name);
  return name.empty() || peer == peers_.end() ? nullptr : &*peer;
}

void PeerStationLinks::SetPeers(const std::vector<PeerStation>& peers) {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (peer_names_[index].empty() || std::ranges::count(peers, peers_[index]) > 0) continue;
    transport_->RemovePeerStation(index);
    peers_[index] = {};
    peer_names_[index].clear();
  }
  for (const PeerStation& peer : peers) {
    if (std::ranges::count(peers_, peer) > 0) continue;
    // Of each pair, the station with the later name dials.
    transport_->AddPeerStation(
        peer.name, peer.coordinator_ca,
        peer.name < station_name_ ? std::optional(peer.endpoint) : std::nullopt);
    peers_.push_back(peer);
    peer_names_.push_back(peer.name);
  }
}

}  // namespace codedlm::station
