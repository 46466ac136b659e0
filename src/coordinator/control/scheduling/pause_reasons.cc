#include "coordinator/control/scheduling/pause_reasons.h"

#include <algorithm>

namespace codedlm::coordinator {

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

const GeneratorStatus* FindOwnerStatus(const RequestRecord& request,
                                       std::span<const CoordinatorView> views) {
  const std::optional<uint32_t> id = request.owner_id;
  return id && *id < views.size() && views[*id].CanRun(request) ? &views[*id].report.generator
                                                                : nullptr;
}

std::string FindPauseReason(const RequestRecord& request, std::span<const CoordinatorView> views) {
  if (const GeneratorStatus* owner = FindOwnerStatus(request, views)) {
    return owner->delegated_request_ids.contains(request.id) ? "" : owner->pause_reason;
  }
  const std::string* reason = nullptr;
  for (const CoordinatorView& view : views) {
    if (!view.CanRun(request)) continue;
    // The request only waits behind those that peer stations are answering.
    if (view.IsDelegating()) return {};
    reason = &view.report.generator.pause_reason;
    if (reason->empty()) break;
  }
  if (reason != nullptr) return *reason;
  const std::string memory_error = FindMemoryError(request, views);
  return memory_error.empty() ? "no reachable coordinator has the request's model" : memory_error;
}

bool AwaitsUpgrade(const RequestRecord& request, std::span<const CoordinatorView> views) {
  const model::InferenceParameters& parameters = request.spec.parameters;
  return !parameters.grammar.empty() &&
         std::ranges::any_of(views, [&](const CoordinatorView& view) {
           return view.IsAlive() && view.mask_version < parameters.mask_version;
         });
}

std::string FindMaintenanceReason(const RequestRecord& request, const MaintenanceRecord& record) {
  if (request.IsHeldByModelChange(record)) return "the station is changing its model";
  return request.IsHeldByDrain(record) ? "the station is drained for maintenance" : "";
}

}  // namespace codedlm::coordinator
