#pragma once

#include <netinet/in.h>

#include <cstdint>

#include "base/status.h"

namespace codedlm::station {

// The two ARP messages of RFC 5227, on an Ethernet interface. `address` is in network byte order.

// Fails with kConflict if a machine answers for `address`. Blocks for up to 300 ms.
Status ProbeAddress(uint32_t interface_index, in_addr_t address);
// Updates the other machines' ARP caches, which would name a replaced board for up to a minute.
Status AnnounceAddress(uint32_t interface_index, in_addr_t address);

}  // namespace codedlm::station
