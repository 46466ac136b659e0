#pragma once

#include <cstdint>
#include <ctime>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "answer/response_options.h"
#include "base/status.h"
#include "sampling/inference_parameters.h"
#include "text/text_codec.h"

namespace codedlm::request {

// A request that is valid for the model: every token is in the vocabulary, the prompt is not empty,
// max_token_count is at least 1, and the prompt and max_token_count together fit the context.
struct CompletionRequest {
  std::vector<TokenId> prompt_tokens;
  sampling::InferenceParameters parameters;
  answer::ResponseOptions response;
  // Whether the client left max_token_count to the server, which may then lower it further.
  bool has_flexible_limit = false;
  bool is_background = false;  // The body has the service tier "flex".
  // The members of the body that tell apart the end users of one API key, as a JSON object. Empty
  // if it has none.
  std::string end_user;
  bool requires_audit = false;
};

enum class RequestKind {
  kCompletion,
  kChat,
  kAny,  // kChat if the body has "messages".
};

struct RequestParserOptions {
  RequestKind kind = RequestKind::kAny;
  uint64_t default_seed = 0;       // Used if the body has no seed.
  std::string_view system_prompt;  // The operator's; see PrependSystemPrompt.
  // The operator's JSON object of values for absent parameters, or empty. They take precedence over
  // the model's own defaults.
  std::string_view request_defaults;
  // For a chat template that writes the date. It becomes part of prompt_tokens, which are stored.
  std::time_t time = text::ReadTemplateTime();
  // The operator's texts with which a chat's own system message may start.
  std::span<const std::string> shared_prefixes;
  // Replaces the model's, for a request that is only counted and never run.
  std::optional<uint32_t> context_length;
};

// Bounds the memory for parsing `body`. A completion may also have a prompt of token ids.
Status CheckValueCount(std::string_view body, const text::TextCodec& codec, RequestKind kind);

// Returns the model's defaults, overridden by the operator's `request_defaults`.
Result<Json> MergeRequestDefaults(const text::TextCodec& codec, std::string_view request_defaults);

// Parses an OpenAI-style JSON body. A prompt that exceeds the context gets kResourceExhausted, and
// other errors kInvalidArgument. An error about one parameter starts with its name in 'quotes'.
Result<CompletionRequest> ParseCompletionRequest(std::string_view body,
                                                 const text::TextCodec& codec,
                                                 const RequestParserOptions& options = {});

// Fails if `request_defaults`, or a default of the model that it leaves, would make requests fail.
Status CheckRequestDefaults(const text::TextCodec& codec, std::string_view request_defaults);

}  // namespace codedlm::request
