#include "api/remediation_format.h"

#include <algorithm>

#include "api/json_response.h"
#include "coordinator/control/state/store_schema.h"

namespace codedlm::api {
namespace {

constexpr size_t kMaxListedActionCount = 32;

struct AutomaticAction {
  int64_t created_unix_seconds = 0;
  store::Revision revision = 0;
  std::string kind;
  std::string node;
  std::string message;
};

AutomaticAction DescribeAdmission(const coordinator::AdmissionRecord& admission,
                                  store::Revision revision) {
  const std::string node = station::FormatNodeName(GetAdmittedNode(admission));
  const std::string subject =
      fmt::format("{} {}", admission.is_coordinator ? "coordinator" : "device", admission.node_id);
  if (admission.action == coordinator::AdmissionRecord::Action::kReinstatement) {
    return {admission.created_unix_seconds, revision, "probation", node,
            fmt::format("put {} on probation after a known-answer test", subject)};
  }
  return {admission.created_unix_seconds, revision, "takeover", node,
          fmt::format("replaced {} by the spare {}", subject, admission.board_serial)};
}

}  // namespace

Json ListAutomaticActions(const AdmissionPolicy& policy, const coordinator::StationState& state) {
  std::vector<AutomaticAction> actions;
  for (const coordinator::ExclusionRecord& exclusion : policy.status.exclusions) {
    const uint32_t slot = exclusion.accusation.slot;
    const store::Revision revision = state.GetKeyRevision(EncodeExclusion(exclusion).key);
    actions.push_back({exclusion.created_unix_seconds, revision, "exclusion",
                       fmt::format("device-{}", slot),
                       fmt::format("excluded device {} for a wrong share", slot)});
  }
  for (const coordinator::AdmissionRecord& admission : policy.admissions) {
    if (!admission.is_automatic) continue;
    const store::Revision revision = state.GetKeyRevision(EncodeAdmission(admission).key);
    actions.push_back(DescribeAdmission(admission, revision));
  }
  // A board's clock can restart at any time, so only the revisions give the order.
  std::ranges::stable_sort(actions, {}, &AutomaticAction::revision);
  // All code changes share one key, so each follows the last action that is not later by the clock.
  ptrdiff_t min_index = 0;
  for (const coordinator::CodeChange& change : policy.status.maintenance.code_changes) {
    auto position = actions.end();
    while (position - actions.begin() > min_index &&
           std::prev(position)->created_unix_seconds > change.created_unix_seconds) {
      --position;
    }
    min_index = position - actions.begin() + 1;
    actions.insert(position,
                   {change.created_unix_seconds, /*revision=*/0, "reencoding", "",
                    fmt::format("re-encoded the model from k = {} to k = {}",
                                change.previous_data_shard_count, change.data_shard_count)});
  }
  Json body = Json::array();
  for (const AutomaticAction& action :
       std::span(actions).last(std::min(actions.size(), kMaxListedActionCount))) {
    body.push_back({{"created", action.created_unix_seconds},
                    {"kind", action.kind},
                    {"node", FormatOptionalText(action.node)},
                    {"message", action.message}});
  }
  return body;
}

Json FormatRemediation(const ApiOptions& options, const AdmissionPolicy& policy,
                       const coordinator::StationState& state, int32_t device_margin) {
  const coordinator::StationStatus& status = policy.status;
  const auto count = static_cast<int32_t>(status.maintenance.GetDataShardCount(
      options.config.device_count, options.config.data_shard_count));
  const coordinator::SharedModel model = options.models->GetCurrentModel();
  const bool can_reencode = model && model->code_limits.min_data_shard_count > 0;
  const int32_t min_count =
      can_reencode ? static_cast<int32_t>(model->code_limits.min_data_shard_count) : count;
  return {{"configured_k", options.config.data_shard_count},
          {"min_k", min_count},
          {"device_margin", device_margin + count - min_count},
          {"spares", status.spares.size()},
          {"secured_spares", std::ranges::count_if(status.spares,
                                                   [](const coordinator::SharedSpare& spare) {
                                                     return !spare->coordinator_approvals.empty();
                                                   })},
          {"actions", ListAutomaticActions(policy, state)}};
}

}  // namespace codedlm::api
