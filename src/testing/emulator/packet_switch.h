#pragma once

#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "testing/emulator/link_model.h"

namespace codedlm::testing {

struct PacketSwitchOptions {
  LinkOptions link;
  std::vector<std::string> ports;            // Network interfaces of the caller's namespace.
  std::vector<std::string> multicast_ports;  // Those of `ports` that receive IPv4 multicast.
};

// Forwards packets between the ports until the returned threads are destroyed. One thread polls on
// each of `cores`. The receiving node's kernel network stack runs there too. Needs CAP_NET_RAW,
// and Linux 6.2 for UDP segmentation. Changes the caller's affinity.
Result<std::vector<std::jthread>> StartPacketSwitch(const PacketSwitchOptions& options,
                                                    const std::vector<uint32_t>& cores);

}  // namespace codedlm::testing
