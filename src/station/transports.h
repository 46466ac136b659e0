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

// A coordinator's connections to the devices, indexed by slot. This and ConnectToCoordinators carry
// the rounds, so they also apply busy_poll_microseconds to `loop`.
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
