// Which ends of a real process leave a crash report.

#include "coordinator_node/crash_report_files.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

#include "api/user_scheduler.h"
#include "base/heap_trimmer.h"
#include "base/temporary_directory.h"
#include "base/worker_pool.h"
#include "net/asio_event_loop.h"
#include "testing/fakes/simulated_loop.h"

namespace codedlm::coordinator_node {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

size_t OverflowStack(size_t depth) {
  volatile char frame[1024] = {};
  return depth == SIZE_MAX ? 0 : OverflowStack(depth + 1) + frame[depth % sizeof(frame)];
}

class CrashReportFilesTest : public ::testing::Test {
 protected:
  // Runs `end_process` in a child that runs the requests "a" and "b". Returns the requests of the
  // reports that the next process finds.
  std::vector<std::string> RunChild(const std::function<void()>& end_process) {
    const pid_t child = fork();
    if (child == 0) {
      try {
        net::AsioEventLoop loop;
        CrashReportFiles files(loop, directory_.GetPath(),
                               {GetResidentSetBytes() + (64 << 20), std::chrono::milliseconds(200)},
                               [this] { return is_code_intact_; });
        files.SetRunningRequests({"a", "b", "finished"});
        files.SetRunningRequests({"a", "b"});
        end_process();
      } catch (const std::bad_alloc&) {
        _exit(1);
      }
      _exit(0);
    }
    EXPECT_EQ(waitpid(child, nullptr, 0), child);
    net::AsioEventLoop loop;
    const CrashReportFiles files(loop, directory_.GetPath(), {}, [] { return true; });
    std::vector<std::string> ids;
    for (const coordinator::CrashReport& report : files.GetReports())
      ids.insert(ids.end(), report.request_ids.begin(), report.request_ids.end());
    return ids;
  }

  // Maps 128 MiB, and waits until the report is in its file.
  void* ExceedMemoryLimit() {
    void* memory = mmap(nullptr, 128 << 20, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    WaitForReportSize(3);
    return memory;
  }

  void WaitForReportSize(uintmax_t size) {
    while (file_size(ListReadableEntries(directory_.GetPath()).at(0)) != size)
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }

  TemporaryDirectory directory_;
  bool is_code_intact_ = true;
};

TEST_F(CrashReportFilesTest, ExitsAndKillsLeaveNoReport) {
  EXPECT_THAT(RunChild([] {}), IsEmpty());
  EXPECT_THAT(RunChild([] { raise(SIGKILL); }), IsEmpty());
  EXPECT_THAT(RunChild([] { raise(SIGTERM); }), IsEmpty());
  EXPECT_EQ(ListReadableEntries(directory_.GetPath()).size(), 1) << "empty files are removed";
}

TEST_F(CrashReportFilesTest, ReportsOfAnAbortAndAnExceptionBothRemain) {
  EXPECT_THAT(RunChild([] { std::abort(); }), ElementsAre("a", "b"));
  EXPECT_THAT(RunChild([] { throw std::bad_alloc(); }), ElementsAre("a", "b", "a", "b"));
}

TEST_F(CrashReportFilesTest, CrashWithDamagedCodeLeavesNoReport) {
  is_code_intact_ = false;
  EXPECT_THAT(RunChild([] { std::abort(); }), IsEmpty());
  EXPECT_THAT(RunChild([] { throw std::bad_alloc(); }), IsEmpty());
}

TEST_F(CrashReportFilesTest, StackOverflowOfAWorkerLeavesAReport) {
  const auto run_worker = [] {
    RecordCrashesOfThisThread();
    OverflowStack(0);
  };
  EXPECT_THAT(RunChild([&] { std::thread(run_worker).join(); }), ElementsAre("a", "b"));
}

TEST_F(CrashReportFilesTest, CrashOfAThreadThatRunsNoRequestLeavesNoReport) {
  EXPECT_THAT(RunChild([] { std::thread([] { std::abort(); }).join(); }), IsEmpty());
}

TEST_F(CrashReportFilesTest, CrashOfAnApiTaskLeavesNoReport) {
  const auto run_api_task = [](const EventLoop::Task& task) {
    testing::Scheduler simulation(1);
    testing::SimulatedLoop loop(simulation, 0);
    WorkerPool worker(loop, 0);
    api::UserScheduler scheduler(loop, worker);
    scheduler.RunOnLoop("user", task);
    simulation.RunFor(std::chrono::seconds(1));
    std::abort();
  };
  EXPECT_THAT(RunChild([&] { run_api_task([] { std::abort(); }); }), IsEmpty());
  EXPECT_THAT(RunChild([&] { run_api_task([] { throw std::bad_alloc(); }); }), IsEmpty());
  EXPECT_THAT(RunChild([&] { run_api_task([] {}); }), ElementsAre("a", "b"));
}

TEST_F(CrashReportFilesTest, EndlessTaskIsAbortedWithAReport) {
  const auto compute_forever = [] {
    for (std::atomic<uint64_t> count; count != UINT64_MAX;) ++count;
  };
  EXPECT_THAT(RunChild(compute_forever), ElementsAre("a", "b"));
}

TEST_F(CrashReportFilesTest, KillCountsOnlyWhileTheMemoryLimitIsExceeded) {
  const auto kill_after_recovery = [&] {
    munmap(ExceedMemoryLimit(), 128 << 20);
    WaitForReportSize(0);
    raise(SIGKILL);
  };
  EXPECT_THAT(RunChild(kill_after_recovery), IsEmpty());
  const auto kill_above_limit = [&] {
    ExceedMemoryLimit();
    raise(SIGKILL);
  };
  EXPECT_THAT(RunChild(kill_above_limit), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace codedlm::coordinator_node
