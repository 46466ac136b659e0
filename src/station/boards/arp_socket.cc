#include "station/boards/arp_socket.h"

#include <netinet/if_ether.h>
#include <netpacket/packet.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstring>

#include "base/file.h"

namespace codedlm::station {
namespace {

constexpr auto kProbeTimeout = std::chrono::milliseconds(300);

class ArpSocket {
 public:
  ArpSocket() = default;
  ArpSocket(const ArpSocket&) = delete;
  ArpSocket& operator=(const ArpSocket&) = delete;
  ~ArpSocket() { close(descriptor_); }

  Status BroadcastRequest(uint32_t interface_index, in_addr_t sender, in_addr_t target) const {
    sockaddr_ll link{.sll_family = AF_PACKET,
                     .sll_protocol = htons(ETH_P_ARP),
                     .sll_ifindex = static_cast<int>(interface_index)};
    auto* link_address = reinterpret_cast<sockaddr*>(&link);
    socklen_t size = sizeof(link);
    if (descriptor_ < 0 || bind(descriptor_, link_address, size) != 0 ||
        getsockname(descriptor_, link_address, &size) != 0) {
      return MakeFileError("open", "an ARP socket");
    }
    ether_arp request{
        {htons(ARPHRD_ETHER), htons(ETH_P_IP), ETH_ALEN, sizeof(in_addr_t), htons(ARPOP_REQUEST)}};
    std::memcpy(request.arp_sha, link.sll_addr, ETH_ALEN);
    std::memcpy(request.arp_spa, &sender, sizeof(sender));
    std::memcpy(request.arp_tpa, &target, sizeof(target));
    std::memset(link.sll_addr, 0xFF, ETH_ALEN);
    if (sendto(descriptor_, &request, sizeof(request), 0, link_address, sizeof(link)) >= 0)
      return {};
    return MakeFileError("send", "an ARP request");
  }

  bool WaitForSender(in_addr_t sender) const {
    const auto deadline = std::chrono::steady_clock::now() + kProbeTimeout;
    while (std::chrono::steady_clock::now() < deadline) {
      pollfd input{.fd = descriptor_, .events = POLLIN};
      ether_arp packet{};
      if (poll(&input, 1, 20) > 0 && recv(descriptor_, &packet, sizeof(packet), 0) > 0 &&
          std::memcmp(packet.arp_spa, &sender, sizeof(sender)) == 0) {
        return true;
      }
    }
    return false;
  }

 private:
  const int descriptor_ = socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
};

}  // namespace

Status ProbeAddress(uint32_t interface_index, in_addr_t address) {
  const ArpSocket socket;
  CODEDLM_RETURN_IF_ERROR(socket.BroadcastRequest(interface_index, INADDR_ANY, address));
  if (!socket.WaitForSender(address)) return {};
  return MakeError(StatusCode::kConflict, "another machine has it");
}

Status AnnounceAddress(uint32_t interface_index, in_addr_t address) {
  return ArpSocket().BroadcastRequest(interface_index, address, address);
}

}  // namespace codedlm::station
