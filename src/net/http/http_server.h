#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "base/status.h"
#include "net/endpoint.h"
#include "net/http/byte_quota.h"
#include "net/http/http_message.h"
#include "net/tls_context.h"

namespace codedlm::net {

class AsioEventLoop;

struct HttpLimits {
  // At this count, a new connection replaces the one that has waited longest for its client.
  size_t max_connection_count = 2048;
  uint32_t max_header_bytes = 16 << 10;
  size_t max_body_bytes = 2 << 20;
  // Applies to the bodies of requests, and separately to those of unsent responses.
  ByteQuota::Limits buffered_bytes;
  // A stream is not writable while this much is queued.
  size_t max_queued_stream_bytes = 32 << 10;
  Duration header_timeout = std::chrono::seconds(10);  // Includes the TLS handshake.
  Duration keep_alive_timeout = std::chrono::seconds(60);
  Duration body_timeout = std::chrono::seconds(30);
  Duration write_timeout = std::chrono::seconds(60);  // Without progress.
};

// The response to one request: either SendResponse, or StartStream, WriteStream and FinishStream.
// No method blocks or runs a callback, and all do nothing once the client is gone.
class HttpResponder {
 public:
  virtual ~HttpResponder() = default;

  // Both send a 429 instead if `response.body` exceeds HttpLimits::buffered_bytes. A stream's body
  // is its first chunk.
  virtual void SendResponse(HttpResponse response) = 0;
  virtual void StartStream(HttpResponse response) = 0;
  virtual void WriteStream(std::string_view bytes) = 0;
  virtual void FinishStream() = 0;
  // Closes the connection without the final chunk, so that the client sees an incomplete body.
  virtual void AbortStream() = 0;
  // False while the client reads too slowly, and once the response has ended.
  virtual bool IsWritable() const = 0;
  // False once the response has ended, and as soon as the client has closed its connection.
  virtual bool IsClientWaiting() const = 0;
  // `callback` runs each time that queued bytes have been sent. It is destroyed when the response
  // has been sent or the client is gone, so it can own the state that produces the response.
  virtual void SetWritableCallback(std::function<void()> callback) = 0;
  // `callback` runs when the client sends its next request or closes the connection, if its host
  // has acknowledged the whole response. A reset, which unread bytes cause, and a timeout do not
  // count.
  virtual void SetDeliveryCallback(std::function<void()> callback) = 0;
};

class HttpHandler {
 public:
  using CheckCallback = std::function<void(std::optional<HttpResponse> refusal)>;

  virtual ~HttpHandler() = default;

  // Runs before the body is read. Call `on_checked`, now or later, with nullopt to continue or with
  // a response to refuse the request. `request` is valid only until this method returns.
  virtual void CheckHeaders(const HttpRequest& request, bool has_body,
                            const std::string& client_address, CheckCallback on_checked) = 0;
  // Replaces HttpLimits::max_body_bytes for `request`, which has only its headers.
  virtual std::optional<size_t> FindBodyLimit(const HttpRequest& /*request*/) const {
    return std::nullopt;
  }
  // A HEAD request arrives as GET.
  virtual void HandleRequest(HttpRequest request, std::shared_ptr<HttpResponder> responder) = 0;
  // Whether `request` gets its response even if the client closes its sending side meanwhile.
  virtual bool AllowsHalfClose(const HttpRequest& /*request*/) const { return false; }
  // Returns the response to a request that is malformed or exceeds a limit.
  virtual HttpResponse MakeProtocolError(unsigned status, std::string message) = 0;
};

struct HttpServerOptions {
  Endpoint endpoint;       // An IP address. Port 0 selects a free port.
  TlsContext tls_context;  // Null for plain HTTP.
  HttpHeaders common_response_headers;
  HttpLimits limits;
};

// Returns how many descriptors clients may use. The other half is for devices, peers and files.
size_t RaiseOpenFileLimit();

// An HTTP/1.1 server on one event loop. Destroying it closes every connection.
class HttpServer {
 public:
  // `loop` and `handler` must outlive the server. Raises the process's limit of open files.
  static Result<std::unique_ptr<HttpServer>> Start(AsioEventLoop& loop, HttpServerOptions options,
                                                   HttpHandler& handler);
  virtual ~HttpServer() = default;

  virtual uint16_t GetPort() const = 0;
  virtual size_t GetConnectionCount() const = 0;
};

}  // namespace codedlm::net
