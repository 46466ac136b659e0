#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace codedlm::station {

struct BoardAgentOptions {
  std::filesystem::path join_file = "/etc/codedlm/join.toml";
  std::filesystem::path state_directory = "/var/lib/codedlm/board";
  std::string serial;  // Empty selects the hardware's serial number, or else the machine id.
};

// Reports this board to every enrollment server that it finds, and runs the nodes that a station
// gives it as child processes, until SIGINT or SIGTERM.
Status RunBoardAgent(const BoardAgentOptions& options);

}  // namespace codedlm::station
