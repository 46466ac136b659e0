#pragma once

#include <memory>

#include "net/multicast/multicast_sender.h"
#include "net/tls_transport.h"

namespace codedlm::net {

// Returns a random group in 239.255.0.0/16.
UdpAddress DrawMulticastGroup(uint16_t port);

// Add fan-out, on UDP sockets, to the two ends of a set of connections. Each end needs the other,
// even where UDP is unavailable. Multicast has a time to live of 1.
std::unique_ptr<Transport> AddMulticastSender(AsioEventLoop& loop,
                                              std::unique_ptr<SocketTransport> connections,
                                              const FanOutOptions& options);
std::unique_ptr<Transport> AddMulticastReceiver(AsioEventLoop& loop,
                                                std::unique_ptr<SocketTransport> connections);

}  // namespace codedlm::net
