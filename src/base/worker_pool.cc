#include "base/worker_pool.h"

#include <pthread.h>

#include <algorithm>

namespace codedlm {
namespace {

// The loop runs tasks for this long before it reads the network again.
constexpr Duration kLoopSlice = std::chrono::microseconds(50);

}  // namespace

ComputeTask WorkerPool::TaskQueue::PopTask() {
  std::deque<ComputeTask>& tasks = tasks_[tasks_[0].empty()];
  ComputeTask task = std::move(tasks.front());
  tasks.pop_front();
  return task;
}

void WorkerPool::TaskQueue::RemoveLane(uint32_t lane) {
  for (std::deque<ComputeTask>& tasks : tasks_) {
    std::erase_if(tasks, [&](const ComputeTask& task) { return task.lane == lane; });
  }
}

WorkerPool::WorkerPool(EventLoop& loop, size_t worker_count,
                       const std::function<void()>& initialize_thread)
    : loop_(loop), running_lanes_(worker_count) {
  for (size_t index = 0; index < worker_count; ++index) {
    workers_.emplace_back([this, index, initialize_thread] {
      initialize_thread();
      RunWorker(index);
    });
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  task_submitted_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

void WorkerPool::SubmitTask(ComputeTask task) {
  if (task.is_small || workers_.empty()) {
    loop_tasks_.PushTask(std::move(task));
    ScheduleLoopTasks();
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    worker_tasks_.PushTask(std::move(task));
  }
  task_submitted_.notify_one();
}

void WorkerPool::CancelTasks(uint32_t lane) {
  loop_tasks_.RemoveLane(lane);
  std::unique_lock lock(mutex_);
  worker_tasks_.RemoveLane(lane);
  task_finished_.wait(lock, [&] { return std::ranges::count(running_lanes_, lane) == 0; });
  std::erase_if(completions_, [&](const ComputeTask& task) { return task.lane == lane; });
}

void WorkerPool::ScheduleLoopTasks() {
  if (std::exchange(are_loop_tasks_scheduled_, true)) return;
  loop_.ScheduleTask(Duration::zero(), guard_.WrapCallback([this] { RunLoopTasks(); }));
}

void WorkerPool::RunLoopTasks() {
  const TimePoint end_time = loop_.GetTime() + kLoopSlice;
  while (!loop_tasks_.IsEmpty()) {
    const ComputeTask task = loop_tasks_.PopTask();
    task.work(0);
    task.on_done();
    if (loop_.GetTime() >= end_time) break;
  }
  are_loop_tasks_scheduled_ = false;
  if (!loop_tasks_.IsEmpty()) ScheduleLoopTasks();
}

void WorkerPool::RunWorker(size_t worker_index) {
  pthread_setname_np(pthread_self(), "worker");
  std::unique_lock lock(mutex_);
  while (true) {
    task_submitted_.wait(lock, [&] { return is_stopping_ || !worker_tasks_.IsEmpty(); });
    if (is_stopping_) return;
    ComputeTask task = worker_tasks_.PopTask();
    running_lanes_[worker_index] = task.lane;
    lock.unlock();
    task.work(worker_index + 1);
    lock.lock();
    running_lanes_[worker_index].reset();
    // The loop also destroys the task's captures.
    completions_.push_back(std::move(task));
    task_finished_.notify_one();
    if (std::exchange(is_drain_posted_, true)) continue;
    lock.unlock();
    loop_.PostTask(guard_.WrapCallback([this] { DrainCompletions(); }));
    lock.lock();
  }
}

// Takes one completion at a time, because its callback may cancel the others.
void WorkerPool::DrainCompletions() {
  while (true) {
    std::unique_lock lock(mutex_);
    is_drain_posted_ = !completions_.empty();
    if (completions_.empty()) return;
    const ComputeTask task = std::move(completions_.front());
    completions_.pop_front();
    lock.unlock();
    task.on_done();
  }
}

}  // namespace codedlm
