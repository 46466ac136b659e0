#include "api/command_headers.h"
#include "api/json_response.h"
#include "api/route.h"
#include "coordinator/control/audit/audit_writes.h"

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

}  // namespace

void AddOperationRoutes(ApiContext& context, std::vector<Route>& routes) {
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
      {"POST", "/v1/store/accept-loss", Access::kAdministrator, [&](const RouteCall& call) {
         const Result<std::string> loss = context.options.accept_store_loss();
         call.responder->SendResponse(loss.IsOk() ? MakeJsonResponse({{"accepted_loss", *loss}})
                                                  : MakeErrorResponse(loss.GetStatus()));
       }});
  routes.back().works_without_store = true;
}

}  // namespace codedlm::api
