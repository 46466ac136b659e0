#include "coordinator/control/state/committer.h"

#include <utility>

namespace codedlm::coordinator {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(50);
// Above the 1.6 s that an SD card stalls.
constexpr Duration kAttemptTimeout = std::chrono::seconds(2);

}  // namespace

Committer::Committer(EventLoop& loop, store::KeyValueStore& store, Mirror& mirror,
                     LogCounters& counters, EventLoop::Task on_idle)
    : loop_(loop),
      store_(store),
      mirror_(mirror),
      counters_(counters),
      on_idle_(std::move(on_idle)) {}

void Committer::CommitTransaction(store::Transaction transaction) {
  CODEDLM_CHECK(IsIdle());
  if (transaction.GetWriteCount() == 0) return;
  ++counters_.transactions;
  attempt_guard_.emplace();
  attempt_term_ = mirror_.GetTerm();
  attempt_start_time_ = loop_.GetTime();
  attempt_deadline_ = attempt_start_time_ + kAttemptTimeout;
  auto on_result = [this](Result<store::StorePosition> position) {
    if (!position.IsOk()) {
      if (position.GetStatus().GetCode() == StatusCode::kInvalidArgument)
        rejection_ = position.GetStatus();
      attempt_deadline_ = {};  // The next check ends the attempt, which limits the retry rate.
      return;
    }
    attempt_term_ = position->term;
    mirror_.WaitForRevision(position->revision, attempt_guard_->WrapCallback(
                                                    [this](const Status&) { FinishAttempt(); }));
  };
  store_.CommitTransaction(std::move(transaction), attempt_guard_->WrapCallback(on_result));
  loop_.ScheduleTask(kCheckInterval, attempt_guard_->WrapCallback([this] { CheckAttempt(); }));
}

void Committer::CheckAttempt() {
  // etcd drops a proposal that it forwarded to a dead leader, and reports it only after seconds.
  if (mirror_.GetTerm() > attempt_term_ || loop_.GetTime() >= attempt_deadline_) {
    ++counters_.failed_transactions;
    return FinishAttempt();
  }
  mirror_.RefreshTerm();
  loop_.ScheduleTask(kCheckInterval, attempt_guard_->WrapCallback([this] { CheckAttempt(); }));
}

void Committer::FinishAttempt() {
  attempt_guard_.reset();
  on_idle_();
}

}  // namespace codedlm::coordinator
