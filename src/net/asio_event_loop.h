#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <utility>

#include "base/event_loop.h"

namespace codedlm::net {

// The production EventLoop: one Asio io_context, run by one thread, and one background thread.
class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop();
  // Calls JoinBackgroundThread, and discards the tasks that have not run.
  ~AsioEventLoop() override;

  // For sockets and timers whose handlers run on this loop. Destroy them before the loop.
  boost::asio::io_context& GetIoContext();

  // After each task, RunLoop polls for this long before it sleeps. That saves the next event's
  // wake-up, and wastes a core that another process could use. The default is zero.
  void SetBusyPollDuration(Duration duration);

  // Runs tasks on the calling thread until StopLoop. It may be called again after it returns.
  void RunLoop();
  // Runs the tasks and reads the input that are ready, without waiting. Not for use in RunLoop.
  void RunReadyTasks();
  // Makes the current or next RunLoop return after the running task. Any thread may call this.
  void StopLoop();
  // Runs `task` on the loop each time that the process receives `signal_number`.
  void HandleSignal(int signal_number, Task task);
  // Calls StopLoop on SIGINT and SIGTERM.
  void StopOnTerminationSignals();
  // Waits for the running background work; no other background work starts afterwards. Call it
  // after RunLoop and before destroying the objects that background work uses.
  void JoinBackgroundThread();

  TimePoint GetTime() const override;
  std::chrono::system_clock::time_point GetCalendarTime() const override;
  void PostTask(Task task) override;
  void ScheduleTask(Duration delay, Task task) override;
  void RunInBackground(Task work, Task on_done) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace codedlm::net
