#include "coordinator/control/state/write_queue.h"

#include <algorithm>
#include <set>
#include <utility>

namespace codedlm::coordinator {
namespace {

// A group stops growing at this size, because etcd keeps its recent log entries in memory.
constexpr size_t kMaxGroupBytes = 64 << 10;

bool CanGrowGroup(const store::Transaction& transaction) {
  size_t bytes = 0;
  for (const store::Transaction::Put& put : transaction.puts) bytes += put.value.size();
  const size_t operation_count =
      std::max(transaction.conditions.size(), transaction.GetWriteCount());
  return bytes < kMaxGroupBytes &&
         operation_count + kMaxMutationOperations <= store::kMaxTransactionOperations;
}

}  // namespace

WriteQueue::WriteQueue(EventLoop& loop, store::KeyValueStore& store, Mirror& mirror,
                       LogCounters& counters)
    : loop_(loop),
      mirror_(mirror),
      committer_(loop, store, mirror, counters, [this] { RunMutations(); }) {}

void WriteQueue::AddMutation(Mutation mutation) {
  const auto is_overtaken = [&](const Entry& entry) {
    return entry.mutation.is_bulk && !mutation.is_bulk;
  };
  const auto position = std::ranges::find_if(entries_, is_overtaken);
  entries_.insert(position, {.mutation = std::move(mutation)});
  if (std::exchange(is_run_posted_, true)) return;
  loop_.PostTask(guard_.WrapCallback([this] {
    is_run_posted_ = false;
    RunMutations();
  }));
}

bool WriteQueue::HasSubject(const std::string& subject) const {
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return entry.mutation.subject == subject; });
}

bool WriteQueue::HasExpired(const Mutation& mutation) const {
  return mutation.deadline && (loop_.GetTime() >= *mutation.deadline || mirror_.IsCutOff());
}

void WriteQueue::FinishAttempt() {
  const Status rejection = committer_.TakeRejection();
  for (Entry& entry : entries_) {
    if (!std::exchange(entry.is_in_attempt, false) || rejection.IsOk()) continue;
    if (!std::exchange(entry.is_isolated, true)) continue;
    entry.status = MakeError(StatusCode::kInvalidArgument, "the store rejects this write: {}",
                             rejection.GetMessage());
  }
}

store::Transaction WriteQueue::PlanGroup() {
  const StationState& state = mirror_.GetState();
  // A store gets its cluster version first. With this condition, no write that was planned
  // for an earlier version follows a migration.
  if (!state.HasClusterVersion() || state.GetClusterVersionRecord().IsMigrating()) return {};
  store::Transaction transaction{
      .conditions = {{kClusterVersionKey, state.GetKeyRevision(kClusterVersionKey)}}};
  std::set<std::string> subjects;
  for (Entry& entry : entries_) {
    if (entry.status || subjects.contains(entry.mutation.subject)) continue;
    if (!CanGrowGroup(transaction) || (entry.is_isolated && !subjects.empty())) break;
    entry.status = entry.mutation.plan(state, transaction);
    if (entry.status) continue;
    entry.is_in_attempt = true;
    subjects.insert(entry.mutation.subject);
    if (entry.is_isolated) break;
  }
  return transaction;
}

void WriteQueue::RunMutations() {
  if (committer_.IsIdle()) {
    FinishAttempt();
    committer_.CommitTransaction(PlanGroup());
  }
  std::list<Entry> finished;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (!entry->status && HasExpired(entry->mutation)) {
      entry->status =
          MakeError(StatusCode::kUnavailable, "the store did not confirm the write in time");
    }
    if (entry->status) finished.splice(finished.end(), entries_, entry);
  }
  for (const Entry& entry : finished) {
    if (entry.mutation.on_done) entry.mutation.on_done(*entry.status);
  }
}

}  // namespace codedlm::coordinator
