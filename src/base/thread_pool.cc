#include "base/thread_pool.h"

#include <sched.h>

#include <limits>

#include "base/spin_wait.h"
#include "base/status.h"

namespace codedlm {

size_t GetAvailableCpuCount() {
  cpu_set_t cpus;
  CODEDLM_CHECK(sched_getaffinity(0, sizeof(cpus), &cpus) == 0);
  return static_cast<size_t>(CPU_COUNT(&cpus));
}

ThreadPool::ThreadPool(size_t thread_count, std::chrono::nanoseconds poll_duration)
    : poll_duration_(poll_duration) {
  CODEDLM_CHECK(thread_count >= 1);
  for (size_t thread_index = 1; thread_index < thread_count; ++thread_index) {
    workers_.emplace_back([this, thread_index] { RunWorker(thread_index); });
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  ++generation_;
  generation_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

void ThreadPool::ParallelFor(size_t task_count, const Task& task) {
  if (workers_.empty() || task_count <= 1) {
    for (size_t task_index = 0; task_index < task_count; ++task_index) task(task_index, 0);
    return;
  }
  CODEDLM_CHECK(task_count <= std::numeric_limits<uint32_t>::max());
  CODEDLM_CHECK(unfinished_count_.exchange(static_cast<uint32_t>(task_count)) == 0);
  task_ = &task;
  task_count_ = task_count;
  unclaimed_count_ = static_cast<int64_t>(task_count);
  ++generation_;
  generation_.notify_all();

  // Waiting for tasks instead of workers means that a descheduled idle worker delays nothing.
  RunUnclaimedTasks(0);
  while (const uint32_t unfinished_count = unfinished_count_) {
    WaitForChange(unfinished_count_, unfinished_count);
  }
}

void ThreadPool::WaitForChange(const std::atomic<uint32_t>& value, uint32_t old_value) const {
  if (!SpinUntil(poll_duration_, [&] { return value != old_value; })) value.wait(old_value);
}

void ThreadPool::RunWorker(size_t thread_index) {
  while (true) {
    const uint32_t generation = generation_;
    if (is_stopping_) return;
    RunUnclaimedTasks(thread_index);
    WaitForChange(generation_, generation);
  }
}

void ThreadPool::RunUnclaimedTasks(size_t thread_index) {
  uint32_t finished_count = 0;
  for (int64_t claim = unclaimed_count_--; claim > 0; claim = unclaimed_count_--) {
    (*task_)(task_count_ - static_cast<size_t>(claim), thread_index);
    ++finished_count;
  }
  if (finished_count > 0 && (unfinished_count_ -= finished_count) == 0) {
    unfinished_count_.notify_one();
  }
}

}  // namespace codedlm
