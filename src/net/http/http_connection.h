#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>
#include <optional>

#include "net/http/http_server.h"

namespace codedlm::net {

// What the connections of one server share.
struct HttpServerContext {
  EventLoop& loop;
  HttpHandler& handler;
  HttpLimits limits;
  HttpHeaders common_response_headers;
  std::optional<boost::asio::ssl::context> tls_context;
  size_t reserved_body_bytes = 0;
};

// One client's connection, which serves its requests in turn.
class HttpConnection {
 public:
  // `on_closed` runs once, from Close. After that the connection no longer uses `context`.
  static std::shared_ptr<HttpConnection> Start(boost::asio::ip::tcp::socket socket,
                                               HttpServerContext& context,
                                               std::function<void()> on_closed);
  virtual ~HttpConnection() = default;

  virtual void Close() = 0;
  // Closes the connection if a timeout has passed, or if the client left while it awaited output.
  virtual void CheckLiveness() = 0;
  // Returns when the connection last had a request in progress, or nullopt if it has one now.
  virtual std::optional<TimePoint> GetIdleStartTime() const = 0;
};

}  // namespace codedlm::net
