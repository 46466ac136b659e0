#include "net/multicast/multicast_transport.h"

#include <arpa/inet.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/address_v4.hpp>
#include <deque>
#include <random>

#include "net/multicast/multicast_receiver.h"
#include "net/multicast/reply_receiver.h"
#include "net/multicast/reply_sender.h"
#include "net/socket_poller.h"

namespace codedlm::net {
namespace {

// The most that one system call can carry with UDP segmentation or receive offload.
constexpr size_t kMaxBatchBytes = 65507;
constexpr size_t kUdpOverheadBytes = 28;  // The IPv4 and UDP headers.
// Holds the requests that arrive while a device computes. Without CAP_NET_ADMIN, the kernel caps it
// at net.core.rmem_max.
constexpr int kReceiveBufferBytes = 8 << 20;
// The packets of one system call, of one turn on the event loop, and of a check for losses.
constexpr int kPacketsPerRead = 4;
constexpr int kMaxConsecutivePackets = 128;
constexpr int kMaxDrainingPackets = 2 * kReceiveBufferBytes / kMaxDatagramBytes;
// A socket that has not been read for this long is drained in one turn, so that a node that wakes
// from a stall does nothing for requests that are already superseded.
constexpr Duration kDrainInterval = std::chrono::milliseconds(20);

sockaddr_in MakeSocketAddress(UdpAddress address) {
  return {AF_INET, htons(address.port), {htonl(address.address)}};
}

std::optional<uint32_t> FindRemoteAddress(const SocketTransport& connections, uint32_t peer_index) {
  const std::optional<Ipv4Path> path = connections.FindIpv4Path(peer_index);
  return path ? std::optional(path->remote_address) : std::nullopt;
}

// A non-blocking UDP socket, with a queue of what it has not yet taken. If it cannot be opened,
// every operation on it fails.
class UdpSocket final : public DatagramWriter {
 public:
  UdpSocket(AsioEventLoop& loop, std::function<void()> on_readable)
      : socket_(loop.GetPoller(), socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                [this, on_readable = std::move(on_readable)](bool is_readable, bool is_writable) {
                  if (is_writable) FlushQueue();
                  if (is_readable) on_readable();
                }) {}

  int GetDescriptor() const { return socket_.GetDescriptor(); }
  void SetReadEnabled(bool is_enabled) { socket_.SetReadEnabled(is_enabled); }
  bool SetOption(int level, int name, const auto& value) {
    return setsockopt(GetDescriptor(), level, name, &value, sizeof(value)) == 0;
  }

  // Puts as many datagrams into each packet as `mtu` allows. Returns false on failure.
  bool SetMtu(size_t mtu) {
    const size_t capacity =
        std::clamp(mtu, kUdpOverheadBytes + kMaxDatagramBytes, kMaxBatchBytes) - kUdpOverheadBytes;
    const size_t packet_bytes = capacity / kMaxDatagramBytes * kMaxDatagramBytes;
    batch_bytes_ = kMaxBatchBytes / packet_bytes * packet_bytes;
    return SetOption(SOL_UDP, UDP_SEGMENT, static_cast<int>(packet_bytes));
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
      const sockaddr_in destination =
          MakeSocketAddress(front.destinations[front.destination_index]);
      if (sendto(GetDescriptor(), front.datagrams->data() + front.offset, front.batch_bytes, 0,
                 reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)) < 0) {
        if (errno == EAGAIN) break;
        // Any other error is a loss, which the protocol repairs.
        spdlog::debug("cannot send datagrams: {}", std::generic_category().message(errno));
      }
      if (++front.destination_index < front.destinations.size()) continue;
      front.destination_index = 0;
      front.offset += front.batch_bytes;
      queued_bytes_ -= front.batch_bytes;
      if (front.offset == front.datagrams->size()) queue_.pop_front();
    }
    socket_.SetWriteEnabled(!queue_.empty());
  }

  PolledSocket socket_;
  size_t batch_bytes_ = kMaxDatagramBytes;
  std::deque<Transmission> queue_;
  size_t queued_bytes_ = 0;
};

class UdpSenderSocket final : public SenderSocket {
 public:
  UdpSenderSocket(AsioEventLoop& loop, const SocketTransport& connections)
      : connections_(connections), socket_(loop, nullptr) {}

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
    const uint32_t address =
        std::ranges::max_element(peer_counts, {}, [](auto entry) { return entry.second; })->first;
    return socket_.SetOption(IPPROTO_IP, IP_MULTICAST_IF, in_addr{htonl(address)}) &&
           socket_.SetMtu(mtu);
  }

  std::optional<uint32_t> FindPeerAddress(uint32_t peer_index) const override {
    return FindRemoteAddress(connections_, peer_index);
  }

  DatagramWriter& GetWriter() override { return socket_; }

 private:
  const SocketTransport& connections_;
  UdpSocket socket_;
};

class UdpReceiverSocket final : public ReceiverSocket {
 public:
  UdpReceiverSocket(AsioEventLoop& loop, Callback callback)
      : loop_(loop), socket_(loop, [this] { HandleReadable(); }), callback_(std::move(callback)) {
    for (size_t index = 0; index < kPacketsPerRead; ++index) {
      vectors_[index] = {&buffer_[index * kPacketBufferBytes], kPacketBufferBytes};
      packets_[index].msg_hdr.msg_iov = &vectors_[index];
      packets_[index].msg_hdr.msg_iovlen = 1;
    }
  }

  Status StartReceiving(std::optional<UdpAddress> group, const Ipv4Path& path) {
    const UdpAddress bound = group.value_or(UdpAddress{path.local_address, 0});
    sockaddr_in address = MakeSocketAddress(bound);
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    const ip_mreq membership{address.sin_addr, {htonl(path.local_address)}};
    if ((group && !socket_.SetOption(SOL_SOCKET, SO_REUSEADDR, 1)) ||
        bind(socket_.GetDescriptor(), generic_address, size) != 0 ||
        getsockname(socket_.GetDescriptor(), generic_address, &size) != 0 ||
        (group && !socket_.SetOption(IPPROTO_IP, IP_ADD_MEMBERSHIP, membership))) {
      const std::string reason = std::generic_category().message(errno);
      return MakeError(StatusCode::kUnavailable, "cannot receive UDP on {}:{}: {}",
                       boost::asio::ip::address_v4(bound.address).to_string(), bound.port, reason);
    }
    port_ = ntohs(address.sin_port);
    socket_.SetMtu(path.mtu);
    socket_.SetOption(SOL_UDP, UDP_GRO, 1);
    if (!socket_.SetOption(SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferBytes)) {
      socket_.SetOption(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
    }
    socket_.SetReadEnabled(true);
    return {};
  }

  uint16_t GetPort() const override { return port_; }
  void DeliverPendingDatagrams() override { ReadPackets(kMaxDrainingPackets); }
  void SetReadEnabled(bool is_enabled) override { socket_.SetReadEnabled(is_enabled); }
  DatagramWriter& GetWriter() override { return socket_; }

 private:
  static constexpr size_t kPacketBufferBytes = RoundUp(kMaxBatchBytes, 64);

  void HandleReadable() {
    const TimePoint now = loop_.GetTime();
    if (now - std::exchange(read_time_, now) <= kDrainInterval)
      return ReadPackets(kMaxConsecutivePackets);
    ReadPackets(kMaxDrainingPackets);
    read_time_ = loop_.GetTime();  // A long drain must not cause another.
  }

  void ReadPackets(int max_packet_count) {
    for (int total_count = 0; total_count < max_packet_count; total_count += kPacketsPerRead) {
      const int count =
          recvmmsg(socket_.GetDescriptor(), packets_.data(), kPacketsPerRead, 0, nullptr);
      for (int index = 0; index < count; ++index) {
        callback_(ByteView(buffer_).subspan(index * kPacketBufferBytes, packets_[index].msg_len));
      }
      if (count < kPacketsPerRead) return;
    }
  }

  const EventLoop& loop_;
  UdpSocket socket_;
  TimePoint read_time_;
  uint16_t port_ = 0;
  Callback callback_;
  Bytes buffer_ = Bytes(kPacketsPerRead * kPacketBufferBytes);
  std::array<iovec, kPacketsPerRead> vectors_{};
  std::array<mmsghdr, kPacketsPerRead> packets_{};
};

ReceiverSocketOpener MakeSocketOpener(AsioEventLoop& loop, const SocketTransport& connections) {
  return [&](uint32_t peer_index, std::optional<UdpAddress> group,
             ReceiverSocket::Callback callback) -> Result<std::unique_ptr<ReceiverSocket>> {
    const std::optional<Ipv4Path> path = connections.FindIpv4Path(peer_index);
    if (!path) return Status(StatusCode::kUnavailable, "the connection does not use IPv4");
    auto socket = std::make_unique<UdpReceiverSocket>(loop, std::move(callback));
    CODEDLM_RETURN_IF_ERROR(socket->StartReceiving(group, *path));
    return std::unique_ptr<ReceiverSocket>(std::move(socket));
  };
}

}  // namespace

UdpAddress DrawMulticastGroup(uint16_t port) {
  std::random_device generator;
  // 239.255.255.0/24 holds well-known groups.
  return {std::uniform_int_distribution<uint32_t>(0xefff0100, 0xeffffeff)(generator), port};
}

std::unique_ptr<Transport> AddMulticastSender(AsioEventLoop& loop,
                                              std::unique_ptr<SocketTransport> connections,
                                              const FanOutOptions& options) {
  const SocketTransport& sockets = *connections;
  std::unique_ptr<Transport> transport = std::move(connections);
  if (options.uses_reply_datagrams) {
    transport = std::make_unique<ReplyReceiver>(loop, std::move(transport),
                                                MakeSocketOpener(loop, sockets));
  }
  return std::make_unique<MulticastSender>(
      loop, std::move(transport), std::make_unique<UdpSenderSocket>(loop, sockets), options);
}

std::unique_ptr<Transport> AddMulticastReceiver(AsioEventLoop& loop,
                                                std::unique_ptr<SocketTransport> connections) {
  const SocketTransport& sockets = *connections;
  auto replies = std::make_unique<ReplySender>(
      loop, std::move(connections), MakeSocketOpener(loop, sockets),
      [&sockets](uint32_t peer_index) { return FindRemoteAddress(sockets, peer_index); });
  return std::make_unique<MulticastReceiver>(loop, std::move(replies),
                                             MakeSocketOpener(loop, sockets));
}

}  // namespace codedlm::net
