#include "coordinator/engine/session_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/engine/integrity_monitor.h"
#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

// A waiting peer repeats its query on every tick.
constexpr uint32_t kAwaitedTicks = ConvertToTicks(std::chrono::milliseconds(500));
// A prompt waits this long for the next of its blocks to become resident.
constexpr uint64_t kResidencyTimeoutTicks = ConvertToTicks(std::chrono::seconds(2));
// A shorter tail of a shared prefix costs less to compute again than one more pass.
constexpr uint32_t kMinAwaitedTailRowCount = 8;

}  // namespace

SessionTable::SessionTable(EventLoop& loop, BlockCache& cache, const DevicePool& devices,
                           CoordinatorLinks& peers, BlockArchive* archive, const MemoryPlan& plan,
                           std::function<void()> on_runnable)
    : loop_(loop),
      cache_(cache),
      devices_(devices),
      peers_(peers),
      plan_(plan),
      on_runnable_(std::move(on_runnable)),
      prefixes_(cache, peers, archive,
                [this](const Digest& name, uint32_t index) {
                  return AwaitBlockForCoordinator(name, index);
                }),
      standby_sender_(loop, cache, peers, [this] { UpdateStandbys(); }),
      standby_store_(cache, peers, plan.session_capacity),
      tails_(cache, peers) {}

void SessionTable::AddJob(InferenceJob job, const text::TextCodec& codec) {
  RemoveJob(job.request_id);
  auto session = std::make_shared<Session>(std::move(job), codec);
  // A session that is taken over already has its memory, here and on the devices.
  if (standby_store_.HasSession(session->job.request_id)) {
    AdmitSession(std::move(session));
  } else {
    const auto get_order = [](const std::shared_ptr<Session>& waiting) {
      return std::pair(!HasStartedAnswer(waiting->job), waiting->job.submission_order);
    };
    const auto position = std::ranges::upper_bound(waiting_, get_order(session), {}, get_order);
    waiting_.insert(position, std::move(session));
  }
  UpdatePauses();
}

void SessionTable::AdmitInternalJob(InferenceJob job, const text::TextCodec& codec) {
  RemoveJob(job.request_id);
  AdmitSession(std::make_shared<Session>(std::move(job), codec));
}

bool SessionTable::HasRoomFor(const InferenceJob& job) const {
  const proto::CoordinatorLoad load = GetLoad();
  return waiting_.empty() && load.session_count() < GetSessionLimit() &&
         load.reserved_block_count() + CountReservedBlocks(job.GetMaxTotalTokenCount()) <=
             GetPromptBlockLimit();
}

void SessionTable::RemoveJob(const std::string& request_id) {
  standby_sender_.SetStandby(request_id, std::nullopt);
  const std::shared_ptr<Session> session = FindSession(request_id);
  if (session != nullptr && session->sequence != nullptr && session->IsDecoding())
    standby_store_.KeepOpenBlock(request_id, *session->sequence);
  RemoveSession(request_id);
}

void SessionTable::RemoveSession(const std::string& request_id) {
  const std::shared_ptr<Session> session = FindSession(request_id);
  if (session == nullptr) return;
  session->is_stopped = true;
  for (SessionList* sessions : {&admitted_, &paused_, &deferred_}) std::erase(*sessions, session);
  std::erase(waiting_, session);
}

void SessionTable::CommitChunk(Session& session, uint32_t row_count) {
  tails_.AddPrefixTail(*session.sequence, row_count);
  session.sequence->CommitChunk(row_count);
}

void SessionTable::FinishSession(const Session& session) {
  tails_.AddTail(*session.sequence);
  // The standby keeps its copy until RemoveJob, because the last tokens are not committed yet.
  RemoveSession(session.job.request_id);
}

void SessionTable::SetStandby(const std::string& request_id, std::optional<uint32_t> standby) {
  if (FindSession(request_id) != nullptr) standby_sender_.SetStandby(request_id, standby);
}

size_t SessionTable::CountSlowTakeovers() const {
  if (devices_.GetExcessRoundTrip() == Duration::zero()) return 0;
  return std::ranges::count_if(admitted_, [](const auto& session) {
    return session->IsDecoding() && HasStartedAnswer(session->job) &&
           session->last_token_time == session->admission_time;
  });
}

void SessionTable::UpdateStandbys() {
  // After an owner's failure, most answers get a new standby. Their state would take the link from
  // the first pass of that owner's answers.
  if (CountSlowTakeovers() > 1) return;
  for (size_t count = 0; count < admitted_.size() && !standby_sender_.IsPaused(); ++count) {
    const Session& session = *admitted_[standby_turn_++ % admitted_.size()];
    standby_sender_.SendUpdates(session.job.request_id, *session.sequence);
  }
}

void SessionTable::HandleTick(uint32_t other_open_block_count) {
  prefixes_.HandleTick(std::ranges::any_of(admitted_, [](const auto& session) {
    return session->is_in_pass && !session->IsDecoding();
  }));
  if (prefixes_.DetectNewDisk()) RepeatLookups();
  standby_store_.HandleTick();
  // Through one switch, a takeover's cache rounds cost less than copying every block.
  if (devices_.GetExcessRoundTrip() > Duration::zero() && CountSlowTakeovers() == 0)
    standby_store_.RequestBlockValues();
  tails_.HandleTick();
  UpdatePauses();
  std::vector<RankedSequence> sequences;
  for (const auto& session : paused_) {
    sequences.push_back({session->sequence.get(), UINT32_MAX});
    session->sequence->RefreshContext(session->is_in_pass);
  }
  for (const auto& session : admitted_) {
    sequences.push_back({session->sequence.get(), session->job.GetMaxTotalTokenCount()});
    // Peers subtract the job's reserved blocks from their limits, even while it cannot run.
    if (!VerifyJob(*session, cache_.GetDamageCounter()) && session->is_in_pass) {
      session->was_job_damaged_in_pass = true;
    }
    session->sequence->RefreshContext(session->is_in_pass);
    session->unreadable_tick_count =
        IsReadable(*session->sequence) || session->sequence->IsLoading()
            ? 0
            : session->unreadable_tick_count + 1;
    if (session->awaited_tick_count > 0) --session->awaited_tick_count;
  }
  RankSequences(std::move(sequences));
  UpdateStandbys();
  cache_.SetLimits(GetBlockLimit(), admitted_.size() + paused_.size() +
                                        standby_store_.GetSessionCount() +
                                        tails_.GetTails().size() + other_open_block_count);
}

void SessionTable::RepeatLookups() {
  for (const auto& session : admitted_) {
    if (session->lookup == Session::Lookup::kDone &&
        session->sequence->GetPendingCount() > RecomputationOrder::kMaxTakeoverRowCount) {
      session->lookup = Session::Lookup::kNotStarted;
    }
  }
}

std::vector<const CachedSequence*> SessionTable::ListSequences() const {
  std::vector<const CachedSequence*> sequences;
  for (const auto& session : admitted_) sequences.push_back(session->sequence.get());
  return sequences;
}

bool SessionTable::TouchCachedPrompt(const InferenceJob& job) {
  CachedSequence sequence(cache_, job.tokens, job.cache_scope);
  sequence.AttachCachedBlocks();
  tails_.TouchTail(sequence);
  return sequence.GetReusableNames().empty();
}

std::vector<bool> SessionTable::PrepareSessions() {
  UpdatePauses();
  AdmitWaitingSessions();
  while ((!waiting_.empty() || IsBlockingPeer()) && EvictPausedSession()) AdmitWaitingSessions();
  // Nothing repairs the shares of a paused session, so its blocks may be unable to leave memory.
  if (!admitted_.empty() && cache_.IsWriteBackFull()) EvictPausedSession();
  std::vector<bool> is_runnable;
  uint64_t backlog_row_count = 0;
  for (const auto& session : admitted_) {
    is_runnable.push_back(!session->is_in_pass && PrepareSession(session));
    const uint32_t row_count = session->sequence->GetPendingCount();
    if (session->CountAnswerTokens() > 0 && row_count > RecomputationOrder::kMaxTakeoverRowCount)
      backlog_row_count += row_count;
  }
  recomputation_order_.SetBacklog(backlog_row_count);
  return is_runnable;
}

std::vector<SessionSnapshot> SessionTable::MakeSnapshots() const {
  std::vector<SessionSnapshot> snapshots;
  for (const auto& session : admitted_) {
    const uint32_t pending_count = session->sequence->GetPendingCount();
    // A short or mostly cached prompt overtakes a long one, but only until the long one has waited
    // for its own length. A prompt whose prefix other sessions wait for counts as empty.
    const uint32_t length = session->awaited_tick_count > 0 ? 0 : pending_count;
    snapshots.push_back(
        {.pending_row_count = pending_count,
         .answer_token_count = session->CountAnswerTokens(),
         .prompt_rank = session->admission_prefill_count + length,
         .overtakes_recomputations = recomputation_order_.MayOvertake(pending_count),
         .admission_time = session->admission_time,
         .last_token_time = session->last_token_time,
         .has_had_answer_pass = session->has_had_answer_pass,
         .has_had_prompt_pass = session->has_had_prompt_pass});
  }
  return snapshots;
}

void SessionTable::DeferDuplicateTails(PassPlan& plan) const {
  if (!tails_.HasRoom()) return;
  std::vector<size_t> prompts;
  for (const size_t index : plan.prompts) {
    const Session& session = *admitted_[index];
    const auto needs_same_tail = [&](size_t earlier_index) {
      return session.sequence->NeedsSamePrefixTail(*admitted_[earlier_index]->sequence,
                                                   kMinAwaitedTailRowCount);
    };
    if (session.CountAnswerTokens() > 0 || std::ranges::none_of(prompts, needs_same_tail))
      prompts.push_back(index);
  }
  plan.prompts = std::move(prompts);
}

proto::CoordinatorLoad SessionTable::GetLoad() const {
  uint32_t block_count = 0;
  uint32_t decoding_count = 0;
  for (const auto& session : admitted_) {
    block_count += CountReservedBlocks(session->job.GetMaxTotalTokenCount());
    decoding_count += session->IsDecoding() ? 1 : 0;
  }
  proto::CoordinatorLoad load;
  load.set_reserved_block_count(block_count);
  load.set_session_count(admitted_.size());
  load.set_decoding_session_count(decoding_count);
  load.set_defers_moves(CountSlowTakeovers() > 0 || standby_store_.IsCopyingBlocks());
  AddPriorityLoad(load);
  return load;
}

std::vector<JobProgress> SessionTable::ListPrefillingJobs() const {
  std::vector<JobProgress> jobs;
  for (const auto& session : admitted_) {
    if (session->IsDecoding()) continue;
    const bool has_turn = session->is_in_pass || session->unreadable_tick_count > 0 ||
                          devices_.GetTick() < session->retry_tick;
    jobs.push_back({session->job.request_id,
                    session->sequence->GetComputedCount() + session->partial_row_count,
                    static_cast<uint32_t>(session->sequence->GetTokens().size()),
                    session->pass_row_count + session->partial_row_count, has_turn});
  }
  for (const auto& session : paused_) {
    jobs.push_back({session->job.request_id, session->sequence->GetComputedCount(),
                    static_cast<uint32_t>(session->sequence->GetTokens().size()),
                    session->pass_row_count});
  }
  const auto add_waiting_job = [&](const std::shared_ptr<Session>& session) {
    jobs.push_back({session->job.request_id, 0, static_cast<uint32_t>(session->job.tokens.size())});
  };
  std::ranges::for_each(waiting_, add_waiting_job);
  std::ranges::for_each(deferred_, add_waiting_job);
  return jobs;
}

std::set<std::string> SessionTable::ListStaleStandbyRequests() const {
  std::set<std::string> ids;
  const bool are_updates_deferred = CountSlowTakeovers() > 1;
  for (const auto& session : admitted_) {
    const std::string& id = session->job.request_id;
    if (are_updates_deferred || !session->IsDecoding() ||
        !standby_sender_.IsCurrent(id, *session->sequence))
      ids.insert(id);
  }
  for (const auto& session : paused_) ids.insert(session->job.request_id);
  return ids;
}

std::shared_ptr<Session> SessionTable::FindSession(const std::string& request_id) const {
  const auto has_id = [&](const auto& session) { return session->job.request_id == request_id; };
  for (const SessionList* sessions : {&admitted_, &paused_, &deferred_}) {
    if (const auto found = std::ranges::find_if(*sessions, has_id); found != sessions->end())
      return *found;
  }
  const auto waiting = std::find_if(waiting_.begin(), waiting_.end(), has_id);
  return waiting == waiting_.end() ? nullptr : *waiting;
}

uint32_t SessionTable::GetOwnLimit(uint32_t capacity, uint32_t peer_usage) const {
  const uint32_t owner_count = 1 + peers_.CountLivePeers();
  return std::min(capacity / owner_count, capacity - std::min(capacity, peer_usage));
}

uint32_t SessionTable::GetBlockLimit() const {
  return GetOwnLimit(plan_.block_capacity, peers_.SumCoordinatorLoads().reserved_block_count());
}

uint32_t SessionTable::GetPromptBlockLimit() const {
  return GetOwnLimit(plan_.block_capacity, peers_.SumCoordinatorLoads().reserved_block_count() +
                                               peers_.CountOrphanedBlocks());
}

uint32_t SessionTable::GetSessionLimit() const {
  return GetOwnLimit(plan_.session_capacity, peers_.SumCoordinatorLoads().session_count());
}

// In the order of `waiting_`, so that a long session is never overtaken indefinitely.
void SessionTable::AdmitWaitingSessions() {
  if (waiting_.empty()) return;
  const uint32_t answer_block_limit = GetBlockLimit();
  const uint32_t prompt_block_limit = GetPromptBlockLimit();
  const uint32_t session_limit = GetSessionLimit();
  uint32_t block_count = GetLoad().reserved_block_count();
  for (auto next = waiting_.begin();
       next != waiting_.end() && admitted_.size() + paused_.size() < session_limit;) {
    // A damaged token count could keep the job waiting forever.
    VerifyJob(**next, cache_.GetDamageCounter());
    const uint32_t token_count = (*next)->job.GetMaxTotalTokenCount();
    const uint32_t block_limit =
        HasStartedAnswer((*next)->job) ? answer_block_limit : prompt_block_limit;
    const bool is_over_limit = block_count + CountReservedBlocks(token_count) > block_limit;
    if (is_over_limit && token_count <= plan_.GetMaxSessionTokenCount()) return;
    if (is_over_limit) {
      ++next;
      continue;
    }
    block_count += CountReservedBlocks(token_count);
    AdmitSession(std::move(*next));
    next = waiting_.erase(next);
  }
}

void SessionTable::AdmitSession(std::shared_ptr<Session> session) {
  VerifyJob(*session, cache_.GetDamageCounter());
  // An evicted session still has its tokens.
  if (session->sequence != nullptr) return admitted_.push_back(std::move(session));
  const InferenceJob& job = session->job;
  session->sequence = std::make_shared<CachedSequence>(cache_, job.tokens, job.cache_scope);
  session->admission_prefill_count = prefill_count_;
  session->admission_time = session->last_token_time = loop_.GetTime();
  if (HasStartedAnswer(job)) session->furthest_position = job.tokens.size() - 1;
  standby_store_.RestoreSession(job.request_id, *session->sequence);
  // These rows are computed sooner than a slow former owner delivers the block that has them.
  if (HasStartedAnswer(job) && session->sequence->GetPendingCount() <= kMaxAnswerRowCount)
    session->lookup = Session::Lookup::kDone;
  admitted_.push_back(std::move(session));
}

bool SessionTable::IsReadable(const CachedSequence& sequence) const {
  const std::optional<coding::SlotMask> common_slots = sequence.FindCommonSlots();
  return !common_slots || devices_.HasQuorum(*common_slots);
}

// Returns whether the session can run now.
bool SessionTable::PrepareSession(const std::shared_ptr<Session>& session) {
  if (session->lookup == Session::Lookup::kActive || devices_.GetTick() < session->retry_tick) {
    return false;
  }

  CachedSequence& sequence = *session->sequence;
  sequence.DropRevokedPositions();
  for (const BlockPin& block : sequence.GetBlocks()) {
    if (!cache_.IsLost(*block)) continue;
    spdlog::info("request {}: too few devices have cache block {}", session->job.request_id,
                 block->index);
    sequence.TruncateBlocks(block->index);
    // A standby learns of a block before its shares are written, so its owner may still deliver it.
    session->lookup = Session::Lookup::kNotStarted;
    break;
  }
  sequence.AttachCachedBlocks();
  // The blocks that no disk had are computed, and a disk has the following ones.
  if (sequence.GetNextSavedIndex() > 0 &&
      sequence.GetNextSavedIndex() <= sequence.GetBlocks().size())
    session->lookup = Session::Lookup::kNotStarted;
  if (AwaitLocalBlock(*session)) return false;

  if (session->lookup == Session::Lookup::kNotStarted) {
    const bool is_started =
        prefixes_.StartLookup(session->sequence, [this, weak = std::weak_ptr(session)] {
          if (const auto owner = weak.lock()) owner->lookup = Session::Lookup::kDone;
          on_runnable_();
        });
    session->lookup = is_started ? Session::Lookup::kActive : Session::Lookup::kDone;
    if (is_started) return false;
  }
  tails_.RestoreTail(sequence);
  return IsReadable(sequence) && !AwaitResidency(*session);
}

// Returns whether BlockRepairer is about to make all blocks of `session` resident. Until then, each
// pass of many rows would fetch them too, in one lane and without slices.
bool SessionTable::AwaitResidency(Session& session) {
  uint64_t byte_count = 0;
  for (const BlockPin& block : session.sequence->GetBlocks()) {
    if (block->values == nullptr)
      byte_count += cache_.GetSealedLayout(block->index).GetBlockValueSize();
  }
  const uint64_t previous_count = std::exchange(session.non_resident_bytes, byte_count);
  // The blocks of other sessions may be loaded first, and the client of an answer is waiting.
  const uint32_t max_row_count = session.CountAnswerTokens() > 0
                                     ? RecomputationOrder::kMaxTakeoverRowCount
                                     : kMaxAnswerRowCount;
  if (byte_count == 0 || session.sequence->GetPendingCount() <= max_row_count ||
      byte_count > cache_.GetFreeResidentBytes()) {
    session.residency_timeout_tick = 0;
  } else if (previous_count == 0 || byte_count < previous_count) {
    session.residency_timeout_tick = devices_.GetTick() + kResidencyTimeoutTicks;
  } else {
    // Blocks that evict each other make no progress, so only a new minimum extends the wait.
    session.non_resident_bytes = previous_count;
  }
  return devices_.GetTick() < session.residency_timeout_tick;
}

// Returns whether an earlier session computes the next block of `session`, and marks it as awaited.
// A session that has finished its lookup waits only for others that have too. Peers wait for such
// sessions, so this keeps the waiting free of cycles.
bool SessionTable::AwaitLocalBlock(const Session& session) {
  const std::span<const Digest> names = session.sequence->GetReusableNames();
  if (names.empty()) return false;
  for (const auto& earlier : admitted_) {
    if (earlier.get() == &session) break;
    if ((session.lookup != Session::Lookup::kDone || earlier->lookup == Session::Lookup::kDone) &&
        earlier->sequence->NeedsBlock(names.front(), session.sequence->GetBlocks().size())) {
      earlier->awaited_tick_count = kAwaitedTicks;
      return true;
    }
  }
  return false;
}

BlockIntent SessionTable::AwaitBlockForCoordinator(const Digest& name, uint32_t index) {
  if (!devices_.HasQuorum(devices_.GetReadySlots())) return BlockIntent::kNone;
  BlockIntent intent = BlockIntent::kNone;
  for (const auto& session : admitted_) {
    if (!session->sequence->NeedsBlock(name, index)) continue;
    if (session->lookup == Session::Lookup::kDone) {
      session->awaited_tick_count = kAwaitedTicks;
      return BlockIntent::kComputing;
    }
    intent = BlockIntent::kLookingUp;
  }
  return intent;
}

}  // namespace codedlm::coordinator
