#include "coordinator/control/scheduling/pause_reasons.h"

#include <algorithm>

#include "coordinator/control/audit/audit_rules.h"

namespace codedlm::coordinator {
namespace {

constexpr const char* kModelChangeReason = "the station is changing its model";
constexpr const char* kStationDrainReason = "the station is drained for maintenance";

// For a withheld request that has its last token. The audit of a background request has no timeout,
// so a drain need not wait for it.
std::string FindAuditMaintenanceReason(const RequestRecord& request,
                                       const MaintenanceRecord& record,
                                       std::span<const CoordinatorView> views) {
  const bool is_paused = !FindAuditPauseReason(request, views).empty();
  if (record.is_drained && (is_paused || request.spec.is_background)) return kStationDrainReason;
  return record.is_reencoding && is_paused ? kReencodingReason : "";
}

}  // namespace

Status CheckReportedCapacity(const Digest& model_digest, uint64_t token_count,
                             std::span<const CoordinatorView> views) {
  std::optional<uint32_t> max_token_count;
  for (const CoordinatorView& view : views) {
    if (!view.HasModel(model_digest)) continue;
    max_token_count = std::max(max_token_count.value_or(0), view.capacity.max_request_token_count);
  }
  if (!max_token_count || token_count <= *max_token_count) return {};
  return MakeError(StatusCode::kResourceExhausted,
                   "the prompt and max_tokens total {} tokens, but the station's memory now allows "
                   "one request {} tokens",
                   token_count, *max_token_count);
}

std::string FindMemoryError(const RequestRecord& request, std::span<const CoordinatorView> views) {
  const uint64_t token_count = request.GetMaxTotalTokenCount();
  const bool fits = std::ranges::any_of(views, [&](const CoordinatorView& view) {
    return view.HasModel(request.model_digest) &&
           token_count <= view.capacity.GetMaxRunningTokenCount();
  });
  return fits ? "" : CheckReportedCapacity(request.model_digest, token_count, views).GetMessage();
}

const GeneratorStatus* FindOwnerStatus(const RequestRecord& request,
                                       std::span<const CoordinatorView> views) {
  const std::optional<uint32_t> id = request.owner_id;
  return id && *id < views.size() && views[*id].CanRun(request) ? &views[*id].report.generator
                                                                : nullptr;
}

size_t CountRequiredAuditors(const RequestRecord& request) {
  const bool has_final_report = std::ranges::any_of(request.audit.reports, [](const auto& report) {
    return report.second.finding != AuditReport::Finding::kInProgress;
  });
  return has_final_report ? 1 : 2;
}

std::string FindAuditPauseReason(const RequestRecord& request,
                                 std::span<const CoordinatorView> views) {
  const size_t auditor_count = ChooseAuditors(request, views, /*is_overdue=*/true).size();
  if (auditor_count >= CountRequiredAuditors(request)) return {};
  for (const CoordinatorView& view : views) {
    if (view.IsPaused() && view.HasModel(request.model_digest))
      return view.report.generator.pause_reason;
  }
  return "too few coordinators can audit the answer";
}

std::string FindPauseReason(const RequestRecord& request, std::span<const CoordinatorView> views) {
  if (request.IsFinished()) return FindAuditPauseReason(request, views);
  if (const GeneratorStatus* owner = FindOwnerStatus(request, views)) {
    return owner->delegated_request_ids.contains(request.id) ? "" : owner->pause_reason;
  }
  const std::string* reason = nullptr;
  for (const CoordinatorView& view : views) {
    if (!view.CanRun(request)) continue;
    // The request only waits behind those that peer stations are answering.
    if (view.IsDelegating()) return {};
    const std::string& view_reason = view.report.generator.pause_reason;
    // A coordinator without the store gets no request, so it does not end the others' pause.
    const bool lacks_store = view.report.state == CoordinatorState::kRecovering && !view.is_usable;
    if (lacks_store && reason != nullptr) continue;
    reason = &view_reason;
    if (reason->empty() && !lacks_store) break;
  }
  if (reason != nullptr) return *reason;
  const std::string memory_error = FindMemoryError(request, views);
  return memory_error.empty() ? "no reachable coordinator has the request's model" : memory_error;
}

bool AwaitsMaintenance(const RequestRecord& request, const MaintenanceRecord& record,
                       std::span<const CoordinatorView> views) {
  // During a switch, the devices may be fetching the shards of a model that is already replaced.
  if (!record.is_drained && !(record.is_switching_model && request.answer.empty())) return false;
  return std::ranges::none_of(views, [&](const CoordinatorView& view) {
    if (!view.CanRun(request)) return false;
    if (view.is_usable || view.IsImpaired()) return true;
    return view.IsDelegating() &&
           (!record.is_drained || view.report.generator.delegated_request_ids.contains(request.id));
  });
}

std::string FindMaintenanceReason(const RequestRecord& request, const MaintenanceRecord& record,
                                  std::span<const CoordinatorView> views) {
  if (request.IsFinished()) return FindAuditMaintenanceReason(request, record, views);
  if (request.IsHeldByModelChange(record)) return kModelChangeReason;
  if (request.IsHeldByDrain(record)) return kStationDrainReason;
  if (record.is_reencoding && !FindPauseReason(request, views).empty()) return kReencodingReason;
  if (request.owner_id || !AwaitsMaintenance(request, record, views)) return {};
  return kModelChangeReason;
}

}  // namespace codedlm::coordinator
