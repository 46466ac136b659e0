#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace codedlm {

// Returns the number of CPUs in the calling thread's affinity mask.
size_t GetAvailableCpuCount();

// Parallel steps follow each other within microseconds, while a futex wake-up takes tens of
// microseconds, so the threads that share them poll at least this long before they block.
inline constexpr std::chrono::microseconds kMinPollDuration{200};

// A fixed set of threads for fork-join loops over compute-bound tasks.
class ThreadPool {
 public:
  // `thread_index` is below GetThreadCount() and differs between tasks that run concurrently, so
  // it can select scratch memory. Tasks must not throw.
  using Task = std::function<void(size_t task_index, size_t thread_index)>;

  // `thread_count` includes the caller of ParallelFor: with 1, no thread is started.
  explicit ThreadPool(size_t thread_count = GetAvailableCpuCount(),
                      std::chrono::nanoseconds poll_duration = kMinPollDuration);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  size_t GetThreadCount() const { return workers_.size() + 1; }

  // Runs `task` once for each task_index in [0, task_count), and returns when all have finished.
  // Only one call may be in progress, so a task must not call ParallelFor on the same pool.
  void ParallelFor(size_t task_count, const Task& task);

 private:
  void WaitForChange(const std::atomic<uint32_t>& value, uint32_t old_value) const;
  void RunWorker(size_t thread_index);
  void RunUnclaimedTasks(size_t thread_index);

  const std::chrono::nanoseconds poll_duration_;

  // Written only while no task is unclaimed or running.
  const Task* task_ = nullptr;
  size_t task_count_ = 0;

  alignas(64) std::atomic<int64_t> unclaimed_count_{0};  // Negative after failed claims.
  alignas(64) std::atomic<uint32_t> unfinished_count_{0};
  alignas(64) std::atomic<uint32_t> generation_{0};  // Changes to wake the workers.
  std::atomic<bool> is_stopping_{false};
  std::vector<std::thread> workers_;
};

}  // namespace codedlm
