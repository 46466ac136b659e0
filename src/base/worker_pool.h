#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/task_runner.h"

namespace codedlm {

// The production TaskRunner. Workers put finished tasks on a completion queue, which the loop
// drains. Without workers the loop runs every task itself, and reads the network between them.
class WorkerPool final : public TaskRunner {
 public:
  // Each worker first calls `initialize_thread`.
  WorkerPool(
      EventLoop& loop, size_t worker_count, const std::function<void()>& initialize_thread = [] {});
  // Waits for the running work, and drops all other tasks.
  ~WorkerPool() override;

  size_t GetThreadCount() const override { return workers_.size() + 1; }
  void SubmitTask(ComputeTask task) override;
  void CancelTasks(uint32_t lane) override;

 private:
  class TaskQueue {
   public:
    bool IsEmpty() const { return tasks_[0].empty() && tasks_[1].empty(); }
    void PushTask(ComputeTask task) { tasks_[task.is_bulk].push_back(std::move(task)); }
    ComputeTask PopTask();
    void RemoveLane(uint32_t lane);

   private:
    std::array<std::deque<ComputeTask>, 2> tasks_;  // By is_bulk.
  };

  void ScheduleLoopTasks();
  void RunLoopTasks();
  void RunWorker(size_t worker_index);
  void DrainCompletions();

  EventLoop& loop_;
  TaskQueue loop_tasks_;
  bool are_loop_tasks_scheduled_ = false;

  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  TaskQueue worker_tasks_;
  std::vector<std::optional<uint32_t>> running_lanes_;  // By worker.
  std::deque<ComputeTask> completions_;
  bool is_drain_posted_ = false;
  bool is_stopping_ = false;

  std::condition_variable task_submitted_;
  std::condition_variable task_finished_;
  std::vector<std::thread> workers_;
  CallbackGuard guard_;
};

}  // namespace codedlm
