#include "api/api_handler.h"

#include <boost/algorithm/string/predicate.hpp>

#include "api/api_key.h"
#include "api/library_routes.h"
#include "api/status_format.h"
#include "cooperative/member_key.h"
#include "coordinator/registry/registry_replica.h"
#include "net/http/path_pattern.h"
#include "station/operator_token.h"

namespace codedlm::api {
namespace {

// The reads that a key may use although the mirror cannot show that it is still valid. They return
// nothing that a user has sent or received.
constexpr std::array<std::string_view, 14> kDiagnosticPaths = {
    "/v1/status",
    "/v1/status/history",
    "/v1/fleet",
    "/v1/peers",
    "/v1/models",
    "/v1/models/**",
    "/v1/library",
    "/v1/spec",
    "/v1/maintenance",
    "/v1/maintenance/drains/coordinator/revision",
    "/v1/boards/spec",
    "/v1/boards/history",
    "/v1/https-certificate",
    "/v1/store/accept-loss/revision"};

// Clients append an SDK's paths to a base URL that users write with or without "/v1" and a final
// "/".
std::string NormalizePath(const std::string& path) {
  std::string_view rest = path;
  while (rest.starts_with("//") || rest.starts_with("/v1/"))
    rest.remove_prefix(rest[1] == '/' ? 1 : 3);
  if (rest.ends_with('/')) rest.remove_suffix(1);
  const bool is_sdk_path = rest == "/chat/completions" || rest == "/completions" ||
                           rest == "/models" || rest.starts_with("/models/") ||
                           rest.starts_with("/responses") || rest.starts_with("/messages") ||
                           rest.starts_with("/files") || rest.starts_with("/batches");
  return is_sdk_path ? fmt::format("/v1{}", rest) : path;
}

net::HttpResponse MakePreflightResponse(const net::HttpRequest& request) {
  return {204,
          {{"access-control-allow-methods", "GET, POST, DELETE"},
           {"access-control-allow-headers",
            std::string(net::GetHeader(request.headers, "access-control-request-headers"))},
           {"access-control-max-age", "600"}}};
}

net::HttpResponse MakeUnroutedResponse(const net::HttpRequest& request,
                                       const std::string& allowed_methods) {
  const std::string message = fmt::format("there is no route {} {}", request.method, request.path);
  if (allowed_methods.empty()) return MakeErrorResponse({404, "unknown_route", message});
  net::HttpResponse response = MakeErrorResponse(
      {405, "method_not_allowed", fmt::format("{}; use {}", message, allowed_methods)});
  response.headers["allow"] = allowed_methods;
  return response;
}

}  // namespace

std::string_view GetBearerToken(const net::HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = net::GetHeader(request.headers, "authorization");
  if (value.empty()) return net::GetHeader(request.headers, "x-api-key");
  return boost::algorithm::istarts_with(value, kScheme) ? value.substr(kScheme.size()) : "";
}

ApiHandler::ApiHandler(EventLoop& loop, TaskRunner& worker, coordinator::RequestLog& log,
                       ApiOptions options)
    : context_{loop, log, std::move(options), {loop, worker}} {
  context_.find_key_refusal = [this](const net::HttpRequest& request) {
    return FindRefusal(request, /*has_body=*/false, {});
  };
  AddRequestRoutes(context_, routes_);
  AddContinuationRoutes(context_, routes_);
  AddTokenRoutes(context_, routes_);
  AddFileRoutes(context_, routes_);
  AddBatchRoutes(context_, routes_);
  AddLibraryRoutes(context_, routes_);
  AddStationRoutes(context_, routes_);
  AddKeyRoutes(context_, routes_);
  AddOperationRoutes(context_, routes_);
  AddFleetRoutes(context_, routes_);
  AddMaintenanceRoutes(context_, routes_);
  AddPageRoutes(context_, routes_);
  AddOpenApiRoute(routes_);
}

void ApiHandler::CheckHeaders(const net::HttpRequest& request, bool has_body,
                              const std::string& client_address, CheckCallback on_checked) {
  const std::optional<std::string> user = FindUser(request);
  const std::string client = user ? "user " + *user : "address " + client_address;
  if (!rate_limiter_.TryAcquire(client, context_.loop.GetTime())) {
    return on_checked(MakeErrorResponse(
        {429, "rate_limit_exceeded",
         fmt::format("{} sent more than {} requests per second", client, kRequestsPerSecond)}));
  }
  const std::string_view key = GetBearerToken(request);
  const bool needs_store = !WorksWithoutStore(request);
  const bool is_user_key =
      user != kAdministratorUser &&
      (key.starts_with(kUserKeyPrefix) || key.starts_with(cooperative::kMemberKeyPrefix));
  if (!needs_store) {
    const Status access = is_user_key ? context_.log.CheckStoreAccess() : Status();
    if (!is_user_key || !access.IsOk()) return on_checked(FindRefusal(request, has_body, access));
  }
  // Another replica may have created, replaced or revoked the key a moment ago.
  context_.log.SynchronizeMirror(
      guard_.WrapCallback([this, request, has_body, on_checked](Status status) {
        const bool has_store = status.IsOk();
        if (has_store) status = CheckStoreWitnesses(request);
        std::optional<net::HttpResponse> refusal = FindRefusal(request, has_body, status);
        if (!refusal && !status.IsOk() && !WorksWithoutStore(request)) {
          refusal = MakeErrorResponse(status);
          if (has_store && FindUser(request) == kAdministratorUser)
            refusal->headers["www-authenticate"] = station::kOperatorChallenge;
        }
        on_checked(std::move(refusal));
      }));
}

void ApiHandler::HandleRequest(net::HttpRequest request,
                               std::shared_ptr<net::HttpResponder> responder) {
  auto resolution = ResolveRequest(request);
  if (auto* response = std::get_if<net::HttpResponse>(&resolution)) {
    return responder->SendResponse(std::move(*response));
  }
  auto& dispatch = std::get<Dispatch>(resolution);
  if (request.body.size() > dispatch.route->max_body_bytes) {
    return responder->SendResponse(MakeProtocolError(
        413, fmt::format("the request body exceeds {} bytes", dispatch.route->max_body_bytes)));
  }
  if (!TryTrackResponse(dispatch.user, responder)) {
    return responder->SendResponse(MakeErrorResponse(
        {429, "rate_limit_exceeded",
         fmt::format("user {} has {} open responses", dispatch.user, kMaxOpenResponsesPerUser)}));
  }
  const std::string client = dispatch.user.empty() ? request.client_address : dispatch.user;
  RouteCall call{std::move(request), std::move(dispatch.path_argument), std::move(dispatch.user),
                 std::move(responder)};
  call.check_key = [this, user = call.user,
                    credentials = net::HttpRequest{.headers = call.request.headers}]() -> Status {
    if (FindUser(credentials) == user) return {};
    return {StatusCode::kPermissionDenied, "the API key was replaced or revoked during this call"};
  };
  context_.scheduler.RunOnLoop(client, [route = dispatch.route, call = std::move(call)]() mutable {
    if (call.responder->IsWritable()) route->handle(std::move(call));
  });
}

bool ApiHandler::WorksWithoutStore(const net::HttpRequest& request) const {
  const auto resolution = ResolveRequest(request);
  const auto* dispatch = std::get_if<Dispatch>(&resolution);
  if (dispatch == nullptr || dispatch->route->access == Access::kPublic) return true;
  const Route& route = *dispatch->route;
  return route.method == "GET" ? std::ranges::count(kDiagnosticPaths, route.path_pattern) > 0
                               : route.works_without_store;
}

Status ApiHandler::CheckStoreWitnesses(const net::HttpRequest& request) const {
  const station::CoordinatorConfig& config = context_.options.config;
  const auto& check_witnesses = context_.options.check_store_witnesses;
  // A restored backup may have a replaced administrator's key, but the station's CA never changes.
  if (check_witnesses(config.data_shard_count + config.max_faulty_count, 0).IsOk() ||
      (GetBearerToken(request).starts_with(station::kOperatorTokenPrefix) &&
       FindUser(request) == kAdministratorUser)) {
    return {};
  }
  return CheckStoreConfirmation(context_.options, context_.log.GetStationStatus());
}

// A command with a revision does not depend on its connection. Any other call ends with it.
bool ApiHandler::AllowsHalfClose(const net::HttpRequest& request) const {
  return request.headers.contains("x-expected-revision") && FindUser(request) == kAdministratorUser;
}

bool ApiHandler::TryTrackResponse(const std::string& user,
                                  const std::shared_ptr<net::HttpResponder>& responder) {
  if (user.empty() || user == kAdministratorUser) return true;
  auto& responses = open_responses_[user];
  std::erase_if(responses, [](const auto& response) { return response.expired(); });
  if (responses.size() == kMaxOpenResponsesPerUser) return false;
  responses.push_back(responder);
  return true;
}

net::HttpResponse ApiHandler::MakeProtocolError(unsigned status, std::string message) {
  return MakeErrorResponse(
      {status, status == 429 ? "overloaded" : "invalid_http_request", std::move(message)});
}

std::optional<std::string> ApiHandler::FindUser(const net::HttpRequest& request) const {
  const std::string_view key = GetBearerToken(request);
  if (key.empty()) return std::nullopt;
  if (context_.options.is_administrator_key(key)) return std::string(kAdministratorUser);
  if (key.starts_with(cooperative::kMemberKeyPrefix) && context_.options.registry != nullptr) {
    return context_.options.registry->FindUser(key);
  }
  const std::optional<coordinator::ApiKeyRecord> record =
      context_.log.FindApiKey(ComputeKeyDigest(key));
  if (!record || record->is_revoked) return std::nullopt;
  return record->user;
}

std::variant<ApiHandler::Dispatch, net::HttpResponse> ApiHandler::ResolveRequest(
    const net::HttpRequest& request) const {
  if (request.method == "OPTIONS") return MakePreflightResponse(request);
  const std::string path = NormalizePath(request.path);
  std::string allowed_methods;
  for (const Route& route : routes_) {
    const auto argument = net::MatchPath(route.path_pattern, path);
    if (!argument) continue;
    if (route.method != request.method) {
      allowed_methods += fmt::format("{}{}", allowed_methods.empty() ? "" : ", ", route.method);
      continue;
    }
    if (route.access == Access::kPublic) return Dispatch{&route, *argument};
    const std::optional<std::string> user = FindUser(request);
    if (!user) {
      std::string reason = "the API key is unknown or revoked";
      if (GetBearerToken(request).empty()) {
        reason = "the header 'Authorization: Bearer API_KEY' is missing";
      } else if (context_.options.registry != nullptr &&
                 context_.options.registry->IsStationRemoved()) {
        reason += "; this station was removed from its cooperative, and accepts no member keys";
      }
      return MakeErrorResponse({401, "invalid_api_key", reason});
    }
    if (route.access == Access::kAdministrator && user != kAdministratorUser) {
      return MakeErrorResponse(
          MakeError(StatusCode::kPermissionDenied, "this route needs the administrator's API key"));
    }
    return Dispatch{&route, *argument, *user};
  }
  return MakeUnroutedResponse(request, allowed_methods);
}

std::optional<net::HttpResponse> ApiHandler::FindRefusal(const net::HttpRequest& request,
                                                         bool has_body,
                                                         const Status& store_status) const {
  const auto resolution = ResolveRequest(request);
  if (const auto* response = std::get_if<net::HttpResponse>(&resolution)) {
    if (response->status != 401 || store_status.IsOk()) return *response;
    return MakeErrorResponse(store_status.AddContext("cannot check the API key"));
  }
  const std::string_view encoding = net::GetHeader(request.headers, "content-encoding");
  if (has_body && !encoding.empty() && !boost::algorithm::iequals(encoding, "identity")) {
    return MakeErrorResponse({415, "invalid_http_request",
                              fmt::format("a compressed body is not supported (Content-Encoding is "
                                          "{}); turn off request compression in the client",
                                          AbbreviateJson(encoding))});
  }
  // Only a client with a key can make the server hold a body in memory.
  if (has_body && std::get<Dispatch>(resolution).user.empty()) {
    return MakeErrorResponse(MakeError(StatusCode::kInvalidArgument, "this route takes no body"));
  }
  return std::nullopt;
}

}  // namespace codedlm::api
