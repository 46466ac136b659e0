#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/event_loop.h"

namespace codedlm::net {

// Limits of each connection of a transport.
struct TransportLimits {
  // A received frame past either size closes the connection.
  uint32_t max_header_bytes = 1 << 20;
  uint32_t max_payload_bytes = 128 << 20;
  // A send queue past this size closes the connection.
  size_t max_queued_bytes = size_t{256} << 20;
  // Past this rate of received frames, reading pauses until the end of the 100 ms window.
  uint32_t max_frames_per_second = 100'000;
  // From the start of the TCP connection to the end of authentication.
  Duration handshake_timeout = std::chrono::seconds(5);
  // How long a peer may leave sent bytes or keep-alive probes unacknowledged, or read nothing.
  Duration dead_peer_timeout = std::chrono::seconds(10);
  // If set, a frame of only this header is padding, which is never delivered. A connection that
  // loses packets sends it to limit the time that TCP takes to notice; see TailLossProber.
  std::optional<std::string> padding_header;
};

}  // namespace codedlm::net
