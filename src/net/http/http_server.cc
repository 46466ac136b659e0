#include "net/http/http_server.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <map>
#include <vector>

#include "net/asio_event_loop.h"
#include "net/http/http_connection.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

constexpr auto kLivenessCheckPeriod = std::chrono::milliseconds(500);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);

class Server final : public HttpServer {
 public:
  Server(AsioEventLoop& loop, HttpServerOptions options, HttpHandler& handler)
      : context_{loop, handler, options.limits, std::move(options.common_response_headers)},
        acceptor_(loop.GetIoContext(), Tcp::endpoint(asio::ip::make_address(options.endpoint.host),
                                                     options.endpoint.port)),
        liveness_timer_(loop, kLivenessCheckPeriod, [this] { CheckConnections(); }) {
    if (options.tls_context) context_.tls_context.emplace(options.tls_context.release());
    context_.limits.max_connection_count =
        std::min(context_.limits.max_connection_count, RaiseOpenFileLimit());
    AcceptConnection();
  }

  ~Server() override {
    while (!connections_.empty()) connections_.begin()->second->Close();
  }

  uint16_t GetPort() const override { return acceptor_.local_endpoint().port(); }
  size_t GetConnectionCount() const override { return connections_.size(); }

 private:
  void AcceptConnection() {
    acceptor_.async_accept(
        guard_.WrapCallback([this](boost::system::error_code error, Tcp::socket socket) {
          if (error) {
            spdlog::warn("cannot accept an HTTP connection: {}", error.message());
            context_.loop.ScheduleTask(kAcceptRetryDelay,
                                       guard_.WrapCallback([this] { AcceptConnection(); }));
            return;
          }
          AddConnection(std::move(socket));
          AcceptConnection();
        }));
  }

  void AddConnection(Tcp::socket socket) {
    if (connections_.size() >= context_.limits.max_connection_count && !CloseIdleConnection()) {
      return;
    }
    const uint64_t id = next_connection_id_++;
    connections_[id] =
        HttpConnection::Start(std::move(socket), context_, [this, id] { connections_.erase(id); });
  }

  // Returns false if every connection waits for the handler.
  bool CloseIdleConnection() {
    HttpConnection* oldest = nullptr;
    for (const auto& [id, connection] : connections_) {
      const auto start_time = connection->GetIdleStartTime();
      if (start_time && (oldest == nullptr || start_time < oldest->GetIdleStartTime())) {
        oldest = connection.get();
      }
    }
    if (oldest != nullptr) oldest->Close();
    return oldest != nullptr;
  }

  void CheckConnections() {
    // A check may erase its own connection.
    for (auto entry = connections_.begin(); entry != connections_.end();) {
      (entry++)->second->CheckLiveness();
    }
  }

  HttpServerContext context_;
  Tcp::acceptor acceptor_;
  std::map<uint64_t, std::shared_ptr<HttpConnection>> connections_;
  uint64_t next_connection_id_ = 0;
  PeriodicTimer liveness_timer_;
  CallbackGuard guard_;
};

}  // namespace

size_t RaiseOpenFileLimit() {
  rlimit limit{};
  CODEDLM_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised_limit{.rlim_cur = limit.rlim_max, .rlim_max = limit.rlim_max};
  return (setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur) / 2;
}

Result<std::unique_ptr<HttpServer>> HttpServer::Start(AsioEventLoop& loop,
                                                      HttpServerOptions options,
                                                      HttpHandler& handler) {
  const std::string address = FormatEndpoint(options.endpoint);
  try {
    return std::unique_ptr<HttpServer>(std::make_unique<Server>(loop, std::move(options), handler));
  } catch (const boost::system::system_error& error) {
    return MakeError(StatusCode::kIoError, "cannot listen for HTTP on {}: {}", address,
                     error.code().message());
  }
}

}  // namespace codedlm::net
