#include "base/worker_pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <ctime>
#include <latch>

#include "base/spin_wait.h"

namespace codedlm {
namespace {

using ::testing::ElementsAre;

// Runs posted tasks when the test asks for it.
class ManualLoop final : public EventLoop {
 public:
  TimePoint GetTime() const override { return {}; }
  std::chrono::system_clock::time_point GetCalendarTime() const override { return {}; }
  void PostTask(Task task) override {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    task_posted_.notify_one();
  }
  void ScheduleTask(Duration /*delay*/, Task task) override { PostTask(std::move(task)); }
  void RunInBackground(Task /*work*/, Task /*on_done*/) override { ADD_FAILURE(); }

  void RunUntil(const std::function<bool()>& condition) {
    while (!condition()) {
      std::unique_lock lock(mutex_);
      task_posted_.wait(lock, [&] { return !tasks_.empty(); });
      const Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::deque<Task> tasks_;
};

TEST(WorkerPoolTest, LoopRunsBulkTasksLastAndNoneInsideSubmit) {
  ManualLoop loop;
  WorkerPool pool(loop, 0);
  std::vector<int> order;
  for (const int index : {0, 1, 2}) {
    pool.SubmitTask({.is_bulk = index == 0,
                     .work = [](size_t thread_index) { EXPECT_EQ(thread_index, 0); },
                     .on_done = [&, index] { order.push_back(index); }});
  }
  EXPECT_TRUE(order.empty());
  loop.RunUntil([&] { return order.size() == 3; });
  EXPECT_THAT(order, ElementsAre(1, 2, 0));
}

TEST(WorkerPoolTest, LaterTaskOvertakesYieldingTasksWhichPrecedeBulkTasks) {
  ManualLoop loop;
  WorkerPool pool(loop, 0);
  std::vector<int> order;
  const auto do_nothing = [](size_t /*thread_index*/) {};
  for (const int index : {0, 1, 2}) {
    pool.SubmitTask(
        {.is_bulk = index == 0, .is_yielding = true, .work = do_nothing, .on_done = [&, index] {
           order.push_back(index);
           if (index != 1) return;
           pool.SubmitTask({.work = do_nothing, .on_done = [&] { order.push_back(3); }});
         }});
  }
  loop.RunUntil([&] { return order.size() == 4; });
  EXPECT_THAT(order, ElementsAre(1, 3, 2, 0));
}

TEST(WorkerPoolTest, OverdueBulkTaskRunsAlthoughOtherTasksNeverEnd) {
  ManualLoop loop;
  WorkerPool pool(loop, 0, {.max_bulk_wait = std::chrono::milliseconds(1)});
  const auto do_nothing = [](size_t /*thread_index*/) {};
  bool has_bulk_task_run = false;
  pool.SubmitTask(
      {.is_bulk = true, .work = do_nothing, .on_done = [&] { has_bulk_task_run = true; }});
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
  bool has_timed_out = false;
  std::function<void()> submit_next = [&] {
    if (has_bulk_task_run) return;
    has_timed_out = std::chrono::steady_clock::now() > deadline;
    if (!has_timed_out) pool.SubmitTask({.work = do_nothing, .on_done = submit_next});
  };
  submit_next();
  loop.RunUntil([&] { return has_bulk_task_run; });
  EXPECT_FALSE(has_timed_out);
}

TEST(WorkerPoolTest, WorkersRunConcurrentlyAndCompleteOnTheLoop) {
  ManualLoop loop;
  WorkerPool pool(loop, 3);
  std::latch all_running(4);
  std::atomic<uint32_t> thread_mask = 0;
  int done_count = 0;
  for (int index = 0; index < 4; ++index) {
    pool.SubmitTask({.is_small = index == 3,
                     .work =
                         [&](size_t thread_index) {
                           thread_mask |= 1U << thread_index;
                           all_running.arrive_and_wait();
                         },
                     .on_done =
                         [&, loop_thread = std::this_thread::get_id()] {
                           EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                           ++done_count;
                         }});
  }
  loop.RunUntil([&] { return done_count == 4; });
  EXPECT_EQ(thread_mask, 0b1111);
}

TEST(WorkerPoolTest, LoopRunsOnlyTheUrgentTasksThatNoWorkerIsFreeFor) {
  ManualLoop loop;
  WorkerPool pool(loop, 1, {.uses_loop_thread = true});
  std::latch started(1);
  std::latch released(1);
  std::vector<size_t> thread_indexes(3, SIZE_MAX);
  int done_count = 0;
  const auto submit = [&](size_t index, bool is_bulk) {
    pool.SubmitTask({.is_bulk = is_bulk,
                     .work =
                         [&, index](size_t thread_index) {
                           thread_indexes[index] = thread_index;
                           if (index != 0) return;
                           started.count_down();
                           released.wait();
                         },
                     .on_done = [&] { ++done_count; }});
  };
  submit(0, /*is_bulk=*/false);
  started.wait();
  submit(1, /*is_bulk=*/true);
  submit(2, /*is_bulk=*/false);
  loop.RunUntil([&] { return done_count == 1; });
  released.count_down();
  loop.RunUntil([&] { return done_count == 3; });
  EXPECT_THAT(thread_indexes, ElementsAre(1, 1, 0));
}

// The pauses lie around the poll duration, so that submissions meet workers that fall asleep.
TEST(WorkerPoolTest, PollingWorkersLoseNoTask) {
  for (const bool uses_loop_thread : {false, true}) {
    ManualLoop loop;
    WorkerPool pool(
        loop, 3,
        {.poll_duration = std::chrono::microseconds(20), .uses_loop_thread = uses_loop_thread});
    for (size_t batch = 0; batch < 1000; ++batch) {
      std::vector<int> run_counts(1 + batch % 7, 0);
      size_t done_count = 0;
      for (int& run_count : run_counts) {
        pool.SubmitTask({.is_bulk = batch % 5 == 0,
                         .work = [&](size_t /*thread_index*/) { ++run_count; },
                         .on_done = [&] { ++done_count; }});
      }
      loop.RunUntil([&] { return done_count == run_counts.size(); });
      ASSERT_THAT(run_counts, ::testing::Each(1));
      SpinUntil(std::chrono::microseconds(batch % 40), [] { return false; });
    }
  }
}

TEST(WorkerPoolTest, IdleWorkersStopPolling) {
  ManualLoop loop;
  WorkerPool pool(loop, 2, {.poll_duration = std::chrono::microseconds(200)});
  const std::clock_t start = std::clock();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 20);
}

TEST(WorkerPoolTest, CancellingWaitsForRunningWorkAndDropsTheRest) {
  ManualLoop loop;
  WorkerPool pool(loop, 1);
  std::latch started(1);
  bool is_finished = false;
  bool is_other_done = false;
  const auto fail = [] { ADD_FAILURE() << "a cancelled task has run"; };
  pool.SubmitTask({.lane = 1,
                   .work =
                       [&](size_t /*thread_index*/) {
                         started.count_down();
                         std::this_thread::sleep_for(std::chrono::milliseconds(20));
                         is_finished = true;
                       },
                   .on_done = fail});
  pool.SubmitTask({.lane = 1, .is_small = true, .work = [&](size_t) { fail(); }, .on_done = fail});
  pool.SubmitTask({.lane = 1, .work = [](size_t) {}, .on_done = fail});
  pool.SubmitTask({.lane = 2, .work = [](size_t) {}, .on_done = [&] { is_other_done = true; }});
  started.wait();
  pool.CancelTasks(1);
  EXPECT_TRUE(is_finished);
  loop.RunUntil([&] { return is_other_done; });
}

}  // namespace
}  // namespace codedlm
