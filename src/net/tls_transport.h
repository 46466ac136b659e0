#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/transport.h"
#include "net/asio_event_loop.h"
#include "net/endpoint.h"
#include "net/tls_context.h"
#include "net/transport_limits.h"

namespace codedlm::net {

// station/transports.h fills these in from a node's configuration.
struct TlsTransportOptions {
  // Both ends must use the same name, so that a connection redirected to another port is refused.
  std::string channel_name;
  TlsCredentials credentials;
  NodeRole peer_role = NodeRole::kCoordinator;  // Selects the CA that must have signed a peer.
  uint32_t peer_count = 0;                      // Peer indexes are below this.
  // Where to accept the peers that are not in `dial_endpoints`. The host is an IP address.
  std::optional<Endpoint> listen_endpoint;
  // The peers that this node connects to, by index.
  std::map<uint32_t, Endpoint> dial_endpoints;
  TransportLimits limits;
};

// The addresses of a connection, in host byte order.
struct Ipv4Path {
  uint32_t local_address = 0;
  uint32_t remote_address = 0;
  uint32_t mtu = 0;
};

class SocketTransport : public Transport {
 public:
  // Returns nullopt if the peer is not connected over IPv4.
  virtual std::optional<Ipv4Path> FindIpv4Path(uint32_t peer_index) const = 0;
};

// Returns a Transport over mutual TLS 1.3 and TCP, which listens when this returns. Once `loop`
// runs, use and destroy the transport only on its thread. `loop` must outlive it.
Result<std::unique_ptr<SocketTransport>> CreateTlsTransport(AsioEventLoop& loop,
                                                            TlsTransportOptions options);

// Connects coordinators of different stations. A peer is whoever has a certificate of its CA.
class StationTransport : public SocketTransport {
 public:
  // The peer gets the next index. Without a `dial_endpoint`, it must connect to this node.
  virtual void AddPeerStation(std::string name, std::string_view ca_pem_text,
                              std::optional<Endpoint> dial_endpoint) = 0;
  // Closes the peer's connection, and leaves its index unused.
  virtual void RemovePeerStation(uint32_t peer_index) = 0;
};

// As CreateTlsTransport, for `options` without peers.
Result<std::unique_ptr<StationTransport>> CreateStationTransport(AsioEventLoop& loop,
                                                                 TlsTransportOptions options);

}  // namespace codedlm::net
