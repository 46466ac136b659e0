#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/task_runner.h"

namespace codedlm::coordinator {

// Runs long computations as chains of short tasks, so that no pass waits for more than one step.
class StepRunner {
 public:
  explicit StepRunner(TaskRunner& tasks) : tasks_(tasks) {}
  StepRunner(const StepRunner&) = delete;
  StepRunner& operator=(const StepRunner&) = delete;
  ~StepRunner() { tasks_.CancelTasks(kLane); }

  // Calls `run_step` on any thread, once for each task, until it returns false. `on_done`, if it
  // is set, follows on the loop. Neither runs after this object is destroyed. `is_urgent`, if it is
  // set, runs on the loop before each step. Other steps are bulk tasks.
  void RunSteps(std::function<bool()> run_step, std::function<void()> on_done,
                std::function<bool()> is_urgent = nullptr) {
    SubmitStep(
        std::make_shared<Job>(Job{std::move(run_step), std::move(on_done), std::move(is_urgent)}));
  }

 private:
  static constexpr uint32_t kLane = UINT32_MAX;  // RoundRunner counts its lanes from 0.

  struct Job {
    std::function<bool()> run_step;
    std::function<void()> on_done;
    std::function<bool()> is_urgent;
    bool has_next_step = true;
  };

  void SubmitStep(const std::shared_ptr<Job>& job) {
    tasks_.SubmitTask(
        {.lane = kLane,
         .is_bulk = !job->is_urgent || !job->is_urgent(),
         .is_yielding = true,
         .work = [job](size_t /*thread_index*/) { job->has_next_step = job->run_step(); },
         .on_done =
             [this, job] {
               if (job->has_next_step) return SubmitStep(job);
               if (job->on_done) job->on_done();
             }});
  }

  TaskRunner& tasks_;
};

}  // namespace codedlm::coordinator
