#pragma once

#include <optional>
#include <string>

#include "base/json.h"
#include "base/status.h"
#include "net/http/http_message.h"

namespace codedlm::api {

struct ApiError {
  unsigned http_status = 500;
  std::string code;  // Stable, for programs.
  std::string message;
  std::optional<std::string> parameter;
};

// Selects the HTTP status and the code from the status code of `error`.
ApiError ConvertToApiError(const Status& error);

// Returns {"type": "error", "error": {"message", "type", "param", "code"}}, which clients of both
// OpenAI and Anthropic read.
Json FormatError(const ApiError& error);
// As FormatError, with the members also at the top level, where the Responses API's event has them.
Json FormatErrorEvent(const ApiError& error);

net::HttpResponse MakeJsonResponse(const Json& body, unsigned status = 200);
net::HttpResponse MakeJsonTextResponse(std::string body, unsigned status = 200);
net::HttpResponse MakeErrorResponse(const ApiError& error);
net::HttpResponse MakeErrorResponse(const Status& error);
// A request that is too long for the model or the station is not worth retrying, unlike a 429.
net::HttpResponse MakeValidationResponse(const Status& error);

template <typename T>
Json FormatOptional(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

template <typename Value, typename Unit>
Json FormatInUnit(const std::optional<Value>& value, Unit unit) {
  return value ? Json(*value / unit) : Json();
}

// Returns null for an empty `text`.
inline Json FormatOptionalText(const std::string& text) {
  return text.empty() ? Json() : Json(text);
}

}  // namespace codedlm::api
