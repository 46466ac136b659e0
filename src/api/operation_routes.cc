#include "api/json_response.h"
#include "api/route.h"

namespace codedlm::api {

void AddOperationRoutes(ApiContext& context, std::vector<Route>& routes) {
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
