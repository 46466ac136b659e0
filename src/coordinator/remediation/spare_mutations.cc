#include "coordinator/remediation/spare_mutations.h"

#include <algorithm>

#include "coordinator/control/state/mutations.h"

namespace codedlm::coordinator {
namespace {

SharedSpare FindSpare(const StationState& state, const std::string& key_fingerprint) {
  const std::vector<SharedSpare> spares = state.ListSpares();
  const auto spare = std::ranges::find(spares, key_fingerprint, &SpareRecord::key_fingerprint);
  return spare == spares.end() ? nullptr : *spare;
}

}  // namespace

Mutation MakeSpareUpdate(SpareRecord spare) {
  const store::Transaction::Put put = EncodeSpare(spare);
  auto plan = [spare = std::move(spare), put](
                  const StationState& state,
                  store::Transaction& transaction) -> std::optional<Status> {
    const bool is_known = FindSpare(state, spare.key_fingerprint) != nullptr;
    if (spare.is_withdrawn && !is_known)
      return MakeError(StatusCode::kConflict, "board {} is no longer a spare", spare.board_serial);
    if (!is_known && state.ListSpares().size() >= kMaxSpareCount) {
      return MakeError(StatusCode::kResourceExhausted, "the station has the maximum of {} spares",
                       kMaxSpareCount);
    }
    // Every approval rewrites slot 0, so no takeover can precede this write unnoticed.
    for (const std::string& key : {put.key, EncodeSlot(0, 0).key})
      transaction.conditions.push_back({key, state.GetKeyRevision(key)});
    transaction.puts.push_back(put);
    return std::nullopt;
  };
  // A takeover must not share the transaction, whose conditions would then miss this write.
  return {.subject = "spares", .plan = std::move(plan)};
}

Mutation MakeSpareTakeover(const std::vector<AdmissionRecord>& approvals,
                           const std::vector<AdmissionRecord>& checked_admissions) {
  auto plan = [approval = approvals.at(0),
               add_records = MakeAdmissions(approvals, checked_admissions).plan](
                  const StationState& state,
                  store::Transaction& transaction) -> std::optional<Status> {
    const SharedSpare spare = FindSpare(state, approval.key_fingerprint);
    if (!spare || (approval.is_coordinator && spare->coordinator_approvals.empty())) {
      return MakeError(StatusCode::kConflict, "board {} is no spare for this node",
                       approval.board_serial);
    }
    const std::string key = EncodeSpare(*spare).key;
    std::optional<Status> status = add_records(state, transaction);
    if (!status) transaction.conditions.push_back({key, state.GetKeyRevision(key)});
    return status;
  };
  return {.subject = "spares", .plan = std::move(plan)};
}

}  // namespace codedlm::coordinator
