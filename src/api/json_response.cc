#include "api/json_response.h"

#include "base/parameter_error.h"

namespace codedlm::api {
namespace {

std::string_view GetErrorType(unsigned http_status) {
  if (http_status == 401) return "authentication_error";
  if (http_status == 403) return "permission_error";
  if (http_status == 429) return "rate_limit_error";
  return http_status < 500 ? "invalid_request_error" : "server_error";
}

}  // namespace

ApiError ConvertToApiError(const Status& error) {
  const std::string& message = error.GetMessage();
  switch (error.GetCode()) {
    case StatusCode::kInvalidArgument:
      return {400, "invalid_request", message, GetParameterName(error)};
    case StatusCode::kPermissionDenied:
      return {403, "permission_denied", message};
    case StatusCode::kNotFound:
      return {404, "not_found", message};
    case StatusCode::kConflict:
      return {409, "conflict", message};
    case StatusCode::kResourceExhausted:
      return {429, "overloaded", message};
    case StatusCode::kUnavailable:
      return {503, "unavailable", message};
    default:
      return {500, "internal_error", message};
  }
}

Json FormatError(const ApiError& error) {
  Json members = {{"message", error.message},
                  {"type", GetErrorType(error.http_status)},
                  {"param", FormatOptional(error.parameter)},
                  {"code", error.code}};
  // With this, the Anthropic SDK's tool runner sends whole conversations instead of a thread.
  if (error.parameter == "thread") members["details"]["error_code"] = "thread_unsupported_request";
  return {{"type", "error"}, {"error", std::move(members)}};
}

Json FormatErrorEvent(const ApiError& error) {
  Json event = FormatError(error);
  for (const char* key : {"code", "message", "param"}) event[key] = event["error"][key];
  return event;
}

net::HttpResponse MakeJsonResponse(const Json& body, unsigned status) {
  return MakeJsonTextResponse(FormatJson(body), status);
}

net::HttpResponse MakeJsonTextResponse(std::string body, unsigned status) {
  body += '\n';
  return {status, {{"content-type", "application/json"}}, std::move(body)};
}

net::HttpResponse MakeErrorResponse(const ApiError& error) {
  net::HttpResponse response = MakeJsonResponse(FormatError(error), error.http_status);
  if (error.http_status == 401) response.headers["www-authenticate"] = "Bearer";
  // OpenAI's clients retry a 409 unless told not to, and the proxy of release 0.4.0 a 410.
  if (error.http_status == 409 || error.http_status == 410)
    response.headers["x-should-retry"] = "false";
  if (error.http_status == 429 || error.http_status == 503) response.headers["retry-after"] = "1";
  return response;
}

net::HttpResponse MakeErrorResponse(const Status& error) {
  return MakeErrorResponse(ConvertToApiError(error));
}

net::HttpResponse MakeValidationResponse(const Status& error) {
  if (error.GetCode() != StatusCode::kResourceExhausted) return MakeErrorResponse(error);
  return MakeErrorResponse(
      {400, "context_length_exceeded", error.GetMessage(), GetParameterName(error)});
}

}  // namespace codedlm::api
