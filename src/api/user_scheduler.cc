#include "api/user_scheduler.h"

#include "base/crash_recorder.h"

namespace codedlm::api {

void UserScheduler::RunOnLoop(const std::string& user, EventLoop::Task task) {
  loop_queue_.AddTask(user, [this, task = std::move(task)] {
    const TimePoint start_time = loop_.GetTime();
    RunWithoutCrashRecording(task);
    loop_queue_.FinishTask(loop_.GetTime() - start_time);
  });
}

void UserScheduler::RunOnWorker(const std::string& user, std::function<ComputeTask()> make_task) {
  worker_queue_.AddTask(user, [this, make_task = std::move(make_task)] {
    ComputeTask task = make_task();
    if (!task.work) return worker_queue_.FinishTask({});
    task.on_done = guard_.WrapCallback([this, on_done = std::move(task.on_done)] {
      on_done();
      worker_queue_.FinishTask({});
    });
    worker_.SubmitTask(std::move(task));
  });
}

void UserScheduler::RoundRobinQueue::AddTask(const std::string& user, EventLoop::Task start_task) {
  if (users_.empty()) loop_.PostTask(guard_.WrapCallback([this] { StartTask(); }));
  if (!waiting_tasks_.contains(user)) users_.push_back(user);
  waiting_tasks_[user].push_back(std::move(start_task));
}

void UserScheduler::RoundRobinQueue::StartTask() {
  std::deque<EventLoop::Task>& tasks = waiting_tasks_.at(users_.front());
  const EventLoop::Task start_task = std::move(tasks.front());
  tasks.pop_front();
  start_task();
}

void UserScheduler::RoundRobinQueue::FinishTask(Duration pause) {
  loop_.ScheduleTask(pause, guard_.WrapCallback([this] {
    const std::string user = std::move(users_.front());
    users_.pop_front();
    if (waiting_tasks_.at(user).empty()) {
      waiting_tasks_.erase(user);
    } else {
      users_.push_back(user);
    }
    if (!users_.empty()) StartTask();
  }));
}

}  // namespace codedlm::api
