#include "coordinator/control/scheduling/progress_clock.h"

#include <algorithm>
#include <utility>

#include "coordinator/control/scheduling/pause_reasons.h"

namespace codedlm::coordinator {
namespace {

// How often a request may recompute its lost cache, without a new furthest position, before the
// time of that work counts as stalled.
constexpr uint32_t kMaxRecomputationCount = 3;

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
  stalled_time = {};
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

void ProgressClock::AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                                Duration elapsed) {
  const bool has_other_request_advanced = std::exchange(has_any_request_advanced_, false);
  std::map<std::string, Clock> clocks;
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    Clock& clock = clocks[request.id] = clocks_[request.id];
    const ProgressCheckpoint& stored = entry->run_record.progress;
    if (clock.checkpoint != stored) clock.ApplyCheckpoint(stored);

    const bool is_held = !FindMaintenanceReason(request, state.GetMaintenance(), views).empty();
    clock.maintenance_time = is_held ? clock.maintenance_time + elapsed : Duration();
    if (!is_held && HasTurn(request, views)) {
      // A store that takes no checkpoint takes no token either, so the clock stops.
      const Duration max_time = stored.stalled_time + 2 * GetCheckpointInterval();
      clock.stalled_time = std::min(clock.stalled_time + elapsed, max_time);
    } else if (clock.furthest_position == 0 && has_other_request_advanced) {
      // Separate outages do not add up for a request that has not started.
      clock.stalled_time = {};
    }

    uint32_t position =
        request.answer.empty() ? 0 : request.spec.prompt.size() + request.answer.size();
    const GeneratorStatus* owner = FindOwnerStatus(request, views);
    if (const JobProgress* job = owner ? owner->FindPrefillingJob(request.id) : nullptr) {
      position = std::max(position, job->computed_token_count);
      if (job->has_turn) clock.unsaved_prefill_time += elapsed;
      DeductRecomputation(*job, clock);
    }
    has_any_request_advanced_ |= clock.RecordPosition(position);
  }
  clocks_ = std::move(clocks);
}

// After a power cut, a long request may need more than the refusal timeout to reach its furthest
// position again.
void ProgressClock::DeductRecomputation(const JobProgress& job, Clock& clock) const {
  const uint32_t previous_count = std::exchange(clock.reported_row_count, job.pass_row_count);
  if (job.pass_row_count <= previous_count) return;
  const uint32_t row_count = job.pass_row_count - previous_count;
  clock.recomputed_row_count += row_count;
  if (clock.recomputed_row_count > kMaxRecomputationCount * clock.furthest_position) return;
  clock.stalled_time -= std::min(clock.stalled_time, row_count * options_.max_prefill_token_time);
}

bool ProgressClock::HasTimedOut(const std::string& id) const {
  const auto position = clocks_.find(id);
  return position != clocks_.end() && position->second.stalled_time >= options_.refusal_timeout;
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
