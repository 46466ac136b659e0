#include "net/asio_event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <deque>
#include <list>
#include <optional>

#include "base/spin_wait.h"
#include "net/socket_poller.h"

namespace codedlm::net {

namespace asio = boost::asio;

namespace {

using Clock = std::chrono::steady_clock;

// A loop that has transports and does not sleep polls Asio's own sockets and timers this often.
constexpr Duration kContextPollInterval = std::chrono::microseconds(200);
constexpr int kMaxContextHandlersPerTurn = 64;

void WaitForSignal(asio::signal_set& signals, const EventLoop::Task& task) {
  signals.async_wait([&signals, task](const boost::system::error_code& error, int /*number*/) {
    if (error) return;
    WaitForSignal(signals, task);
    task();
  });
}

struct Context : asio::io_context {
  using io_context::io_context;
  using io_context::shutdown;  // Destroys the handlers that have not run.
};

struct Timer {
  // For a heap whose front is the earliest timer.
  bool operator<(const Timer& other) const {
    return std::pair(time, number) > std::pair(other.time, other.number);
  }

  TimePoint time;
  uint64_t number = 0;
  EventLoop::Task task;
};

}  // namespace

// Tasks and timers are kept here, so that a loop that is awake needs no system call for them.
struct AsioEventLoop::State {
  // Returns whether anything ran. `now` is recent.
  bool RunTurn(TimePoint now) {
    const size_t deferred_count = deferred_tasks.size();
    bool has_run = poller.PollSockets(is_stopping);
    has_run |= PollContext(now);
    has_run |= RunPostedTasks();
    has_run |= RunTimers(now);
    RunTasks(deferred_tasks, deferred_count);
    return has_run || deferred_count > 0;
  }

  bool PollContext(TimePoint now) {
    if (now < next_context_poll_time && !poller.IsEmpty()) return false;
    int handler_count = 0;
    while (handler_count < kMaxContextHandlersPerTurn && !is_stopping && context.poll_one() > 0) {
      ++handler_count;
    }
    if (handler_count < kMaxContextHandlersPerTurn) {
      next_context_poll_time = now + kContextPollInterval;
    }
    return handler_count > 0;
  }

  bool RunPostedTasks() {
    if (ready_tasks.empty() && has_posted_tasks) {
      const auto lock = LockWithSpinning(mutex);
      ready_tasks.swap(posted_tasks);
      has_posted_tasks = false;
    }
    const size_t count = ready_tasks.size();
    RunTasks(ready_tasks, count);
    return count > 0;
  }

  void RunTasks(std::deque<Task>& tasks, size_t count) const {
    for (; count > 0 && !is_stopping; --count) {
      const Task task = std::move(tasks.front());
      tasks.pop_front();
      task();
    }
  }

  bool RunTimers(TimePoint now) {
    bool has_run = false;
    while (!timers.empty() && timers.front().time <= now && !is_stopping) {
      std::pop_heap(timers.begin(), timers.end());
      const Task task = std::move(timers.back().task);
      timers.pop_back();
      task();
      has_run = true;
    }
    return has_run;
  }

  // Returns at `deadline` at the latest, and may return early.
  void WaitForEvent(TimePoint deadline) {
    {
      const auto lock = LockWithSpinning(mutex);
      if (is_stopping || has_posted_tasks || !ready_tasks.empty() || !deferred_tasks.empty())
        return;
      is_sleeping = true;
    }
    if (!timers.empty()) deadline = std::min(deadline, timers.front().time);
    if (deadline < wake_up_time) {
      wake_up_time = deadline;
      wake_up_timer.expires_at(deadline);
      wake_up_timer.async_wait([this](const boost::system::error_code& error) {
        if (!error) wake_up_time = TimePoint::max();
      });
    }
    poller.ArmWakeUp();
    context.run_one();
    const auto lock = LockWithSpinning(mutex);
    is_sleeping = false;
  }

  // The caller holds `mutex`, which also keeps the loop from ending before the call returns.
  void WakeUp() {
    if (std::exchange(is_sleeping, false)) asio::post(context, [] {});
  }

  // A task's destructor may add further tasks.
  void DiscardTasks() {
    while (!(posted_tasks.empty() && ready_tasks.empty() && deferred_tasks.empty() &&
             timers.empty())) {
      for (std::deque<Task>* tasks : {&posted_tasks, &ready_tasks, &deferred_tasks}) {
        std::exchange(*tasks, {});
      }
      std::exchange(timers, {});
    }
  }

  Context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  SocketPoller poller{context};
  TimePoint next_context_poll_time;
  Duration busy_poll_duration{};

  std::deque<Task> ready_tasks;     // Taken from posted_tasks.
  std::deque<Task> deferred_tasks;  // Those of zero delay.
  std::vector<Timer> timers;        // A heap.
  uint64_t timer_count = 0;
  asio::steady_timer wake_up_timer{context};
  TimePoint wake_up_time = TimePoint::max();

  std::mutex mutex;  // Guards the next two members, and writes of the two after them.
  std::deque<Task> posted_tasks;
  bool is_sleeping = false;
  std::atomic<bool> has_posted_tasks = false;
  std::atomic<bool> is_stopping = false;

  std::list<asio::signal_set> signal_sets;
  asio::thread_pool background_thread{1};
};

AsioEventLoop::AsioEventLoop() : state_(std::make_unique<State>()) {}

// Tasks and Asio's handlers may own sockets of both kinds, so they end before the other members.
AsioEventLoop::~AsioEventLoop() {
  JoinBackgroundThread();
  state_->DiscardTasks();
  state_->signal_sets.clear();
  state_->context.shutdown();
  state_->DiscardTasks();
}

asio::io_context& AsioEventLoop::GetIoContext() { return state_->context; }

SocketPoller& AsioEventLoop::GetPoller() { return state_->poller; }

void AsioEventLoop::SetBusyPollDuration(Duration duration) {
  state_->busy_poll_duration = duration;
}

void AsioEventLoop::RunLoop() {
  State& state = *state_;
  std::optional<PollingPeriod> idle_period;
  while (!state.is_stopping) {
    if (state.RunTurn(Clock::now())) {
      idle_period.reset();
    } else if (state.busy_poll_duration > Duration::zero() && !idle_period) {
      idle_period.emplace();
    } else if (!idle_period || idle_period->EndEmptyPoll() >= state.busy_poll_duration) {
      idle_period.reset();
      state.WaitForEvent(TimePoint::max());
    }
  }
  const std::lock_guard lock(state.mutex);
  state.is_stopping = false;
}

void AsioEventLoop::RunReadyTasks(Duration timeout) {
  const TimePoint now = Clock::now();
  if (!state_->RunTurn(now) && timeout > Duration::zero()) state_->WaitForEvent(now + timeout);
  if (state_->is_stopping) state_->is_stopping = false;
}

void AsioEventLoop::StopLoop() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopping = true;
  state_->WakeUp();
}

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

TimePoint AsioEventLoop::GetTime() const { return Clock::now(); }

std::chrono::system_clock::time_point AsioEventLoop::GetCalendarTime() const {
  return std::chrono::system_clock::now();
}

void AsioEventLoop::PostTask(Task task) {
  const auto lock = LockWithSpinning(state_->mutex);
  state_->posted_tasks.push_back(std::move(task));
  state_->has_posted_tasks = true;
  state_->WakeUp();
}

void AsioEventLoop::ScheduleTask(Duration delay, Task task) {
  if (delay <= Duration::zero()) return state_->deferred_tasks.push_back(std::move(task));
  const TimePoint now = Clock::now();
  state_->timers.push_back(
      {now + std::min(delay, TimePoint::max() - now), ++state_->timer_count, std::move(task)});
  std::push_heap(state_->timers.begin(), state_->timers.end());
}

void AsioEventLoop::RunInBackground(Task work, Task on_done) {
  asio::post(state_->background_thread,
             [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
               work();
               // The captures of `work` are destroyed on the loop, like those of any other task.
               PostTask([work = std::move(work), on_done = std::move(on_done)] {
                 if (on_done) on_done();
               });
             });
}

}  // namespace codedlm::net
