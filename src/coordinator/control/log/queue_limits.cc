#include "coordinator/control/log/queue_limits.h"

#include <algorithm>

namespace codedlm::coordinator {

Status CheckQueueLimits(const RequestLogOptions& options, const StationState& state,
                        std::span<const CoordinatorView> views, const ReaderTracker& readers,
                        const std::map<std::string, std::string>& pending_submissions,
                        const std::string& user) {
  // Requests without an owner, less those that the assigner is about to give one.
  int64_t total_count = 0;
  int64_t user_count = 0;
  for (const auto& [id, pending_user] : pending_submissions) {
    if (state.FindRequest(id) != nullptr) continue;
    ++total_count;
    user_count += pending_user == user ? 1 : 0;
  }
  int64_t free_count = 0;
  for (const CoordinatorView& view : views) {
    free_count += view.IsAlive() ? options.max_jobs_per_owner : 0;
  }
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    if (entry->assignment.owner_id) {
      free_count = std::max<int64_t>(free_count - 1, 0);
      continue;
    }
    // The assigner refuses an unread request if another needs its room in the queue.
    total_count += readers.IsUnread(entry->record->id) ? 0 : 1;
    user_count += entry->record->spec.user == user ? 1 : 0;
  }
  if (total_count - free_count >= options.max_queued_requests) {
    return MakeError(StatusCode::kResourceExhausted, "the queue is full: {} requests are waiting",
                     options.max_queued_requests);
  }
  if (user_count - free_count >= options.max_queued_requests_per_user) {
    return MakeError(StatusCode::kResourceExhausted,
                     "this user has the maximum of {} waiting requests",
                     options.max_queued_requests_per_user);
  }
  return {};
}

}  // namespace codedlm::coordinator
