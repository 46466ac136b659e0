#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/status.h"
#include "net/asio_event_loop.h"
#include "net/endpoint.h"

namespace codedlm::net {

struct AcceptLimits {
  // Connections past this rate from one address are closed at once.
  uint32_t max_per_address_per_second = 96;
  // Connections past this rate from all addresses wait in the kernel's backlog.
  uint32_t max_per_second = 256;
};

// Accepts TCP connections at a bounded rate, because each one costs a TLS handshake on the loop.
class TcpListener {
 public:
  using Callback = std::function<void(boost::asio::ip::tcp::socket)>;

  // Binds `endpoint`, whose host is an IP address.
  static Result<std::unique_ptr<TcpListener>> Listen(AsioEventLoop& loop, const Endpoint& endpoint,
                                                     const AcceptLimits& limits);

  TcpListener(AsioEventLoop& loop, const AcceptLimits& limits)
      : loop_(loop), limits_(limits), acceptor_(loop.GetIoContext()) {}

  void StartAccepting(Callback callback);

 private:
  void AcceptNext();
  void HandleSocket(boost::asio::ip::tcp::socket socket);

  AsioEventLoop& loop_;
  const AcceptLimits limits_;
  boost::asio::ip::tcp::acceptor acceptor_;
  Callback callback_;
  // Counts within the current second.
  TimePoint window_end_;
  uint32_t admitted_count_ = 0;
  uint32_t refused_count_ = 0;
  std::map<boost::asio::ip::address, uint32_t> count_by_address_;
  CallbackGuard guard_;
};

}  // namespace codedlm::net
