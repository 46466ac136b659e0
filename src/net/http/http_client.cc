#include "net/http/http_client.h"

#include <netinet/tcp.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <charconv>
#include <map>
#include <mutex>
#include <regex>

#include "net/tcp_keep_alive.h"
#include "net/tls_context.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr size_t kMaxUrlSize = 300;
constexpr size_t kReadBufferSize = 64 << 10;
constexpr int kMaxUnsentBytes = 128 << 10;
constexpr auto kWaitCheckPeriod = std::chrono::seconds(1);

// Parsing the system's CAs takes far longer than a handshake, so calls share the result until
// `ca_file` changes.
Result<std::shared_ptr<SSL_CTX>> GetSharedClientContext(const std::filesystem::path& ca_file) {
  struct Cache {
    std::mutex mutex;
    std::map<std::filesystem::path,
             std::pair<std::filesystem::file_time_type, std::shared_ptr<SSL_CTX>>>
        contexts;
  };
  static auto* const kCache = new Cache();  // OpenSSL's own cleanup at exit may come first.
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(ca_file, error);
  const std::scoped_lock lock(kCache->mutex);
  auto& [cached_time, context] = kCache->contexts[ca_file];
  if (!context || cached_time != write_time) {
    CODEDLM_ASSIGN_OR_RETURN(context, CreateHttpsClientContext(ca_file));
    cached_time = write_time;
  }
  return context;
}

class Call final : public HttpCall {
 public:
  Call(ServerUrl url, Duration timeout) : url_(std::move(url)), timeout_(timeout) {
    parser_.body_limit(std::numeric_limits<uint64_t>::max());
    input_.reserve(kReadBufferSize);
  }

  Status Connect() {
    beast::error_code error;
    const auto addresses =
        asio::ip::tcp::resolver(io_context_)
            .resolve(url_.endpoint.host, std::to_string(url_.endpoint.port), error);
    if (error) return MakeNetworkError(error);
    return RunStep([&](auto handler) { tcp_stream_.async_connect(addresses, handler); });
  }

  Status StartTls(const HttpClientOptions& options) {
    std::shared_ptr<SSL_CTX> context = options.tls_context;
    if (!context) {
      CODEDLM_ASSIGN_OR_RETURN(context, GetSharedClientContext(options.ca_file));
    }
    SSL_CTX_up_ref(context.get());
    tls_context_.emplace(context.get());
    tls_stream_.emplace(tcp_stream_, *tls_context_);
    std::string host = url_.endpoint.host;
    if (!IsIpAddress(host)) {
      SSL_ctrl(tls_stream_->native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME,
               TLSEXT_NAMETYPE_host_name, host.data());
    }
    tls_stream_->set_verify_mode(asio::ssl::verify_peer);
    if (!options.tls_context) {
      tls_stream_->set_verify_callback(
          [host, options](bool is_valid, asio::ssl::verify_context& chain) {
            const int error = X509_STORE_CTX_get_error(chain.native_handle());
            if (!options.ca_file.empty() &&
                (error == X509_V_ERR_CERT_NOT_YET_VALID ||
                 (error == X509_V_ERR_CERT_HAS_EXPIRED && options.accepts_expired_certificate))) {
              X509_STORE_CTX_set_error(chain.native_handle(), X509_V_OK);
              is_valid = true;
            }
            return asio::ssl::host_name_verification(host)(is_valid, chain);
          });
    }
    Status status = RunStep([&](auto handler) {
      tls_stream_->async_handshake(asio::ssl::stream_base::client, handler);
    });
    const auto verification = SSL_get_verify_result(tls_stream_->native_handle());
    if (status.IsOk() || verification == X509_V_OK) return status;
    return MakeError(StatusCode::kPermissionDenied, "{}: the certificate is not trusted: {}",
                     FormatServerUrl(url_), X509_verify_cert_error_string(verification));
  }

  Status ExchangeHeaders(const HttpRequest& request,
                         const std::function<bool()>& should_keep_waiting) {
    http::request<http::string_body> message;
    message.method_string(request.method);
    message.target(request.path + request.query);
    message.set(http::field::host, FormatEndpoint(url_.endpoint));
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = request.body;
    message.content_length(request.body.size());
    // Without a timeout, nothing else would end the wait on a connection that died silently.
    if (should_keep_waiting) EnableKeepAlive(GetSocket(), timeout_);
    // With little buffered in the kernel, each step's timeout measures the progress of a slow link.
    setsockopt(GetSocket(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes,
               sizeof kMaxUnsentBytes);
    for (http::request_serializer<http::string_body> serializer(message); !serializer.is_done();) {
      CODEDLM_RETURN_IF_ERROR(RunStreamStep([&](auto& stream, auto handler) {
        http::async_write_some(stream, serializer, handler);
      }));
    }
    CODEDLM_RETURN_IF_ERROR(RunStreamStep(
        [&](auto& stream, auto handler) {
          http::async_read_header(stream, input_, parser_, handler);
        },
        should_keep_waiting));
    response_.status = parser_.get().result_int();
    for (const auto& field : parser_.get()) {
      response_.headers.emplace(boost::algorithm::to_lower_copy(std::string(field.name_string())),
                                field.value());
    }
    return {};
  }

  const HttpResponse& GetResponse() const override { return response_; }
  int GetSocket() override { return tcp_stream_.socket().native_handle(); }
  void SetTimeout(Duration timeout) override { timeout_ = timeout; }

  Result<std::string> ReadBodyPart() override {
    auto& body = parser_.get().body();
    while (body.size() == 0 && !parser_.is_done()) {
      CODEDLM_RETURN_IF_ERROR(RunStreamStep([&](auto& stream, auto handler) {
        http::async_read_some(stream, input_, parser_, handler);
      }));
    }
    std::string bytes = beast::buffers_to_string(body.data());
    body.clear();
    return bytes;
  }

 private:
  Status MakeNetworkError(const beast::error_code& error) const {
    return MakeError(StatusCode::kUnavailable, "{}: {}", FormatServerUrl(url_), error.message());
  }

  // Runs the asynchronous operation that `start` begins, within the timeout or for as long as
  // `should_keep_waiting` allows.
  template <typename StartOperation>
  Status RunStep(StartOperation start, const std::function<bool()>& should_keep_waiting = {}) {
    std::optional<beast::error_code> error;
    should_keep_waiting ? tcp_stream_.expires_never() : tcp_stream_.expires_after(timeout_);
    start([&error](beast::error_code result, auto&&... /*values*/) { error = result; });
    io_context_.restart();
    while (should_keep_waiting && !error) {
      io_context_.run_for(kWaitCheckPeriod);
      if (error || should_keep_waiting()) continue;
      tcp_stream_.close();
      io_context_.run();
      error = beast::error::timeout;
    }
    io_context_.run();
    return *error ? MakeNetworkError(*error) : Status();
  }

  template <typename StartOperation>
  Status RunStreamStep(StartOperation start,
                       const std::function<bool()>& should_keep_waiting = {}) {
    return RunStep(
        [&](auto handler) {
          tls_stream_ ? start(*tls_stream_, handler) : start(tcp_stream_, handler);
        },
        should_keep_waiting);
  }

  ServerUrl url_;
  Duration timeout_;
  asio::io_context io_context_;
  beast::tcp_stream tcp_stream_{io_context_};
  std::optional<asio::ssl::context> tls_context_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_stream_;
  beast::flat_buffer input_{kReadBufferSize};
  http::response_parser<http::basic_dynamic_body<beast::flat_buffer>> parser_;
  HttpResponse response_;
};

}  // namespace

Result<ServerUrl> ParseServerUrl(std::string_view text) {
  static const std::regex kPattern(
      R"(http(s?)://(?:\[([0-9a-fA-F:.]+)\]|([^:/]+))(?::([0-9]+))?(?:/v1)?/?)");
  Status error = MakeError(StatusCode::kInvalidArgument,
                           "invalid URL '{}': expected http[s]://HOST[:PORT]", text);
  std::cmatch match;
  if (text.size() > kMaxUrlSize || !std::regex_match(text.begin(), text.end(), match, kPattern)) {
    return error;
  }
  ServerUrl url{.is_https = match.length(1) > 0, .endpoint = {match.str(2) + match.str(3)}};
  url.endpoint.port = url.is_https ? 443 : 80;
  if (match[4].matched &&
      std::from_chars(match[4].first, match[4].second, url.endpoint.port).ec != std::errc()) {
    return error;
  }
  if (!IsValidHost(url.endpoint.host)) return error;
  return url;
}

std::string FormatServerUrl(const ServerUrl& url) {
  return fmt::format("{}://{}", url.is_https ? "https" : "http", FormatEndpoint(url.endpoint));
}

Result<std::unique_ptr<HttpCall>> HttpCall::Start(const ServerUrl& url, const HttpRequest& request,
                                                  const HttpClientOptions& options) {
  std::unique_ptr<Call> call;
  try {
    call = std::make_unique<Call>(url, options.timeout);
  } catch (const boost::system::system_error& error) {  // No descriptor is free.
    return MakeError(StatusCode::kUnavailable, "{}: {}", FormatServerUrl(url),
                     error.code().message());
  }
  CODEDLM_RETURN_IF_ERROR(call->Connect());
  if (url.is_https) CODEDLM_RETURN_IF_ERROR(call->StartTls(options));
  CODEDLM_RETURN_IF_ERROR(call->ExchangeHeaders(request, options.should_keep_waiting));
  return std::unique_ptr<HttpCall>(std::move(call));
}

Result<std::string> HttpCall::ReadBody(size_t max_size) {
  std::string body;
  while (body.size() <= max_size) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string part, ReadBodyPart());
    if (part.empty()) return body;
    body += part;
  }
  return MakeError(StatusCode::kResourceExhausted, "the response exceeds {} bytes", max_size);
}

}  // namespace codedlm::net
