#include "coordinator/control/audit/auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "coordinator/control/audit/audit_rules.h"

namespace codedlm::coordinator {
namespace {

// So that the short requests of a backlog fill the rows of a pass.
constexpr size_t kMaxIdleReplayCount = 4;
// Each pass reads all shards, so a replay follows a running answer in steps of this length.
constexpr Duration kAppendInterval = std::chrono::seconds(1);
// A replay slows the answers beside it, so a pause of this many times its duration follows it.
constexpr int kDeferredAuditPauseFactor = 4;

size_t CountTokens(const RequestRecord& request) {
  return request.spec.prompt.size() + request.answer.size();
}

// Lower for a request that is audited earlier.
size_t RankAudit(const RequestRecord& request, uint32_t quarantined_mask) {
  if (IsSuspicious(request, quarantined_mask)) return 0;
  return request.spec.is_background ? 2 : 1;
}

// Whether its replays also run beside answers.
bool IsUrgent(const RequestEntry& entry) {
  return entry.IsWithheld() && !entry.record->spec.is_background;
}

// The progress of a replay is stored only while it releases tokens. A final report never changes.
bool IsNewReport(const RequestEntry& entry, uint32_t coordinator_id, const AuditReport& report) {
  const auto& reports = entry.record->audit.reports;
  const AuditReport stored =
      reports.contains(coordinator_id) ? reports.at(coordinator_id) : AuditReport();
  return stored.finding == AuditReport::Finding::kInProgress &&
         (report.finding != AuditReport::Finding::kInProgress ||
          (entry.IsWithheld() && report.matched_token_count > stored.matched_token_count));
}

// Each purge, release and replacement raises the epoch of its coordinator.
std::vector<uint64_t> ListCacheEpochs(const RequestLogOptions& options, const StationState& state) {
  std::vector<uint64_t> epochs(options.coordinator_count, FailureCounts::kNoEpoch);
  const auto& standings = state.GetAuditLedger().standings;
  for (uint32_t id = 0; id < epochs.size(); ++id) {
    if (state.IsQuarantined(id)) continue;
    epochs[id] = FailureCounts::kInitialEpoch + state.GetTrustRevision(id) +
                 (standings.contains(id) ? standings.at(id).purge_count : 0);
  }
  // A replaced board that still runs must not take the epoch of its successor.
  for (const AdmissionRecord& admission : state.GetAdmissions()) {
    if (admission.is_coordinator && admission.node_id == options.coordinator_id &&
        admission.generation > options.generation) {
      epochs[options.coordinator_id] = FailureCounts::kNoEpoch;
    }
  }
  return epochs;
}

}  // namespace

Auditor::Auditor(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
                 Mirror& mirror, const CoordinatorMonitor& peers, LogCounters& counters,
                 ReplayListener on_replays_changed)
    : options_(options),
      loop_(loop),
      mirror_(mirror),
      peers_(peers),
      on_replays_changed_(std::move(on_replays_changed)),
      committer_(loop, store, mirror, counters, [this] { CommitReports(); }),
      busy_time_(loop.GetTime()) {
  if (options.crash_reports == nullptr) return;
  for (const CrashReport& report : options.crash_reports->GetReports())
    crashed_ids_.insert(report.request_ids.begin(), report.request_ids.end());
}

void Auditor::OnMirrorChanged(const ChangeSummary& summary, bool is_reload) {
  ApplyLedger();
  if (!options_.audit.update_replays) return;
  if (is_reload) {
    ReplayUpdate update;
    for (const auto& [id, replay] : std::exchange(replays_, {})) update.stopped_ids.push_back(id);
    is_idle_ = false;
    options_.audit.update_replays(std::move(update));
  }
  if (summary.has_assignment_changes || !mirror_.GetState().GetWithheldRequests().empty())
    RunTick();
}

void Auditor::RunTick() {
  if (!options_.audit.update_replays || !mirror_.IsLoaded()) return;
  UpdateReplays();
  CommitReports();
}

AuditSummary Auditor::GetSummary() const {
  const StationState& state = mirror_.GetState();
  AuditSummary summary{.failed_count = state.GetAuditLedger().failed_audit_count,
                       .is_cache_separated = state.GetAuditLedger().separated_answer_count > 0};
  const StationState::RequestOrder& pending = state.GetPendingAudits();
  summary.pending_count = pending.size();
  if (!pending.empty())
    summary.longest_wait = loop_.GetTime() - pending.begin()->second->finish_time;
  return summary;
}

void Auditor::ApplyLedger() {
  const StationState& state = mirror_.GetState();
  options_.self_check_failures->ApplyLedger(
      ListCacheEpochs(options_, state),
      state.GetAuditLedger().separated_answer_count > 0 ? UINT32_MAX : state.GetQuarantinedMask());
  for (const auto& [id, standing] : state.GetAuditLedger().standings)
    options_.self_check_failures->RaiseCount(id, standing.failure_count);
}

// The mirror shows a new request before any engine has it. Only the heartbeats show hosted jobs.
// A batch can run for hours, so background requests do not count.
bool Auditor::IsStationBusy() const {
  const MaintenanceRecord& maintenance = mirror_.GetState().GetMaintenance();
  for (const auto& [order, entry] : mirror_.GetState().GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    const bool is_starting = entry->assignment_revision == 0 &&
                             !request.IsHeldByDrain(maintenance) &&
                             !request.IsHeldByModelChange(maintenance);
    if (!request.spec.is_background && (is_starting || request.owner_id)) return true;
  }
  return std::ranges::any_of(peers_.GetViews(), [](const CoordinatorView& view) {
    return std::ranges::any_of(view.report.generator.peer_stations,
                               [](const PeerStationReport& peer) {
                                 return peer.hosted_job_count > peer.hosted_background_job_count;
                               });
  });
}

Duration Auditor::GetWaitTime(const RequestEntry& entry) const {
  if (!entry.record->IsFinished()) return {};
  return loop_.GetTime() -
         (IsUrgent(entry) ? entry.finish_time : std::max(entry.finish_time, busy_time_));
}

bool Auditor::IsOwnAudit(const RequestEntry& entry, bool may_substitute) const {
  const RequestRecord& request = *entry.record;
  if (!request.IsFinished() && !request.owner_id) return false;
  // A substitute continues when the coordinator that it has replaced returns.
  const bool is_continuing =
      replays_.contains(request.id) && peers_.GetViews()[options_.coordinator_id].is_usable;
  const Duration timeout =
      options_.refusal_timeout / 2 + options_.max_prefill_token_time * CountTokens(request);
  const bool is_overdue = is_continuing || (may_substitute && GetWaitTime(entry) > timeout);
  const std::vector<uint32_t> ids = ChooseAuditors(request, peers_.GetViews(), is_overdue);
  return std::ranges::count(ids, options_.coordinator_id) > 0;
}

// The audits of background requests wait for idle time, and so do those that need the memory of the
// running answers.
const RequestEntry* Auditor::FindDeferredAudit() const {
  const std::optional<MemoryPlan>& plan = options_.capacity.plan;
  for (const auto& [order, entry] : mirror_.GetState().GetPendingAudits()) {
    if (loop_.GetTime() - entry->finish_time < options_.audit.max_deferral_time) break;
    if (plan && plan->GetReplayBytes(CountTokens(*entry->record)) > plan->cache_bytes / 3) continue;
    if (!entry->IsWithheld() && IsOwnAudit(*entry, /*may_substitute=*/false)) return entry;
  }
  return nullptr;
}

const RequestEntry* Auditor::SelectDeferredAudit(bool is_idle) {
  const TimePoint time = loop_.GetTime();
  if (time < deferred_start_time_) return nullptr;
  const RequestEntry* entry = is_idle ? nullptr : FindDeferredAudit();
  const std::string previous_id = std::exchange(deferred_id_, entry ? entry->record->id : "");
  if (previous_id == deferred_id_) return entry;
  if (previous_id.empty()) {
    deferred_start_time_ = time;
    return entry;
  }
  deferred_id_.clear();
  deferred_start_time_ = time + std::min(kDeferredAuditPauseFactor * (time - deferred_start_time_),
                                         options_.audit.max_deferral_time);
  return nullptr;
}

std::vector<const RequestEntry*> Auditor::SelectRequests(bool is_idle,
                                                         const RequestEntry* deferred) const {
  std::vector<const RequestEntry*> entries;
  for (const auto& [order, entry] : mirror_.GetState().GetWithheldRequests()) {
    if (IsUrgent(*entry) && IsOwnAudit(*entry, /*may_substitute=*/true)) entries.push_back(entry);
  }
  std::ranges::copy(deferred ? std::vector{deferred} : SelectIdleRequests(/*may_start=*/is_idle),
                    std::back_inserter(entries));
  return entries;
}

std::vector<const RequestEntry*> Auditor::SelectIdleRequests(bool may_start) const {
  const StationState& state = mirror_.GetState();
  std::vector<const RequestEntry*> entries;
  const auto add_entry = [&](const RequestEntry* entry, bool may_substitute) {
    if (entries.size() < kMaxIdleReplayCount && entry != nullptr && entry->HasPendingAudit() &&
        !IsUrgent(*entry) && std::ranges::count(entries, entry) == 0 &&
        IsOwnAudit(*entry, may_substitute)) {
      entries.push_back(entry);
    }
  };
  for (const auto& [id, replay] : replays_) add_entry(state.FindRequest(id), true);
  if (!may_start || entries.size() == kMaxIdleReplayCount) return entries;

  const uint32_t quarantined_mask = state.GetQuarantinedMask();
  std::array<std::vector<const RequestEntry*>, 3> entries_by_rank;
  for (const auto& [order, entry] : state.GetPendingAudits())
    entries_by_rank[RankAudit(*entry->record, quarantined_mask)].push_back(entry);
  for (const bool may_substitute : {false, true}) {
    for (const std::vector<const RequestEntry*>& ranked_entries : entries_by_rank) {
      for (const RequestEntry* entry : ranked_entries) add_entry(entry, may_substitute);
    }
  }
  return entries;
}

void Auditor::UpdateReplays() {
  const TimePoint time = loop_.GetTime();
  if (IsStationBusy()) busy_time_ = time;
  const bool is_idle = time - busy_time_ >= options_.audit.idle_delay;
  const bool was_beside_answers = !deferred_id_.empty();
  const RequestEntry* deferred = SelectDeferredAudit(is_idle);
  ReplayUpdate update{.is_station_idle = is_idle || deferred != nullptr,
                      .is_beside_answers = deferred != nullptr};
  const std::vector<const RequestEntry*> entries = SelectRequests(is_idle, deferred);
  StopOtherReplays(entries, update);
  const bool is_due = time >= next_append_time_;
  if (is_due) next_append_time_ = time + kAppendInterval;
  std::vector<std::string> running_ids;
  for (const RequestEntry* entry : entries) {
    if (!replays_.contains(entry->record->id)) StartReplay(*entry, update);
    if (!replays_.contains(entry->record->id)) continue;
    AppendTokens(*entry->record, is_due, update);
    if ((update.is_station_idle || IsUrgent(*entry)) && entry->record->IsFinished())
      running_ids.push_back(entry->record->id);
  }
  if (std::exchange(is_idle_, update.is_station_idle) == update.is_station_idle &&
      was_beside_answers == update.is_beside_answers && update.stopped_ids.empty() &&
      update.started_jobs.empty() && update.appended_tokens.empty()) {
    return;
  }
  on_replays_changed_(running_ids);
  options_.audit.update_replays(std::move(update));
}

void Auditor::StopOtherReplays(const std::vector<const RequestEntry*>& entries,
                               ReplayUpdate& update) {
  std::erase_if(replays_, [&](const auto& replay) {
    const bool is_selected =
        std::ranges::count(entries, mirror_.GetState().FindRequest(replay.first)) > 0;
    if (!is_selected) update.stopped_ids.push_back(replay.first);
    return !is_selected;
  });
}

void Auditor::StartReplay(const RequestEntry& entry, ReplayUpdate& update) {
  if (!mirror_.VerifyRequest(entry)) return;
  const RequestRecord& request = *entry.record;
  Replay& replay = replays_[request.id];
  replay.results.is_impossible = crashed_ids_.contains(kReplayIdPrefix + request.id);
  if (replay.results.is_impossible) return;
  const std::function<void(const ReplayProgress&)> on_progress = replay.guard.WrapCallback(
      [this, id = request.id](const ReplayProgress& progress) { HandleProgress(id, progress); });
  update.started_jobs.push_back(
      {.request_id = request.id,
       .request = {request.spec.prompt, request.spec.parameters},
       .api_options = request.spec.api_options,
       .source = request.spec.source,
       .user = request.spec.user,
       .is_required = IsUrgent(entry),
       .on_progress = [&loop = loop_, on_progress](ReplayProgress progress) {
         loop.PostTask([=, progress = std::move(progress)] { on_progress(progress); });
       }});
}

void Auditor::AppendTokens(const RequestRecord& request, bool is_due, ReplayUpdate& update) {
  size_t& sent_count = replays_.at(request.id).sent_token_count;
  // The last token has no successor.
  const size_t count = request.answer.size() - (request.IsFinished() ? 1 : 0);
  if (request.answer.empty() || count <= sent_count || (!is_due && !request.IsFinished())) return;
  if (!mirror_.VerifyRequest(*mirror_.GetState().FindRequest(request.id))) return;
  update.appended_tokens[request.id].assign(
      request.answer.begin() + std::exchange(sent_count, count), request.answer.begin() + count);
}

void Auditor::HandleProgress(const std::string& id, ReplayProgress progress) {
  ReplayProgress& results = replays_.at(id).results;
  results.is_impossible = progress.is_impossible;
  if (progress.tokenized) results.tokenized = std::move(progress.tokenized);
  results.samples.resize(progress.first_index);
  std::ranges::move(progress.samples, std::back_inserter(results.samples));
  CommitReports();
}

void Auditor::CommitReports() {
  if (!committer_.IsIdle() || !mirror_.IsLoaded()) return;
  const StationState& state = mirror_.GetState();
  AuditTransaction transaction(options_, state, mirror_.GetRevision());
  for (const auto& [id, replay] : replays_) {
    const RequestEntry* entry = state.FindRequest(id);
    if (transaction.IsFull() || entry == nullptr ||
        !(entry->HasPendingAudit() || entry->IsWithheld())) {
      continue;
    }
    const AuditReport report = CompareReplay(*entry->record, replay.results);
    if (!IsNewReport(*entry, options_.coordinator_id, report)) continue;
    if (!mirror_.VerifyRequest(*entry)) return;
    if (report.finding > AuditReport::Finding::kConfirmed) {
      spdlog::warn("the audit of request {} confirms only {} of {} tokens", id,
                   report.matched_token_count, entry->record->answer.size());
    }
    transaction.AddReport(*entry, report);
  }
  if (peers_.IsAssigner()) EndBlockedAudits(transaction);
  committer_.CommitTransaction(std::move(transaction).Finish());
}

void Auditor::EndBlockedAudits(AuditTransaction& transaction) const {
  const StationState& state = mirror_.GetState();
  const MaintenanceRecord& maintenance = state.GetMaintenance();
  const auto has_lost_model = [&](const RequestRecord& request) {
    if (maintenance.model_digest == kNoModel || request.model_digest == maintenance.model_digest)
      return false;
    // The engines keep the former model while it has active requests. No timeout ends the wait of a
    // background request.
    return !maintenance.is_switching_model ||
           (request.spec.is_background &&
            ChooseAuditors(request, peers_.GetViews(), /*is_overdue=*/true).empty());
  };
  for (const auto& [order, entry] : state.GetPendingAudits()) {
    if (transaction.IsFull()) return;
    if (has_lost_model(*entry->record)) {
      transaction.SkipAudit(*entry, "the station changed its model before the answer was audited");
    } else if (!entry->record->audit.reports.empty()) {
      transaction.UpdateVerdict(*entry);
    }
  }
}

}  // namespace codedlm::coordinator
