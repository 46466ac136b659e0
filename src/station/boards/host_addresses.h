#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace codedlm::station {

// Returns the IPv4 broadcast addresses of this machine's networks on which `host` can be: the one
// that contains an IPv4 address, none for a loopback host, and all for any other.
std::set<std::string> ListBroadcastAddresses(const std::string& host);

// If `host` is an IPv4 address that this machine lacks, adds it to the interface whose network
// contains it, unless another machine answers for it. Each call also tells the network that an
// added address is here. This needs CAP_NET_ADMIN and CAP_NET_RAW.
Status AddHostAddress(const std::string& host);
// Removes what AddHostAddress added, also in an earlier process.
Status RemoveHostAddress(const std::string& host);

// An IPv4 address that the operating system, and not AddHostAddress, has given to an interface.
struct StaticAddress {
  std::string host;
  uint32_t interface_index = 0;
  uint8_t prefix_length = 0;
  std::vector<std::string> routes;  // The interface's RTM_NEWROUTE messages.
};

std::optional<StaticAddress> FindStaticAddress(const std::string& host);
Status RemoveStaticAddress(const StaticAddress& address);
// Undoes that, with the routes. Fails with kConflict if another machine answers for `address`.
Status RestoreStaticAddress(const StaticAddress& address);

}  // namespace codedlm::station
