#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/api_options.h"
#include "api/user_scheduler.h"
#include "coordinator/control/log/request_log.h"
#include "net/http/http_server.h"

namespace codedlm::api {

// The user of the key in the station's spec.
inline constexpr std::string_view kAdministratorUser = "admin";

// What all routes of one server use.
struct ApiContext {
  EventLoop& loop;
  coordinator::RequestLog& log;
  ApiOptions options;
  UserScheduler scheduler;
  // Returns the 401 response if the mirror no longer shows the request's key as valid. A route
  // calls it after each wait for the store, which may have delivered the key's revocation.
  std::function<std::optional<net::HttpResponse>(const net::HttpRequest&)> find_key_refusal;
  CallbackGuard guard;
};

struct RouteCall {
  net::HttpRequest request;
  std::string path_argument;  // What the pattern's wildcard matched; any bytes.
  std::string user;           // Empty for a public route.
  std::shared_ptr<net::HttpResponder> responder;
  std::string batch_id;  // Set if the station makes the call for a line of a batch, without a key.
  // Fails with kPermissionDenied if the mirror no longer shows the request's key as that of `user`.
  std::function<Status()> check_key = [] { return Status(); };
};

enum class Access { kPublic, kUser, kAdministrator };

inline constexpr size_t kMaxBodyBytes = net::HttpLimits().max_body_bytes;

struct Route {
  std::string_view method;
  std::string_view path_pattern;  // See MatchPath.
  Access access = Access::kAdministrator;
  std::function<void(RouteCall)> handle;  // Runs as a task of UserScheduler::RunOnLoop.
  // Bounds the time for parsing a JSON body on the loop.
  size_t max_body_bytes = 64 << 10;
  // Whether the administrator's last known key may write through it while the store is unavailable.
  // ApiHandler lists the reads that need no store.
  bool works_without_store = false;
};

// Returns the limit of an upload's body, or nullopt for another request.
std::optional<size_t> FindUploadLimit(const net::HttpRequest& request);

// Returns the API key of `request`, which may also be in `x-api-key`, or an empty string.
std::string_view GetBearerToken(const net::HttpRequest& request);

// Returns 0 without that header, and nullopt if it is no integer.
std::optional<size_t> ReadLastEventId(const net::HttpRequest& request);
// Returns the seconds of X-Unread-Delay, or 0 without that header.
Result<uint32_t> ParseUnreadDelay(const net::HttpRequest& request);

// Whether the ids in the request's stream count its events instead of its tokens.
bool HasNumberedEvents(const coordinator::RequestSpec& spec);

// Returns an error if a request of `token_count` tokens, prompt and answer together, exceeds the
// configured memory or the memory that the boards report.
Status CheckMemoryFit(const ApiContext& context, const coordinator::ServedModel& model,
                      uint32_t token_count);

// Applies find_key_refusal, and returns whether it has answered `call` with an error.
bool RejectRevokedKey(const ApiContext& context, const RouteCall& call);

// Each function appends one group of routes. `context` must outlive them.
void AddRequestRoutes(ApiContext& context, std::vector<Route>& routes);
void AddContinuationRoutes(ApiContext& context, std::vector<Route>& routes);
void AddTokenRoutes(ApiContext& context, std::vector<Route>& routes);
// Also starts the runner of batches, which calls the routes of AddRequestRoutes in `routes`.
void AddBatchRoutes(ApiContext& context, std::vector<Route>& routes);
void AddFileRoutes(ApiContext& context, std::vector<Route>& routes);
void AddStationRoutes(ApiContext& context, std::vector<Route>& routes);
void AddKeyRoutes(ApiContext& context, std::vector<Route>& routes);
void AddOperationRoutes(ApiContext& context, std::vector<Route>& routes);
void AddFleetRoutes(const ApiContext& context, std::vector<Route>& routes);
void AddMaintenanceRoutes(ApiContext& context, std::vector<Route>& routes);
void AddPageRoutes(const ApiContext& context, std::vector<Route>& routes);
// Describes all of `routes`, also later ones, so `routes` must outlive the route.
void AddOpenApiRoute(std::vector<Route>& routes);

}  // namespace codedlm::api
