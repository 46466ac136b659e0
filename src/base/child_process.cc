#include "base/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/file.h"

namespace codedlm {

namespace fs = std::filesystem;

namespace {

constexpr int kExecFailureExitCode = 127;

std::vector<char*> MakePointerList(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Runs in the parent's memory, between vfork and exec, so it makes only system calls.
[[noreturn]] void ExecuteInChild(char* const* arguments, char* const* environment,
                                 int output_descriptor, pid_t parent_pid) {
  // Until exec, the parent's handlers would report this process's signals to the parent. A signal
  // that the parent ignores, as under nohup, stays ignored.
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) std::signal(signal_number, SIG_DFL);
  }
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid &&
      dup2(output_descriptor, STDOUT_FILENO) >= 0 && dup2(output_descriptor, STDERR_FILENO) >= 0) {
    dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments, environment);
  }
  _exit(kExecFailureExitCode);
}

// Uses vfork, because fork would copy the page tables of gigabytes of cache, and posix_spawn cannot
// set the parent-death signal.
Result<pid_t> SpawnChild(char* const* arguments, char* const* environment, int output_descriptor) {
  const pid_t parent_pid = getpid();
  const pid_t pid = vfork();
  if (pid == 0) ExecuteInChild(arguments, environment, output_descriptor, parent_pid);
  if (pid < 0) return MakeFileError("start", arguments[0]);
  return pid;
}

}  // namespace

Result<pid_t> StartProcess(std::vector<std::string> command, const fs::path& log_file,
                           std::optional<std::vector<std::string>> environment) {
  // A file, not a pipe: a paused parent must not block its child.
  const int log = log_file.empty()
                      ? dup(STDERR_FILENO)
                      : open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (log < 0) return MakeFileError("open", log_file);
  Result<pid_t> pid = SpawnChild(MakePointerList(command).data(),
                                 environment ? MakePointerList(*environment).data() : environ, log);
  close(log);
  return pid;
}

void RotateLogFile(const fs::path& log_file, uint64_t max_bytes) {
  std::error_code error;
  if (fs::file_size(log_file, error) <= max_bytes || error) return;
  // The child holds the file open, so it is copied and truncated, not renamed. If the copy fails,
  // as on a full disk, the bound matters more than the old lines.
  fs::copy_file(log_file, log_file.string() + ".1", fs::copy_options::overwrite_existing, error);
  fs::resize_file(log_file, 0, error);
}

Result<std::string> ReadProcessOutput(std::vector<std::string> command,
                                      std::optional<std::vector<std::string>> environment) {
  CODEDLM_ASSIGN_OR_RETURN(command[0], FindExecutable(command[0]));
  const int output = memfd_create("output", MFD_CLOEXEC);
  if (output < 0) return MakeFileError("capture the output of", command[0]);
  const Result<pid_t> pid =
      SpawnChild(MakePointerList(command).data(),
                 environment ? MakePointerList(*environment).data() : environ, output);
  int wait_status = 0;
  if (pid.IsOk()) TEMP_FAILURE_RETRY(waitpid(*pid, &wait_status, 0));
  std::array<char, 1024> buffer{};
  std::string_view text(buffer.data(),
                        std::max<ssize_t>(0, pread(output, buffer.data(), buffer.size(), 0)));
  close(output);
  CODEDLM_RETURN_IF_ERROR(pid.GetStatus());
  if (wait_status == 0) return std::string(text);
  if (text.ends_with('\n')) text.remove_suffix(1);
  return MakeError(StatusCode::kIoError, "`{}` {}: {}", fmt::join(command, " "),
                   DescribeExit(wait_status), text);
}

Status RunProcess(std::vector<std::string> command) {
  return ReadProcessOutput(std::move(command), std::nullopt).GetStatus();
}

std::string DescribeExit(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("was ended by signal {}", WTERMSIG(wait_status))
                                  : fmt::format("exited with code {}", WEXITSTATUS(wait_status));
}

}  // namespace codedlm
