#include "coordinator/engine/replay_runner.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// Every row of an answer has logits, and a new request waits for the replies that are under way.
constexpr uint32_t kMaxReplayRowCount = 64;
// A paused replay gives up its blocks when the sessions have room for fewer resident ones.
constexpr size_t kMinFreeBlockCount = 8;

}  // namespace

ReplayRunner::ReplayRunner(EventLoop& loop, const LaneServices& services, LaneTuning tuning,
                           const MemoryPlan& plan, IntegrityMonitor& integrity,
                           text::TextCodec codec, SourceTokenizer tokenize)
    : loop_(loop),
      services_(services),
      plan_(plan),
      integrity_(integrity),
      codec_(std::move(codec)),
      tokenize_(std::move(tokenize)),
      pipeline_(services, tuning, std::bind_front(&ReplayRunner::EndPass, this)) {}

void ReplayRunner::ApplyUpdate(ReplayUpdate update) {
  std::erase_if(replays_, [&](const Replay& replay) {
    const bool is_stopped = std::ranges::count(update.stopped_ids, replay.job.request_id) > 0;
    if (is_stopped && replay.session) replay.session->is_stopped = true;
    return is_stopped;
  });
  for (ReplayJob& job : update.started_jobs) AddReplay(std::move(job));
  for (Replay& replay : replays_) {
    const std::vector<TokenId>& tokens = update.appended_tokens[replay.job.request_id];
    replay.answer.insert(replay.answer.end(), tokens.begin(), tokens.end());
  }
  is_station_idle_ = update.is_station_idle;
  if (!is_station_idle_ && !is_pass_required_) pipeline_.AbandonPass();
  pipeline_.DropUnusedPass();
  StartPass();
}

void ReplayRunner::AddReplay(ReplayJob job) {
  if (!IsPossible(job)) return job.on_progress({.is_impossible = true});
  Replay& replay = replays_.emplace_back();
  replay.job = std::move(job);
  replay.is_tokenized = !replay.job.source || !tokenize_;
  if (replay.is_tokenized) return;
  const auto progress = std::make_shared<ReplayProgress>();
  loop_.RunInBackground(
      [progress, tokenize = tokenize_, job = replay.job] { progress->tokenized = tokenize(job); },
      replay.guard.WrapCallback([this, &replay, progress] {
        replay.is_tokenized = true;
        replay.job.on_progress(std::move(*progress));
        StartPass();
      }));
}

bool ReplayRunner::IsPossible(const ReplayJob& job) const {
  const std::vector<TokenId>& prompt = job.request.prompt;
  // The metadata of an idle coordinator's unused blocks takes less than the last third.
  return !prompt.empty() && std::ranges::max(prompt) < codec_.GetVocabularySize() &&
         job.max_token_count <= codec_.GetContextLength() &&
         ComputeBytes(job.max_token_count) <= plan_.cache_bytes / 3 * 2;
}

uint64_t ReplayRunner::ComputeBytes(size_t token_count) const {
  return plan_.session_bytes + token_count / model::kBlockPositions *
                                   (plan_.block.value_bytes + plan_.block.trimmed_metadata_bytes);
}

uint32_t ReplayRunner::CountMemoryUnits() const {
  uint64_t bytes = 0;
  for (const Replay& replay : replays_) {
    if (replay.session)
      bytes += ComputeBytes(replay.session->sequence->GetComputedCount() + kMaxReplayRowCount);
  }
  return bytes == 0 ? 0 : DivideRoundingUp(bytes, std::max<uint64_t>(plan_.session_bytes, 1));
}

void ReplayRunner::HandleTick() {
  for (Replay& replay : replays_) {
    if (replay.session && !replay.job.is_required && !is_station_idle_ &&
        services_.cache.CountFreeResidentBlocks() < kMinFreeBlockCount) {
      replay.session = nullptr;
    }
  }
  StartPass();
}

std::vector<std::shared_ptr<Session>> ReplayRunner::PrepareSessions(bool is_required) {
  uint64_t reserved_bytes = 0;
  for (const Replay& replay : replays_) {
    if (replay.session && (replay.job.is_required || !is_required))
      reserved_bytes += ComputeBytes(replay.job.max_token_count);
  }
  std::vector<std::shared_ptr<Session>> sessions;
  for (Replay& replay : replays_) {
    if (replay.job.is_required != is_required || !replay.is_tokenized) continue;
    if (!replay.session) {
      const uint64_t bytes = ComputeBytes(replay.job.max_token_count);
      if (reserved_bytes > 0 && reserved_bytes + bytes > plan_.cache_bytes / 3) continue;
      reserved_bytes += bytes;
      CreateSession(replay);
    }
    CachedSequence& sequence = *replay.session->sequence;
    // A token outside the vocabulary differs from its sample, so no later sample is needed.
    for (size_t index = replay.session->CountAnswerTokens();
         index < replay.answer.size() && replay.answer[index] < codec_.GetVocabularySize() &&
         sequence.GetTokens().size() < replay.job.max_token_count;
         ++index) {
      sequence.AppendToken(replay.answer[index]);
    }
    if (sequence.GetPendingCount() > 0) sessions.push_back(replay.session);
  }
  return sessions;
}

void ReplayRunner::CreateSession(Replay& replay) {
  const auto& [prompt, parameters] = replay.job.request;
  replay.session = std::make_shared<Session>(
      InferenceJob{.request_id = replay.job.request_id,
                   .prompt_token_count = static_cast<uint32_t>(prompt.size()),
                   .parameters = parameters},
      codec_);
  replay.session->is_replay = true;
  replay.session->sequence =
      std::make_shared<CachedSequence>(services_.cache, prompt, "", BlockPin::Kind::kPrivate);
}

void ReplayRunner::StartPass() {
  if (!pipeline_.IsIdle() || !services_.devices.HasQuorum(services_.devices.GetReadySlots()))
    return;
  std::vector<std::shared_ptr<Session>> sessions = PrepareSessions(/*is_required=*/true);
  is_pass_required_ = !sessions.empty();
  if (!is_pass_required_ && is_station_idle_) sessions = PrepareSessions(/*is_required=*/false);
  // The clients of started answers wait for a few rows each.
  std::stable_partition(
      sessions.begin(), sessions.end(), [](const std::shared_ptr<Session>& session) {
        return session->sequence->GetComputedCount() >= session->job.prompt_token_count;
      });
  std::vector<SessionChunk> chunks = FillPass(sessions, kMaxReplayRowCount, /*can_seal=*/true);
  if (chunks.empty()) return;
  integrity_.RecordStart(chunks);
  pipeline_.StartPass(std::move(chunks), {.is_bulk = true, .is_background = !is_pass_required_});
}

// After a failed pass, the next tick starts another.
void ReplayRunner::EndPass(std::vector<SessionChunk> chunks) {
  if (chunks.empty()) return;
  integrity_.VerifyChunks(chunks);
  for (SessionChunk& chunk : chunks) {
    const auto replay = std::ranges::find(replays_, chunk.session, &Replay::session);
    if (replay == replays_.end()) continue;
    // A private block has no other copy, so damage restarts the replay.
    if (chunk.row_count == 0) {
      replay->session = nullptr;
      continue;
    }
    CachedSequence& sequence = *chunk.session->sequence;
    sequence.CommitChunk(chunk.row_count);
    if (chunk.replayed_tokens.empty()) continue;
    const uint32_t end_index =
        sequence.GetComputedCount() + 1 - chunk.session->job.prompt_token_count;
    replay->job.on_progress(
        {.first_index = end_index - static_cast<uint32_t>(chunk.replayed_tokens.size()),
         .samples = std::move(chunk.replayed_tokens)});
  }
  StartPass();
}

}  // namespace codedlm::coordinator
