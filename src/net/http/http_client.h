#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/status.h"
#include "net/endpoint.h"
#include "net/http/http_message.h"

struct ssl_ctx_st;

namespace codedlm::net {

struct ServerUrl {
  bool is_https = false;
  Endpoint endpoint;
  bool operator==(const ServerUrl&) const = default;
};

// Parses "http[s]://HOST[:PORT]", which may end in "/" or "/v1".
Result<ServerUrl> ParseServerUrl(std::string_view text);
std::string FormatServerUrl(const ServerUrl& url);

struct HttpClientOptions {
  std::filesystem::path ca_file;                // Empty selects the system's CAs.
  Duration timeout = std::chrono::seconds(10);  // For each step, such as one write or one read.
  // If set, it replaces the timeout for the response's headers. It is called after each second
  // without them, and returns whether to go on.
  std::function<bool()> should_keep_waiting;
  // Under `ca_file`, a certificate that is not valid yet is always accepted, because that only
  // shows that this machine's clock lags. This accepts an expired one too.
  bool accepts_expired_certificate = false;
  // If set, it replaces `ca_file` and the check of the host name.
  std::shared_ptr<ssl_ctx_st> tls_context;
};

// One blocking request on its own connection. Network failures and timeouts are kUnavailable.
class HttpCall {
 public:
  // Sends `request`, and returns once the response's headers have arrived.
  static Result<std::unique_ptr<HttpCall>> Start(const ServerUrl& url, const HttpRequest& request,
                                                 const HttpClientOptions& options);
  virtual ~HttpCall() = default;

  // The status and headers; the body is empty.
  virtual const HttpResponse& GetResponse() const = 0;
  virtual int GetSocket() = 0;  // It closes with this object.
  // Replaces HttpClientOptions::timeout for the further reads.
  virtual void SetTimeout(Duration timeout) = 0;
  // Returns the next bytes of the body as soon as there are any, or none at the body's end.
  virtual Result<std::string> ReadBodyPart() = 0;
  // Returns the rest of the body, or kResourceExhausted if it exceeds `max_size`.
  Result<std::string> ReadBody(size_t max_size);
};

}  // namespace codedlm::net
