#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/event_loop.h"
#include "testing/fakes/scheduler.h"

namespace codedlm::testing {

// Names a machine of a simulation. Partitions are between nodes.
using NodeId = uint32_t;

// One thread of one simulated process. Tasks take no virtual time.
class SimulatedLoop final : public EventLoop {
 public:
  SimulatedLoop(Scheduler& scheduler, NodeId node) : scheduler_(scheduler), node_(node) {}

  TimePoint GetTime() const override { return scheduler_.GetTime(); }
  std::chrono::system_clock::time_point GetCalendarTime() const override;
  void PostTask(Task task) override { ScheduleTask(Duration::zero(), std::move(task)); }
  void ScheduleTask(Duration delay, Task task) override;
  void RunInBackground(Task work, Task on_done) override;

  NodeId GetNode() const { return node_; }
  bool IsPaused() const { return is_paused_; }
  // Like SIGSTOP and SIGCONT: tasks and network input accumulate, and then run in order.
  void PauseTasks() { is_paused_ = true; }
  void ResumeTasks();
  // Like SIGKILL: no task given so far will run. The destructor does the same. The caller then
  // destroys the process's objects, and may start new ones on this loop.
  void DropTasks();

  void SetCalendarOffset(Duration offset) { calendar_offset_ = offset; }
  void SetBackgroundDuration(DurationRange range) { background_duration_ = range; }

 private:
  void RunReadyTask();

  Scheduler& scheduler_;
  NodeId node_;
  bool is_paused_ = false;
  std::deque<Task> ready_tasks_;
  Duration calendar_offset_{};
  DurationRange background_duration_{std::chrono::microseconds(10), std::chrono::milliseconds(1)};
  TimePoint background_idle_time_;
  std::optional<CallbackGuard> guard_{std::in_place};
};

}  // namespace codedlm::testing
