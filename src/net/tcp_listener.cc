#include "net/tcp_listener.h"

#include <fcntl.h>

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr uint32_t kMaxRefusalsPerSecond = 4096;
// The pause after an error such as a full descriptor table.
constexpr auto kErrorDelay = std::chrono::milliseconds(50);

}  // namespace

Result<std::unique_ptr<TcpListener>> TcpListener::Listen(AsioEventLoop& loop,
                                                         const Endpoint& endpoint,
                                                         const AcceptLimits& limits) {
  auto listener = std::make_unique<TcpListener>(loop, limits);
  tcp::acceptor& acceptor = listener->acceptor_;
  error_code error;
  const tcp::endpoint address(asio::ip::make_address(endpoint.host, error), endpoint.port);
  if (!error) acceptor.open(address.protocol(), error);
  if (!error) acceptor.set_option(tcp::acceptor::reuse_address(true), error);
  if (!error) acceptor.bind(address, error);
  if (!error) acceptor.listen(tcp::acceptor::max_listen_connections, error);
  if (error) {
    return MakeError(StatusCode::kUnavailable, "cannot listen on {}: {}", FormatEndpoint(endpoint),
                     error.message());
  }
  fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  return listener;
}

void TcpListener::StartAccepting(Callback callback) {
  callback_ = std::move(callback);
  AcceptNext();
}

void TcpListener::AcceptNext() {
  const Duration remaining = window_end_ - loop_.GetTime();
  if (remaining > Duration::zero() &&
      (admitted_count_ >= limits_.max_per_second || refused_count_ >= kMaxRefusalsPerSecond)) {
    loop_.ScheduleTask(remaining, guard_.WrapCallback([this] { AcceptNext(); }));
    return;
  }
  acceptor_.async_accept(guard_.WrapCallback([this](const error_code& error, tcp::socket socket) {
    if (error) {
      loop_.ScheduleTask(kErrorDelay, guard_.WrapCallback([this] { AcceptNext(); }));
      return;
    }
    HandleSocket(std::move(socket));
    AcceptNext();
  }));
}

void TcpListener::HandleSocket(tcp::socket socket) {
  if (const TimePoint now = loop_.GetTime(); now >= window_end_) {
    window_end_ = now + std::chrono::seconds(1);
    admitted_count_ = 0;
    refused_count_ = 0;
    count_by_address_.clear();
  }
  error_code error;
  const asio::ip::address address = socket.remote_endpoint(error).address();
  if (error || ++count_by_address_[address] > limits_.max_per_address_per_second) {
    ++refused_count_;
    return;
  }
  ++admitted_count_;
  callback_(std::move(socket));
}

}  // namespace codedlm::net
