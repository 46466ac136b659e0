#include "api/api_server.h"

#include "api/api_handler.h"
#include "model/request/completion_request.h"
#include "model/request/system_prompt.h"
#include "net/asio_event_loop.h"

namespace codedlm {

Result<std::unique_ptr<ApiServer>> ApiServer::Start(AsioEventLoop& loop, RequestLog& log,
                                                    ApiOptions options) {
  const CoordinatorConfig& config = options.config;
  CODEDLM_RETURN_IF_ERROR(EncodeSystemPromptPrefix(options.codec, config.system_prompt)
                              .GetStatus()
                              .AddContext("the model cannot use the configured system_prompt"));
  CODEDLM_RETURN_IF_ERROR(
      CheckRequestDefaults(options.codec, config.request_defaults)
          .AddContext(
              "request_defaults, or the model's generation_config.json that it can override"));
  HttpServerOptions http_options{
      .endpoint = {config.listen_address, config.GetOwnAddress().api_port},
      // A page fails over to the other coordinators, which are other origins. Allowing any origin
      // is safe because browsers never attach an API key by themselves.
      .common_response_headers = {
          {"access-control-allow-origin", "*"},
          {"access-control-expose-headers", "x-model-digest, x-request-id, retry-after"},
          {"cache-control", "no-store"},
          {"x-content-type-options", "nosniff"}}};
  if (config.use_https) {
    CODEDLM_ASSIGN_OR_RETURN(
        http_options.tls_context,
        CreateHttpsServerContext(config.https_certificate_file, config.https_key_file));
  }
  auto handler = std::make_unique<ApiHandler>(loop, log, std::move(options));
  CODEDLM_ASSIGN_OR_RETURN(auto http_server,
                           HttpServer::Start(loop, std::move(http_options), *handler));
  return std::unique_ptr<ApiServer>(new ApiServer(std::move(handler), std::move(http_server)));
}

ApiServer::ApiServer(std::unique_ptr<ApiHandler> handler, std::unique_ptr<HttpServer> http_server)
    : handler_(std::move(handler)), http_server_(std::move(http_server)) {}

ApiServer::~ApiServer() = default;

}  // namespace codedlm
