#include "net/http/pooled_https_client.h"

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <utility>
#include <vector>

#include "net/host_resolver.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr size_t kMaxIdleConnections = 8;
// Of a whole response, or of one line of a stream.
constexpr size_t kMaxMessageBytes = size_t{128} << 20;
constexpr size_t kReadBufferBytes = 16 << 10;

using PooledConnection = beast::ssl_stream<beast::tcp_stream>;

// One request and its response. Pending operations keep it alive.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  struct Callbacks {
    // Gets the body received so far, and removes what it consumes. Empty for an ordinary request.
    std::function<void(std::string& body)> on_stream_data;
    // The connection is null unless it can be reused.
    std::function<void(Result<HttpsReply>, std::unique_ptr<PooledConnection>)> on_done;
  };

  Exchange(std::unique_ptr<PooledConnection> connection, HostResolver& resolver, Endpoint endpoint,
           Callbacks callbacks)
      : connection_(std::move(connection)),
        resolver_(resolver),
        endpoint_(std::move(endpoint)),
        callbacks_(std::move(callbacks)) {
    parser_.body_limit(boost::none);
    buffer_.reserve(kReadBufferBytes);
  }

  void StartExchange(std::string_view path, std::string body, Duration timeout) {
    request_ = {http::verb::post, path, 11, std::move(body)};
    request_.set(http::field::host, FormatEndpoint(endpoint_));
    request_.prepare_payload();
    GetTcpStream().expires_after(timeout);
    if (GetTcpStream().socket().is_open()) return WriteRequest();
    resolver_.ResolveEndpoint(endpoint_, [exchange = shared_from_this()](const auto& addresses) {
      if (exchange->is_cancelled_) return;
      if (!addresses.IsOk()) return exchange->Fail(addresses.GetStatus().GetMessage());
      exchange->Connect(*addresses);
    });
  }

  void CancelExchange() {
    is_cancelled_ = true;
    if (connection_) GetTcpStream().close();
  }

  bool IsCancelled() const { return is_cancelled_; }

 private:
  beast::tcp_stream& GetTcpStream() { return beast::get_lowest_layer(*connection_); }

  // Returns an Asio completion handler that calls `on_success` unless the operation failed.
  template <typename Callback>
  struct Handler {
    template <typename... Values>
    void operator()(const beast::error_code& error, const Values&... values) const {
      if (exchange->is_cancelled_) return;
      if (error && error != http::error::need_buffer) return exchange->Fail(error.message());
      on_success(values...);
    }

    std::shared_ptr<Exchange> exchange;
    Callback on_success;
  };
  template <typename Callback>
  Handler<Callback> MakeHandler(Callback on_success) {
    return {shared_from_this(), std::move(on_success)};
  }

  void Connect(const HostResolver::Addresses& addresses) {
    GetTcpStream().async_connect(
        addresses, MakeHandler([this](const tcp::endpoint&) {
          beast::error_code ignored;  // The handshake reports a broken socket.
          GetTcpStream().socket().set_option(tcp::no_delay(true), ignored);
          connection_->async_handshake(asio::ssl::stream_base::client,
                                       MakeHandler([this] { WriteRequest(); }));
        }));
  }

  void WriteRequest() {
    http::async_write(*connection_, request_, MakeHandler([this](size_t) { ReadResponse(); }));
  }

  void ReadResponse() {
    parser_.get().body().data = chunk_.data();
    parser_.get().body().size = chunk_.size();
    http::async_read_some(*connection_, buffer_, parser_,
                          MakeHandler([this](size_t) { HandleData(); }));
  }

  void HandleData() {
    body_.append(chunk_.data(), chunk_.size() - parser_.get().body().size);
    if (body_.size() > kMaxMessageBytes) return Fail("the response is too large");
    if (callbacks_.on_stream_data && parser_.is_header_done()) {
      GetTcpStream().expires_never();
      callbacks_.on_stream_data(body_);
      if (is_cancelled_) return;
    }
    if (!parser_.is_done()) return ReadResponse();
    if (!parser_.keep_alive()) connection_.reset();
    callbacks_.on_done(HttpsReply{parser_.get().result_int(), std::move(body_)},
                       std::move(connection_));
  }

  void Fail(std::string_view reason) {
    callbacks_.on_done(
        MakeError(StatusCode::kUnavailable, "{}: {}", FormatEndpoint(endpoint_), reason), nullptr);
  }

  std::unique_ptr<PooledConnection> connection_;
  HostResolver& resolver_;
  Endpoint endpoint_;
  Callbacks callbacks_;
  http::request<http::string_body> request_;
  http::response_parser<http::buffer_body> parser_;
  beast::flat_buffer buffer_;
  std::array<char, kReadBufferBytes> chunk_;
  std::string body_;
  bool is_cancelled_ = false;
};

class BeastHttpsClient final : public PooledHttpsClient {
 public:
  BeastHttpsClient(AsioEventLoop& loop, TlsContext context, Endpoint endpoint)
      : loop_(loop), context_(context.release()), endpoint_(std::move(endpoint)) {}

  ~BeastHttpsClient() override {
    for (const auto& weak_exchange : exchanges_) {
      if (const auto exchange = weak_exchange.lock()) exchange->CancelExchange();
    }
  }

  void PostRequest(std::string_view path, std::string body, Duration timeout,
                   std::function<void(Result<HttpsReply>)> on_done) override {
    auto on_response = [this, on_done = std::move(on_done)](
                           Result<HttpsReply> response,
                           std::unique_ptr<PooledConnection> connection) {
      // After one failure, the idle connections are probably to a dead process too.
      if (!response.IsOk()) idle_connections_.clear();
      if (connection && idle_connections_.size() < kMaxIdleConnections) {
        idle_connections_.push_back(std::move(connection));
      }
      on_done(std::move(response));
    };
    CreateExchange({.on_done = std::move(on_response)})
        ->StartExchange(path, std::move(body), timeout);
  }

  void OpenStream(std::string_view path, std::string body, Duration timeout,
                  std::function<void(Result<std::string>)> on_line) override {
    CloseStream();
    auto on_data = [this, on_line, searched_bytes = size_t{0}](std::string& data) mutable {
      const std::shared_ptr<Exchange> stream = stream_.lock();
      size_t line_start = 0;
      while (!stream->IsCancelled()) {
        const size_t line_end = data.find('\n', std::max(line_start, searched_bytes));
        if (line_end == std::string::npos) break;
        on_line(data.substr(line_start, line_end - line_start));
        line_start = line_end + 1;
      }
      data.erase(0, line_start);
      searched_bytes = data.size();
    };
    auto on_end = [this, on_line](const Result<HttpsReply>& response,
                                  std::unique_ptr<PooledConnection>) {
      idle_connections_.clear();
      on_line(response.IsOk() ? MakeError(StatusCode::kUnavailable, "the stream has ended")
                              : response.GetStatus());
    };
    const std::shared_ptr<Exchange> exchange = CreateExchange({on_data, on_end});
    stream_ = exchange;
    exchange->StartExchange(path, std::move(body), timeout);
  }

  void CloseStream() override {
    if (const auto stream = stream_.lock()) stream->CancelExchange();
  }

 private:
  std::shared_ptr<Exchange> CreateExchange(Exchange::Callbacks callbacks) {
    if (idle_connections_.empty()) {
      idle_connections_.push_back(
          std::make_unique<PooledConnection>(loop_.GetIoContext(), context_));
    }
    auto exchange = std::make_shared<Exchange>(
        std::move(idle_connections_.back()), asio::use_service<HostResolver>(loop_.GetIoContext()),
        endpoint_, std::move(callbacks));
    idle_connections_.pop_back();
    std::erase_if(exchanges_, [](const auto& other) { return other.expired(); });
    exchanges_.push_back(exchange);
    return exchange;
  }

  AsioEventLoop& loop_;
  asio::ssl::context context_;
  Endpoint endpoint_;
  std::vector<std::unique_ptr<PooledConnection>> idle_connections_;
  std::vector<std::weak_ptr<Exchange>> exchanges_;
  std::weak_ptr<Exchange> stream_;
};

}  // namespace

std::unique_ptr<PooledHttpsClient> PooledHttpsClient::Create(AsioEventLoop& loop,
                                                             TlsContext context,
                                                             Endpoint endpoint) {
  return std::make_unique<BeastHttpsClient>(loop, std::move(context), std::move(endpoint));
}

}  // namespace codedlm::net
