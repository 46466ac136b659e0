#pragma once

#include <string>
#include <string_view>

#include "request/completion_request.h"

namespace codedlm::request {

// The API whose forms a request's body, answer and stream have. No token depends on it.
enum class ApiDialect {
  kCompletions,  // OpenAI's completions and chat completions.
  kResponses,    // OpenAI's Responses API.
  kMessages,     // Anthropic's Messages API.
};

// Returns the text that follows EncodeResponseOptions in a request's stored `api_options`.
std::string EncodeDialect(ApiDialect dialect);
ApiDialect DecodeDialect(std::string_view api_options);

// As ParseCompletionRequest. The body of another API is first converted to that of a chat
// completion, and an error names the parameter as that API does.
Result<CompletionRequest> ParseDialectRequest(ApiDialect dialect, std::string_view body,
                                              const text::TextCodec& codec,
                                              const RequestParserOptions& options = {});

}  // namespace codedlm::request
