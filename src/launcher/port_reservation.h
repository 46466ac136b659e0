#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"

namespace codedlm::launcher {

// Holds TCP ports of 127.0.0.1 with sockets that are bound but do not listen. A server that sets
// SO_REUSEADDR can listen on a held port, but no other reservation can choose it, even while that
// server is down.
class PortReservation {
 public:
  PortReservation() = default;
  PortReservation(const PortReservation&) = delete;
  PortReservation& operator=(const PortReservation&) = delete;
  ~PortReservation();

  // Chooses an unused port below Linux's ephemeral range, where no outgoing connection takes it.
  Result<uint16_t> ReserveFreePort();
  // Fails if a process listens on `port`.
  Status ReservePort(uint16_t port);

 private:
  Status BindSocket(uint16_t port, bool is_exclusive);

  std::vector<int> descriptors_;
};

}  // namespace codedlm::launcher
