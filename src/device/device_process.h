#pragma once

#include "base/status.h"
#include "base/transport.h"
#include "net/asio_event_loop.h"
#include "station/config.h"

namespace codedlm::device {

// Serves as the configured device over `transport` until SIGINT or SIGTERM.
Status RunDevice(const station::DeviceConfig& config, net::AsioEventLoop& loop,
                 Transport& transport);

}  // namespace codedlm::device
