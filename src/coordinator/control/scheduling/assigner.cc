#include "coordinator/control/scheduling/assigner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/control/scheduling/outcome_planner.h"
#include "coordinator/control/scheduling/retention_planner.h"
#include "coordinator/control/state/mutations.h"

namespace codedlm::coordinator {
namespace {

// A decision adds at most this many conditions, and two writes.
constexpr size_t kMaxDecisionConditions = 4;
constexpr size_t kMaxDeletionsPerCommit = 32;

bool HasRoom(const store::Transaction& transaction) {
  return std::max(transaction.conditions.size(), transaction.GetWriteCount()) +
             kMaxDecisionConditions <=
         store::kMaxTransactionOperations;
}

void WriteOutcome(const PlannedOutcome& outcome, store::Transaction& transaction) {
  const auto& [entry, state, reason] = outcome;
  if (entry->record->IsFinished()) return PlanWithheldOutcome(*entry, state, reason, transaction);
  entry->RequireSameAssignment(transaction);
  // A token that arrives meanwhile shows that a refusal is wrong.
  if (state == RequestState::kRefused) entry->RequireSameAnswer(transaction);
  transaction.puts.push_back(EncodeOutcome(entry->record->id, state, reason));
}

void LogOwnerChange(const PlannedAssignment& plan) {
  const std::optional<uint32_t> previous_id = plan.entry->assignment.owner_id;
  const std::optional<uint32_t> owner_id = plan.assignment.owner_id;
  if (!previous_id || previous_id == owner_id) return;
  spdlog::info("request {} moves from coordinator {} to {} after {} tokens: {}",
               plan.GetRequest().id, *previous_id,
               owner_id ? fmt::format("coordinator {}", *owner_id) : "the queue",
               plan.GetRequest().answer.size(), plan.reason);
}

}  // namespace

Assigner::Assigner(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
                   Mirror& mirror, const CoordinatorMonitor& peers, ReaderTracker& readers,
                   LogCounters& counters)
    : options_(options),
      loop_(loop),
      mirror_(mirror),
      peers_(peers),
      readers_(readers),
      committer_(loop, store, mirror, counters, [this] { CommitDecisions(); }),
      clock_(options),
      balancer_(options),
      last_tick_time_(loop.GetTime()) {}

void Assigner::RunTick() {
  const Duration elapsed = loop_.GetTime() - last_tick_time_;
  last_tick_time_ += elapsed;
  // Time in which this replica could not have seen progress does not count towards a refusal.
  const bool is_observed =
      elapsed < kCoordinatorSilenceTimeout && mirror_.CheckFreshness(kMaxMirrorAge).IsOk();
  if (is_observed) {
    clock_.AdvanceTime(mirror_.GetState(), peers_.GetViews(), elapsed);
    balancer_.AdvanceTime(mirror_.GetState(), peers_.GetViews(), elapsed);
  }
  readers_.AdvanceTime(mirror_.GetState(), peers_.GetViews(), is_observed ? elapsed : Duration());
  CommitDecisions(/*may_balance=*/is_observed);
}

void Assigner::CommitDecisions(bool may_balance) {
  if (!committer_.IsIdle() || !peers_.IsAssigner()) return;
  const PlanningInput input{mirror_.GetState(), peers_.GetViews(), options_,
                            readers_,           balancer_,         loop_.GetTime()};
  store::Transaction transaction;
  // No request starts after a drain that this mirror does not have yet.
  transaction.conditions.push_back({kMaintenanceKey, input.state.GetKeyRevision(kMaintenanceKey)});
  std::set<const RequestEntry*> written_entries;
  for (const PlannedOutcome& outcome : PlanOutcomes(input, clock_)) {
    written_entries.insert(outcome.entry);
    if (HasRoom(transaction)) WriteOutcome(outcome, transaction);
  }
  std::vector<PlannedAssignment> plans = PlanAssignments(input);
  if (may_balance && plans.empty()) {
    if (const auto move = balancer_.PlanMove(input.state, input.views)) plans.push_back(*move);
  }
  for (const PlannedAssignment& plan : ListAssignments(input.state)) {
    if (PlanRunRecord(plan) != plan.entry->run_record) plans.push_back(plan);
  }
  for (const PlannedAssignment& plan : plans) {
    if (!HasRoom(transaction)) break;
    if (!written_entries.insert(plan.entry).second) continue;
    plan.entry->RequireSameAssignment(transaction);
    transaction.puts.push_back(
        EncodeAssignment(plan.GetRequest().id, plan.assignment, PlanRunRecord(plan)));
    LogOwnerChange(plan);
  }
  PlanDeletions(transaction);
  committer_.CommitTransaction(std::move(transaction));
}

RunRecord Assigner::PlanRunRecord(const PlannedAssignment& plan) const {
  return {clock_.GetCheckpoint(*plan.entry), plan.entry->run_record.crashes};
}

void Assigner::PlanDeletions(store::Transaction& transaction) const {
  const StationState& state = mirror_.GetState();
  if (HasRoom(transaction)) PlanRetentionClock(state, options_, loop_.GetTime(), transaction);
  for (const RequestEntry* entry : ListExpiredRequests(state, peers_.GetViews(), options_,
                                                       loop_.GetTime(), kMaxDeletionsPerCommit)) {
    if (!HasRoom(transaction)) break;
    const std::string& id = entry->record->id;
    transaction.conditions.push_back({MakeOutcomeKey(id), entry->outcome_revision});
    transaction.deleted_prefixes.push_back(MakeRequestPrefix(id));
    if (const std::string* index_key = state.FindIdempotencyIndexKey(id)) {
      transaction.conditions.push_back({*index_key, state.GetKeyRevision(*index_key)});
      transaction.deleted_prefixes.push_back(*index_key);
    }
  }
}

}  // namespace codedlm::coordinator
