#include "net/tcp_dialer.h"

#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "net/host_resolver.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

struct DialAttempt {
  explicit DialAttempt(asio::io_context& context) : socket(context), timer(context) {}

  tcp::socket socket;
  asio::steady_timer timer;
  std::deque<tcp::endpoint> addresses;  // Not yet tried.
  Duration timeout{};                   // Of each address.
  std::function<void(Result<tcp::socket>)> callback;
};

void ConnectToNextAddress(const std::shared_ptr<DialAttempt>& attempt, const error_code& error) {
  if (attempt->addresses.empty()) {
    const bool is_timeout = error == asio::error::operation_aborted;
    attempt->callback(Status(StatusCode::kUnavailable,
                             is_timeout ? "the connection timed out" : error.message()));
    return;
  }
  attempt->timer.expires_after(attempt->timeout);
  attempt->timer.async_wait([attempt](const error_code& timer_error) {
    error_code ignored;
    if (!timer_error) attempt->socket.cancel(ignored);
  });
  attempt->socket.async_connect(attempt->addresses.front(), [attempt](error_code connect_error) {
    attempt->timer.cancel();
    if (!connect_error) return attempt->callback(std::move(attempt->socket));
    error_code ignored;
    attempt->socket.close(ignored);
    ConnectToNextAddress(attempt, connect_error);
  });
  attempt->addresses.pop_front();
}

}  // namespace

void DialTcp(AsioEventLoop& loop, const Endpoint& endpoint, Duration timeout,
             std::function<void(Result<tcp::socket>)> callback) {
  const auto attempt = std::make_shared<DialAttempt>(loop.GetIoContext());
  attempt->callback = std::move(callback);
  attempt->timeout = timeout;
  if (IsIpAddress(endpoint.host)) {
    attempt->addresses.emplace_back(asio::ip::make_address(endpoint.host), endpoint.port);
    return ConnectToNextAddress(attempt, {});
  }
  asio::use_service<HostResolver>(loop.GetIoContext())
      .ResolveEndpoint(endpoint, [attempt](const Result<HostResolver::Addresses>& addresses) {
        if (!addresses.IsOk()) return attempt->callback(addresses.GetStatus());
        attempt->addresses.assign(addresses->begin(), addresses->end());
        attempt->timeout /= std::max<int64_t>(1, std::ssize(attempt->addresses));
        ConnectToNextAddress(attempt, {});
      });
}

}  // namespace codedlm::net
