#include "net/multicast/multicast_transport.h"

#include <fcntl.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/multicast.hpp>
#include <boost/asio/ip/udp.hpp>
#include <deque>
#include <random>

#include "net/multicast/multicast_receiver.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
using asio::ip::address_v4;
using asio::ip::udp;
using boost::system::error_code;

// The most that one system call can carry with UDP segmentation or receive offload.
constexpr size_t kMaxBatchBytes = 65507;
constexpr size_t kUdpOverheadBytes = 28;  // The IPv4 and UDP headers.
// Holds the requests that arrive while a device computes. Without CAP_NET_ADMIN, the kernel caps it
// at net.core.rmem_max.
constexpr int kReceiveBufferBytes = 8 << 20;
// The reads of one turn on the event loop, and of a check for losses.
constexpr int kMaxConsecutiveReads = 128;
constexpr int kMaxDrainingReads = 2 * kReceiveBufferBytes / kMaxDatagramBytes;

bool SetOption(udp::socket& socket, int level, int name, int value) {
  return setsockopt(socket.native_handle(), level, name, &value, sizeof(value)) == 0;
}

void OpenSocket(udp::socket& socket, error_code& error) {
  socket.open(udp::v4(), error);
  if (!error) socket.non_blocking(true, error);
  if (!error) fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

class UdpWriter final : public DatagramWriter {
 public:
  explicit UdpWriter(udp::socket& socket) : socket_(socket) {}

  // Puts as many datagrams into each packet as `mtu` allows. Returns false on failure.
  bool SetMtu(size_t mtu) {
    const size_t capacity =
        std::clamp(mtu, kUdpOverheadBytes + kMaxDatagramBytes, kMaxBatchBytes) - kUdpOverheadBytes;
    const size_t packet_bytes = capacity / kMaxDatagramBytes * kMaxDatagramBytes;
    batch_bytes_ = kMaxBatchBytes / packet_bytes * packet_bytes;
    return SetOption(socket_, SOL_UDP, UDP_SEGMENT, static_cast<int>(packet_bytes));
  }

  void SendDatagrams(SharedBytes datagrams, std::vector<UdpAddress> destinations) override {
    queued_bytes_ += datagrams->size();
    queue_.push_back({std::move(datagrams), std::move(destinations)});
    if (queue_.size() == 1) FlushQueue();
  }

  size_t GetQueuedBytes() const override { return queued_bytes_; }

 private:
  struct Transmission {
    SharedBytes datagrams;
    std::vector<UdpAddress> destinations;
    size_t offset = 0;  // Of the batch that is being sent to each destination in turn.
    size_t batch_bytes = 0;
    size_t destination_index = 0;
  };

  void FlushQueue() {
    while (!queue_.empty()) {
      Transmission& front = queue_.front();
      if (front.destination_index == 0) {
        front.batch_bytes = std::min(front.datagrams->size() - front.offset, batch_bytes_);
      }
      const UdpAddress destination = front.destinations[front.destination_index];
      error_code error;
      socket_.send_to(asio::buffer(front.datagrams->data() + front.offset, front.batch_bytes),
                      {address_v4(destination.address), destination.port}, 0, error);
      if (error == asio::error::would_block) {
        socket_.async_wait(udp::socket::wait_write,
                           guard_.WrapCallback([this](const error_code&) { FlushQueue(); }));
        return;
      }
      // Any other error is a loss, which the protocol repairs.
      if (error) spdlog::debug("cannot send datagrams: {}", error.message());
      if (++front.destination_index < front.destinations.size()) continue;
      front.destination_index = 0;
      front.offset += front.batch_bytes;
      queued_bytes_ -= front.batch_bytes;
      if (front.offset == front.datagrams->size()) queue_.pop_front();
    }
  }

  udp::socket& socket_;
  size_t batch_bytes_ = kMaxDatagramBytes;
  std::deque<Transmission> queue_;
  size_t queued_bytes_ = 0;
  CallbackGuard guard_;
};

class UdpSenderSocket final : public SenderSocket {
 public:
  UdpSenderSocket(AsioEventLoop& loop, const SocketTransport& connections)
      : connections_(connections), socket_(loop.GetIoContext()) {}

  bool SelectInterface() override {
    std::map<uint32_t, int> peer_counts;
    uint32_t mtu = UINT32_MAX;
    for (uint32_t index = 0; index < kMaxRecipientCount; ++index) {
      if (const std::optional<Ipv4Path> path = connections_.FindIpv4Path(index)) {
        ++peer_counts[path->local_address];
        mtu = std::min(mtu, path->mtu);
      }
    }
    if (peer_counts.empty()) return false;
    const address_v4 address(
        std::ranges::max_element(peer_counts, {}, [](auto entry) { return entry.second; })->first);
    error_code error;
    if (!socket_.is_open()) OpenSocket(socket_, error);
    if (!error) socket_.set_option(asio::ip::multicast::outbound_interface(address), error);
    return !error && writer_.SetMtu(mtu);
  }

  std::optional<uint32_t> FindPeerAddress(uint32_t peer_index) const override {
    const std::optional<Ipv4Path> path = connections_.FindIpv4Path(peer_index);
    return path ? std::optional(path->remote_address) : std::nullopt;
  }

  DatagramWriter& GetWriter() override { return writer_; }

 private:
  const SocketTransport& connections_;
  udp::socket socket_;
  UdpWriter writer_{socket_};
};

class UdpReceiverSocket final : public ReceiverSocket {
 public:
  UdpReceiverSocket(AsioEventLoop& loop, Callback callback)
      : socket_(loop.GetIoContext()), callback_(std::move(callback)) {}

  Status StartReceiving(std::optional<UdpAddress> group, const Ipv4Path& path) {
    const UdpAddress bound = group.value_or(UdpAddress{path.local_address, 0});
    const address_v4 address(bound.address);
    error_code error;
    OpenSocket(socket_, error);
    if (!error && group) socket_.set_option(udp::socket::reuse_address(true), error);
    if (!error) socket_.bind({address, bound.port}, error);
    if (!error) port_ = socket_.local_endpoint(error).port();
    if (!error && group) {
      socket_.set_option(asio::ip::multicast::join_group(address, address_v4(path.local_address)),
                         error);
    }
    if (error) {
      return MakeError(StatusCode::kUnavailable, "cannot receive UDP on {}:{}: {}",
                       address.to_string(), bound.port, error.message());
    }
    writer_.SetMtu(path.mtu);
    SetOption(socket_, SOL_UDP, UDP_GRO, 1);
    if (!SetOption(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferBytes)) {
      SetOption(socket_, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
    }
    WaitForDatagrams();
    return {};
  }

  uint16_t GetPort() const override { return port_; }
  void DeliverPendingDatagrams() override { ReadDatagrams(kMaxDrainingReads); }
  DatagramWriter& GetWriter() override { return writer_; }

 private:
  void WaitForDatagrams() {
    socket_.async_wait(udp::socket::wait_read, guard_.WrapCallback([this](const error_code&) {
      ReadDatagrams(kMaxConsecutiveReads);
      WaitForDatagrams();
    }));
  }

  void ReadDatagrams(int max_read_count) {
    for (int read_count = 0; read_count < max_read_count; ++read_count) {
      error_code error;
      const size_t size = socket_.receive(asio::buffer(buffer_.data(), buffer_.size()), 0, error);
      if (error) return;
      callback_(ByteView(buffer_).first(size));
    }
  }

  udp::socket socket_;
  UdpWriter writer_{socket_};
  uint16_t port_ = 0;
  Callback callback_;
  Bytes buffer_ = Bytes(kMaxBatchBytes);
  CallbackGuard guard_;
};

}  // namespace

UdpAddress DrawMulticastGroup(uint16_t port) {
  std::random_device generator;
  // 239.255.255.0/24 holds well-known groups.
  return {std::uniform_int_distribution<uint32_t>(0xefff0100, 0xeffffeff)(generator), port};
}

std::unique_ptr<Transport> AddMulticastSender(AsioEventLoop& loop,
                                              std::unique_ptr<SocketTransport> connections,
                                              const FanOutOptions& options) {
  auto socket = std::make_unique<UdpSenderSocket>(loop, *connections);
  return std::make_unique<MulticastSender>(loop, std::move(connections), std::move(socket),
                                           options);
}

std::unique_ptr<Transport> AddMulticastReceiver(AsioEventLoop& loop,
                                                std::unique_ptr<SocketTransport> connections) {
  ReceiverSocketOpener open_socket =
      [&loop, sockets = connections.get()](
          uint32_t peer_index, std::optional<UdpAddress> group,
          ReceiverSocket::Callback callback) -> Result<std::unique_ptr<ReceiverSocket>> {
    const std::optional<Ipv4Path> path = sockets->FindIpv4Path(peer_index);
    if (!path) return Status(StatusCode::kUnavailable, "the connection does not use IPv4");
    auto socket = std::make_unique<UdpReceiverSocket>(loop, std::move(callback));
    CODEDLM_RETURN_IF_ERROR(socket->StartReceiving(group, *path));
    return std::unique_ptr<ReceiverSocket>(std::move(socket));
  };
  return std::make_unique<MulticastReceiver>(loop, std::move(connections), std::move(open_socket));
}

}  // namespace codedlm::net
