#pragma once

#include <list>

#include "base/task_runner.h"
#include "base/thread_pool.h"
#include "testing/fakes/simulated_loop.h"

namespace codedlm::testing {

// Completes each task after a seeded delay, so that tasks overtake each other and the network.
class SimulatedTaskRunner final : public TaskRunner {
 public:
  // With more than one thread in `pool`, the work of all submitted tasks runs concurrently as soon
  // as one of them is due. The order of their completions stays the same.
  SimulatedTaskRunner(Scheduler& scheduler, SimulatedLoop& loop, ThreadPool& pool,
                      DurationRange delay)
      : scheduler_(scheduler), loop_(loop), pool_(pool), delay_(delay) {}

  size_t GetThreadCount() const override { return pool_.GetThreadCount(); }
  void SubmitTask(ComputeTask task) override;
  void CancelTasks(uint32_t lane) override;

 private:
  struct Entry {
    uint64_t id = 0;
    ComputeTask task;
    bool has_run = false;
  };

  void CompleteTask(uint64_t id);

  Scheduler& scheduler_;
  SimulatedLoop& loop_;
  ThreadPool& pool_;
  DurationRange delay_;
  std::list<Entry> entries_;
  uint64_t last_id_ = 0;
  CallbackGuard guard_;
};

}  // namespace codedlm::testing
