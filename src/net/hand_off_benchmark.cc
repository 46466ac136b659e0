// The time that it takes to give work to other threads and to learn that it is done. Each case has
// one thread per available CPU, which polls as on a node with its own cores.

#include <benchmark/benchmark.h>

#include "base/thread_pool.h"
#include "base/worker_pool.h"
#include "net/asio_event_loop.h"

namespace codedlm::net {
namespace {

constexpr Duration kPollDuration = std::chrono::milliseconds(3);

void KeepBusy(Duration duration) {
  const TimePoint end_time = std::chrono::steady_clock::now() + duration;
  while (duration > Duration::zero() && std::chrono::steady_clock::now() < end_time) {
  }
}

// Each iteration submits its tasks, and waits for all of them.
void RunTaskBatches(benchmark::State& state) {
  const std::chrono::microseconds task_time(state.range(0));
  const size_t task_count = state.range(1) * (GetAvailableCpuCount() - 1) + state.range(2);
  AsioEventLoop loop;
  loop.SetBusyPollDuration(kPollDuration);
  WorkerPool pool(loop, GetAvailableCpuCount() - 1,
                  {.poll_duration = kPollDuration, .uses_loop_thread = true});
  size_t unfinished_count = 0;
  std::function<void()> start_batch = [&] {
    if (!state.KeepRunning()) return loop.StopLoop();
    unfinished_count = task_count;
    for (size_t index = 0; index < task_count; ++index) {
      pool.SubmitTask({.work = [&](size_t /*thread_index*/) { KeepBusy(task_time); },
                       .on_done =
                           [&] {
                             if (--unfinished_count == 0) start_batch();
                           }});
    }
  };
  loop.PostTask(start_batch);
  loop.RunLoop();
}

BENCHMARK(RunTaskBatches)
    ->ArgNames({"task_us", "tasks_per_worker", "further_tasks"})
    ->Args({0, 0, 1})
    ->Args({0, 1, 0})
    ->Args({30, 1, 1})
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

// Each iteration is one ParallelFor with a task per thread, after a serial step that is not timed.
void RunParallelLoops(benchmark::State& state) {
  ThreadPool pool(GetAvailableCpuCount(), kPollDuration);
  while (state.KeepRunning()) {
    KeepBusy(std::chrono::microseconds(state.range(1)));
    const TimePoint start_time = std::chrono::steady_clock::now();
    pool.ParallelFor(pool.GetThreadCount(), [&](size_t /*task_index*/, size_t /*thread_index*/) {
      KeepBusy(std::chrono::microseconds(state.range(0)));
    });
    state.SetIterationTime(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  }
}

BENCHMARK(RunParallelLoops)
    ->ArgNames({"task_us", "serial_us"})
    ->ArgsProduct({{30}, {10, 150, 500}})
    ->Iterations(1000)
    ->UseManualTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace codedlm::net
