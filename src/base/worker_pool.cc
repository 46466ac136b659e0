#include "base/worker_pool.h"

#include <pthread.h>

#include <algorithm>

#include "base/spin_wait.h"

namespace codedlm {
namespace {

// The loop runs tasks for this long before it reads the network again.
constexpr Duration kLoopSlice = std::chrono::microseconds(50);

}  // namespace

void WorkerPool::TaskQueue::PushTask(ComputeTask task) {
  if (task.is_bulk)
    return tasks_[kBulk].push_back({std::move(task), std::chrono::steady_clock::now()});
  const Priority priority = task.is_yielding ? kYielding : kNormal;
  tasks_[priority].push_back({std::move(task), {}});
}

ComputeTask WorkerPool::TaskQueue::PopTask(Duration max_bulk_wait) {
  std::deque<Entry>& bulk_tasks = tasks_[kBulk];
  const bool is_overdue =
      !bulk_tasks.empty() &&
      std::chrono::steady_clock::now() - bulk_tasks.front().submission_time >= max_bulk_wait;
  std::deque<Entry>& tasks =
      is_overdue ? bulk_tasks : *std::ranges::find_if_not(tasks_, std::ranges::empty);
  ComputeTask task = std::move(tasks.front().task);
  tasks.pop_front();
  return task;
}

void WorkerPool::TaskQueue::RemoveLane(uint32_t lane) {
  for (std::deque<Entry>& tasks : tasks_) {
    std::erase_if(tasks, [&](const Entry& entry) { return entry.task.lane == lane; });
  }
}

WorkerPool::WorkerPool(EventLoop& loop, size_t worker_count, WorkerPoolOptions options)
    : loop_(loop), options_(std::move(options)), running_lanes_(worker_count) {
  for (size_t index = 0; index < worker_count; ++index) {
    workers_.emplace_back([this, index] { RunWorker(index); });
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  ++generation_;
  task_submitted_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

void WorkerPool::SubmitTask(ComputeTask task) {
  if (task.is_small || workers_.empty()) {
    loop_tasks_.PushTask(std::move(task));
    ScheduleLoopTasks();
    return;
  }
  std::unique_lock lock = LockWithSpinning(mutex_);
  worker_tasks_.PushTask(std::move(task));
  const size_t polling_count =
      std::ranges::count(running_lanes_, std::optional<uint32_t>()) - sleeping_count_;
  const bool needs_wake_up = worker_tasks_.CountTasks() > polling_count;
  const bool has_task_for_loop = HasTaskForLoop();
  lock.unlock();
  ++generation_;
  if (needs_wake_up) task_submitted_.notify_one();
  if (has_task_for_loop) ScheduleLoopTasks();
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

// A bulk task does not follow another kind before the network is read, because what has arrived
// meanwhile may be more urgent.
void WorkerPool::RunLoopTasks() {
  const TimePoint end_time = loop_.GetTime() + kLoopSlice;
  bool allows_bulk = true;
  bool is_slice_over = false;
  while (!is_slice_over) {
    const std::optional<ComputeTask> task = TakeLoopTask(allows_bulk);
    if (!task) break;
    task->work(0);
    task->on_done();
    allows_bulk = task->is_bulk;
    is_slice_over = loop_.GetTime() >= end_time;
  }
  are_loop_tasks_scheduled_ = false;
  if (is_slice_over || !loop_tasks_.IsEmpty()) ScheduleLoopTasks();
}

std::optional<ComputeTask> WorkerPool::TakeLoopTask(bool allows_bulk) {
  if (loop_tasks_.CountNonBulkTasks() > 0) return loop_tasks_.PopTask(options_.max_bulk_wait);
  if (!workers_.empty()) {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    if (HasTaskForLoop()) return worker_tasks_.PopTask(options_.max_bulk_wait);
  }
  if (allows_bulk && !loop_tasks_.IsEmpty()) return loop_tasks_.PopTask(options_.max_bulk_wait);
  return std::nullopt;
}

bool WorkerPool::HasTaskForLoop() const {
  const size_t free_count = std::ranges::count(running_lanes_, std::optional<uint32_t>());
  return options_.uses_loop_thread && worker_tasks_.CountNonBulkTasks() > free_count;
}

bool WorkerPool::WaitForTask(std::unique_lock<std::mutex>& lock) {
  while (!is_stopping_ && worker_tasks_.IsEmpty()) {
    const uint32_t generation = generation_;
    lock.unlock();
    const bool has_changed =
        SpinUntil(options_.poll_duration, [&] { return generation_ != generation; });
    lock = LockWithSpinning(mutex_);
    if (has_changed || is_stopping_ || !worker_tasks_.IsEmpty()) continue;
    ++sleeping_count_;
    task_submitted_.wait(lock);
    --sleeping_count_;
  }
  return !is_stopping_;
}

void WorkerPool::RunWorker(size_t worker_index) {
  pthread_setname_np(pthread_self(), "worker");
  options_.initialize_thread();
  std::unique_lock lock(mutex_);
  while (WaitForTask(lock)) {
    ComputeTask task = worker_tasks_.PopTask(options_.max_bulk_wait);
    running_lanes_[worker_index] = task.lane;
    lock.unlock();
    task.work(worker_index + 1);
    lock = LockWithSpinning(mutex_);
    running_lanes_[worker_index].reset();
    // The loop also destroys the task's captures.
    completions_.push_back(std::move(task));
    task_finished_.notify_one();
    if (std::exchange(is_drain_posted_, true)) continue;
    lock.unlock();
    loop_.PostTask(guard_.WrapCallback([this] { DrainCompletions(); }));
    lock = LockWithSpinning(mutex_);
  }
}

// Takes one completion at a time, because its callback may cancel the others.
void WorkerPool::DrainCompletions() {
  while (true) {
    std::unique_lock lock = LockWithSpinning(mutex_);
    is_drain_posted_ = !completions_.empty();
    if (completions_.empty()) return;
    const ComputeTask task = std::move(completions_.front());
    completions_.pop_front();
    lock.unlock();
    task.on_done();
  }
}

}  // namespace codedlm
