#include "api/command_headers.h"
#include "api/json_response.h"
#include "api/route.h"
#include "coordinator/control/audit/audit_writes.h"
#include "station/operator_token.h"

namespace codedlm::api {
namespace {

void EndQuarantine(ApiContext& context, const RouteCall& call) {
  for (uint32_t id = 0; id < context.options.config.coordinators.size(); ++id) {
    if (call.path_argument != std::to_string(id)) continue;
    return RunCommand(
        context.log, call, fmt::format("quarantine/{}", id),
        coordinator::MakeQuarantineRelease(id, context.log.GetRevision()),
        [id, responder = call.responder](const Status& status) {
          responder->SendResponse(status.IsOk()
                                      ? MakeJsonResponse({{"id", id}, {"is_quarantined", false}})
                                      : MakeErrorResponse(status));
        });
  }
  call.responder->SendResponse(MakeErrorResponse(MakeError(
      StatusCode::kNotFound, "there is no coordinator {}", AbbreviateJson(call.path_argument))));
}

void EndPeerQuarantine(ApiContext& context, const RouteCall& call) {
  const std::string& name = call.path_argument;
  const std::vector<coordinator::PeerStationReport> peers =
      context.log.GetStationStatus().peer_stations;
  if (std::ranges::count(peers, name, &coordinator::PeerStationReport::name) == 0) {
    return call.responder->SendResponse(MakeErrorResponse(
        MakeError(StatusCode::kNotFound, "there is no peer station {}", AbbreviateJson(name))));
  }
  RunCommand(context.log, call, "quarantine/peer/" + name,
             coordinator::MakePeerRelease(name, context.log.GetRevision()),
             [name, responder = call.responder](const Status& status) {
               responder->SendResponse(
                   status.IsOk() ? MakeJsonResponse({{"name", name}, {"is_quarantined", false}})
                                 : MakeErrorResponse(status));
             });
}

Result<net::HttpResponse> AcceptStoreLoss(const ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const auto expected_id, ParseExpectedRevision(call.request));
  CODEDLM_ASSIGN_OR_RETURN(const int64_t loss_id, context.options.identify_store_loss());
  // The lost revisions may have replaced the API key. A client signs its call after a 401.
  if (!GetBearerToken(call.request).starts_with(station::kOperatorTokenPrefix)) {
    return MakeErrorResponse({401, "invalid_api_key",
                              "without the store, the API key may be a replaced one; run 'codedlm "
                              "store accept-loss' with --directory, which signs the call"});
  }
  if (expected_id ? *expected_id != loss_id : !call.responder->IsClientWaiting()) {
    return MakeError(StatusCode::kConflict,
                     "this call changed nothing, because the loss has changed since it was sent");
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string loss, context.options.accept_store_loss());
  return MakeJsonResponse({{"accepted_loss", loss}});
}

}  // namespace

void AddOperationRoutes(ApiContext& context, std::vector<Route>& routes) {
  routes.push_back({"DELETE", "/v1/peers/*/quarantine", Access::kAdministrator,
                    [&](const RouteCall& call) { EndPeerQuarantine(context, call); }});
  routes.push_back({"DELETE", "/v1/coordinators/*/quarantine", Access::kAdministrator,
                    [&](const RouteCall& call) { EndQuarantine(context, call); }});
  routes.push_back({"GET", "/v1/revision", Access::kAdministrator, [&](const RouteCall& call) {
                      context.log.SynchronizeMirror(
                          [&context, responder = call.responder](const Status& status) {
                            responder->SendResponse(
                                status.IsOk()
                                    ? MakeJsonResponse({{"revision", context.log.GetRevision()}})
                                    : MakeErrorResponse(status));
                          });
                    }});
  routes.push_back(
      {"GET", "/v1/store/accept-loss/revision", Access::kAdministrator, [&](const RouteCall& call) {
         const Result<int64_t> id = context.options.identify_store_loss();
         call.responder->SendResponse(id.IsOk() ? MakeJsonResponse({{"revision", *id}})
                                                : MakeErrorResponse(id.GetStatus()));
       }});
  routes.push_back(
      {"POST", "/v1/store/accept-loss", Access::kAdministrator, [&](const RouteCall& call) {
         const Result<net::HttpResponse> response = AcceptStoreLoss(context, call);
         call.responder->SendResponse(response.IsOk() ? *response
                                                      : MakeErrorResponse(response.GetStatus()));
       }});
  routes.back().works_without_store = true;
}

}  // namespace codedlm::api
