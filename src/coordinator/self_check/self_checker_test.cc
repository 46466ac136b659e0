#include "coordinator/self_check/self_checker.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <future>
#include <semaphore>

#include "net/asio_event_loop.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

// Each code check blocks until the test ends it.
class SelfCheckerTest : public ::testing::Test {
 protected:
  ~SelfCheckerTest() override { check_ends_.release(100); }

  SelfChecker::Options MakeOptions() {
    return {.check_code =
                [this] {
                  check_starts_.release();
                  check_ends_.acquire();
                  return MakeResult(is_code_damaged_);
                },
            .test_cores = [this] { return MakeResult(is_core_faulty_); },
            .on_failure = [this](const Status& error) { failure_.set_value(error); },
            .idle_check_period = 1h,
            .core_test_period = 10ms};
  }

  static Status MakeResult(bool is_failure) {
    return is_failure ? Status(StatusCode::kCorruption, "injected") : Status();
  }

  void AddTask(int number) {
    gate_([this, number] { released_.push_back(number); });
  }

  void RunPostedTasks() {
    loop_.PostTask([this] { loop_.StopLoop(); });
    loop_.RunLoop();
  }

  std::counting_semaphore<> check_starts_{0};
  std::counting_semaphore<> check_ends_{0};
  std::atomic<bool> is_code_damaged_ = false;
  std::atomic<bool> is_core_faulty_ = false;
  std::promise<Status> failure_;
  std::vector<int> released_;
  net::AsioEventLoop loop_;
  std::optional<SelfChecker> checker_{MakeOptions()};
  CheckGate gate_ = checker_->MakeGate(loop_);
};

TEST_F(SelfCheckerTest, TaskWaitsForACheckThatBeganAfterIt) {
  AddTask(1);
  check_starts_.acquire();
  AddTask(2);
  AddTask(3);
  check_ends_.release();
  check_starts_.acquire();
  RunPostedTasks();
  EXPECT_THAT(released_, ::testing::ElementsAre(1));

  AddTask(4);
  check_ends_.release();
  check_starts_.acquire();
  RunPostedTasks();
  EXPECT_THAT(released_, ::testing::ElementsAre(1, 2, 3));
}

TEST_F(SelfCheckerTest, FailedCodeCheckReleasesNothing) {
  is_code_damaged_ = true;
  AddTask(1);
  check_ends_.release();
  EXPECT_EQ(failure_.get_future().get().GetMessage(), "injected");
  RunPostedTasks();
  EXPECT_THAT(released_, ::testing::IsEmpty());
}

TEST(SelfCheckerIdleTest, ChecksTheCodeWithoutTasks) {
  std::promise<Status> failure;
  const SelfChecker checker({.check_code = [] { return Status(StatusCode::kCorruption, "code"); },
                             .test_cores = [] { return Status(); },
                             .on_failure = [&](const Status& error) { failure.set_value(error); },
                             .idle_check_period = 1ms});
  EXPECT_EQ(failure.get_future().get().GetMessage(), "code");
}

TEST_F(SelfCheckerTest, FaultyCoreIsReportedDuringACodeCheck) {
  AddTask(1);
  check_starts_.acquire();
  is_core_faulty_ = true;
  EXPECT_EQ(failure_.get_future().get().GetMessage(), "injected");
  check_ends_.release();
  gate_ = nullptr;
  checker_.reset();
  RunPostedTasks();
  EXPECT_THAT(released_, ::testing::IsEmpty());
}

TEST(RunOnEveryCoreTest, VisitsEachAllowedCoreAndNamesTheFaultyOne) {
  cpu_set_t allowed_cores;
  ASSERT_EQ(sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores), 0);
  std::set<int> cores;
  const auto record_core = [&] {
    cores.insert(sched_getcpu());
    return Status();
  };
  ASSERT_TRUE(RunOnEveryCore(record_core).IsOk());
  ASSERT_EQ(cores.size(), CPU_COUNT(&allowed_cores));

  const int faulty_core = *cores.rbegin();
  const Status status = RunOnEveryCore([&] {
    return sched_getcpu() == faulty_core ? Status(StatusCode::kCorruption, "wrong") : Status();
  });
  EXPECT_EQ(status.GetMessage(), fmt::format("core {}: wrong", faulty_core));
}

}  // namespace
}  // namespace codedlm::coordinator
