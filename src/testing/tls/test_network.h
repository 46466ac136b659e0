#pragma once

#include <functional>

#include "base/temporary_directory.h"
#include "launcher/port_reservation.h"
#include "net/tls_transport.h"
#include "station/certificates.h"

namespace codedlm::testing {

// The CAs of one station, and a reserved loopback port for its coordinator.
class TestNetwork {
 public:
  static constexpr uint32_t kDeviceCount = 14;

  TestNetwork();

  net::TlsCredentials IssueCredentials(net::NodeRole role, const PeerIdentity& identity);
  net::Endpoint ReserveEndpoint();
  const net::Endpoint& GetCoordinatorEndpoint() const { return coordinator_endpoint_; }

  // Options of coordinator 0, which listens for kDeviceCount devices.
  net::TlsTransportOptions MakeCoordinatorOptions();
  // Options of a device that dials coordinator 0.
  net::TlsTransportOptions MakeDeviceOptions(const PeerIdentity& identity);

 private:
  TemporaryDirectory directory_;
  station::CertifiedKey coordinator_authority_ =
      station::CreateAuthority(net::NodeRole::kCoordinator);
  station::CertifiedKey device_authority_ = station::CreateAuthority(net::NodeRole::kDevice);
  uint32_t issued_count_ = 0;
  launcher::PortReservation ports_;
  net::Endpoint coordinator_endpoint_ = ReserveEndpoint();
};

// Runs `loop` until `condition` holds. Returns false if it does not within a minute.
[[nodiscard]] bool RunLoopUntil(net::AsioEventLoop& loop, const std::function<bool()>& condition);
void RunLoopFor(net::AsioEventLoop& loop, Duration duration);

// Returns `size` pseudo-random bytes.
SharedBytes MakeRandomPayload(size_t size, uint64_t seed);

}  // namespace codedlm::testing
