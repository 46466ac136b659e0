#include "coordinator/control/state/migrations.h"

#include <vector>

namespace codedlm::coordinator {
namespace {

// Each step rewrites the record, so a late or concurrent copy of a step fails this condition.
void PlanRecordWrite(const StationState& state, const ClusterVersionRecord& record,
                     store::Transaction& transaction) {
  transaction.conditions.push_back({kClusterVersionKey, state.GetKeyRevision(kClusterVersionKey)});
  transaction.puts.push_back(EncodeClusterVersion(record));
}

// Before cluster version 5, the store did not record whether an answer has been read.
void PlanUndeliveredMarks(const StationState& state, store::Transaction& transaction) {
  if (state.GetClusterVersion() >= kClusterVersion5) return;
  for (const auto* requests : {&state.GetActiveRequests(), &state.GetFinishedRequests()}) {
    for (const auto& [order, entry] : *requests) {
      if (transaction.GetWriteCount() == kMaxMigrationWrites) return;
      if (entry->is_undelivered) continue;
      transaction.conditions.push_back({MakeSpecKey(entry->record->id), entry->spec_revision});
      transaction.puts.push_back(EncodeUndelivered(entry->record->id));
    }
  }
}

}  // namespace

std::span<const Migration> ListMigrations() {
  // Append only, because ClusterVersionRecord::migration_count is an index into this list.
  static const std::vector<Migration> kMigrations = {
      {kClusterVersion6, "mark earlier answers as unread", &PlanUndeliveredMarks}};
  return kMigrations;
}

store::Transaction PlanVersionRaise(const StationState& state, uint32_t target_version) {
  ClusterVersionRecord record = state.GetClusterVersionRecord();
  record.target_version = target_version;
  store::Transaction transaction;
  PlanRecordWrite(state, record, transaction);
  return transaction;
}

store::Transaction PlanMigrationStep(const StationState& state,
                                     std::span<const Migration> migrations) {
  ClusterVersionRecord record = state.GetClusterVersionRecord();
  store::Transaction transaction;
  for (; record.migration_count < migrations.size(); ++record.migration_count) {
    const Migration& migration = migrations[record.migration_count];
    if (migration.cluster_version > record.target_version) break;
    migration.plan(state, transaction);
    if (transaction.GetWriteCount() > 0) break;
  }
  if (transaction.GetWriteCount() == 0) record.version = record.target_version;
  PlanRecordWrite(state, record, transaction);
  return transaction;
}

Status RequireClusterVersion(const StationState& state, uint32_t min_version) {
  if (state.GetClusterVersion() >= min_version) return {};
  return MakeError(StatusCode::kUnavailable,
                   "this needs cluster version {}, and the station has version {} until all its "
                   "coordinators are upgraded",
                   min_version, state.GetClusterVersion());
}

}  // namespace codedlm::coordinator
