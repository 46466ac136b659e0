#include "coordinator/self_check/self_checker.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <vector>

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

// Unless they are urgent, code checks use 1/32 of one core in the long run. The burst lets the few
// checks of a request on an idle station run without a pause. See journal/self-check.md.
constexpr int kPausePerCheckTime = 32;
constexpr Duration kCheckBurstTime = 1s;
constexpr Duration kMaxCheckPause = 100ms;
// A code check that lasts this long hangs. The time is counted in core tests, which do not advance
// while the process is suspended.
constexpr Duration kCodeCheckTimeout = 60s;

Duration ReadCheckerCpuTime() {
  timespec time{};
  CODEDLM_CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Status RunOnEveryCore(const std::function<Status()>& test) {
  cpu_set_t allowed_cores;
  CODEDLM_CHECK(sched_getaffinity(getpid(), sizeof(allowed_cores), &allowed_cores) == 0);
  Status status;
  std::thread([&] {
    for (int core = 0; core < CPU_SETSIZE && status.IsOk(); ++core) {
      if (!CPU_ISSET(core, &allowed_cores)) continue;
      cpu_set_t one_core;
      CPU_ZERO(&one_core);
      CPU_SET(core, &one_core);
      // This fails for a core that has just gone offline.
      if (sched_setaffinity(0, sizeof(one_core), &one_core) == 0)
        status = test().AddContext(fmt::format("core {}", core));
    }
  }).join();
  return status;
}

struct SelfChecker::Gate {
  Gate(SelfChecker& owner, EventLoop& task_loop, bool has_urgent_tasks)
      : checker(owner), loop(task_loop), is_urgent(has_urgent_tasks) {
    const std::lock_guard lock(checker.mutex_);
    checker.gates_.insert(this);
  }
  ~Gate() {
    const std::lock_guard lock(checker.mutex_);
    checker.gates_.erase(this);
  }

  SelfChecker& checker;
  EventLoop& loop;
  const bool is_urgent;
  std::vector<EventLoop::Task> waiting_tasks;  // For the next check.
  std::vector<EventLoop::Task> covered_tasks;  // Added before the running check began.
};

SelfChecker::SelfChecker(Options options)
    : options_(std::move(options)),
      code_thread_([this] { RunCodeChecks(); }),
      core_thread_([this] { RunCoreTests(); }) {}

SelfChecker::~SelfChecker() {
  {
    const std::lock_guard lock(mutex_);
    CODEDLM_CHECK(gates_.empty());
    is_stopped_ = true;
  }
  task_added_.notify_all();
  stopped_.notify_all();
  code_thread_.join();
  core_thread_.join();
}

CheckGate SelfChecker::MakeGate(EventLoop& loop, bool is_urgent) {
  return [this, gate = std::make_shared<Gate>(*this, loop, is_urgent)](EventLoop::Task task) {
    const std::lock_guard lock(mutex_);
    gate->waiting_tasks.push_back(std::move(task));
    if (gate->waiting_tasks.size() == 1) task_added_.notify_one();
  };
}

bool SelfChecker::HasWaitingTask(bool must_be_urgent) const {
  return std::ranges::any_of(gates_, [&](const Gate* gate) {
    return !gate->waiting_tasks.empty() && (gate->is_urgent || !must_be_urgent);
  });
}

bool SelfChecker::RunCheck(const std::function<Status()>& check,
                           std::unique_lock<std::mutex>& lock) {
  if (is_stopped_) return false;
  lock.unlock();
  const Status status = check();
  lock.lock();
  if (is_stopped_ || status.IsOk()) return !is_stopped_;
  is_stopped_ = true;
  lock.unlock();
  options_.on_failure(status);
  return false;
}

void SelfChecker::RunCodeChecks() {
  pthread_setname_np(pthread_self(), "code-check");
  TimePoint next_check_time;
  std::unique_lock lock(mutex_);
  while (true) {
    task_added_.wait_for(lock, options_.idle_check_period,
                         [this] { return is_stopped_ || HasWaitingTask(false); });
    task_added_.wait_until(lock, next_check_time,
                           [this] { return is_stopped_ || HasWaitingTask(true); });
    if (is_stopped_) return;
    for (Gate* gate : gates_) gate->covered_tasks = std::exchange(gate->waiting_tasks, {});
    const TimePoint start_time = std::chrono::steady_clock::now();
    const Duration start_cpu_time = ReadCheckerCpuTime();
    if (!RunCheck(options_.check_code, lock)) return;
    core_tests_since_code_check_ = 0;
    for (Gate* gate : gates_) {
      if (gate->covered_tasks.empty()) continue;
      gate->loop.PostTask([tasks = std::exchange(gate->covered_tasks, {})] {
        for (const EventLoop::Task& task : tasks) task();
      });
    }
    next_check_time =
        std::clamp(next_check_time, start_time - kCheckBurstTime, start_time) +
        std::min(kMaxCheckPause, kPausePerCheckTime * (ReadCheckerCpuTime() - start_cpu_time));
  }
}

void SelfChecker::RunCoreTests() {
  pthread_setname_np(pthread_self(), "core-test");
  std::unique_lock lock(mutex_);
  do {
    stopped_.wait_for(lock, options_.core_test_period, [this] { return is_stopped_; });
    CODEDLM_CHECK(is_stopped_ ||
                  ++core_tests_since_code_check_ * options_.core_test_period < kCodeCheckTimeout);
  } while (RunCheck(options_.test_cores, lock));
}

}  // namespace codedlm::coordinator
