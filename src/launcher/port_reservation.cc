#include "launcher/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>
#include <system_error>

namespace codedlm::launcher {
namespace {

constexpr uint16_t kFirstPort = 10000;
constexpr uint16_t kLastPort = 32767;
constexpr int kMaxAttemptCount = 1000;

}  // namespace

PortReservation::~PortReservation() {
  for (const int descriptor : descriptors_) close(descriptor);
}

Result<uint16_t> PortReservation::ReserveFreePort() {
  std::random_device generator;
  Status status;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const uint16_t port = std::uniform_int_distribution(kFirstPort, kLastPort)(generator);
    status = BindSocket(port, /*is_exclusive=*/true);
    if (status.IsOk()) return port;
  }
  return status.AddContext("found no free port");
}

Status PortReservation::ReservePort(uint16_t port) {
  // An exclusive bind would fail on the TIME_WAIT sockets of the previous run.
  return BindSocket(port, /*is_exclusive=*/false);
}

Status PortReservation::BindSocket(uint16_t port, bool is_exclusive) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const auto allow_reuse = [descriptor] {
    const int value = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &value, sizeof(value));
  };
  if (!is_exclusive) allow_reuse();
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (descriptor < 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    Status error = MakeError(StatusCode::kUnavailable, "cannot use port {} of 127.0.0.1: {}", port,
                             std::generic_category().message(errno));
    if (descriptor >= 0) close(descriptor);
    return error;
  }
  allow_reuse();
  descriptors_.push_back(descriptor);
  return {};
}

}  // namespace codedlm::launcher
