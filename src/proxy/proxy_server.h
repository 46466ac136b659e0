#pragma once

#include "client/station_client.h"
#include "net/endpoint.h"

namespace codedlm::proxy {

struct ProxyOptions {
  net::Endpoint endpoint;  // An IP address. Port 0 selects a free port.
  Duration retry_timeout{};
  // Gets the proxy's URL once it accepts connections.
  std::function<void(const std::string& url)> on_listening;
};

// Serves the station's API over plain HTTP until SIGINT or SIGTERM, and hides the failure of a
// coordinator or of the whole station from its clients. Requests keep their own API keys; that of
// `client` is used only to learn the addresses of the coordinators and of the peer stations.
Status RunProxy(client::StationClient client, const ProxyOptions& options);

}  // namespace codedlm::proxy
