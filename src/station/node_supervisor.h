#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/status.h"

namespace codedlm::station {

// A log past this size is moved to its name with ".1" appended, which bounds both files.
inline constexpr uint64_t kMaxLogBytes = 4 << 20;

struct NodeProcess {
  std::string name;
  std::vector<std::string> command;
  std::filesystem::path log_file;
};

// Runs node processes as children of the calling thread. It reaps every child of this process,
// including the orphans of a killed node, so nothing else may wait for a child meanwhile.
class NodeSupervisor {
 public:
  struct NodeExit {
    size_t node_index = 0;
    std::string description;
  };

  explicit NodeSupervisor(std::vector<NodeProcess> nodes);
  NodeSupervisor(const NodeSupervisor&) = delete;
  NodeSupervisor& operator=(const NodeSupervisor&) = delete;
  // Sends SIGTERM, then SIGKILL after a timeout, and waits for the nodes and their children.
  ~NodeSupervisor();

  // Starts each node that is not running and whose restart delay has passed. The delay grows while
  // a node keeps failing. Returns the number of nodes started.
  Result<size_t> StartDueNodes(TimePoint now);
  // Returns the nodes that have ended since the last call.
  std::vector<NodeExit> CollectExits(TimePoint now);
  void RotateLogs() const;

  const NodeProcess& GetNode(size_t node_index) const { return nodes_[node_index].process; }
  // Returns the pid of the node's latest process.
  pid_t GetPid(size_t node_index) const { return nodes_[node_index].pid; }
  // Returns the last lines that the node's latest process wrote.
  std::string ReadLogTail(size_t node_index) const;

 private:
  struct Node {
    NodeProcess process;
    pid_t pid = 0;
    bool is_running = false;
    uint64_t log_start_offset = 0;
    TimePoint start_time;  // Of the running process, or else of the next one.
    Duration restart_delay{};
  };

  void SignalNodes(int signal_number) const;
  // Returns whether no child is left before `timeout`.
  bool WaitForChildren(Duration timeout);

  std::vector<Node> nodes_;
};

}  // namespace codedlm::station
