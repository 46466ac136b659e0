#include "station/boards/host_addresses.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/ip.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "base/file.h"
#include "net/endpoint.h"
#include "station/boards/arp_socket.h"

namespace codedlm::station {
namespace {

// An added address has the prefix length 32. So it never becomes the source of other traffic, and
// it survives the renewal of the address that DHCP gave.
constexpr in_addr_t kHostMask = 0xFFFFFFFF;
constexpr size_t kMaxNetlinkReplyBytes = 32 << 10;

// Addresses are in network byte order.
struct InterfaceAddress {
  bool HasInNetwork(in_addr_t other) const { return ((address ^ other) & mask) == 0; }

  uint32_t interface_index = 0;
  in_addr_t address = 0;
  in_addr_t mask = 0;
  bool can_broadcast = false;
};

std::optional<in_addr_t> ParseIpv4Address(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) != 1) return std::nullopt;
  return address.s_addr;
}

std::vector<InterfaceAddress> ListInterfaceAddresses() {
  std::vector<InterfaceAddress> addresses;
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    addresses.push_back({if_nametoindex(entry->ifa_name),
                         reinterpret_cast<sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr,
                         reinterpret_cast<sockaddr_in*>(entry->ifa_netmask)->sin_addr.s_addr,
                         (entry->ifa_flags & IFF_BROADCAST) != 0});
  }
  freeifaddrs(list);
  return addresses;
}

// Returns the messages of a dump, or nullopt with errno set; see rtnetlink(7).
std::optional<std::vector<std::string>> SendNetlinkRequest(const nlmsghdr& request) {
  const int descriptor = socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE);
  std::vector<std::string> messages;
  std::optional<int> error;
  if (descriptor < 0 || send(descriptor, &request, request.nlmsg_len, 0) < 0) error = errno;
  std::vector<char> buffer(kMaxNetlinkReplyBytes);
  while (!error) {
    ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
    if (size < 0) error = errno;
    for (auto* header = reinterpret_cast<nlmsghdr*>(buffer.data());
         !error && NLMSG_OK(header, size); header = NLMSG_NEXT(header, size)) {
      if (header->nlmsg_type == NLMSG_ERROR || header->nlmsg_type == NLMSG_DONE) {
        error = -*static_cast<const int*>(NLMSG_DATA(header));
      } else {
        messages.emplace_back(reinterpret_cast<const char*>(header), header->nlmsg_len);
      }
    }
  }
  close(descriptor);
  errno = *error;
  return *error == 0 ? std::optional(messages) : std::nullopt;
}

// Omits the routes that the kernel adds with an address. Those with a gateway are last, because
// they can depend on the others.
std::vector<std::string> ListInterfaceRoutes(uint32_t interface_index) {
  const struct Request {
    nlmsghdr header;
    rtmsg message;
  } request{{sizeof(Request), RTM_GETROUTE, NLM_F_REQUEST | NLM_F_DUMP}, {.rtm_family = AF_INET}};
  std::vector<std::string> routes;
  for (std::string& message :
       SendNetlinkRequest(request.header).value_or(std::vector<std::string>())) {
    auto* header = reinterpret_cast<nlmsghdr*>(message.data());
    auto* route = static_cast<rtmsg*>(NLMSG_DATA(header));
    header->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE;
    route->rtm_flags &= RTNH_F_ONLINK;  // The other flags are states, which a request must omit.
    auto size = static_cast<int>(RTM_PAYLOAD(header));
    for (const rtattr* attribute = RTM_RTA(route); RTA_OK(attribute, size);
         attribute = RTA_NEXT(attribute, size)) {
      if (attribute->rta_type == RTA_OIF && route->rtm_protocol != RTPROT_KERNEL &&
          *static_cast<const uint32_t*>(RTA_DATA(attribute)) == interface_index) {
        routes.insert(route->rtm_scope == RT_SCOPE_LINK ? routes.begin() : routes.end(), message);
      }
    }
  }
  return routes;
}

// Sets promote_secondaries, which the unit's ProtectKernelTunables makes read-only in /proc.
// Without it, the kernel deletes a subnet's further addresses with its first one.
bool EnableSecondaryPromotion(uint32_t interface_index) {
  const struct Request {
    nlmsghdr header;
    ifinfomsg message;
    std::array<rtattr, 4> nested_attributes;
    uint32_t value;
  } request{{sizeof(Request), RTM_SETLINK, NLM_F_REQUEST | NLM_F_ACK},
            {.ifi_index = static_cast<int>(interface_index)},
            {{{5 * sizeof(rtattr), IFLA_AF_SPEC},
              {4 * sizeof(rtattr), AF_INET},
              {3 * sizeof(rtattr), IFLA_INET_CONF},
              {2 * sizeof(rtattr), IPV4_DEVCONF_PROMOTE_SECONDARIES}}},
            1};
  return SendNetlinkRequest(request.header).has_value();
}

// `type` is RTM_NEWADDR or RTM_DELADDR.
Status ChangeAddress(uint16_t type, uint32_t interface_index, const std::string& host,
                     uint8_t prefix_length = 32) {
  const struct Request {
    nlmsghdr header;
    ifaddrmsg message;
    rtattr attribute;
    in_addr_t address;
  } request{{sizeof(Request), type, NLM_F_REQUEST | NLM_F_ACK},
            {.ifa_family = AF_INET, .ifa_prefixlen = prefix_length, .ifa_index = interface_index},
            {RTA_LENGTH(sizeof(in_addr_t)), IFA_LOCAL},
            *ParseIpv4Address(host)};
  if (SendNetlinkRequest(request.header)) return {};
  return MakeFileError(type == RTM_NEWADDR ? "add the address" : "remove the address", host);
}

}  // namespace

std::set<std::string> ListBroadcastAddresses(const std::string& host) {
  std::set<std::string> addresses;
  if (net::IsLoopbackHost(host)) return addresses;
  const std::optional<in_addr_t> address = ParseIpv4Address(host);
  for (const InterfaceAddress& entry : ListInterfaceAddresses()) {
    if (!entry.can_broadcast || entry.mask == kHostMask) continue;
    if (address && !entry.HasInNetwork(*address)) continue;
    const in_addr broadcast{entry.address | ~entry.mask};
    std::array<char, INET_ADDRSTRLEN> text{};
    addresses.emplace(inet_ntop(AF_INET, &broadcast, text.data(), text.size()));
  }
  return addresses;
}

Status AddHostAddress(const std::string& host) {
  const std::optional<in_addr_t> address = ParseIpv4Address(host);
  if (!address || net::IsLoopbackHost(host)) return {};
  std::optional<uint32_t> interface_index;
  for (const InterfaceAddress& entry : ListInterfaceAddresses()) {
    if (entry.address == *address) {
      if (entry.mask != kHostMask) return {};
      return AnnounceAddress(entry.interface_index, *address);
    }
    if (entry.HasInNetwork(*address) && !interface_index) interface_index = entry.interface_index;
  }
  if (!interface_index) {
    return MakeError(StatusCode::kUnavailable,
                     "cannot add the address {}: no interface is in its network", host);
  }
  CODEDLM_RETURN_IF_ERROR(
      ProbeAddress(*interface_index, *address).AddContext("cannot add the address " + host));
  CODEDLM_RETURN_IF_ERROR(ChangeAddress(RTM_NEWADDR, *interface_index, host));
  return AnnounceAddress(*interface_index, *address);
}

Status RemoveHostAddress(const std::string& host) {
  for (const InterfaceAddress& entry : ListInterfaceAddresses()) {
    if (entry.address == ParseIpv4Address(host) && entry.mask == kHostMask) {
      return ChangeAddress(RTM_DELADDR, entry.interface_index, host);
    }
  }
  return {};
}

std::optional<StaticAddress> FindStaticAddress(const std::string& host) {
  if (net::IsLoopbackHost(host)) return std::nullopt;
  for (const InterfaceAddress& entry : ListInterfaceAddresses()) {
    if (entry.address == ParseIpv4Address(host) && entry.mask != kHostMask)
      return StaticAddress{host, entry.interface_index,
                           static_cast<uint8_t>(std::popcount(entry.mask)),
                           ListInterfaceRoutes(entry.interface_index)};
  }
  return std::nullopt;
}

Status RemoveStaticAddress(const StaticAddress& address) {
  if (!EnableSecondaryPromotion(address.interface_index))
    return MakeFileError("set promote_secondaries for", address.host);
  return ChangeAddress(RTM_DELADDR, address.interface_index, address.host, address.prefix_length);
}

Status RestoreStaticAddress(const StaticAddress& address) {
  if (FindStaticAddress(address.host)) return {};
  CODEDLM_RETURN_IF_ERROR(ProbeAddress(address.interface_index, *ParseIpv4Address(address.host))
                              .AddContext("cannot add the address " + address.host));
  CODEDLM_RETURN_IF_ERROR(
      ChangeAddress(RTM_NEWADDR, address.interface_index, address.host, address.prefix_length));
  for (const std::string& route : address.routes) {
    // A route remains if the interface has another address.
    if (!SendNetlinkRequest(*reinterpret_cast<const nlmsghdr*>(route.data())) && errno != EEXIST)
      return MakeFileError("restore a route of", address.host);
  }
  return {};
}

}  // namespace codedlm::station
