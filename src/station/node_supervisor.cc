#include "station/node_supervisor.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/backoff.h"
#include "base/child_process.h"
#include "base/file.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMinRestartDelay = milliseconds(250);
constexpr Duration kMaxRestartDelay = seconds(8);
// A process that runs this long resets the restart delay.
constexpr Duration kStableRunTime = seconds(5);
constexpr Duration kStopTimeout = seconds(5);
constexpr size_t kLogTailBytes = 1500;

}  // namespace

NodeSupervisor::NodeSupervisor(std::vector<NodeProcess> nodes) {
  for (NodeProcess& process : nodes) nodes_.push_back({.process = std::move(process)});
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

NodeSupervisor::~NodeSupervisor() {
  SignalNodes(SIGTERM);
  SignalNodes(SIGCONT);
  if (!WaitForChildren(kStopTimeout)) {
    SignalNodes(SIGKILL);
    WaitForChildren(kStopTimeout);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

Result<size_t> NodeSupervisor::StartDueNodes(TimePoint now) {
  size_t started_count = 0;
  for (Node& node : nodes_) {
    if (node.is_running || now < node.start_time) continue;
    const fs::path& log_file = node.process.log_file;
    std::error_code error;
    const uint64_t log_size = fs::file_size(log_file, error);
    node.log_start_offset = error ? 0 : log_size;
    CODEDLM_ASSIGN_OR_RETURN(node.pid, StartProcess(node.process.command, log_file));
    node.is_running = true;
    node.start_time = now;
    ++started_count;
  }
  return started_count;
}

std::vector<NodeSupervisor::NodeExit> NodeSupervisor::CollectExits(TimePoint now) {
  std::vector<NodeExit> exits;
  int wait_status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      Node& node = nodes_[index];
      if (!node.is_running || node.pid != pid) continue;
      node.is_running = false;
      if (now - node.start_time >= kStableRunTime) node.restart_delay = {};
      node.restart_delay = IncreaseBackoff(node.restart_delay, kMinRestartDelay, kMaxRestartDelay);
      node.start_time = now + node.restart_delay;
      exits.push_back({index, fmt::format("{} {}", node.process.name, DescribeExit(wait_status))});
    }
  }
  return exits;
}

void NodeSupervisor::RotateLogs() const {
  for (const Node& node : nodes_) RotateLogFile(node.process.log_file, kMaxLogBytes);
}

std::string NodeSupervisor::ReadLogTail(size_t node_index) const {
  const Node& node = nodes_[node_index];
  const Result<Bytes> log = ReadFile(node.process.log_file);
  if (!log.IsOk()) return log.GetStatus().GetMessage();
  std::string_view text = ViewText(*log);
  if (node.log_start_offset <= text.size()) text.remove_prefix(node.log_start_offset);
  if (text.ends_with('\n')) text.remove_suffix(1);
  if (text.size() > kLogTailBytes) {
    text.remove_prefix(text.size() - kLogTailBytes);
    text.remove_prefix(text.find('\n') + 1);  // Removes nothing if there is no line break.
  }
  return std::string(text);
}

void NodeSupervisor::SignalNodes(int signal_number) const {
  for (const Node& node : nodes_) {
    if (node.is_running) kill(node.pid, signal_number);
  }
}

bool NodeSupervisor::WaitForChildren(Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (TimePoint now{}; now < deadline; now = std::chrono::steady_clock::now()) {
    CollectExits(now);
    siginfo_t child{};
    if (waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0) return true;
    std::this_thread::sleep_for(milliseconds(5));
  }
  return false;
}

}  // namespace codedlm::station
