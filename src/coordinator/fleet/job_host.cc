#include "coordinator/fleet/job_host.h"

#include <algorithm>
#include <utility>

namespace codedlm {
namespace {

// Bounds the work per token. A request has at most 16 stop tokens, plus the end tokens of the
// model.
constexpr int kMaxStopTokenCount = 1024;

}  // namespace

uint32_t JobHost::CountJobs(uint32_t peer_index) const {
  return std::count_if(jobs_.begin(), jobs_.end(),
                       [&](const auto& entry) { return entry.second.peer_index == peer_index; });
}

bool JobHost::IsValid(const proto::FleetJob& message) const {
  const auto token_count = static_cast<uint32_t>(message.tokens_size());
  return ReadDigest(message.model_digest()) == options_.model_digest &&
         message.prompt_token_count() >= 1 && message.prompt_token_count() <= token_count &&
         token_count < message.max_total_token_count() &&
         message.max_total_token_count() <= options_.context_length &&
         std::all_of(message.tokens().begin(), message.tokens().end(),
                     [&](TokenId token) { return token < options_.vocabulary_size; }) &&
         message.stop_token_ids_size() <= kMaxStopTokenCount &&
         message.temperature() <= SamplingParameters::kMaxTemperature &&
         message.top_p() <= SamplingParameters::kOne &&
         options_.check_memory_fit(message.max_total_token_count()).IsOk();
}

void JobHost::StartJob(uint32_t peer_index, const proto::FleetJob& message, bool has_room) {
  if (!has_room || !IsValid(message)) return SendReturn(peer_index, message.job_id());
  // A restarted peer reuses job ids, and must not get the late tokens of its earlier jobs.
  GenerationJob job{
      .request_id = fmt::format("hosted-{}", ++started_job_count_),
      .prompt_token_count = message.prompt_token_count(),
      .max_total_token_count = message.max_total_token_count(),
      .stop_token_ids = {message.stop_token_ids().begin(), message.stop_token_ids().end()},
      .sampling = {message.seed(), message.temperature(), message.top_p()}};
  jobs_[job.request_id] = {peer_index, message.job_id(), job};
  job.tokens.assign(message.tokens().begin(), message.tokens().end());
  engine_.StartJob(std::move(job));
}

void JobHost::StopJob(uint32_t peer_index, uint64_t job_id) {
  const auto position = std::find_if(jobs_.begin(), jobs_.end(), [&](const auto& entry) {
    return entry.second.peer_index == peer_index && entry.second.job_id == job_id;
  });
  if (position == jobs_.end()) return;
  engine_.StopJob(position->first);
  jobs_.erase(position);
}

void JobHost::ReturnJobs(uint32_t peer_index) {
  for (auto position = jobs_.begin(); position != jobs_.end();) {
    if (position->second.peer_index != peer_index) {
      ++position;
      continue;
    }
    engine_.StopJob(position->first);
    SendReturn(peer_index, position->second.job_id);
    position = jobs_.erase(position);
  }
}

void JobHost::SendReturn(uint32_t peer_index, uint64_t job_id) {
  proto::FleetMessage message;
  message.set_returned_job_id(job_id);
  peers_.SendFrame(peer_index, {.header = message.SerializeAsString()});
}

void JobHost::ForwardTokens(const std::vector<GeneratedToken>& tokens) {
  std::map<uint32_t, proto::FleetMessage> messages;
  for (const GeneratedToken& token : tokens) {
    const auto position = jobs_.find(token.request_id);
    if (position == jobs_.end()) continue;
    const HostedJob& hosted = position->second;
    proto::FleetTokens::Token& entry = *messages[hosted.peer_index].mutable_tokens()->add_tokens();
    entry.set_job_id(hosted.job_id);
    entry.set_answer_index(token.answer_index);
    entry.set_token(token.token);
    entry.set_cached_prompt_token_count(token.cached_prompt_token_count);
    if (EndsJob(hosted.job, hosted.job.prompt_token_count + token.answer_index + 1, token.token)) {
      jobs_.erase(position);
    }
  }
  for (const auto& [peer_index, message] : messages) {
    peers_.SendFrame(peer_index, {.header = message.SerializeAsString()});
  }
}

}  // namespace codedlm
