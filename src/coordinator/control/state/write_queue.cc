#include "coordinator/control/state/write_queue.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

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
  mutations_.push_back(std::move(mutation));
  if (std::exchange(is_run_posted_, true)) return;
  loop_.PostTask(guard_.WrapCallback([this] {
    is_run_posted_ = false;
    RunMutations();
  }));
}

bool WriteQueue::HasSubject(const std::string& subject) const {
  return std::any_of(mutations_.begin(), mutations_.end(),
                     [&](const Mutation& mutation) { return mutation.subject == subject; });
}

bool WriteQueue::HasExpired(const Mutation& mutation) const {
  return mutation.deadline && (loop_.GetTime() >= *mutation.deadline || mirror_.IsCutOff());
}

void WriteQueue::RunMutations() {
  const StationState& state = mirror_.GetState();
  // An empty store gets its cluster version first. With this condition, no write that was planned
  // for an earlier version follows a migration.
  const bool can_plan =
      committer_.IsIdle() && !state.IsEmpty() && !state.GetClusterVersionRecord().IsMigrating();
  store::Transaction transaction{
      .conditions = {{kClusterVersionKey, state.GetKeyRevision(kClusterVersionKey)}}};
  std::set<std::string> subjects;
  std::vector<std::pair<Mutation, Status>> finished;
  for (auto mutation = mutations_.begin(); mutation != mutations_.end();) {
    std::optional<Status> status;
    if (can_plan && !subjects.contains(mutation->subject) && CanGrowGroup(transaction)) {
      status = mutation->plan(state, transaction);
      if (!status) subjects.insert(mutation->subject);
    }
    if (!status && HasExpired(*mutation)) {
      status = MakeError(StatusCode::kUnavailable, "the store did not confirm the write in time");
    }
    if (status) finished.emplace_back(std::move(*mutation), std::move(*status));
    mutation = status ? mutations_.erase(mutation) : std::next(mutation);
  }
  if (committer_.IsIdle()) committer_.CommitTransaction(std::move(transaction));
  for (const auto& [mutation, status] : finished) {
    if (mutation.on_done) mutation.on_done(status);
  }
}

}  // namespace codedlm::coordinator
