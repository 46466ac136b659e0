#include "coordinator/control/log/queue_limits.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <vector>

#include "coordinator/control/scheduling/owner_loads.h"

namespace codedlm::coordinator {
namespace {

// Returns the requests without an owner, oldest first, and then the uncommitted ones.
std::vector<const RequestRecord*> ListWaitingRequests(
    const StationState& state, const PendingSubmissions& pending_submissions) {
  std::vector<const RequestRecord*> requests;
  for (const auto& [order, entry] : state.GetUnfinishedRequests()) {
    if (!entry->assignment.owner_id) requests.push_back(entry->record.get());
  }
  for (const auto& [id, request] : pending_submissions) {
    if (state.FindSubmission(id) == nullptr) requests.push_back(request.get());
  }
  return requests;
}

// Removes those of `requests` that the assigner is about to give an owner.
void EraseAssignableRequests(const RequestLogOptions& options, const StationState& state,
                             std::span<const CoordinatorView> views, const ReaderTracker& readers,
                             std::vector<const RequestRecord*>& requests) {
  OwnerLoads loads(views, options);
  std::vector<bool> is_candidate;
  const bool has_usable_owner = std::ranges::any_of(views, &CoordinatorView::is_usable);
  for (const CoordinatorView& view : views)
    is_candidate.push_back(view.is_usable || !has_usable_owner);
  for (const auto& [order, entry] : state.GetUnfinishedRequests()) {
    const std::optional<uint32_t> owner_id = entry->assignment.owner_id;
    if (!owner_id || *owner_id >= views.size()) continue;
    loads.AddRequest(*owner_id, *entry->record);
    if (entry->run_record.crashes.NeedsIsolation()) is_candidate[*owner_id] = false;
  }
  for (const RequestRecord*& request : requests) {
    const RequestEntry* entry = state.FindRequest(request->id);
    if (readers.IsUnread(request->id) || request->IsHeldByDrain(state.GetMaintenance()) ||
        request->IsHeldByModelChange(state.GetMaintenance()) ||
        (entry != nullptr && entry->run_record.crashes.NeedsIsolation())) {
      continue;
    }
    uint32_t id = 0;
    while (id < views.size() &&
           !(is_candidate[id] && views[id].CanRun(*request) && loads.HasRoom(id, *request))) {
      ++id;
    }
    if (id == views.size()) break;  // Later requests do not overtake it.
    loads.AddRequest(id, *request);
    request = nullptr;
  }
  std::erase(requests, nullptr);
}

// Returns the bytes that the remaining tokens of an active request can add to EstimateRequestBytes.
uint64_t EstimateRemainingBytes(const RequestRecord& request) {
  if (request.IsFinished()) return 0;
  const sampling::InferenceParameters& parameters = request.spec.parameters;
  const uint64_t token_count = parameters.max_token_count -
                               std::min<size_t>(parameters.max_token_count, request.answer.size());
  return token_count *
         (sizeof(TokenId) + parameters.GetLogprobCount() * sizeof(sampling::TokenLogprob));
}

// No size limit deletes a request whose audit is pending, so the backlog must fit those limits by
// itself. A rejection also creates the idle time that the audits need.
Status CheckAuditBacklog(const RequestLogOptions& options, const StationState& state,
                         const RequestRecord& request) {
  if (request.audit.state != AuditState::kPending) return {};
  const StationState::RequestOrder& backlog = state.GetPendingAudits();
  uint64_t total_bytes = 0;
  for (const auto& [order, entry] : backlog) total_bytes += entry->stored_bytes;
  if (backlog.size() < options.max_retained_requests && total_bytes < options.max_retained_bytes)
    return {};
  std::set<std::string_view> users = {request.spec.user};
  size_t user_request_count = 0;
  uint64_t user_bytes = 0;
  for (const auto& [order, entry] : backlog) {
    users.insert(entry->record->spec.user);
    if (entry->record->spec.user != request.spec.user) continue;
    ++user_request_count;
    user_bytes += entry->stored_bytes;
  }
  if (user_request_count * users.size() < options.max_retained_requests &&
      user_bytes * users.size() < options.max_retained_bytes) {
    return {};
  }
  return MakeError(StatusCode::kResourceExhausted,
                   "the audit backlog is full, and {} of its {} requests are this user's. Audits "
                   "run while the station is idle; retry later",
                   user_request_count, backlog.size());
}

}  // namespace

Status CheckQueueLimits(const RequestLogOptions& options, const StationState& state,
                        std::span<const CoordinatorView> views, const ReaderTracker& readers,
                        const PendingSubmissions& pending_submissions,
                        const RequestRecord& request) {
  CODEDLM_RETURN_IF_ERROR(CheckAuditBacklog(options, state, request));
  std::vector<const RequestRecord*> requests = ListWaitingRequests(state, pending_submissions);
  requests.push_back(&request);
  EraseAssignableRequests(options, state, views, readers, requests);
  if (requests.empty() || requests.back() != &request) return {};
  size_t total_count = 0;
  size_t user_count = 0;
  for (const RequestRecord* waiting : requests) {
    // The assigner refuses an unread request if another needs its room in the queue.
    total_count += readers.IsUnread(waiting->id) ? 0 : 1;
    user_count += waiting->spec.user == request.spec.user ? 1 : 0;
  }
  // Background requests leave half of each limit to the others.
  const uint32_t divisor = request.spec.is_background ? 2 : 1;
  if (total_count > options.max_queued_requests / divisor) {
    return MakeError(StatusCode::kResourceExhausted, "the queue is full: {} requests are waiting",
                     options.max_queued_requests / divisor);
  }
  if (user_count > options.max_queued_requests_per_user / divisor) {
    return MakeError(StatusCode::kResourceExhausted,
                     "this user has the maximum of {} waiting requests",
                     options.max_queued_requests_per_user / divisor);
  }
  return {};
}

Status CheckProtectedBytes(const RequestLogOptions& options, const StationState& state,
                           store::Revision loaded_revision, TimePoint time,
                           const PendingSubmissions& pending_submissions,
                           const RequestRecord& request) {
  uint64_t total_bytes = state.GetBatchValues().GetTotals(kBatchPrefix).charged_bytes;
  uint64_t user_bytes = 0;
  const auto add_bytes = [&](const std::string& user, uint64_t bytes) {
    total_bytes += bytes;
    if (user == request.spec.user) user_bytes += bytes;
  };
  const auto add_active_request = [&](const RequestRecord& other, uint64_t stored_bytes) {
    add_bytes(other.spec.user,
              std::max(stored_bytes + EstimateRemainingBytes(other), kMinChargedRequestBytes));
  };
  // Its own max_token_count is left out, because no retry could succeed if that alone were too
  // large.
  add_bytes(request.spec.user,
            std::max<uint64_t>(EstimateRequestBytes(request), kMinChargedRequestBytes));
  for (const auto& [id, pending] : pending_submissions) {
    if (state.FindSubmission(id) == nullptr)
      add_active_request(*pending, EstimateRequestBytes(*pending));
  }
  for (const auto& [order, entry] : state.GetActiveRequests())
    add_active_request(*entry->record, entry->stored_bytes);
  for (const auto& [user, history] : state.GetUserHistories())
    add_bytes(user, history.undelivered_bytes);
  const StationState::RequestOrder& finished = state.GetFinishedRequests();
  for (auto position = finished.rbegin(); position != finished.rend(); ++position) {
    const auto& [order, entry] = *position;
    if (order.first <= loaded_revision || time - entry->finish_time >= kMinRetentionPeriod) break;
    if (!entry->AwaitsDelivery()) add_bytes(entry->record->spec.user, entry->stored_bytes);
  }
  const bool fits_reserve =
      user_bytes + EstimateRemainingBytes(request) <= options.user_reserve_bytes &&
      total_bytes <= options.max_protected_bytes + options.reserve_bytes;
  // With a weight of 3, a user's background requests stop at half of what the user may have.
  const uint64_t user_weight = request.spec.is_background ? 3 : 1;
  if (total_bytes + user_weight * user_bytes <= options.max_protected_bytes || fits_reserve)
    return {};
  return MakeError(
      StatusCode::kResourceExhausted,
      "this user's requests that are active, unread or finished in the last minute would take "
      "{} bytes at max_tokens, and those of all users {}; the limit for the sum of both is {}{}. "
      "Read or delete the unread answers, which GET /v1/requests lists",
      user_bytes, total_bytes, options.max_protected_bytes,
      request.spec.is_background ? ", in which a background request counts the user's three times"
                                 : "");
}

}  // namespace codedlm::coordinator
