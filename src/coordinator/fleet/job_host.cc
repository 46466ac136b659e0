#include "coordinator/fleet/job_host.h"

#include <algorithm>
#include <utility>

#include "coordinator/generator/cache_scope.h"
#include "sampling/token_sampler.h"

namespace codedlm::coordinator {

uint32_t JobHost::CountJobs(uint32_t peer_index) const {
  return std::count_if(jobs_.begin(), jobs_.end(),
                       [&](const auto& entry) { return entry.second.peer_index == peer_index; });
}

uint32_t JobHost::CountBackgroundJobs(uint32_t peer_index) const {
  return std::ranges::count_if(jobs_, [&](const auto& entry) {
    return entry.second.peer_index == peer_index && entry.second.is_background;
  });
}

uint32_t JobHost::CountBlocks(std::optional<uint32_t> peer_index) const {
  uint32_t block_count = 0;
  for (const auto& [request_id, hosted] : jobs_) {
    if (!peer_index || hosted.peer_index == peer_index) block_count += hosted.block_count;
  }
  return block_count;
}

std::pair<uint32_t, uint32_t> JobHost::MeasurePreemptibleLoad(uint32_t peer_index) const {
  std::pair<uint32_t, uint32_t> load;
  for (const auto& [request_id, hosted] : jobs_) {
    if (hosted.IsPreemptibleBy(peer_index))
      load = {load.first + 1, load.second + hosted.block_count};
  }
  return load;
}

std::optional<InferenceJob> JobHost::ReadJob(const proto::FleetJob& message) const {
  const text::TextCodec& codec = options_.codec;
  Result<sampling::InferenceParameters> parameters =
      sampling::DecodeInferenceParameters(message.parameters());
  if (!parameters.IsOk() || !sampling::CheckInferenceParameters(codec, *parameters).IsOk())
    return {};
  InferenceJob job{.tokens = {message.tokens().begin(), message.tokens().end()},
                   .prompt_token_count = message.prompt_token_count(),
                   .parameters = *std::move(parameters),
                   .is_background = message.is_background()};
  const bool is_valid = ReadDigest(message.model_digest()) == options_.model_digest &&
                        job.prompt_token_count >= 1 &&
                        job.prompt_token_count <= job.tokens.size() &&
                        job.tokens.size() < job.GetMaxTotalTokenCount() &&
                        job.GetMaxTotalTokenCount() <= options_.GetMaxTotalTokenCount() &&
                        std::ranges::max(job.tokens) < codec.GetVocabularySize();
  return is_valid ? std::optional(std::move(job)) : std::nullopt;
}

void JobHost::StartJob(uint32_t peer_index, const proto::FleetJob& message, bool has_room,
                       uint32_t free_block_count) {
  std::optional<InferenceJob> job = has_room ? ReadJob(message) : std::nullopt;
  if (!job || CountJobBlocks(*job) > free_block_count) {
    return SendReturn(peer_index, message.job_id());
  }
  const auto qualify_name = [&](std::string_view kind, std::string_view name) {
    return fmt::format("{} {} {}", kind, options_.peer_names[peer_index],
                       FormatHex(ComputeDigest(ViewBytes(name))));
  };
  // A standby finds a job's cache state by this id. Without a key the id is unique, because a
  // restarted peer reuses job ids, and must not get the late tokens of its earlier jobs.
  ++started_job_count_;
  job->request_id = message.job_key().empty() ? fmt::format("hosted-{}", started_job_count_)
                                              : qualify_name("hosted", message.job_key());
  // A wrong count discloses only the peer's own tokens, because this station computes the blocks.
  const CacheScope scope = ParseCacheScope(message.cache_scope());
  job->cache_scope =
      FormatCacheScope({scope.shared_token_count, qualify_name("station", scope.name)});
  jobs_[job->request_id] = {peer_index,
                            message.job_id(),
                            CountJobBlocks(*job),
                            started_job_count_,
                            static_cast<uint32_t>(job->tokens.size() - job->prompt_token_count),
                            job->is_background};
  prefixes_.AddPrompt(options_.namer, job->tokens);
  engine_.StartJob(*std::move(job));
}

JobHost::HostedJobs::iterator JobHost::FindJob(uint32_t peer_index, uint64_t job_id) {
  return std::ranges::find_if(jobs_, [&](const auto& entry) {
    return entry.second.peer_index == peer_index && entry.second.job_id == job_id;
  });
}

void JobHost::SetStandby(uint32_t peer_index, const proto::FleetStandby& message) {
  const auto position = FindJob(peer_index, message.job_id());
  if (position == jobs_.end()) return;
  const uint32_t id = message.coordinator_id();
  const bool exists = message.has_coordinator_id() && id < options_.coordinator_count &&
                      id != options_.coordinator_id;
  engine_.SetStandby(position->first, exists ? std::optional(id) : std::nullopt);
}

void JobHost::StopJob(uint32_t peer_index, uint64_t job_id) {
  const auto position = FindJob(peer_index, job_id);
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

void JobHost::ReturnNewestJob() {
  ReturnJob(std::ranges::max_element(jobs_, {}, [](const auto& entry) {
    return std::pair(entry.second.is_background, entry.second.start_index);
  }));
}

void JobHost::ReturnNewestPreemptibleJob(uint32_t peer_index) {
  ReturnJob(std::ranges::max_element(jobs_, {}, [&](const auto& entry) {
    return std::pair(entry.second.IsPreemptibleBy(peer_index), entry.second.start_index);
  }));
}

void JobHost::ReturnJob(HostedJobs::iterator position) {
  engine_.StopJob(position->first);
  SendReturn(position->second.peer_index, position->second.job_id);
  jobs_.erase(position);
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
    HostedJob& hosted = position->second;
    // An earlier run of the job has the same tokens, so only the index of a late one matters.
    if (token.answer_index != hosted.next_answer_index) continue;
    ++hosted.next_answer_index;
    proto::FleetTokens::Token& entry = *messages[hosted.peer_index].mutable_tokens()->add_tokens();
    entry.set_job_id(hosted.job_id);
    entry.set_answer_index(token.answer_index);
    entry.set_token(token.token);
    entry.set_error(token.error);
    entry.set_cached_prompt_token_count(token.cached_prompt_token_count);
    for (const sampling::TokenLogprob& logprob : token.logprobs) {
      entry.add_logprob_tokens(logprob.token);
      entry.add_logprobs(logprob.logprob);
    }
    if (token.finish_reason) StopJob(hosted.peer_index, hosted.job_id);  // Releases its standby.
  }
  for (const auto& [peer_index, message] : messages) {
    peers_.SendFrame(peer_index, {.header = message.SerializeAsString()});
  }
}

}  // namespace codedlm::coordinator
