#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace codedlm {

// Arithmetic that an event loop hands out, so that the loop itself only schedules.
struct ComputeTask {
  // Names the tasks that CancelTasks ends together.
  uint32_t lane = 0;
  // A bulk task starts only when no other task waits, or when the runner finds it overdue.
  bool is_bulk = false;
  // A yielding task is one step of a long computation. It starts only when no other task waits,
  // except bulk ones.
  bool is_yielding = false;
  // A small task runs on the loop's thread, because waking a worker would take longer.
  bool is_small = false;
  // Runs on any thread. `thread_index` is below GetThreadCount(), and differs between tasks that
  // run concurrently. It must not touch state that the loop changes meanwhile.
  std::function<void(size_t thread_index)> work;
  // Runs on the loop after `work`, never from inside a call to the runner.
  std::function<void()> on_done;
};

// Runs compute tasks in any order, and possibly concurrently. Only the loop's thread may call it.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;

  virtual size_t GetThreadCount() const = 0;
  virtual void SubmitTask(ComputeTask task) = 0;
  // Waits for the running work of `lane`. No other function of its submitted tasks runs afterwards.
  virtual void CancelTasks(uint32_t lane) = 0;
};

}  // namespace codedlm
