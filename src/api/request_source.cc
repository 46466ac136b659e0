#include "api/request_source.h"

#include "base/version.h"
#include "request/api_dialect.h"

namespace codedlm::api {
namespace {

// Holds 8,000 tokens of any script, also if each character is written as an escape.
constexpr size_t kMaxSourceBytes = 256 << 10;

Digest ComputeSettingsDigest(const request::RequestParserOptions& options) {
  Hasher hasher;
  for (const std::string_view text :
       {GetVersion(), options.system_prompt, options.request_defaults})
    hasher.AddInteger(text.size()).AddText(text);
  for (const std::string& prefix : options.shared_prefixes)
    hasher.AddInteger(prefix.size()).AddText(prefix);
  return hasher.FinishDigest();
}

}  // namespace

std::shared_ptr<const coordinator::RequestSource> MakeRequestSource(
    const std::string& body, const request::RequestParserOptions& options,
    uint32_t coordinator_id) {
  if (body.size() > kMaxSourceBytes) return nullptr;
  return std::make_shared<const coordinator::RequestSource>(coordinator::RequestSource{
      body, options.time, ComputeSettingsDigest(options), coordinator_id});
}

std::optional<coordinator::TokenizedRequest> TokenizeSource(const coordinator::ReplayJob& job,
                                                            const text::TextCodec& codec,
                                                            request::RequestParserOptions options) {
  if (job.source->settings_digest != ComputeSettingsDigest(options)) return std::nullopt;
  const sampling::InferenceParameters& stored = job.request.parameters;
  options.kind = answer::DecodeResponseOptions(job.api_options).is_chat
                     ? request::RequestKind::kChat
                     : request::RequestKind::kCompletion;
  options.default_seed = stored.sampling.seed;
  options.time = job.source->unix_seconds;
  Result<request::CompletionRequest> parsed = request::ParseDialectRequest(
      request::DecodeDialect(job.api_options), job.source->body, codec, options);
  if (!parsed.IsOk()) return coordinator::TokenizedRequest();
  // The station may have lowered this limit to what its memory held.
  if (uint32_t& limit = parsed->parameters.max_token_count; parsed->has_flexible_limit)
    limit = std::min(limit, stored.max_token_count);
  // The stored parameters have passed through this encoding too.
  Result<sampling::InferenceParameters> parameters =
      sampling::DecodeInferenceParameters(sampling::EncodeInferenceParameters(parsed->parameters));
  if (!parameters.IsOk()) return coordinator::TokenizedRequest();
  return coordinator::TokenizedRequest{std::move(parsed->prompt_tokens), *std::move(parameters)};
}

}  // namespace codedlm::api
