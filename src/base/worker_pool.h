#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/task_runner.h"

namespace codedlm {

struct WorkerPoolOptions {
  // Each worker first calls this.
  std::function<void()> initialize_thread = [] {};
  // Workers poll for this long after the last task or submission, and then sleep.
  Duration poll_duration{};
  // Whether the loop runs a task that is not bulk when no worker is free for it. No task may
  // block then.
  bool uses_loop_thread = false;
  // A bulk task that has waited this long precedes all others. Without a limit, saturated threads
  // let bulk tasks accumulate, with all the memory that they capture.
  Duration max_bulk_wait = Duration::max();
};

// The production TaskRunner. Workers put finished tasks on a completion queue, which the loop
// drains. Without workers the loop runs every task itself, and reads the network between them.
class WorkerPool final : public TaskRunner {
 public:
  WorkerPool(EventLoop& loop, size_t worker_count, WorkerPoolOptions options = {});
  // Waits for the running work, and drops all other tasks.
  ~WorkerPool() override;

  size_t GetThreadCount() const override { return workers_.size() + 1; }
  void SubmitTask(ComputeTask task) override;
  void CancelTasks(uint32_t lane) override;

 private:
  class TaskQueue {
   public:
    bool IsEmpty() const { return CountTasks() == 0; }
    size_t CountNonBulkTasks() const { return tasks_[kNormal].size() + tasks_[kYielding].size(); }
    size_t CountTasks() const { return CountNonBulkTasks() + tasks_[kBulk].size(); }
    void PushTask(ComputeTask task);
    ComputeTask PopTask(Duration max_bulk_wait);
    void RemoveLane(uint32_t lane);

   private:
    enum Priority : uint8_t { kNormal, kYielding, kBulk, kPriorityCount };

    struct Entry {
      ComputeTask task;
      std::chrono::steady_clock::time_point submission_time;  // Only of a bulk task.
    };

    std::array<std::deque<Entry>, kPriorityCount> tasks_;
  };

  void ScheduleLoopTasks();
  void RunLoopTasks();
  std::optional<ComputeTask> TakeLoopTask(bool allows_bulk);
  // These two require a lock of mutex_.
  bool HasTaskForLoop() const;
  // Returns false if the pool is stopping.
  bool WaitForTask(std::unique_lock<std::mutex>& lock);
  void RunWorker(size_t worker_index);
  void DrainCompletions();

  EventLoop& loop_;
  const WorkerPoolOptions options_;
  TaskQueue loop_tasks_;
  bool are_loop_tasks_scheduled_ = false;

  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  TaskQueue worker_tasks_;
  std::vector<std::optional<uint32_t>> running_lanes_;  // By worker.
  size_t sleeping_count_ = 0;
  std::deque<ComputeTask> completions_;
  bool is_drain_posted_ = false;
  bool is_stopping_ = false;

  // Polling workers watch this. It changes with each submission, and when the pool stops.
  alignas(64) std::atomic<uint32_t> generation_ = 0;
  alignas(64) std::condition_variable task_submitted_;
  std::condition_variable task_finished_;
  std::vector<std::thread> workers_;
  CallbackGuard guard_;
};

}  // namespace codedlm
