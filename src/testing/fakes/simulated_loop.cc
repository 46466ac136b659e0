#include "testing/fakes/simulated_loop.h"

#include <algorithm>
#include <utility>

namespace codedlm::testing {

std::chrono::system_clock::time_point SimulatedLoop::GetCalendarTime() const {
  constexpr std::chrono::sys_days kStartDate = std::chrono::year(2025) / 1 / 1;
  return kStartDate + GetTime().time_since_epoch() + calendar_offset_;
}

void SimulatedLoop::ScheduleTask(Duration delay, Task task) {
  scheduler_.ScheduleEvent(delay, guard_->WrapCallback([this, task = std::move(task)]() mutable {
    ready_tasks_.push_back(std::move(task));
    RunReadyTask();
  }));
}

void SimulatedLoop::RunInBackground(Task work, Task on_done) {
  background_idle_time_ =
      std::max(background_idle_time_, GetTime()) + scheduler_.DrawDuration(background_duration_);
  ScheduleTask(background_idle_time_ - GetTime(),
               [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
                 work();
                 PostTask(std::move(on_done));
               });
}

void SimulatedLoop::ResumeTasks() {
  is_paused_ = false;
  for (size_t index = 0; index < ready_tasks_.size(); ++index) {
    scheduler_.ScheduleEvent(Duration::zero(), guard_->WrapCallback([this] { RunReadyTask(); }));
  }
}

void SimulatedLoop::DropTasks() {
  guard_.emplace();
  ready_tasks_.clear();
  is_paused_ = false;
  background_idle_time_ = {};
}

void SimulatedLoop::RunReadyTask() {
  if (is_paused_ || ready_tasks_.empty()) return;
  const Task task = std::move(ready_tasks_.front());
  ready_tasks_.pop_front();
  task();
}

}  // namespace codedlm::testing
