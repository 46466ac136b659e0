#include "launcher/tcp_relay.h"

#include <spdlog/spdlog.h>

#include <array>
#include <boost/asio/write.hpp>

namespace codedlm::launcher {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

struct RelayedConnection {
  std::array<tcp::socket, 2> sockets;  // The client's, then the target's.
  std::array<std::array<char, 16 << 10>, 2> buffers{};
};
using SharedConnection = std::shared_ptr<RelayedConnection>;

void ResetConnection(RelayedConnection& connection) {
  error_code ignored;
  for (tcp::socket& socket : connection.sockets) {
    socket.set_option(tcp::socket::linger(true, 0), ignored);
    socket.close(ignored);
  }
}

// Copies from sockets[source] to the other socket until the end of the stream.
void RelayBytes(const SharedConnection& connection, size_t source) {
  const auto on_written = [connection, source](const error_code& error, size_t /*byte_count*/) {
    if (error) return ResetConnection(*connection);
    RelayBytes(connection, source);
  };
  connection->sockets[source].async_read_some(
      asio::buffer(connection->buffers[source]),
      [connection, source, on_written](error_code error, size_t byte_count) {
        tcp::socket& destination = connection->sockets[1 - source];
        if (error == asio::error::eof) {
          destination.shutdown(tcp::socket::shutdown_send, error);
        } else if (error) {
          ResetConnection(*connection);
        } else {
          asio::async_write(destination, asio::buffer(connection->buffers[source], byte_count),
                            on_written);
        }
      });
}

void ConnectToTarget(const SharedConnection& connection, const tcp::endpoint& target) {
  connection->sockets[1].async_connect(target, [connection](error_code error) {
    if (error) return ResetConnection(*connection);
    for (size_t source = 0; source < connection->sockets.size(); ++source) {
      connection->sockets[source].set_option(tcp::no_delay(true), error);
      RelayBytes(connection, source);
    }
  });
}

}  // namespace

Result<std::unique_ptr<net::TcpListener>> StartTcpRelay(net::AsioEventLoop& loop,
                                                        const net::Endpoint& listen_endpoint,
                                                        const net::Endpoint& target,
                                                        std::function<Result<int>()> open_socket) {
  // The target applies its own limits.
  constexpr uint32_t kUnlimited = std::numeric_limits<uint32_t>::max();
  CODEDLM_ASSIGN_OR_RETURN(
      auto listener, net::TcpListener::Listen(loop, listen_endpoint, {kUnlimited, kUnlimited}));
  const tcp::endpoint address(asio::ip::make_address_v4(target.host), target.port);
  listener->StartAccepting(
      [&loop, address, open_socket = std::move(open_socket)](tcp::socket client) {
        const Result<int> descriptor = open_socket();
        if (!descriptor.IsOk()) return spdlog::warn("{}", descriptor.GetStatus().GetMessage());
        ConnectToTarget(
            std::make_shared<RelayedConnection>(RelayedConnection{
                {std::move(client), tcp::socket(loop.GetIoContext(), tcp::v4(), *descriptor)}}),
            address);
      });
  return listener;
}

}  // namespace codedlm::launcher
