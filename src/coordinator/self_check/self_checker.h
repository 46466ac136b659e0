#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "base/check_gate.h"
#include "base/status.h"

namespace codedlm::coordinator {

// Calls `test` on each core that this process may use, from a thread of its own. Returns the first
// error, with the core's number.
Status RunOnEveryCore(const std::function<Status()>& test);

// Checks the code on one thread, for all gates at once, and tests the cores on another.
class SelfChecker {
 public:
  struct Options {
    std::function<Status()> check_code;
    std::function<Status()> test_cores;
    // Called once, on one of the checker's threads. All gates are closed by then, and stay closed.
    std::function<void(Status error)> on_failure;
    // Between code checks while no task waits.
    Duration idle_check_period = std::chrono::seconds(1);
    Duration core_test_period = std::chrono::seconds(5);
  };

  explicit SelfChecker(Options options);
  // All gates must have been destroyed.
  ~SelfChecker();

  // The gate and its copies must be destroyed before `loop`. The tasks of an urgent gate do not
  // wait for the pause that limits the checks' CPU time, so its user must limit their rate.
  CheckGate MakeGate(EventLoop& loop, bool is_urgent = false);

 private:
  struct Gate;

  void RunCodeChecks();
  void RunCoreTests();
  bool HasWaitingTask(bool must_be_urgent) const;
  // Unlocks `lock`, and runs `check`. Returns false if the checker has stopped or failed.
  bool RunCheck(const std::function<Status()>& check, std::unique_lock<std::mutex>& lock);

  const Options options_;
  std::mutex mutex_;  // Guards the members from here to is_stopped_, and the tasks of the gates.
  std::set<Gate*> gates_;
  uint32_t core_tests_since_code_check_ = 0;
  bool is_stopped_ = false;
  std::condition_variable task_added_;
  std::condition_variable stopped_;
  std::thread code_thread_;
  std::thread core_thread_;
};

}  // namespace codedlm::coordinator
