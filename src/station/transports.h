#pragma once

#include <memory>

#include "base/transport.h"
#include "net/asio_event_loop.h"
#include "station/config.h"

namespace codedlm::station {

// The transports of a station. See CreateTlsTransport for threads and lifetimes.

// The largest frame payload that a coordinator accepts from a device. In the other direction and
// between coordinators, the defaults of TransportLimits apply.
inline constexpr uint32_t kMaxDevicePayloadBytes = 32 << 20;

// Returns how long the loop and the workers that serve rounds poll before they sleep. A node with
// several threads always polls briefly, because a wake-up takes as long as a short task.
Duration GetPollDuration(uint32_t thread_count, uint32_t busy_poll_microseconds);

// A coordinator's connections to the devices, indexed by slot.
Result<std::unique_ptr<Transport>> ListenForDevices(net::AsioEventLoop& loop,
                                                    const CoordinatorConfig& config);

// A device's connections to all coordinators, indexed by coordinator id.
Result<std::unique_ptr<Transport>> ConnectToCoordinators(net::AsioEventLoop& loop,
                                                         const DeviceConfig& config);

// A coordinator's connections to the other coordinators, indexed by coordinator id. `port` is
// &CoordinatorAddress::control_port or &CoordinatorAddress::cache_port.
Result<std::unique_ptr<Transport>> ConnectCoordinatorMesh(net::AsioEventLoop& loop,
                                                          const CoordinatorConfig& config,
                                                          uint16_t CoordinatorAddress::*port);

}  // namespace codedlm::station
