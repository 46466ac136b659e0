#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>

#include "base/status.h"
#include "net/asio_event_loop.h"
#include "net/endpoint.h"

namespace codedlm::net {

// Resolves `endpoint` and connects to the first of its addresses that answers. Calls `callback`
// once, from the loop, at the latest `timeout` after the name is resolved.
void DialTcp(AsioEventLoop& loop, const Endpoint& endpoint, Duration timeout,
             std::function<void(Result<boost::asio::ip::tcp::socket>)> callback);

}  // namespace codedlm::net
