#pragma once

#include <optional>
#include <utility>

#include "base/event_loop.h"
#include "coordinator/control/state/mirror.h"
#include "coordinator/control/state/records.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// Commits one transaction at a time, and does not report its outcome. When the committer is idle
// again, its user plans the next transaction from the mirror, which repeats whatever is missing.
// Every transaction must have conditions that make a repeated or late copy harmless.
class Committer {
 public:
  Committer(EventLoop& loop, store::KeyValueStore& store, Mirror& mirror, LogCounters& counters,
            EventLoop::Task on_idle);

  bool IsIdle() const { return !attempt_guard_ && mirror_.IsLoaded(); }
  // Requires IsIdle. Does nothing if `transaction` has no writes.
  void CommitTransaction(store::Transaction transaction);
  // Returns, once, the error with which the store has rejected the last transaction for its
  // content. No repetition can succeed.
  Status TakeRejection() { return std::exchange(rejection_, {}); }

 private:
  void CheckAttempt();
  void FinishAttempt();

  EventLoop& loop_;
  store::KeyValueStore& store_;
  Mirror& mirror_;
  LogCounters& counters_;
  EventLoop::Task on_idle_;
  std::optional<CallbackGuard> attempt_guard_;  // Exists during an attempt.
  uint64_t attempt_term_ = 0;
  TimePoint attempt_start_time_;
  TimePoint attempt_deadline_;
  Status rejection_;
};

}  // namespace codedlm::coordinator
