#include "net/http/deferred_delivery.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

namespace codedlm::net {
namespace {

void SetResetOnClose(int socket, bool is_enabled) {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

}  // namespace

DeferredDelivery::DeferredDelivery(int socket) : socket_(fcntl(socket, F_DUPFD_CLOEXEC, 0)) {
  SetResetOnClose(socket, true);
}

DeferredDelivery::~DeferredDelivery() {
  if (socket_ >= 0) close(socket_);
}

void DeferredDelivery::ConfirmDelivery() const {
  SetResetOnClose(socket_, false);
  // Unread bytes, such as a stream's final chunk, would cause a reset too.
  std::array<char, 4096> unread_bytes{};
  recv(socket_, unread_bytes.data(), unread_bytes.size(), MSG_DONTWAIT);
}

}  // namespace codedlm::net
