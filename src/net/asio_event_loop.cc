#include "net/asio_event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <list>
#include <thread>

#include "base/busy_time.h"

namespace codedlm::net {

namespace asio = boost::asio;

namespace {

void WaitForSignal(asio::signal_set& signals, const EventLoop::Task& task) {
  signals.async_wait([&signals, task](const boost::system::error_code& error, int /*number*/) {
    if (error) return;
    WaitForSignal(signals, task);
    task();
  });
}

void PollUntilIdle(asio::io_context& context, Duration idle_duration) {
  PollingMeter meter;
  for (TimePoint time = std::chrono::steady_clock::now(), idle_start = time;
       !context.stopped() && time - idle_start < idle_duration;) {
    const bool has_found_work = context.poll() > 0;
    if (!has_found_work) std::this_thread::yield();  // A pinned node's threads share this core.
    time = meter.EndPoll(has_found_work);
    if (has_found_work) idle_start = time;
  }
}

}  // namespace

struct AsioEventLoop::State {
  asio::io_context context{1};
  std::list<asio::signal_set> signal_sets;
  asio::thread_pool background_thread{1};
  Duration busy_poll_duration{};
};

AsioEventLoop::AsioEventLoop() : state_(std::make_unique<State>()) {}

AsioEventLoop::~AsioEventLoop() { JoinBackgroundThread(); }

asio::io_context& AsioEventLoop::GetIoContext() { return state_->context; }

void AsioEventLoop::SetBusyPollDuration(Duration duration) {
  state_->busy_poll_duration = duration;
}

void AsioEventLoop::RunLoop() {
  {
    const auto work = asio::make_work_guard(state_->context);
    if (state_->busy_poll_duration == Duration::zero()) state_->context.run();
    while (state_->context.run_one() > 0)
      PollUntilIdle(state_->context, state_->busy_poll_duration);
  }
  state_->context.restart();
}

void AsioEventLoop::RunReadyTasks() { state_->context.poll(); }

void AsioEventLoop::StopLoop() { state_->context.stop(); }

void AsioEventLoop::HandleSignal(int signal_number, Task task) {
  WaitForSignal(state_->signal_sets.emplace_back(state_->context, signal_number), task);
}

void AsioEventLoop::StopOnTerminationSignals() {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    HandleSignal(signal_number, [this] { StopLoop(); });
  }
}

void AsioEventLoop::JoinBackgroundThread() {
  state_->background_thread.stop();
  state_->background_thread.join();
}

TimePoint AsioEventLoop::GetTime() const { return std::chrono::steady_clock::now(); }

std::chrono::system_clock::time_point AsioEventLoop::GetCalendarTime() const {
  return std::chrono::system_clock::now();
}

void AsioEventLoop::PostTask(Task task) { asio::post(state_->context, std::move(task)); }

void AsioEventLoop::ScheduleTask(Duration delay, Task task) {
  if (delay <= Duration::zero()) {
    // Asio polls its sockets before the first handler and queues their completions after it, so
    // the second handler follows those completions. A timer would cost two more system calls.
    asio::post(state_->context, [this, task = std::move(task)]() mutable {
      asio::post(state_->context, std::move(task));
    });
    return;
  }
  auto owned_timer = std::make_unique<asio::steady_timer>(state_->context, delay);
  asio::steady_timer& timer = *owned_timer;
  timer.async_wait([owned_timer = std::move(owned_timer),
                    task = std::move(task)](const boost::system::error_code& error) {
    if (!error) task();
  });
}

void AsioEventLoop::RunInBackground(Task work, Task on_done) {
  asio::post(state_->background_thread,
             [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
               work();
               // The captures of `work` are destroyed on the loop, like those of any other task.
               asio::post(state_->context, [work = std::move(work), on_done = std::move(on_done)] {
                 if (on_done) on_done();
               });
             });
}

}  // namespace codedlm::net
