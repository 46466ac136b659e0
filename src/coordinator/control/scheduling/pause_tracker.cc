#include "coordinator/control/scheduling/pause_tracker.h"

#include <algorithm>
#include <utility>

namespace codedlm::coordinator {
namespace {

// An owner reports a pause after several failed attempts at a cache round, of seconds each.
constexpr Duration kMaxDetectionTime = std::chrono::seconds(15);

}  // namespace

std::string FindMemoryError(const RequestRecord& request, std::span<const CoordinatorView> views) {
  std::optional<uint32_t> max_token_count;
  for (const CoordinatorView& view : views) {
    if (!view.HasModel(request.model_digest)) continue;
    max_token_count = std::max(max_token_count.value_or(0), view.capacity.max_request_token_count);
  }
  if (!max_token_count || request.GetMaxTotalTokenCount() <= *max_token_count) return {};
  return fmt::format(
      "the prompt and max_tokens total {} tokens, but the station's memory now allows one request "
      "{} tokens",
      request.GetMaxTotalTokenCount(), *max_token_count);
}

std::string FindPauseReason(const RequestRecord& request, std::span<const CoordinatorView> views) {
  const std::optional<uint32_t> owner_id = request.owner_id;
  if (owner_id && *owner_id < views.size() && views[*owner_id].CanRun(request)) {
    const GeneratorStatus& owner = views[*owner_id].report.generator;
    return owner.delegated_request_ids.contains(request.id) ? "" : owner.pause_reason;
  }
  const std::string* reason = nullptr;
  for (const CoordinatorView& view : views) {
    if (!view.CanRun(request)) continue;
    reason = &view.report.generator.pause_reason;
    if (reason->empty()) break;
  }
  if (reason != nullptr) return *reason;
  const std::string memory_error = FindMemoryError(request, views);
  return memory_error.empty() ? "no reachable coordinator has the request's model" : memory_error;
}

std::string FindMaintenanceReason(const RequestRecord& request, const MaintenanceRecord& record) {
  if (request.IsHeldByModelChange(record)) return "the station is changing its model";
  return request.IsHeldByDrain(record) ? "the station is drained for maintenance" : "";
}

void PauseTracker::AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                               Duration elapsed) {
  std::map<std::string, Pause> pauses;
  std::map<std::string, Duration> maintenance_times;
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    if (!FindMaintenanceReason(request, state.GetMaintenance()).empty()) {
      maintenance_times[request.id] = GetMaintenanceTime(request.id) + elapsed;
      continue;
    }
    const auto previous = pauses_.find(request.id);
    Pause pause{.token_count = request.answer.size()};
    if (previous != pauses_.end() && previous->second.token_count == pause.token_count) {
      pause = previous->second;
    }
    // An owner finds some faults, such as too many liars, only by running the request, and may
    // recompute its cache meanwhile. So only a token, or a long time without a pause, is progress.
    if (!FindPauseReason(request, views).empty()) {
      // A pause that returns was only being detected again, for example by the next owner.
      pause.paused_time += elapsed + std::min(pause.resumed_time, kMaxDetectionTime);
      pause.resumed_time = {};
    } else if ((pause.resumed_time += elapsed) >= recovery_time_) {
      continue;
    }
    if (pause.paused_time > Duration::zero()) pauses[request.id] = pause;
  }
  pauses_ = std::move(pauses);
  maintenance_times_ = std::move(maintenance_times);
}

Duration PauseTracker::GetMaintenanceTime(const std::string& id) const {
  const auto position = maintenance_times_.find(id);
  return position == maintenance_times_.end() ? Duration::zero() : position->second;
}

Duration PauseTracker::GetPausedTime(const std::string& id) const {
  const auto position = pauses_.find(id);
  return position == pauses_.end() ? Duration::zero() : position->second.paused_time;
}

}  // namespace codedlm::coordinator
