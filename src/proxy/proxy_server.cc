#include "proxy/proxy_server.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <mutex>

#include "api/json_response.h"
#include "api/route.h"
#include "net/asio_event_loop.h"
#include "proxy/proxy_exchange.h"

namespace codedlm::proxy {
namespace {

constexpr size_t kMaxExchangeCount = 256;
// A call and its health probe each have a socket, and an event loop with three descriptors.
constexpr size_t kExchangeDescriptorCount = 8;
constexpr size_t kMaxMovedRequestCount = 10000;

// The HTTP server takes half of the descriptors.
size_t GetMaxExchangeCount() {
  return std::min(kMaxExchangeCount,
                  static_cast<size_t>(sysconf(_SC_OPEN_MAX)) / 2 / kExchangeDescriptorCount);
}

// Each arena reserves 64 MiB of address space, and a new thread would create one.
void LimitMallocArenas() {
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
    mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe): it takes malloc's lock.
}

// Threads' stacks must not exhaust RLIMIT_AS, because a failed allocation on the loop is fatal.
bool HasFreeAddressSpace() {
  constexpr size_t kMinFreeBytes = 64 << 20;
  void* mapping = mmap(nullptr, kMinFreeBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return mapping != MAP_FAILED && munmap(mapping, kMinFreeBytes) == 0;
}

// A client's close can arrive together with the termination signal. It confirms a delivery only if
// its handlers run before the server is destroyed. The limit applies while new requests arrive.
void ProcessReceivedCloses(net::AsioEventLoop& loop, const net::HttpServer& server) {
  constexpr size_t kMaxHandlersPerConnection = 64;
  size_t handler_count = kMaxHandlersPerConnection * server.GetConnectionCount();
  while (handler_count > 0 && loop.GetIoContext().poll_one() > 0) --handler_count;
}

class ProxyHandler final : public net::HttpHandler {
 public:
  ProxyHandler(EventLoop& loop, client::StationClient client, Duration retry_timeout)
      : loop_(loop),
        client_(std::move(client)),
        discovered_client_(client_),
        retry_timeout_(retry_timeout) {
    ScheduleDiscovery();
  }

  ~ProxyHandler() override {
    for (auto& [id, exchange] : exchanges_) exchange.Interrupt();
  }

  void CheckHeaders(const net::HttpRequest& /*request*/, bool /*has_body*/,
                    const std::string& /*client_address*/, CheckCallback on_checked) override {
    on_checked(std::nullopt);
  }

  void HandleRequest(net::HttpRequest request,
                     std::shared_ptr<net::HttpResponder> responder) override {
    if (exchanges_.size() >= GetMaxExchangeCount() ||
        (!exchanges_.empty() && !HasFreeAddressSpace())) {
      return responder->SendResponse(
          MakeProtocolError(429, fmt::format("the proxy has {} open requests", exchanges_.size())));
    }
    const uint64_t id = next_exchange_id_++;
    try {
      const std::string peer_name = FindPeerName(request.path);
      const std::string record_peer_name = request.path.ends_with("/stream") ? "" : peer_name;
      ExchangeOptions options{
          retry_timeout_, peer_name,
          std::bind_front(&ProxyHandler::SelectPeers, this, record_peer_name),
          std::bind_front(&ProxyHandler::RecordPeer, this, client_.IsStationDark()),
          std::bind_front(&ProxyHandler::RecordPeer, this, /*has_skipped_station=*/true)};
      options.on_finished =
          [this, id, first_url = client_.GetCurrentUrl()](const client::StationClient& client) {
            // Later requests skip the coordinator that this one had to leave.
            if (client.GetCurrentUrl() != first_url)
              client_.SelectCoordinator(client.GetCurrentUrl());
            exchanges_.erase(id);
          };
      exchanges_.try_emplace(id, loop_, client_, std::move(request), responder, std::move(options));
    } catch (const std::exception& error) {  // The limit of threads or of memory is reached.
      responder->SendResponse(MakeProtocolError(
          429, fmt::format("the proxy has {} open requests, and cannot start another: {}",
                           exchanges_.size(), error.what())));
    }
  }

  std::optional<size_t> FindBodyLimit(const net::HttpRequest& request) const override {
    return api::FindUploadLimit(request);
  }

  net::HttpResponse MakeProtocolError(unsigned status, std::string message) override {
    return api::MakeErrorResponse(
        {status, status == 429 ? "overloaded" : "invalid_http_request", std::move(message)});
  }

 private:
  std::vector<client::PeerStation> SelectPeers(std::string_view record_peer_name,
                                               std::string_view api_key) {
    const std::scoped_lock lock(discovery_mutex_);
    return discovered_client_.SelectPeers(api_key, record_peer_name);
  }

  std::string FindPeerName(std::string_view path) const {
    constexpr std::string_view kPrefix = "/v1/requests/";
    if (!path.starts_with(kPrefix)) return "";
    path.remove_prefix(kPrefix.size());
    const auto entry = peer_names_.find(std::string(path.substr(0, path.find('/'))));
    return entry == peer_names_.end() ? "" : entry->second;
  }

  // A request that `has_skipped_station` is no evidence that the station is still dark.
  void RecordPeer(bool has_skipped_station, const std::string& peer_name,
                  const std::string& request_id) {
    if (!peer_names_.insert_or_assign(request_id, peer_name).second) return;
    moved_request_ids_.push_back(request_id);
    // Until the next discovery, new requests skip it.
    if (!has_skipped_station && !peer_name.empty()) client_.MarkStationDark();
    if (moved_request_ids_.size() <= kMaxMovedRequestCount) return;
    peer_names_.erase(moved_request_ids_.front());
    moved_request_ids_.pop_front();
  }

  void ScheduleDiscovery() {
    loop_.ScheduleTask(client::kDiscoveryPeriod, [this] {
      const auto client = std::make_shared<client::StationClient>(client_);
      loop_.RunInBackground(
          [this, client] {
            if (const Status status = client->DiscoverStations(); !status.IsOk()) {
              spdlog::warn("cannot update the coordinators' addresses: {}", status.GetMessage());
            }
            const std::scoped_lock lock(discovery_mutex_);
            discovered_client_ = *client;
          },
          [this, client] {
            client_ = *client;
            ScheduleDiscovery();
          });
    });
  }

  EventLoop& loop_;
  client::StationClient client_;
  std::mutex discovery_mutex_;
  client::StationClient discovered_client_;  // For the threads of open calls.
  Duration retry_timeout_;
  std::map<uint64_t, ProxyExchange> exchanges_;
  uint64_t next_exchange_id_ = 0;
  std::map<std::string, std::string> peer_names_;  // By the id of a request that a peer has served.
  std::deque<std::string> moved_request_ids_;      // Their keys, the oldest first.
};

}  // namespace

Status RunProxy(client::StationClient client, const ProxyOptions& options) {
  LimitMallocArenas();
  CODEDLM_RETURN_IF_ERROR(client.DiscoverStations());
  net::AsioEventLoop loop;
  ProxyHandler handler(loop, std::move(client), options.retry_timeout);
  // Each connection can also keep one to the station, until its client has read the response.
  net::HttpServerOptions server_options{.endpoint = options.endpoint};
  server_options.limits.max_connection_count =
      std::min(server_options.limits.max_connection_count, net::RaiseOpenFileLimit() / 2);
  CODEDLM_ASSIGN_OR_RETURN(const auto server,
                           net::HttpServer::Start(loop, std::move(server_options), handler));
  loop.StopOnTerminationSignals();
  options.on_listening(net::FormatServerUrl({false, {options.endpoint.host, server->GetPort()}}));
  loop.RunLoop();
  ProcessReceivedCloses(loop, *server);
  loop.JoinBackgroundThread();
  return {};
}

}  // namespace codedlm::proxy
