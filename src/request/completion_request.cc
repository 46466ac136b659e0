#include "request/completion_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "request/body_converter.h"
#include "request/chat_request.h"
#include "request/inference_request.h"
#include "request/parameter_reader.h"
#include "request/structured_output.h"
#include "request/system_prompt.h"
#include "text/json_text.h"
#include "text/text_search.h"

namespace codedlm::request {
namespace {

constexpr uint32_t kDefaultCompletionMaxTokens = 16;
// Memory is reserved for max_tokens, so a chat does not default to the whole context.
constexpr uint32_t kDefaultChatMaxTokens = 2048;

constexpr std::array<std::string_view, 11> kDefaultableNames = {"temperature",
                                                                "top_p",
                                                                "top_k",
                                                                "min_p",
                                                                "repetition_penalty",
                                                                "repeat_last_n",
                                                                "frequency_penalty",
                                                                "presence_penalty",
                                                                "max_tokens",
                                                                "chat_template_kwargs",
                                                                "tool_prompt"};

Result<std::vector<TokenId>> ReadPrompt(ParameterReader& reader, const text::TextCodec& codec) {
  const Json& value = reader.ReadValue("prompt");
  if (value.is_null()) return MakeParameterError("prompt", "is required");
  const bool is_batch =
      value.is_array() && !value.empty() && (value[0].is_string() || value[0].is_array());
  if (is_batch && value.size() > 1) {
    return MakeParameterError("prompt", "is a batch; send one prompt per request");
  }
  const Json& prompt = is_batch ? value[0] : value;
  if (prompt.is_string()) return codec.EncodePrompt(prompt.get<std::string>());
  if (prompt.is_array()) return ParseTokenIds("prompt", prompt, codec);
  return MakeParameterError("prompt", "a string or an array of token ids", value);
}

Result<answer::ResponseOptions> ReadResponseOptions(ParameterReader& reader, bool is_chat) {
  answer::ResponseOptions response{.is_chat = is_chat};
  CODEDLM_ASSIGN_OR_RETURN(response.is_streamed, reader.ReadFlag("stream"));
  CODEDLM_ASSIGN_OR_RETURN(response.includes_token_ids, reader.ReadFlag("return_token_ids"));
  const Json& options = reader.ReadValue("stream_options");
  // None of the others changes the answer.
  static const Json kRules = {
      {"include_usage", "any"}, {"include_obfuscation", "any"}, {"continuous_usage_stats", "any"}};
  CODEDLM_RETURN_IF_ERROR(SourceValue(options, "stream_options").CheckMembers(kRules));
  CODEDLM_ASSIGN_OR_RETURN(response.includes_stream_usage,
                           ParameterReader(options).ReadFlag("include_usage"));
  return response;
}

std::string ReadEndUser(ParameterReader& reader) {
  Json members;
  for (const char* name : {"user", "safety_identifier", "cache_salt"}) {
    if (const Json& value = reader.ReadValue(name); !value.is_null()) members[name] = value;
  }
  return members.is_null() ? "" : FormatJson(members);
}

// Returns nullopt if no limit is given, and -1 for as many tokens as the context leaves.
Result<std::optional<int64_t>> ReadMaxTokens(ParameterReader& reader) {
  std::optional<int64_t> limit;
  // The later names take precedence; num_predict is Ollama's, and n_predict llama-server's.
  for (const char* name : {"max_tokens", "num_predict", "n_predict", "max_completion_tokens"}) {
    CODEDLM_ASSIGN_OR_RETURN(const auto value, reader.ReadInteger(name, -1, INT64_MAX));
    if (value == 0) return MakeParameterError(name, "at least 1, or -1 for no limit", 0);
    if (value) limit = value;
  }
  return limit;
}

// Names the other parameters that the prompt shows to the model.
std::string DescribePromptAdditions(const ParameterReader& reader, bool is_chat) {
  std::string text;
  for (const char* name : {"tools", "response_format"}) {
    if (is_chat && reader.IsInBody(name))
      text += fmt::format(" {} '{}'", text.empty() ? "with" : "and", name);
  }
  return text;
}

// Sets max_token_count. A limit is a ceiling, so it shrinks to what the context leaves, except with
// ignore_eos, where it asks for an exact length.
Status FitToContext(ParameterReader& reader, uint32_t context_length, CompletionRequest& request) {
  CODEDLM_ASSIGN_OR_RETURN(const std::optional<int64_t> limit, ReadMaxTokens(reader));
  CODEDLM_ASSIGN_OR_RETURN(const bool ignores_end_tokens, reader.ReadFlag("ignore_eos"));
  const bool is_chat = request.response.is_chat;
  const std::string_view prompt_name = is_chat ? "messages" : "prompt";
  const int64_t prompt_size = std::ssize(request.prompt_tokens);
  if (prompt_size == 0) return MakeParameterError(prompt_name, "is empty");
  const int64_t free_size = context_length - prompt_size;
  // Clients recognize an overflow by the phrase "maximum context length is".
  if (free_size <= 0) {
    return MakeError(StatusCode::kResourceExhausted,
                     "'{}'{} has {} tokens, but this model's maximum context length is {} tokens, "
                     "which must also hold the answer",
                     prompt_name, DescribePromptAdditions(reader, is_chat), prompt_size,
                     context_length);
  }
  if (ignores_end_tokens && limit > free_size) {
    return MakeError(StatusCode::kResourceExhausted,
                     "'max_tokens' is {}, but the prompt has {} tokens and this model's maximum "
                     "context length is {} tokens, which leaves {}",
                     *limit, prompt_size, context_length, free_size);
  }
  const int64_t fallback = is_chat ? kDefaultChatMaxTokens : kDefaultCompletionMaxTokens;
  request.parameters.max_token_count = static_cast<uint32_t>(
      limit == -1 ? free_size : std::min(limit.value_or(fallback), free_size));
  request.has_flexible_limit = limit != request.parameters.max_token_count;
  return {};
}

// Sets prompt_tokens, answer_format, and the members of `response` that depend on the prompt.
Status ReadPromptAndFormat(ParameterReader& reader, const text::TextCodec& codec,
                           const RequestParserOptions& options, CompletionRequest& request) {
  const bool is_chat = request.response.is_chat;
  ToolOffer offer;
  if (is_chat) {
    CODEDLM_ASSIGN_OR_RETURN(offer, ReadToolOffer(reader, codec));
  }
  CODEDLM_ASSIGN_OR_RETURN(auto output, ReadStructuredOutput(reader, codec, offer, is_chat));
  bool is_reply_started = true;
  if (is_chat) {
    CODEDLM_ASSIGN_OR_RETURN(ChatPrompt prompt,
                             ReadChat(reader, codec, offer, output ? output->instructions : "",
                                      options, request.response));
    request.prompt_tokens = std::move(prompt.tokens);
    is_reply_started = prompt.is_reply_started;
  } else {
    CODEDLM_ASSIGN_OR_RETURN(request.prompt_tokens, ReadPrompt(reader, codec));
    CODEDLM_ASSIGN_OR_RETURN(request.response.reasoning_start, ReadReasoningStart(reader));
    CODEDLM_ASSIGN_OR_RETURN(request.parameters.answer_format, ReadReplayedFormat(reader));
  }
  if (!output || request.prompt_tokens.empty()) return {};
  CODEDLM_RETURN_IF_ERROR(PrefillOpening(codec, request.response, is_reply_started, output->format,
                                         request.prompt_tokens));
  request.parameters.answer_format = answer::EncodeAnswerFormat(output->format);
  return {};
}

}  // namespace

Status CheckValueCount(std::string_view body, const text::TextCodec& codec, RequestKind kind) {
  const size_t max_count =
      text::kMaxRequestValueCount + (kind == RequestKind::kChat ? 0 : codec.GetContextLength());
  const size_t value_count = text::CountJsonValues(body);
  if (value_count <= max_count) return {};
  return MakeError(StatusCode::kResourceExhausted,
                   "the body has {} JSON values, but the limit is {}, and this model's maximum "
                   "context length is {} tokens",
                   value_count, max_count, codec.GetContextLength());
}

Result<Json> MergeRequestDefaults(const text::TextCodec& codec, std::string_view request_defaults) {
  Json defaults = codec.GetSamplingDefaults();
  if (defaults.is_null()) defaults = Json::object();
  if (request_defaults.empty()) return defaults;
  CODEDLM_ASSIGN_OR_RETURN(const Json overrides, ParseJsonObject(request_defaults));
  for (const auto& [name, value] : overrides.items()) {
    if (std::ranges::count(kDefaultableNames, name) == 0) {
      return MakeParameterError(name, fmt::format("cannot have a default; these can: {}",
                                                  fmt::join(kDefaultableNames, ", ")));
    }
    defaults[name] = value;
  }
  return defaults;
}

Result<CompletionRequest> ParseCompletionRequest(std::string_view body,
                                                 const text::TextCodec& codec,
                                                 const RequestParserOptions& options) {
  CODEDLM_RETURN_IF_ERROR(CheckValueCount(body, codec, options.kind));
  CODEDLM_ASSIGN_OR_RETURN(Json root, ParseJsonObject(body));
  CODEDLM_ASSIGN_OR_RETURN(const Json defaults,
                           MergeRequestDefaults(codec, options.request_defaults));
  PrependSystemPrompt(options.system_prompt, root);
  const bool is_chat = options.kind == RequestKind::kChat ||
                       (options.kind == RequestKind::kAny && root.contains("messages"));
  ParameterReader reader(root, body, &defaults);
  // A station has one model, which answers whatever name a client requires its user to give.
  if (const Json& model = reader.ReadValue("model"); !model.is_null() && !model.is_string()) {
    return MakeParameterError("model", "a string", model);
  }
  CompletionRequest request{.is_background = reader.ReadValue("service_tier") == "flex",
                            .end_user = ReadEndUser(reader)};
  CODEDLM_ASSIGN_OR_RETURN(request.parameters,
                           ReadInferenceParameters(reader, codec, is_chat, options.default_seed));
  CODEDLM_ASSIGN_OR_RETURN(request.response, ReadResponseOptions(reader, is_chat));
  CODEDLM_ASSIGN_OR_RETURN(request.requires_audit, reader.ReadFlag("require_audit"));
  CODEDLM_RETURN_IF_ERROR(ReadPromptAndFormat(reader, codec, options, request));
  bool searches_leading_whitespace = true;
  if (!is_chat) {
    CODEDLM_ASSIGN_OR_RETURN(searches_leading_whitespace,
                             reader.ReadFlag("searches_leading_whitespace"));
  }
  if (!request.parameters.stop_strings.empty()) {
    request.parameters.reasoning_start = request.response.reasoning_start;
    request.parameters.searches_leading_whitespace =
        searches_leading_whitespace &&
        request.response.reasoning_start == text::ReasoningStart::kInAnswer &&
        std::ranges::any_of(request.parameters.stop_strings, [](const std::string& stop) {
          return text::SkipWhitespace(stop, 0) > 0;
        });
  }
  CODEDLM_RETURN_IF_ERROR(
      FitToContext(reader, options.context_length.value_or(codec.GetContextLength()), request));
  CODEDLM_RETURN_IF_ERROR(reader.CheckUnreadParameters());
  return request;
}

Status CheckRequestDefaults(const text::TextCodec& codec, std::string_view request_defaults) {
  const std::string_view body = codec.GetChatSupport().IsOk()
                                    ? R"({"messages": [{"role": "user", "content": "A"}]})"
                                    : R"({"prompt": [0]})";
  return ParseCompletionRequest(body, codec, {.request_defaults = request_defaults, .time = 0})
      .GetStatus();
}

}  // namespace codedlm::request
