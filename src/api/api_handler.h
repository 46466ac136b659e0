#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "api/json_response.h"
#include "api/rate_limiter.h"
#include "api/route.h"
#include "net/http/http_server.h"

namespace codedlm::api {

// Authenticates and rate-limits requests, and dispatches them to their routes.
class ApiHandler final : public net::HttpHandler {
 public:
  // For each user, and for each address in requests that do not have a known key.
  static constexpr uint32_t kRequestsPerSecond = 1000;
  static constexpr uint32_t kRequestBurstSize = 4000;
  // Keeps one user, other than the administrator, from occupying every connection.
  static constexpr size_t kMaxOpenResponsesPerUser = 512;

  // `loop`, `worker` and `log` must outlive the handler.
  ApiHandler(EventLoop& loop, TaskRunner& worker, coordinator::RequestLog& log, ApiOptions options);

  // Call before the first request.
  void AddRoutes(const std::vector<Route>& routes) {
    routes_.insert(routes_.end(), routes.begin(), routes.end());
  }

  void CheckHeaders(const net::HttpRequest& request, bool has_body,
                    const std::string& client_address, CheckCallback on_checked) override;
  void HandleRequest(net::HttpRequest request,
                     std::shared_ptr<net::HttpResponder> responder) override;
  std::optional<size_t> FindBodyLimit(const net::HttpRequest& request) const override {
    return FindUploadLimit(request);
  }
  bool AllowsHalfClose(const net::HttpRequest& request) const override;
  net::HttpResponse MakeProtocolError(unsigned status, std::string message) override;

 private:
  struct Dispatch {
    const Route* route = nullptr;
    std::string path_argument;
    std::string user;
  };

  // Returns the user of the request's API key, according to this replica's mirror.
  std::optional<std::string> FindUser(const net::HttpRequest& request) const;
  // Returns the route if the request may use it, and otherwise the response.
  std::variant<Dispatch, net::HttpResponse> ResolveRequest(const net::HttpRequest& request) const;
  bool WorksWithoutStore(const net::HttpRequest& request) const;
  // Fails if the store may be a restored backup, unless `request` is the administrator's.
  Status CheckStoreWitnesses(const net::HttpRequest& request) const;
  // `store_status` tells whether the mirror's API keys are current.
  std::optional<net::HttpResponse> FindRefusal(const net::HttpRequest& request, bool has_body,
                                               const Status& store_status) const;

  // Counts `responder` against its user's limit for as long as it exists, if the limit allows.
  bool TryTrackResponse(const std::string& user,
                        const std::shared_ptr<net::HttpResponder>& responder);

  ApiContext context_;
  std::vector<Route> routes_;
  RateLimiter rate_limiter_{kRequestsPerSecond, kRequestBurstSize};
  std::map<std::string, std::vector<std::weak_ptr<net::HttpResponder>>>
      open_responses_;  // By user.
  CallbackGuard guard_;
};

}  // namespace codedlm::api
