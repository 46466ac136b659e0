#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "net/asio_event_loop.h"
#include "net/endpoint.h"
#include "net/tls_context.h"

namespace codedlm::net {

struct HttpsReply {
  unsigned status_code = 0;
  std::string body;
};

// Sends POST requests to one server over reused TLS connections. Every failure is kUnavailable.
// Callbacks run on the loop, never from inside a call, and not after the client is destroyed.
class PooledHttpsClient {
 public:
  static std::unique_ptr<PooledHttpsClient> Create(AsioEventLoop& loop, TlsContext context,
                                                   Endpoint endpoint);
  virtual ~PooledHttpsClient() = default;

  virtual void PostRequest(std::string_view path, std::string body, Duration timeout,
                           std::function<void(Result<HttpsReply>)> on_done) = 0;
  // For a response without an end: delivers each line of its body, and finally an error.
  // `timeout` applies until the header arrives. Replaces the previous stream.
  virtual void OpenStream(std::string_view path, std::string body, Duration timeout,
                          std::function<void(Result<std::string>)> on_line) = 0;
  // No more lines are delivered. `on_line` may call this.
  virtual void CloseStream() = 0;
};

}  // namespace codedlm::net
