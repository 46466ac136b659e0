#include "coordinator/engine/replay_runner.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// Every row of an answer has logits, and a new request waits for the replies that are under way.
constexpr uint32_t kMaxReplayRowCount = 64;
// A link has no priorities, so the round of an answer waits for the replies to this many rows.
constexpr uint32_t kMaxRowCountBesideAnswers = 8;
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

void ReplayRunner::Replay::DropSession() {
  if (session) std::exchange(session, nullptr)->is_stopped = true;
}

void ReplayRunner::ApplyUpdate(ReplayUpdate update) {
  std::erase_if(replays_, [&](Replay& replay) {
    const bool is_stopped = std::ranges::count(update.stopped_ids, replay.job.request_id) > 0;
    if (is_stopped) replay.DropSession();
    return is_stopped;
  });
  for (ReplayJob& job : update.started_jobs) AddReplay(std::move(job));
  for (Replay& replay : replays_) {
    const std::vector<TokenId>& tokens = update.appended_tokens[replay.job.request_id];
    replay.answer.insert(replay.answer.end(), tokens.begin(), tokens.end());
  }
  std::erase_if(replays_, [&](Replay& replay) {
    if (FitsMemory(replay.CountTokens())) return false;
    replay.DropSession();
    replay.job.on_progress({.is_impossible = true});
    return true;
  });
  std::erase_if(last_chunk_numbers_, [&](const auto& entry) {
    return std::ranges::none_of(
        replays_, [&](const Replay& replay) { return replay.job.user == entry.first; });
  });
  is_station_idle_ = update.is_station_idle;
  const bool has_new_answers = update.is_beside_answers && !is_beside_answers_;
  is_beside_answers_ = update.is_beside_answers;
  if ((!is_station_idle_ || has_new_answers) && !is_pass_required_) pipeline_.AbandonPass();
  pipeline_.DropUnusedPass();
  StartPass();
}

void ReplayRunner::AddReplay(ReplayJob job) {
  const std::vector<TokenId>& prompt = job.request.prompt;
  if (prompt.empty() || std::ranges::max(prompt) >= codec_.GetVocabularySize())
    return job.on_progress({.is_impossible = true});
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

bool ReplayRunner::FitsMemory(size_t token_count) const {
  // The metadata of an idle coordinator's unused blocks takes less than the last third.
  return token_count <= codec_.GetContextLength() &&
         plan_.GetReplayBytes(token_count) <= plan_.cache_bytes / 3 * 2;
}

// The rows of a pass in the LM head take at most an eighth of the cache memory.
uint32_t ReplayRunner::GetPassRowCount() const {
  return std::clamp<uint64_t>(plan_.cache_bytes / 8 / plan_.head_row_bytes, 1, kMaxReplayRowCount);
}

uint32_t ReplayRunner::CountMemoryUnits() const {
  uint64_t bytes = pipeline_.IsIdle() ? 0 : GetPassRowCount() * plan_.head_row_bytes;
  for (const Replay& replay : replays_) {
    if (replay.session)
      bytes +=
          plan_.GetReplayBytes(replay.session->sequence->GetComputedCount() + kMaxReplayRowCount);
  }
  return bytes == 0 ? 0 : DivideRoundingUp(bytes, std::max<uint64_t>(plan_.session_bytes, 1));
}

uint32_t ReplayRunner::CountComputedTokens() const {
  uint32_t count = 0;
  for (const Replay& replay : replays_) {
    if (replay.session) count += replay.session->sequence->GetComputedCount();
  }
  return count;
}

void ReplayRunner::HandleTick() {
  // The configured limit on resident blocks is no shortage of memory.
  const uint64_t margin_bytes = kMinFreeBlockCount * plan_.block.value_bytes;
  const uint64_t spare_bytes = services_.cache.GetSpareBytes();
  const bool is_memory_short =
      spare_bytes < margin_bytes || (spare_bytes - margin_bytes < plan_.resident_limit_bytes &&
                                     services_.cache.GetFreeResidentBytes() < margin_bytes);
  for (Replay& replay : replays_) {
    if (!replay.job.is_required && !is_station_idle_ && is_memory_short) replay.DropSession();
  }
  StartPass();
}

uint64_t ReplayRunner::SumSessionBytes(bool is_required) const {
  uint64_t bytes = 0;
  for (const Replay& replay : replays_) {
    if (replay.session && (replay.job.is_required || !is_required))
      bytes += plan_.GetReplayBytes(replay.CountTokens());
  }
  return bytes;
}

bool ReplayRunner::MayUseReserve(const Replay& replay) const {
  return replay.job.is_required && std::ranges::none_of(replays_, [&](const Replay& other) {
           return other.session && other.job.is_required && other.job.user == replay.job.user &&
                  other.CountTokens() < 2 * replay.CountTokens();
         });
}

// Replays share a third of the cache memory in their order of arrival. A further sixth is a reserve
// for the growth of running answers, for other users, and for much shorter requests.
void ReplayRunner::AssignMemory(bool is_required) {
  uint64_t used_bytes = SumSessionBytes(is_required);
  for (auto replay = replays_.rbegin(); replay != replays_.rend(); ++replay) {
    const uint64_t bytes = plan_.GetReplayBytes(replay->CountTokens());
    if (is_required && replay->job.is_required && replay->session &&
        used_bytes > std::max(bytes, plan_.cache_bytes / 2)) {
      replay->DropSession();
      used_bytes -= bytes;
    }
  }
  AdmitReplays(is_required);
}

void ReplayRunner::AdmitReplays(bool is_required) {
  uint64_t used_bytes = SumSessionBytes(is_required);
  uint64_t older_bytes = 0;  // Of the sessions before `replay`.
  bool has_waiting_replay = false;
  for (Replay& replay : replays_) {
    if (replay.job.is_required != is_required || !replay.is_tokenized) continue;
    const uint64_t bytes = plan_.GetReplayBytes(replay.CountTokens());
    const auto fits_beside = [&](uint64_t other_bytes) {
      return other_bytes == 0 ||
             (!has_waiting_replay && other_bytes + bytes <= plan_.cache_bytes / 3) ||
             (other_bytes + bytes <= plan_.cache_bytes / 2 && MayUseReserve(replay));
    };
    if (!replay.session && fits_beside(used_bytes)) {
      CreateSession(replay);
      used_bytes += bytes;
    }
    if (replay.session) {
      older_bytes += bytes;
    } else if (is_required) {
      // Only later replays keep it out, so no further one may overtake it.
      if (fits_beside(older_bytes)) return;
      has_waiting_replay = true;
    }
  }
}

std::vector<std::shared_ptr<Session>> ReplayRunner::PrepareSessions(bool is_required) {
  AssignMemory(is_required);
  std::vector<const Replay*> pending_replays;
  for (Replay& replay : replays_) {
    if (replay.job.is_required != is_required || !replay.session) continue;
    CachedSequence& sequence = *replay.session->sequence;
    // A token outside the vocabulary differs from its sample, so no later sample is needed.
    for (size_t index = replay.session->CountAnswerTokens();
         index < replay.answer.size() && replay.answer[index] < codec_.GetVocabularySize();
         ++index) {
      sequence.AppendToken(replay.answer[index]);
    }
    if (sequence.GetPendingCount() > 0) pending_replays.push_back(&replay);
  }
  // Users take turns. Each one's replays that fit one pass go first, because their clients wait for
  // a few rows each.
  std::ranges::stable_sort(pending_replays, {}, [&](const Replay* replay) {
    return std::pair(is_required ? last_chunk_numbers_[replay->job.user] : 0,
                     replay->session->sequence->GetPendingCount() > kMaxReplayRowCount);
  });
  std::vector<std::shared_ptr<Session>> sessions(pending_replays.size());
  std::ranges::transform(pending_replays, sessions.begin(), &Replay::session);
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
  if (!pipeline_.IsIdle() || !services_.cache.HasOwnEpoch() ||
      !services_.devices.HasQuorum(services_.devices.GetReadySlots())) {
    return;
  }
  std::vector<std::shared_ptr<Session>> sessions = PrepareSessions(/*is_required=*/true);
  is_pass_required_ = !sessions.empty();
  if (!is_pass_required_ && is_station_idle_) sessions = PrepareSessions(/*is_required=*/false);
  uint32_t row_count = GetPassRowCount();
  if (!is_pass_required_ && is_beside_answers_)
    row_count = std::min(row_count, kMaxRowCountBesideAnswers);
  std::vector<SessionChunk> chunks = FillPass(sessions, row_count, /*can_seal=*/true);
  if (chunks.empty()) return;
  for (const SessionChunk& chunk : chunks)
    last_chunk_numbers_[std::ranges::find(replays_, chunk.session, &Replay::session)->job.user] =
        ++chunk_count_;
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
