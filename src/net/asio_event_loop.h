#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <utility>

#include "base/event_loop.h"

namespace codedlm::net {

class SocketPoller;

// The production EventLoop, run by one thread, with one background thread. Each turn reads the
// transports' sockets, and then runs Asio's handlers, posted tasks, timers and tasks of zero delay.
// It sleeps in its Asio io_context.
class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop();
  // Calls JoinBackgroundThread, and discards the tasks that have not run.
  ~AsioEventLoop() override;

  // For sockets and timers whose handlers run on this loop. Destroy them before the loop.
  boost::asio::io_context& GetIoContext();
  // For the sockets that carry rounds. The same rule applies.
  SocketPoller& GetPoller();

  // After each task, RunLoop polls for this long before it sleeps. That saves the next event's
  // wake-up, and wastes a core that another process could use. The default is zero.
  void SetBusyPollDuration(Duration duration);

  // Runs tasks on the calling thread until StopLoop. It may be called again after it returns.
  void RunLoop();
  // In place of RunLoop: runs one turn, or if nothing is ready, waits at most `timeout` for an
  // event. It discards a request to stop.
  void RunReadyTasks(Duration timeout = {});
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
