#include "coordinator/engine/engine.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

constexpr uint32_t kMaxCacheFailureCount = 3;
constexpr size_t kMaxAnswerPassCount = 3;

uint32_t CountRows(const std::vector<SessionChunk>& chunks) {
  uint32_t row_count = 0;
  for (const SessionChunk& chunk : chunks) row_count += chunk.row_count;
  return row_count;
}

}  // namespace

Engine::AnswerPipeline::AnswerPipeline(const LaneServices& services, Engine& engine)
    : pipeline(services, engine.options_.tuning.lanes,
               [this, &engine](std::vector<SessionChunk> chunks) {
                 engine.EndAnswerPass(*this, std::move(chunks));
               }) {}

Engine::Engine(EngineOptions options, EventLoop& loop, Transport& devices,
               Transport& cache_transport, TaskRunner& tasks)
    : options_(std::move(options)),
      loop_(loop),
      devices_(loop, devices, options_.model, options_.code,
               [this](uint32_t slot, uint32_t generation) {
                 loop_.PostTask(guard_.WrapCallback([this, slot, generation] {
                   listener_->OnReplacementConnected(slot, generation);
                 }));
               }),
      peers_(cache_transport, options_.coordinator_id, options_.memory_plan.coordinator_count,
             options_.self_check),
      shard_server_(loop, devices, options_.model, options_.code, options_.damage,
                    options_.self_check.gate),
      accuser_(loop, devices_,
               MakeConfirmingWriter(options_.write_evidence, options_.model.GetConfig(),
                                    options_.damage),
               [this](Accusation accusation) { listener_->OnAccusation(std::move(accusation)); }),
      cache_(devices_, tasks, options_.model, options_.secret, options_.memory_plan,
             options_.shared_prefixes, *options_.damage, options_.coordinator_id,
             options_.self_check),
      archive_(options_.archive.disk.directory == nullptr
                   ? nullptr
                   : std::make_unique<BlockArchive>(loop, cache_, devices_, peers_,
                                                    options_.archive, options_.memory_plan,
                                                    options_.secret, options_.self_check.failures)),
      runner_(loop, tasks, devices_, accuser_, options_.model.GetDigest(), options_.tuning.rounds),
      sessions_(loop, cache_, devices_, peers_, archive_.get(), options_.memory_plan,
                [this] { RequestPass(); }),
      repairer_(cache_, devices_, runner_, options_.tuning.repair_bytes_per_second,
                [this] { return sessions_.ListSequences(); }),
      key_monitor_(loop, options_.weight_keys, options_.load_weight_keys, options_.damage),
      weight_rounds_(options_.model, options_.code, options_.weight_keys, options_.tuning.rounds,
                     tasks.GetThreadCount()),
      lane_services_{options_.model,
                     tasks,
                     devices_,
                     runner_,
                     weight_rounds_,
                     cache_,
                     options_.filter_products,
                     std::bind_front(&Engine::HasLateAnswerPass, this)},
      prompts_(lane_services_, options_.tuning.lanes, std::bind_front(&Engine::EndPass, this)),
      merger_(loop, peers_, runner_.GetTimings(), options_.code.GetDeviceCount(),
              [this] { RequestPass(); }),
      spreader_(loop, cache_, peers_, prompts_,
                DivideRoundingUp(options_.tuning.lanes.min_lane_row_count, 2),
                [this] { RequestPass(); }),
      slice_server_(loop, lane_services_, options_.tuning.lanes, peers_, integrity_, options_.codec,
                    [this] { return GetOfferedRowCount(); }),
      timer_(loop, kTickPeriod, [this] { HandleTick(); }) {
  CODEDLM_CHECK(options_.tuning.max_pass_row_count <= protocol::kMaxRoundInputRows);
  while (answers_.size() < kMaxAnswerPassCount) answers_.emplace_back(lane_services_, *this);
  devices_.AddObserver(*this);
  devices_.SetStagingRequested(options_.requests_staging);
  devices_.SetHelloEnabled(options_.is_model_confirmed());
  runner_.SetIdleLinkHandler(std::bind_front(&ShareWriter::SendBytes, &cache_.GetShareWriter()));
}

void Engine::StartJob(InferenceJob job) {
  sessions_.AddJob(std::move(job), options_.codec);
  RequestPass();
}

void Engine::StopJob(std::string request_id) {
  if (runner_.GetOldestRoundAge() >= kPauseTicks) probe_.StartProbe();
  sessions_.RemoveJob(request_id);
  RequestPass();
}

void Engine::SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) {
  sessions_.SetStandby(request_id, coordinator_id);
}

void Engine::SetSlotRecords(std::vector<SlotRecord> records) { devices_.SetSlotRecords(records); }

void Engine::SetLagState(LagState state) {
  is_demoted_ = state.is_demoted;
  sessions_.SetCommittedBlockIndexes(std::move(state.committed_block_indexes));
  devices_.SetStoreMissing(state.lacks_store);
}

void Engine::SendWitnessRequest(uint64_t request_id, std::string record) {
  proto::CoordinatorMessage message;
  message.mutable_witness_request()->set_request_id(request_id);
  message.mutable_witness_request()->set_record(std::move(record));
  devices_.SendMessage(devices_.SelectUncongestedSlots(devices_.GetConnectedSlots()), message);
}

void Engine::OnDeviceDisconnected(uint32_t slot) { shard_server_.HandleDisconnect(slot); }

void Engine::OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                             const SharedBytes& /*payload*/) {
  if (message.has_shard_request()) shard_server_.HandleRequest(slot, message.shard_request());
  if (message.has_witness_reply() && on_witness_reply_) {
    on_witness_reply_(slot, message.witness_reply());
  }
  if (message.has_stored_blocks()) RequestPass();
}

void Engine::HandleTick() {
  devices_.SetHelloEnabled(options_.is_model_confirmed());
  devices_.HandleTick(HasRunningPass() || slice_server_.GetSession() != nullptr);
  proto::CoordinatorLoad load = sessions_.GetLoad();
  slice_server_.DescribeOffer(load);
  load.set_is_demoted(is_demoted_);
  load.set_is_opening_disk_cache(archive_ && !archive_->IsOpen());
  peers_.HandleTick(load);
  if (const AnswerPipeline* answers = FindMergedPass())
    merger_.ReportProgress(answers->pipeline.GetProgress());
  runner_.HandleTick();
  spreader_.HandleTick();
  slice_server_.HandleTick();
  replays_.HandleTick();
  sessions_.HandleTick(slice_server_.GetOpenBlockCount() + replays_.CountMemoryUnits());
  if (!HasRunningPass() || cache_.IsWriteBackFull()) {
    cache_.GetShareWriter().SendAllShares();
  }
  cache_.GetShareWriter().SendOverdueShares();
  if (archive_) archive_->HandleTick(sessions_.ListSequences());
  cache_.EvictBlocks();
  repairer_.HandleTick();
  if (CanCompute()) warmer_.HandleTick();
  if (!cache_.HasOwnEpoch()) {
    probe_.EndProbe();
    sessions_.RemoveJob(std::string(kSystemPromptRequestId));
  }
  integrity_.HandleTick();
  key_monitor_.HandleTick(runner_.GetOldestRoundAge());
  if (sessions_.GetLoad().decoding_session_count() == 0) decode_pass_time_ = {};
  StartPasses();

  const auto& sessions = sessions_.GetAdmittedSessions();
  if (sessions.empty() || HasRunningPass() ||
      std::ranges::any_of(sessions, [this](const auto& session) {
        return session->lookup == Session::Lookup::kActive || session->sequence->IsLoading() ||
               devices_.GetTick() < session->residency_timeout_tick;
      })) {
    progress_tick_ = devices_.GetTick();
  }
  listener_->OnStatus(MakeStatus());
}

bool Engine::CanCompute() const {
  return cache_.HasOwnEpoch() && devices_.HasQuorum(devices_.GetReadySlots());
}

void Engine::RequestPass() {
  if (std::exchange(is_pass_requested_, true)) return;
  loop_.PostTask(guard_.WrapCallback([this] {
    is_pass_requested_ = false;
    StartPasses();
  }));
}

void Engine::StartPasses() {
  for (AnswerPipeline& answers : answers_) answers.pipeline.DropUnusedPass();
  prompts_.DropUnusedPass();
  if (prompts_.IsIdle()) spreader_.EndPass();
  if (!CanCompute()) return merger_.Withdraw();

  const std::vector<bool> is_runnable = sessions_.PrepareSessions();
  EngineSnapshot snapshot = MakeSnapshot();
  for (size_t index = 0; index < is_runnable.size(); ++index)
    snapshot.sessions[index].is_runnable = is_runnable[index];
  PassPlan plan = PlanPasses(snapshot);
  sessions_.ShareRows(plan);
  if (prompts_.IsIdle()) sessions_.DeferDuplicateTails(plan);
  if (plan.restarts_answer_passes) {
    for (AnswerPipeline& answers : answers_) answers.pipeline.AbandonPass();
    return RequestPass();
  }
  StartPromptPass(plan);
  StartTakeoverPass(plan);
  if (!StartAnswerPass(plan) && FindMergedPass() == nullptr) merger_.Withdraw();
}

SessionTable::SessionList Engine::ListSessions(const std::vector<size_t>& indexes) const {
  SessionTable::SessionList sessions;
  for (const size_t index : indexes) sessions.push_back(sessions_.GetAdmittedSessions()[index]);
  return sessions;
}

void Engine::StartPromptPass(const PassPlan& plan) {
  if (!prompts_.IsIdle()) return;
  std::vector<SessionChunk> chunks =
      spreader_.PlanPass(ListSessions(plan.prompts), plan.prompt_limits);
  if (chunks.empty()) return;
  for (const SessionChunk& chunk : chunks) chunk.session->has_had_prompt_pass = true;
  integrity_.RecordStart(chunks);
  spreader_.StartPass(std::move(chunks));
}

void Engine::StartTakeoverPass(const PassPlan& plan) {
  const auto answers = std::ranges::find_if(
      answers_, [](const AnswerPipeline& other) { return other.pipeline.IsIdle(); });
  if (plan.takeovers.empty() || answers == answers_.end() || HasTakeoverPass()) return;
  std::vector<SessionChunk> chunks =
      FillPass(ListSessions(plan.takeovers), plan.takeover_row_count, !cache_.IsWriteBackFull());
  if (chunks.empty()) return;
  integrity_.RecordStart(chunks);
  answers->start_time = loop_.GetTime();
  answers->is_merged = false;
  answers->is_beside_prompts = answers->has_takeovers = true;
  answers->pipeline.StartPass(std::move(chunks), {});
}

bool Engine::HasTakeoverPass() const {
  return std::ranges::any_of(answers_, [](const AnswerPipeline& answers) {
    return !answers.pipeline.IsIdle() && answers.has_takeovers;
  });
}

bool Engine::StartAnswerPass(const PassPlan& plan) {
  const auto is_idle = [](const AnswerPipeline& other) { return other.pipeline.IsIdle(); };
  const auto answers = std::ranges::find_if(answers_, is_idle);
  if (answers == answers_.end() || plan.answers.empty()) return false;
  const bool is_alone = std::ranges::all_of(answers_, is_idle);
  std::vector<SessionChunk> chunks = FillPass(
      ListSessions(plan.answers), options_.tuning.max_pass_row_count, !cache_.IsWriteBackFull());
  if (chunks.empty()) return false;

  const LaneTuning& lanes = options_.tuning.lanes;
  const bool is_beside_prompts = !prompts_.IsIdle() || slice_server_.GetSession() != nullptr;
  PassOptions options{.network_wait = devices_.GetExcessRoundTrip()};
  if (lanes.merges_lanes && is_alone && options.network_wait <= lanes.max_merged_network_wait &&
      CountRows(chunks) < 2 * lanes.min_lane_row_count) {
    options.merge =
        merger_.TryStartPass(CountRows(chunks), is_beside_prompts, plan.earliest_answer_start_time);
    if (!options.merge) return true;
  }
  for (const SessionChunk& chunk : chunks) chunk.session->has_had_answer_pass = true;
  integrity_.RecordStart(chunks);
  answers->start_time = loop_.GetTime();
  answers->is_merged = options.merge.has_value();
  answers->has_takeovers = false;
  answers->is_beside_prompts = is_beside_prompts || HasTakeoverPass();
  answers->pipeline.StartPass(std::move(chunks), options);
  return answers->is_merged;
}

const Engine::AnswerPipeline* Engine::FindMergedPass() const {
  const auto answers = std::ranges::find_if(answers_, [](const AnswerPipeline& other) {
    return !other.pipeline.IsIdle() && other.is_merged;
  });
  return answers == answers_.end() ? nullptr : &*answers;
}

bool Engine::HasLateAnswerPass() const {
  return std::ranges::any_of(answers_, [&](const AnswerPipeline& answers) {
    return !answers.pipeline.IsIdle() &&
           IsAnswerPassLate(loop_.GetTime() - answers.start_time, answers.pipeline.GetProgress(),
                            devices_.GetExcessRoundTrip());
  });
}

EngineSnapshot Engine::MakeSnapshot() const {
  EngineSnapshot snapshot{.sessions = sessions_.MakeSnapshots(),
                          .last_answer_pass_time = last_answer_pass_time_,
                          .station = sessions_.MeasureStationDemand(),
                          .excess_round_trip = devices_.GetExcessRoundTrip(),
                          .is_computing_slice = slice_server_.GetSession() != nullptr,
                          .max_row_count = options_.tuning.max_pass_row_count,
                          .min_lane_row_count = options_.tuning.lanes.min_lane_row_count};
  snapshot.station.has_prompt_pass |= !prompts_.IsIdle() || snapshot.is_computing_slice;
  for (const AnswerPipeline& answers : answers_) {
    if (answers.pipeline.IsIdle() || answers.has_takeovers) continue;
    snapshot.answer_pass_progress.push_back(answers.pipeline.GetProgress());
    snapshot.answer_pass_age =
        std::max(snapshot.answer_pass_age, loop_.GetTime() - answers.start_time);
  }
  return snapshot;
}

bool Engine::HasRunningPass() const {
  return !prompts_.IsIdle() || std::ranges::any_of(answers_, [](const AnswerPipeline& answers) {
    return !answers.pipeline.IsIdle();
  });
}

uint32_t Engine::GetOfferedRowCount() const {
  const bool is_available = options_.tuning.spreads_prompts && !is_demoted_ && prompts_.IsIdle() &&
                            CanCompute() && DescribeImpairment().empty();
  return is_available ? options_.tuning.max_pass_row_count : 0;
}

void Engine::EndAnswerPass(const AnswerPipeline& answers, std::vector<SessionChunk> chunks) {
  const Duration time = loop_.GetTime() - answers.start_time;
  if (!chunks.empty() && answers.is_merged) {
    merger_.EndPass();
    last_answer_pass_time_ = time;
  }
  // The pass of a few new answers does not show the others' token gap.
  const bool is_typical =
      2 * chunks.size() >= std::max(1U, sessions_.GetLoad().decoding_session_count());
  if (is_typical && !answers.is_beside_prompts) {
    decode_pass_time_ += (time - decode_pass_time_) / (decode_pass_time_ == Duration() ? 1 : 4);
  }
  EndPass(std::move(chunks));
}

void Engine::EndPass(std::vector<SessionChunk> chunks) {
  if (chunks.empty()) return RequestPass();
  integrity_.VerifyChunks(chunks);
  probe_.EndProbe();
  std::vector<GeneratedToken> tokens;
  for (size_t i = 0; i < chunks.size(); ++i) {
    Session& session = *chunks[i].session;
    if (session.is_stopped || chunks[i].row_count == 0) continue;
    CountChunk(session, chunks[i].row_count);
    sessions_.CommitChunk(session, chunks[i].row_count);
    if (session.sequence->GetPendingCount() > 0) continue;
    if (session.job.request_id == kSystemPromptRequestId) {
      sessions_.FinishSession(session);
    } else {
      tokens.push_back(AppendToken(session, std::move(chunks[i].token)));
    }
  }
  progress_tick_ = devices_.GetTick();
  sessions_.UpdateStandbys();
  if (!tokens.empty()) listener_->OnTokens(std::move(tokens));
  StartPasses();
}

// Updates the statistics for a chunk that is about to be committed.
void Engine::CountChunk(Session& session, uint32_t row_count) {
  const uint32_t begin = session.sequence->GetComputedCount();
  const uint32_t end = begin + row_count;
  const uint32_t new_begin = std::clamp(session.furthest_position, begin, end);
  const uint32_t new_prompt_count =
      std::clamp(session.job.prompt_token_count, new_begin, end) - new_begin;
  counters_.recomputed_tokens += new_begin - begin;
  counters_.prefilled_tokens += new_prompt_count;
  session.computed_prompt_count += new_prompt_count;
  session.pass_row_count += row_count;
  if (!session.IsDecoding()) sessions_.RecordPrefill(session, row_count);
  if (end > session.furthest_position) {
    session.furthest_position = end;
    session.cache_failure_count = 0;
  }
}

GeneratedToken Engine::AppendToken(Session& session, sampling::SampledToken sampled) {
  const InferenceJob& job = session.job;
  const auto position = static_cast<uint32_t>(session.sequence->GetTokens().size());
  GeneratedToken generated{
      .request_id = job.request_id,
      .answer_index = position - job.prompt_token_count,
      .token = sampled.token,
      .cached_prompt_token_count = job.prompt_token_count - session.computed_prompt_count,
      .finish_reason = sampled.finish_reason,
      .logprobs = std::move(sampled.logprobs),
      .error = std::move(sampled.error),
      .producer_mask = session.sequence->GetProvenance().GetProducerMask()};
  ++counters_.generated_tokens;
  session.last_token_time = loop_.GetTime();
  if (generated.answer_index == 0) counters_.cached_tokens += generated.cached_prompt_token_count;
  session.sequence->AppendToken(sampled.token);
  if (sampled.finish_reason) sessions_.FinishSession(session);
  return generated;
}

std::string Engine::DescribeImpairment() const {
  if (loop_.GetTime() < options_.self_check.probation_end_time)
    return "it has restarted after a failed self-check";
  return integrity_.DescribeImpairment();
}

std::string Engine::DescribePause() const {
  if (!devices_.HasSlotRecords()) return "the coordinator has not loaded the device records yet";
  if (!devices_.HasQuorum(devices_.GetReadySlots())) {
    return fmt::format("{} of {} devices are ready, and a verified result needs {}",
                       coding::CountSlots(devices_.GetReadySlots()), options_.code.GetDeviceCount(),
                       devices_.GetQuorumSize());
  }
  if (runner_.GetOldestRoundAge() >= kPauseTicks || probe_.IsRunning()) {
    return fmt::format("fewer than {} devices are returning correct shares",
                       devices_.GetQuorumSize());
  }
  const auto& sessions = sessions_.GetAdmittedSessions();
  if (devices_.GetTick() - progress_tick_ >= kPauseTicks ||
      std::any_of(sessions.begin(), sessions.end(), [](const auto& session) {
        return session->cache_failure_count >= kMaxCacheFailureCount ||
               session->unreadable_tick_count >= kPauseTicks;
      })) {
    return fmt::format("fewer than {} devices are storing the attention cache correctly",
                       devices_.GetQuorumSize());
  }
  return integrity_.DescribePause();
}

GeneratorStatus Engine::MakeStatus() const {
  GeneratorStatus status{
      .pause_reason = DescribePause(),
      .impairment_reason = DescribeImpairment(),
      .shard_count = options_.model.GetConfig().GetMatrixCount(),
      .running_job_count = static_cast<uint32_t>(sessions_.GetAdmittedSessions().size()),
      .waiting_job_count = static_cast<uint32_t>(sessions_.GetWaitingCount()),
      .block_limit = sessions_.GetBlockLimit(),
      .session_limit = sessions_.GetSessionLimit(),
      .is_background_paused = sessions_.IsBackgroundPaused(),
      .prefilling_jobs = sessions_.ListPrefillingJobs(),
      .replayed_token_count = replays_.CountComputedTokens(),
      .stale_standby_request_ids = sessions_.ListStaleStandbyRequests(),
      .decode_pass_time = duration_cast<std::chrono::microseconds>(decode_pass_time_),
      .ping_delay = devices_.GetPingDelay(),
      .resident_cache_bytes = cache_.GetResidentBytes(),
      .counters = counters_,
      .round_totals = runner_.GetTotals(),
      .damage_counts = options_.damage->GetCounts()};
  for (const auto& session : sessions_.GetAdmittedSessions()) {
    status.session_block_count += session->sequence->GetBlocks().size();
  }
  const std::vector<uint32_t> missing_counts = repairer_.CountMissingBlocks();
  for (uint32_t slot = 0; slot < missing_counts.size(); ++slot) {
    DeviceReport& report = status.devices.emplace_back(devices_.MakeReport(slot));
    report.round_latency = runner_.GetDeviceLatency(slot);
    report.missing_block_count = missing_counts[slot];
    if (report.state == DeviceState::kReady && report.missing_block_count > 0) {
      report.state = DeviceState::kRebuilding;
    }
  }
  status.counters.slice_tokens = slice_server_.GetComputedRowCount();
  status.counters.weight_rounds = runner_.GetCounters().weight_rounds;
  status.counters.cache_rounds = runner_.GetCounters().cache_rounds;
  status.counters.hedged_rounds = runner_.GetCounters().hedged_rounds;
  status.counters.wrong_shares = runner_.GetWrongShareCount();
  status.counters.repaired_block_shares = repairer_.GetRepairedShareCount();
  if (archive_) {
    status.counters.saved_blocks = archive_->GetSavedCount();
    status.counters.restored_blocks = archive_->GetRestoredCount();
  }
  status.counters.device_bytes_sent = devices_.GetSentByteCount();
  status.counters.device_bytes_received = devices_.GetReceivedByteCount();
  return status;
}

}  // namespace codedlm::coordinator
