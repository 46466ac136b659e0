#include "coordinator/control/scheduling/outcome_planner.h"

#include <algorithm>
#include <optional>

#include "coordinator/control/scheduling/pause_reasons.h"
#include "coordinator/control/state/mutations.h"

namespace codedlm::coordinator {
namespace {

double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

std::optional<std::string> FindCancellationReason(const PlanningInput& input,
                                                  const RequestRecord& request) {
  if (input.state.IsUserRevoked(request.spec.user)) return kRevocationReason;
  // A coordinator that is only paused or cut off may still have the client's connection.
  if (request.spec.is_bound_to_connection && input.readers.IsUnreadOnAllCoordinators(request.id)) {
    return "its client disconnected";
  }
  return std::nullopt;
}

std::string DescribeStall(const RequestRecord& request, std::span<const CoordinatorView> views) {
  if (std::string reason = FindPauseReason(request, views); !reason.empty()) return reason;
  return "no further token of its prompt or answer could be computed and verified";
}

// For a request that lacks its last token.
std::optional<std::string> FindComputationError(const PlanningInput& input,
                                                const RequestEntry& entry, bool are_all_alive) {
  const RequestRecord& request = *entry.record;
  if (entry.run_record.crashes.IsRequestFatal(input.options.coordinator_count) &&
      input.time - entry.assignment_time >= CrashRecord::kControlPeriod) {
    return "its coordinators crashed repeatedly, also while it was their only request";
  }
  if (are_all_alive) {
    if (std::string error = FindMemoryError(request, input.views); !error.empty()) return error;
  }
  if (request.HasLegacyMask()) {
    return "it needs the token masks of an earlier release, and the station was upgraded before it "
           "had finished; submit it again";
  }
  return std::nullopt;
}

std::optional<std::string> FindRefusalReason(const PlanningInput& input, const ProgressClock& clock,
                                             const RequestEntry& entry, bool are_all_alive) {
  const RequestLogOptions& options = input.options;
  const RequestRecord& request = *entry.record;
  if (!request.IsFinished()) {
    if (auto error = FindComputationError(input, entry, are_all_alive)) return error;
  }
  if (clock.HasTimedOut(request.id)) {
    if (request.IsFinished()) return "no two coordinators have audited the answer in time";
    return fmt::format("paused for {:g} s: {}", ConvertToSeconds(options.refusal_timeout),
                       DescribeStall(request, input.views));
  }
  if (clock.GetMaintenanceTime(request.id) >= options.max_maintenance_wait) {
    return fmt::format("it has waited {:g} s for a model change, a drain or a recovery to end",
                       ConvertToSeconds(options.max_maintenance_wait));
  }
  if (!request.owner_id && input.readers.GetUnreadTime(request.id) >= options.max_unread_time) {
    return fmt::format("no client has read it for {:g} s, and other requests need the station",
                       ConvertToSeconds(options.max_unread_time));
  }
  return std::nullopt;
}

}  // namespace

std::vector<PlannedOutcome> PlanOutcomes(const PlanningInput& input, const ProgressClock& clock) {
  const bool are_all_alive = std::ranges::all_of(input.views, &CoordinatorView::IsAlive);
  std::vector<PlannedOutcome> outcomes;
  std::vector<const RequestEntry*> unread_entries;  // Without an owner, by submission.
  int64_t excess_count = -int64_t{input.options.GetMaxActiveRequestCount()};
  for (const CoordinatorView& view : input.views)
    excess_count -= std::ssize(view.report.generator.delegated_request_ids);
  for (const auto& [order, entry] : input.state.GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    if (auto cancellation = FindCancellationReason(input, request)) {
      outcomes.push_back({entry, RequestState::kCancelled, *std::move(cancellation)});
    } else if (auto refusal = FindRefusalReason(input, clock, *entry, are_all_alive)) {
      outcomes.push_back({entry, RequestState::kRefused, *std::move(refusal)});
    } else if (!request.IsFinished()) {
      ++excess_count;
      if (!request.owner_id && input.readers.IsUnread(request.id)) unread_entries.push_back(entry);
    }
  }
  for (; excess_count > 0 && !unread_entries.empty(); --excess_count) {
    outcomes.push_back({unread_entries.back(), RequestState::kRefused,
                        "no client is reading it, and the queue is full"});
    unread_entries.pop_back();
  }
  return outcomes;
}

}  // namespace codedlm::coordinator
