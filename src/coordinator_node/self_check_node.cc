#include "coordinator_node/self_check_node.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/file.h"
#include "coordinator/self_check/stored_digests.h"
#include "kernels/known_answer.h"

namespace codedlm::coordinator_node {
namespace {

// A code check of 3 ms fits into the idle time that a busy engine has within this time.
constexpr std::chrono::milliseconds kMaxCheckYieldTime{15};

// Text: the failure count, and 1 if no start has passed since the last failure, or else 0.
constexpr std::string_view kFailureRecordFileName = "self-check-failures";
constexpr std::string_view kLibraryRecordFileName = "library-checksums";
constexpr Duration kProbationTime = std::chrono::seconds(30);
// Damaged code can hang while it shuts down. SIGALRM then ends the process.
constexpr unsigned kShutdownTimeoutSeconds = 30;

Status TestEveryCore() { return coordinator::RunOnEveryCore(kernels::RunKnownAnswerTests); }

}  // namespace

SelfCheckNode::SelfCheckNode(const station::CoordinatorConfig& config)
    : coordinator_id_(config.id), directory_(config.data_directory) {
  const Result<Bytes> record = ReadFile(directory_ / kFailureRecordFileName);
  if (!record.IsOk()) return;
  uint16_t count = 0;
  bool has_failed = false;
  if (!(std::istringstream(std::string(ViewText(*record))) >> count >> has_failed)) return;
  failure_counts_->RaiseCount(coordinator_id_, count);
  has_failed_ = has_failed;
}

Status SelfCheckNode::RunInitialChecks() {
  Status status = coordinator::VerifyProgramStamp();
  if (status.IsOk()) status = VerifyLibraryChecksums(image_, directory_ / kLibraryRecordFileName);
  if (status.IsOk()) status = TestEveryCore();
  if (!status.IsOk()) {
    // Consecutive failed starts count as one failure, so that they do not wear the disk.
    if (!has_failed_.exchange(true)) CountFailure();
    image_.DropCachedPages();
  } else if (has_failed_.exchange(false)) {
    probation_end_time_ = std::chrono::steady_clock::now() + kProbationTime;
    SaveFailureRecord();
  }
  return status.AddContext("failed self-check");
}

std::shared_ptr<void> SelfCheckNode::StartChecks(std::function<void()> stop_loop) {
  auto handle_failure = [this, stop_loop = std::move(stop_loop)](const Status& error) {
    alarm(kShutdownTimeoutSeconds);
    has_failed_ = needs_restart_ = true;
    stop_loop();
    spdlog::critical("the coordinator restarts after a failed self-check: {}", error.GetMessage());
    CountFailure();
  };
  auto checker = std::make_shared<coordinator::SelfChecker>(coordinator::SelfChecker::Options{
      .check_code = [this] { return image_.VerifyChecksums(kMaxCheckYieldTime); },
      .test_cores = TestEveryCore,
      .on_failure = std::move(handle_failure)});
  checker_ = checker.get();
  return checker;
}

void SelfCheckNode::WaitForFailureAnnouncement() const {
  if (needs_restart_) std::this_thread::sleep_for(coordinator::kFailureAnnouncementTime);
}

Status SelfCheckNode::RestartProgram() const {
  // The link's target keeps the process's name. If the file was replaced, a supervisor takes over.
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::ifstream command_line("/proc/self/cmdline");
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(command_line, argument, '\0');)
    arguments.push_back(argument);
  command_line.close();
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
  image_.DropCachedPages();
  alarm(0);
  execv(program.c_str(), argument_pointers.data());
  return MakeFileError("execute", program);
}

void SelfCheckNode::CountFailure() {
  failure_counts_->RaiseCount(coordinator_id_, failure_counts_->GetCount(coordinator_id_) + 1);
  SaveFailureRecord();
}

void SelfCheckNode::SaveFailureRecord() const {
  const std::string text =
      fmt::format("{} {:d}\n", failure_counts_->GetCount(coordinator_id_), has_failed_.load());
  const Status status = WriteFileAtomically(directory_ / kFailureRecordFileName, {ViewBytes(text)});
  if (!status.IsOk()) spdlog::warn("the self-check's result is not saved: {}", status.GetMessage());
}

}  // namespace codedlm::coordinator_node
