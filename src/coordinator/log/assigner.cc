#include "coordinator/log/assigner.h"

#include <algorithm>
#include <utility>

namespace codedlm {
namespace {

// A decision adds at most this many conditions, and one write.
constexpr size_t kMaxDecisionConditions = 4;
constexpr size_t kMaxDeletionsPerCommit = 32;
// The size limits never delete an answer before its client has had this long to read it.
constexpr Duration kMinRetentionPeriod = std::chrono::seconds(60);
constexpr Duration kMinRecoveryTime = std::chrono::seconds(30);

bool HasRoom(const Transaction& transaction) {
  return transaction.conditions.size() + kMaxDecisionConditions <= kMaxTransactionOperations;
}

}  // namespace

Assigner::Assigner(const RequestLogOptions& options, EventLoop& loop, KeyValueStore& store,
                   Mirror& mirror, const PeerMonitor& peers, LogCounters& counters)
    : options_(options),
      loop_(loop),
      mirror_(mirror),
      peers_(peers),
      committer_(loop, store, mirror, counters, [this] { CommitDecisions(); }),
      pauses_(std::max(kMinRecoveryTime, 2 * options.refusal_timeout)),
      last_tick_time_(loop.GetTime()) {}

void Assigner::RunTick() {
  const Duration elapsed = loop_.GetTime() - last_tick_time_;
  last_tick_time_ += elapsed;
  // Time in which this replica could not have seen progress does not count towards a refusal.
  if (elapsed < options_.heartbeat_timeout && mirror_.CheckFreshness(kMaxMirrorAge).IsOk()) {
    pauses_.AdvanceTime(mirror_.GetState(), peers_.GetViews(), elapsed);
  }
  CommitDecisions();
}

void Assigner::CommitDecisions() {
  if (!committer_.IsIdle() || !peers_.IsAssigner()) return;
  Transaction transaction;
  const std::set<std::string> refused_ids = PlanRefusals(transaction);
  for (const PlannedAssignment& plan :
       PlanAssignments(mirror_.GetState(), peers_.GetViews(), options_, service_order_)) {
    if (!HasRoom(transaction)) break;
    const std::string& id = plan.entry->record->id;
    if (refused_ids.contains(id)) continue;
    plan.entry->RequireSameAssignment(transaction);
    transaction.puts.push_back(EncodeAssignment(id, plan.assignment));
  }
  PlanDeletions(transaction);
  committer_.CommitTransaction(std::move(transaction));
}

std::set<std::string> Assigner::PlanRefusals(Transaction& transaction) const {
  std::set<std::string> ids;
  for (const auto& [order, entry] : mirror_.GetState().GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    if (!HasRoom(transaction)) break;
    if (pauses_.GetPausedTime(request.id) < options_.refusal_timeout) continue;
    const std::string reason = FindPauseReason(request, peers_.GetViews());
    if (reason.empty()) continue;
    entry->RequireSameAssignment(transaction);
    entry->RequireSameAnswer(transaction);
    const double seconds = std::chrono::duration<double>(options_.refusal_timeout).count();
    transaction.puts.push_back(EncodeOutcome(
        request.id, RequestState::kRefused, fmt::format("paused for {:g} s: {}", seconds, reason)));
    ids.insert(request.id);
  }
  return ids;
}

void Assigner::PlanDeletions(Transaction& transaction) const {
  const StationState& state = mirror_.GetState();
  size_t request_count = state.GetFinishedRequests().size();
  uint64_t bytes = state.GetFinishedBytes();
  for (const auto& [order, entry] : state.GetFinishedRequests()) {
    if (!HasRoom(transaction) || transaction.deleted_prefixes.size() == kMaxDeletionsPerCommit)
      break;
    const Duration age = loop_.GetTime() - entry->finish_time;
    const bool is_over_limit =
        request_count > options_.max_retained_requests || bytes > options_.max_retained_bytes;
    if (age < options_.retention_period && !(is_over_limit && age >= kMinRetentionPeriod)) break;
    const std::string& id = entry->record->id;
    transaction.conditions.push_back({MakeOutcomeKey(id), entry->outcome_revision});
    transaction.deleted_prefixes.push_back(MakeRequestPrefix(id));
    --request_count;
    bytes -= entry->stored_bytes;
  }
}

}  // namespace codedlm
