#include <limits>

#include "api/json_response.h"
#include "api/route.h"
#include "request/api_dialect.h"
#include "request/tokenize_request.h"

namespace codedlm::api {
namespace {

using TokenFunction = std::function<Result<std::string>(
    std::string_view body, const text::TextCodec&, const request::RequestParserOptions&)>;

// Also counts a prompt that exceeds the context, so that its client can shorten it.
Result<std::string> CountTokens(request::ApiDialect dialect, std::string_view body,
                                const text::TextCodec& codec,
                                request::RequestParserOptions options) {
  options.context_length = std::numeric_limits<uint32_t>::max();
  CODEDLM_ASSIGN_OR_RETURN(const request::CompletionRequest request,
                           request::ParseDialectRequest(dialect, body, codec, options));
  Json count = {{"input_tokens", request.prompt_tokens.size()}};
  if (dialect == request::ApiDialect::kResponses) count["object"] = "response.input_tokens";
  return FormatJson(count);
}

ComputeTask MakeTokenTask(const ApiContext& context, const std::shared_ptr<RouteCall>& call,
                          const TokenFunction& function) {
  const coordinator::SharedModel model = context.options.models->GetCurrentModel();
  if (!model) {
    call->responder->SendResponse(
        MakeErrorResponse(Status(StatusCode::kUnavailable, "the coordinator has no model yet")));
  }
  if (!model || !call->responder->IsWritable()) return {};
  const auto response = std::make_shared<net::HttpResponse>();
  return {.work =
              [=, system_prompt = context.options.config.system_prompt,
               defaults = context.options.config.request_defaults,
               prefixes = context.options.config.shared_prefixes](size_t) {
                Result<std::string> body = function(call->request.body, model->codec,
                                                    {.system_prompt = system_prompt,
                                                     .request_defaults = defaults,
                                                     .shared_prefixes = prefixes});
                *response = body.IsOk() ? MakeJsonTextResponse(*std::move(body))
                                        : MakeValidationResponse(body.GetStatus());
              },
          .on_done =
              [=] {
                call->request.body_reservation.reset();
                std::exchange(call->responder, nullptr)->SendResponse(std::move(*response));
              }};
}

}  // namespace

void AddTokenRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto add_route = [&](std::string_view path, const TokenFunction& function) {
    const auto handle = [&context, function](RouteCall call) {
      const auto shared_call = std::make_shared<RouteCall>(std::move(call));
      context.scheduler.RunOnWorker(shared_call->user, [&context, shared_call, function] {
        return MakeTokenTask(context, shared_call, function);
      });
    };
    routes.push_back({"POST", path, Access::kUser, handle, kMaxBodyBytes});
  };
  add_route("/tokenize", [](std::string_view body, const text::TextCodec& codec, const auto&) {
    return request::TokenizeContent(body, codec);
  });
  add_route("/v1/messages/count_tokens",
            std::bind_front(CountTokens, request::ApiDialect::kMessages));
  add_route("/v1/responses/input_tokens",
            std::bind_front(CountTokens, request::ApiDialect::kResponses));
}

}  // namespace codedlm::api
