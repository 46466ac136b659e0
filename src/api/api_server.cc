#include "api/api_server.h"

#include "api/api_handler.h"
#include "api/board_service.h"
#include "api/https_certificate.h"
#include "api/rollout_controller.h"
#include "net/asio_event_loop.h"

namespace codedlm::api {

Result<std::unique_ptr<ApiServer>> ApiServer::Start(net::AsioEventLoop& loop,
                                                    coordinator::RequestLog& log,
                                                    ApiOptions options) {
  const station::CoordinatorConfig& config = options.config;
  net::HttpServerOptions http_options{
      .endpoint = {config.listen_address, config.GetOwnAddress().api_port},
      // A page fails over to the other coordinators, which are other origins. Allowing any origin
      // is safe because browsers never attach an API key by themselves.
      .common_response_headers = {
          {"access-control-allow-origin", "*"},
          {"access-control-expose-headers", "x-model-digest, x-request-id, retry-after"},
          {"cache-control", "no-store"},
          {"x-content-type-options", "nosniff"}}};
  CODEDLM_ASSIGN_OR_RETURN(auto spec, SpecReplica::Create(loop, log, options));
  options.is_administrator_key = std::bind_front(&SpecReplica::IsAdministratorKey, spec.get());
  std::unique_ptr<ApiServer> server(new ApiServer(loop, log, options, std::move(spec)));
  if (config.use_https) {
    CODEDLM_ASSIGN_OR_RETURN(http_options.tls_context, server->certificate_->CreateServerContext());
  }
  CODEDLM_RETURN_IF_ERROR(server->boards_->StartEnrollmentServer(
      loop, std::bind_front(&RolloutController::ExtendReply, server->rollout_.get())));
  server->handler_ = std::make_unique<ApiHandler>(loop, server->worker_, log, std::move(options));
  server->handler_->AddRoutes(server->certificate_->MakeRoutes());
  server->handler_->AddRoutes(MakeBoardRoutes(*server->boards_, log));
  server->handler_->AddRoutes(MakeSpecRoutes(*server->spec_, *server->rollout_, log));
  CODEDLM_ASSIGN_OR_RETURN(
      server->http_server_,
      net::HttpServer::Start(loop, std::move(http_options), *server->handler_));
  return server;
}

ApiServer::ApiServer(EventLoop& loop, coordinator::RequestLog& log, const ApiOptions& options,
                     std::unique_ptr<SpecReplica> spec)
    : worker_(loop, 1),
      certificate_(std::make_unique<HttpsCertificate>(loop, log, options.config)),
      spec_(std::move(spec)),
      boards_(std::make_unique<BoardService>(log, options.config, *spec_,
                                             options.is_coordinator_replaced)),
      rollout_(std::make_unique<RolloutController>(loop, log, options, *spec_, *boards_)) {}

ApiServer::~ApiServer() = default;

Result<std::vector<coordinator::AdmissionRecord>> ApiServer::PlanTakeover(
    const coordinator::SpareRecord& spare, coordinator::NodeKey node) const {
  return boards_->PlanTakeover(spare, node);
}

std::optional<int64_t> ApiServer::GetCertificateExpiry() const {
  return certificate_->GetExpiryUnixSeconds();
}

}  // namespace codedlm::api
