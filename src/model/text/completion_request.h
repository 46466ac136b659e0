#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/sampling/generation_parameters.h"
#include "model/text/text_codec.h"

namespace codedlm {

// Options that change how an answer is presented, never its tokens.
struct ResponseOptions {
  bool is_chat = false;
  bool is_streamed = false;
  bool includes_token_ids = false;
  bool includes_stream_usage = false;
};

// A request that is valid for the model: every token is in the vocabulary, the prompt is not empty,
// max_tokens is at least 1, and the prompt and max_tokens together fit the context.
struct CompletionRequest {
  std::vector<TokenId> prompt_tokens;
  GenerationParameters parameters;
  ResponseOptions response;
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
};

// Parses an OpenAI-style JSON body. A prompt that exceeds the context gets kResourceExhausted, and
// other errors kInvalidArgument. An error about one parameter starts with its name in 'quotes'.
Result<CompletionRequest> ParseCompletionRequest(std::string_view body, const TextCodec& codec,
                                                 const RequestParserOptions& options = {});

}  // namespace codedlm
