#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>

#include "base/event_loop.h"

namespace codedlm::net {

// Makes the connection of `descriptor` fail once its peer has acknowledged nothing for `timeout`.
// The peer's kernel answers the probes, so a stalled process keeps its connection, whereas a
// rebooted board resets it within a second.
inline void EnableKeepAlive(int descriptor, Duration timeout) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT,
             static_cast<int>(timeout / std::chrono::milliseconds(1)));
}

}  // namespace codedlm::net
