#include "testing/emulator/packet_switch.h"

#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <random>

#include "base/file.h"
#include "testing/emulator/pinned_thread.h"

namespace codedlm::testing {
namespace {

constexpr uint64_t kBroadcastAddress = 0xffff'ffff'ffff;
constexpr uint64_t kIpv4MulticastPrefix = 0x01005e;
constexpr size_t kMaxPacketBytes = 128 << 10;
constexpr int kSocketBufferBytes = 32 << 20;

class SwitchPort {
 public:
  SwitchPort(const LinkOptions& options, bool receives_multicast)
      : receives_multicast_(receives_multicast),
        uplink_(options),
        downlink_(options, std::random_device()()) {}
  ~SwitchPort() { close(descriptor_); }

  Status OpenSocket(const std::string& interface) {
    const auto set_option = [this](int level, int name, int value) {
      return setsockopt(descriptor_, level, name, &value, sizeof(value)) == 0;
    };
    descriptor_ = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETH_P_ALL),
                              .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str()))};
    if (descriptor_ < 0 || address.sll_ifindex == 0 ||
        !set_option(SOL_PACKET, PACKET_VNET_HDR, 1) ||
        !set_option(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) ||
        !set_option(SOL_SOCKET, SO_RCVBUFFORCE, kSocketBufferBytes) ||
        bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      return MakeFileError("open a packet socket on", interface);
    }
    return {};
  }

  // Only one thread may call ReadPacket and WriteDeliveredPackets.
  std::vector<TimedPacket> ReadPacket() {
    const ssize_t size = recv(descriptor_, buffer_.data(), buffer_.size(), 0);
    const auto packet = OffloadPacket::Parse(ByteView(buffer_).first(std::max<ssize_t>(0, size)));
    if (!packet) return {};
    if (node_address_ == 0) node_address_ = packet->GetSourceAddress();
    return uplink_.TransmitPacket(*packet, std::chrono::steady_clock::now());
  }

  void WriteDeliveredPackets() {
    if (has_arrivals_) {
      const std::lock_guard lock(mutex_);
      for (TimedPacket& arrival : arrivals_) downlink_.EnqueuePacket(std::move(arrival));
      arrivals_.clear();
      has_arrivals_ = false;
    }
    for (const auto& packet : downlink_.TakeDeliveredPackets(std::chrono::steady_clock::now())) {
      send(descriptor_, packet.GetBytes().data(), packet.GetBytes().size(), 0);
    }
  }

  // Takes `arrival` if it is addressed to this port's node.
  void OfferPacket(const TimedPacket& arrival) {
    const uint64_t address = arrival.packet.GetDestinationAddress();
    if (address == node_address_ || address == kBroadcastAddress || node_address_ == 0 ||
        (receives_multicast_ && address >> 24 == kIpv4MulticastPrefix)) {
      const std::lock_guard lock(mutex_);
      arrivals_.push_back(arrival);
      has_arrivals_ = true;
    }
  }

 private:
  const bool receives_multicast_;
  std::atomic<uint64_t> node_address_ = 0;  // Zero until the node has sent a packet.
  int descriptor_ = -1;
  alignas(64) Bytes buffer_ = Bytes(kMaxPacketBytes);
  Uplink uplink_;
  Downlink downlink_;
  alignas(64) std::mutex mutex_;
  std::vector<TimedPacket> arrivals_;  // Guarded by mutex_.
  std::atomic<bool> has_arrivals_ = false;
};

void PollPort(SwitchPort& port, std::deque<SwitchPort>& ports) {
  for (const TimedPacket& arrival : port.ReadPacket()) {
    for (SwitchPort& destination : ports) {
      if (&destination != &port) destination.OfferPacket(arrival);
    }
  }
  port.WriteDeliveredPackets();
}

}  // namespace

Result<std::vector<std::jthread>> StartPacketSwitch(const PacketSwitchOptions& options,
                                                    const std::vector<uint32_t>& cores) {
  const auto ports = std::make_shared<std::deque<SwitchPort>>();
  for (const std::string& name : options.ports) {
    ports->emplace_back(options.link, std::ranges::count(options.multicast_ports, name) > 0);
    CODEDLM_RETURN_IF_ERROR(ports->back().OpenSocket(name));
  }
  std::vector<std::jthread> threads;
  for (size_t first_index = 0; first_index < cores.size(); ++first_index) {
    CODEDLM_RETURN_IF_ERROR(PinCallingThread(cores[first_index]));  // The new thread inherits it.
    threads.emplace_back([ports, first_index, stride = cores.size()](const std::stop_token& token) {
      while (!token.stop_requested()) {
        for (size_t index = first_index; index < ports->size(); index += stride) {
          PollPort((*ports)[index], *ports);
        }
      }
    });
  }
  return threads;
}

}  // namespace codedlm::testing
