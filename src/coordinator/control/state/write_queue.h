#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>

#include "coordinator/control/state/committer.h"

namespace codedlm::coordinator {

// One intended change of the store, such as a submission or a cancellation.
struct Mutation {
  // Mutations with the same subject never share a transaction.
  std::string subject;
  // Returns the final status if `state` has the change or rules it out. Otherwise adds at most
  // kMaxMutationOperations conditions and as many writes to `transaction`, and returns nullopt.
  std::function<std::optional<Status>(const StationState& state, store::Transaction& transaction)>
      plan;
  std::optional<TimePoint> deadline;    // After it, the status is kUnavailable.
  std::function<void(Status)> on_done;  // May be empty.
  // It may need many transactions, so it follows all mutations without this flag.
  bool is_bulk = false;
};

inline constexpr size_t kMaxMutationOperations = 72;

// Commits mutations in groups, and plans each one again until the mirror shows its result. One
// that the store rejects fails with kInvalidArgument, and no other fails with it.
class WriteQueue {
 public:
  WriteQueue(EventLoop& loop, store::KeyValueStore& store, Mirror& mirror, LogCounters& counters);

  // Callers bound the number of mutations. Callbacks never run from inside this call.
  void AddMutation(Mutation mutation);
  bool HasSubject(const std::string& subject) const;
  // Call periodically, for deadlines and for mutations that waited for the mirror to load.
  void RunMutations();

 private:
  struct Entry {
    Mutation mutation;
    bool is_in_attempt = false;  // The latest transaction has its writes.
    bool is_isolated = false;    // It was in a rejected group, and shares no further transaction.
    std::optional<Status> status;
  };

  bool HasExpired(const Mutation& mutation) const;
  void FinishAttempt();
  store::Transaction PlanGroup();

  EventLoop& loop_;
  Mirror& mirror_;
  Committer committer_;
  std::list<Entry> entries_;
  bool is_run_posted_ = false;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
