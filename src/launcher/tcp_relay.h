#pragma once

#include <functional>
#include <memory>

#include "net/tcp_listener.h"

namespace codedlm::launcher {

// Listens on `listen_endpoint` until the result is destroyed, and relays each connection to the
// IPv4 endpoint `target` through a socket from `open_socket`. If `target` does not answer, or
// resets the connection, the client's connection is reset.
Result<std::unique_ptr<net::TcpListener>> StartTcpRelay(net::AsioEventLoop& loop,
                                                        const net::Endpoint& listen_endpoint,
                                                        const net::Endpoint& target,
                                                        std::function<Result<int>()> open_socket);

}  // namespace codedlm::launcher
