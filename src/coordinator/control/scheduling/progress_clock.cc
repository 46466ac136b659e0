#include "coordinator/control/scheduling/progress_clock.h"

#include <algorithm>
#include <utility>

#include "coordinator/control/audit/audit_rules.h"
#include "coordinator/control/scheduling/pause_reasons.h"

namespace codedlm::coordinator {
namespace {

// How often a request may recompute its lost cache, without a new furthest position, before the
// time of that work counts as stalled.
constexpr uint32_t kMaxRecomputationCount = 3;
// A replay reports nothing while it computes its prompt, and shares its passes with others.
constexpr uint32_t kReplaySlowdownFactor = 4;
// Above a failover, and above the 3 s after which an owner reports a stalled round itself.
constexpr Duration kStallReportDelay = std::chrono::seconds(10);
// Shorter, because a request that fails repeatedly has no turn during its moves and lookups.
constexpr Duration kMinStalledTurnTime = std::chrono::seconds(3);
// After a pause of its coordinator.
constexpr Duration kUnstableAuditorTime = std::chrono::seconds(10);

// The audit of a background request waits for idle time, however long that takes.
bool AwaitsUrgentAudit(const RequestEntry& entry) {
  return entry.IsWithheld() && !entry.record->spec.is_background && !entry.record->answer.empty();
}

bool HasActiveAuditor(const RequestRecord& request, std::span<const CoordinatorView> views,
                      const std::set<uint32_t>& active_ids) {
  return std::ranges::any_of(ChooseAuditors(request, views, /*is_overdue=*/true),
                             [&](uint32_t id) { return active_ids.contains(id); });
}

bool IsDelegated(const RequestRecord& request, const GeneratorStatus* owner) {
  return owner != nullptr && owner->delegated_request_ids.contains(request.id);
}

bool HasTurn(const RequestRecord& request, std::span<const CoordinatorView> views) {
  if (!FindPauseReason(request, views).empty()) return true;
  const GeneratorStatus* owner = FindOwnerStatus(request, views);
  if (owner == nullptr || IsDelegated(request, owner)) return false;
  const JobProgress* job = owner->FindPrefillingJob(request.id);
  return job == nullptr || job->has_turn;
}

}  // namespace

bool ProgressClock::Clock::RecordPosition(uint32_t position) {
  if (position <= furthest_position) return false;
  furthest_position = position;
  stalled_time = turn_time = {};
  recomputed_row_count = 0;
  return true;
}

void ProgressClock::Clock::ApplyCheckpoint(const ProgressCheckpoint& stored) {
  checkpoint = stored;
  unsaved_prefill_time = {};
  if (stored.furthest_position < furthest_position) return;
  RecordPosition(stored.furthest_position);
  stalled_time = std::max(stalled_time, stored.stalled_time);
  recomputed_row_count = std::max(recomputed_row_count, stored.recomputed_row_count);
}

bool ProgressClock::IsHeld(const RequestRecord& request, const StationState& state,
                           std::span<const CoordinatorView> views) const {
  return !FindMaintenanceReason(request, state.GetMaintenance(), views).empty() ||
         (is_recovery_expected_ && !FindPauseReason(request, views).empty());
}

void ProgressClock::AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                                Duration elapsed) {
  const bool has_other_request_advanced = std::exchange(has_any_request_advanced_, false);
  const AuditActivity audit_activity = RecordAuditReports(state);
  time_since_advance_ += elapsed;
  time_since_visible_advance_ += elapsed;
  RecordPauses(views, elapsed);
  std::map<std::string, Clock> clocks;
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    Clock& clock = clocks[request.id] = clocks_[request.id];
    clock.is_loaded |= is_first_call_;
    const ProgressCheckpoint& stored = entry->run_record.progress;
    if (clock.checkpoint != stored) clock.ApplyCheckpoint(stored);

    const bool is_held = IsHeld(request, state, views);
    clock.maintenance_time = is_held ? clock.maintenance_time + elapsed : Duration();
    AdvanceWithheldTime(*entry, views, audit_activity, is_held, elapsed, clock);
    if (is_held || request.IsFinished() || IsDelegated(request, FindOwnerStatus(request, views)))
      clock.turn_time = {};
    if (request.IsFinished()) {
      AdvanceAuditTime(request, views, audit_activity, is_held ? Duration() : elapsed, clock);
      continue;
    }
    if (!is_held && HasTurn(request, views)) {
      clock.turn_time += elapsed;
      // A store that takes no checkpoint takes no token either, so the clock stops.
      const Duration max_time = stored.stalled_time + 2 * GetCheckpointInterval();
      clock.stalled_time = std::min(clock.stalled_time + elapsed, max_time);
    } else if (clock.furthest_position == 0 && has_other_request_advanced) {
      // Separate outages do not add up for a request that has not started.
      clock.stalled_time = {};
    }

    has_any_request_advanced_ |= RecordComputation(*entry, views, elapsed, clock);
  }
  clocks_ = std::move(clocks);
  is_first_call_ = false;
  if (has_any_request_advanced_) has_lost_recomputation_ = false;
}

std::string ProgressClock::DescribeStall() const {
  const bool is_stalled = std::ranges::any_of(clocks_, [&](const auto& entry) {
    const Clock& clock = entry.second;
    return (time_since_advance_ >= kStallReportDelay && clock.turn_time >= kMinStalledTurnTime) ||
           (time_since_visible_advance_ >= kStallReportDelay && clock.is_withheld_time_running &&
            clock.withheld_time >= kMinStalledTurnTime);
  });
  if (!is_stalled) return {};
  return fmt::format("no request has advanced for {} s or more",
                     kStallReportDelay / std::chrono::seconds(1));
}

bool ProgressClock::RecordComputation(const RequestEntry& entry,
                                      std::span<const CoordinatorView> views, Duration elapsed,
                                      Clock& clock) {
  const RequestRecord& request = *entry.record;
  uint32_t position =
      request.answer.empty() ? 0 : request.spec.prompt.size() + request.answer.size();
  const GeneratorStatus* owner = FindOwnerStatus(request, views);
  if (const JobProgress* job = owner ? owner->FindPrefillingJob(request.id) : nullptr) {
    position = std::max(position, job->computed_token_count);
    if (job->has_turn) clock.unsaved_prefill_time += elapsed;
    DeductRecomputation(*job, clock);
  }
  if (!clock.RecordPosition(position)) return false;
  if (!clock.is_loaded || !request.answer.empty()) {
    time_since_advance_ = {};
    if (!AwaitsUrgentAudit(entry)) time_since_visible_advance_ = {};
  }
  return true;
}

void ProgressClock::RecordPauses(std::span<const CoordinatorView> views, Duration elapsed) {
  unstable_times_.resize(views.size());
  for (size_t id = 0; id < views.size(); ++id) {
    Duration& time = unstable_times_[id];
    time = views[id].IsPaused() ? kUnstableAuditorTime : time - std::min(time, elapsed);
  }
}

bool ProgressClock::HasStableAuditors(const RequestRecord& request,
                                      std::span<const CoordinatorView> views) const {
  std::vector<uint32_t> ids = ChooseAuditors(request, views, /*is_overdue=*/true);
  std::erase_if(ids, [&](uint32_t id) { return unstable_times_[id] > Duration::zero(); });
  return ids.size() >= CountRequiredAuditors(request);
}

void ProgressClock::AdvanceWithheldTime(const RequestEntry& entry,
                                        std::span<const CoordinatorView> views,
                                        const AuditActivity& activity, bool is_held,
                                        Duration elapsed, Clock& clock) {
  const RequestRecord& request = *entry.record;
  clock.is_withheld_time_running = false;
  if (!AwaitsUrgentAudit(entry)) return;
  const size_t released_count = entry.GetVisibleRecord()->answer.size();
  if (std::exchange(clock.released_token_count, released_count) < released_count)
    clock.withheld_time = time_since_visible_advance_ = {};
  const bool has_stable_auditors = HasStableAuditors(request, views);
  // Separate outages do not add up while the auditors work between them.
  if (has_stable_auditors || HasActiveAuditor(request, views, activity.auditor_ids))
    clock.withheld_time = {};
  clock.is_withheld_time_running =
      !is_held && released_count < request.answer.size() && !has_stable_auditors;
  if (clock.is_withheld_time_running) clock.withheld_time += elapsed;
}

ProgressClock::AuditActivity ProgressClock::RecordAuditReports(const StationState& state) {
  AuditActivity activity;
  // The report that decides an audit also takes its request out of the withheld ones.
  for (const auto& [request_id, reports] : std::exchange(audit_reports_, {})) {
    const RequestEntry* entry = state.FindRequest(request_id);
    if (entry == nullptr) continue;
    for (const auto& [id, report] : entry->record->audit.reports) {
      if (!reports.contains(id) || reports.at(id) != report) activity.auditor_ids.insert(id);
    }
  }
  for (const auto& [order, entry] : state.GetWithheldRequests()) {
    const RequestRecord& request = *entry->record;
    if (request.spec.is_background) continue;
    audit_reports_[request.id] = request.audit.reports;
    activity.max_token_count =
        std::max(activity.max_token_count, request.spec.prompt.size() + request.answer.size());
  }
  return activity;
}

// An auditor that advances another audit works, and will reach this one.
void ProgressClock::AdvanceAuditTime(const RequestRecord& request,
                                     std::span<const CoordinatorView> views,
                                     const AuditActivity& activity, Duration elapsed,
                                     Clock& clock) const {
  const bool has_new_token =
      clock.RecordPosition(request.spec.prompt.size() + request.answer.size());
  const bool has_active_auditor = HasActiveAuditor(request, views, activity.auditor_ids);
  // A background request waits for idle time, however long that takes.
  if (has_new_token || has_active_auditor || request.spec.is_background) {
    clock.stalled_time = clock.replay_time = {};
    return;
  }
  const Duration max_replay_time =
      kReplaySlowdownFactor * options_.max_prefill_token_time * activity.max_token_count;
  const bool is_replaying =
      clock.replay_time < max_replay_time && FindAuditPauseReason(request, views).empty();
  (is_replaying ? clock.replay_time : clock.stalled_time) += elapsed;
}

// After a power cut, a long request may need more than the refusal timeout to reach its furthest
// position again.
void ProgressClock::DeductRecomputation(const JobProgress& job, Clock& clock) {
  const uint32_t position = job.computed_token_count;
  if (std::exchange(clock.reported_position, position) > position && clock.recomputed_row_count > 0)
    has_lost_recomputation_ = true;
  const uint32_t previous_count = std::exchange(clock.reported_row_count, job.pass_row_count);
  if (job.pass_row_count <= previous_count) return;
  const uint32_t row_count = job.pass_row_count - previous_count;
  clock.recomputed_row_count += row_count;
  const Duration deduction = row_count * options_.max_prefill_token_time;
  if (!has_lost_recomputation_) time_since_advance_ -= std::min(time_since_advance_, deduction);
  if (clock.recomputed_row_count > kMaxRecomputationCount * clock.furthest_position) return;
  clock.stalled_time -= std::min(clock.stalled_time, deduction);
}

bool ProgressClock::HasTimedOut(const std::string& id) const {
  const auto position = clocks_.find(id);
  return position != clocks_.end() &&
         std::max(position->second.stalled_time, position->second.withheld_time) >=
             options_.refusal_timeout;
}

Duration ProgressClock::GetMaintenanceTime(const std::string& id) const {
  const auto position = clocks_.find(id);
  return position == clocks_.end() ? Duration::zero() : position->second.maintenance_time;
}

ProgressCheckpoint ProgressClock::GetCheckpoint(const RequestEntry& entry) const {
  const ProgressCheckpoint& stored = entry.run_record.progress;
  const auto position = clocks_.find(entry.record->id);
  if (position == clocks_.end() || position->second.checkpoint != stored) return stored;
  const Clock& clock = position->second;
  const Duration time = clock.stalled_time - clock.stalled_time % GetCheckpointInterval();
  const bool is_obsolete =
      clock.furthest_position > stored.furthest_position &&
      (stored.stalled_time > Duration::zero() || stored.recomputed_row_count > 0);
  const bool is_due = time != stored.stalled_time || is_obsolete ||
                      clock.unsaved_prefill_time >= GetCheckpointInterval();
  return is_due ? ProgressCheckpoint{clock.furthest_position, time, clock.recomputed_row_count}
                : stored;
}

}  // namespace codedlm::coordinator
