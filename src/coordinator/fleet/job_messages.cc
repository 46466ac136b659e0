#include "coordinator/fleet/job_messages.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "coordinator/generator/cache_scope.h"
#include "sampling/stop_rule.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxPeerErrorSize = 2048;

// A scope names a user, and a peer knows the candidates. A pseudonym differs for each pair of
// stations, and only the holder of `secret` can compute it.
std::string ComputePseudonym(const Digest& secret, std::string_view kind,
                             std::string_view peer_name, std::string_view name) {
  const std::string text = fmt::format("delegated {} {} {}", kind, peer_name, name);
  Digest digest{};
  CODEDLM_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), ViewBytes(text).data(),
                     text.size(), digest.data(), nullptr) != nullptr);
  return std::string(ViewText(digest));
}

}  // namespace

proto::FleetMessage MakeStartMessage(const InferenceJob& job, uint64_t job_id,
                                     const FleetOptions& options, uint32_t peer_index) {
  proto::FleetMessage message;
  proto::FleetJob& start = *message.mutable_start_job();
  start.set_job_id(job_id);
  start.set_model_digest(std::string(ViewText(options.model_digest)));
  start.mutable_tokens()->Add(job.tokens.begin(), job.tokens.end());
  start.set_prompt_token_count(job.prompt_token_count);
  start.set_is_background(job.is_background);
  start.set_parameters(sampling::EncodeInferenceParameters(job.parameters));
  const std::string& peer_name = options.peer_names[peer_index];
  const CacheScope scope = ParseCacheScope(job.cache_scope);
  start.set_cache_scope(FormatCacheScope(
      {scope.shared_token_count,
       ComputePseudonym(options.station_secret, "cache scope", peer_name, scope.name)}));
  start.set_job_key(ComputePseudonym(options.station_secret, "request", peer_name, job.request_id));
  return message;
}

std::optional<GeneratedToken> ReadPeerToken(const text::TextCodec& codec, const InferenceJob& job,
                                            const proto::FleetTokens::Token& entry) {
  const auto logprob_count = static_cast<int>(job.parameters.GetLogprobCount());
  if (entry.token() >= codec.GetVocabularySize() || entry.logprobs_size() != logprob_count ||
      entry.logprob_tokens_size() != logprob_count || entry.error().size() > kMaxPeerErrorSize) {
    return std::nullopt;
  }
  GeneratedToken token{.request_id = job.request_id,
                       .answer_index = entry.answer_index(),
                       .token = entry.token(),
                       .cached_prompt_token_count =
                           std::min(entry.cached_prompt_token_count(), job.prompt_token_count),
                       .finish_reason = sampling::FindFinishReason(
                           codec, job.parameters,
                           std::span(job.tokens).subspan(job.prompt_token_count), entry.token())};
  if (!entry.error().empty()) {
    token.finish_reason = sampling::FinishReason::kError;
    token.error = entry.error();
  }
  for (int index = 0; index < logprob_count; ++index) {
    token.logprobs.push_back({entry.logprob_tokens(index), entry.logprobs(index)});
  }
  return token;
}

}  // namespace codedlm::coordinator
