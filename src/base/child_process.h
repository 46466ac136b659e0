#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace codedlm {

// Starts `command`, whose first element is a path, and appends both of its outputs to `log_file`.
// An empty `log_file` stands for the caller's standard error.
// The child inherits no other descriptor, and receives SIGKILL if the calling thread ends.
// `environment` holds NAME=VALUE entries; without it, the child inherits the caller's.
Result<pid_t> StartProcess(std::vector<std::string> command, const std::filesystem::path& log_file,
                           std::optional<std::vector<std::string>> environment = std::nullopt);

// If `log_file` exceeds `max_bytes`, moves its content to `log_file`.1, while a child appends.
void RotateLogFile(const std::filesystem::path& log_file, uint64_t max_bytes);

// Runs `command`, whose first element FindExecutable resolves. An error includes its output.
Status RunProcess(std::vector<std::string> command);
// As RunProcess, but returns the first KiB of the output. `environment` is as in StartProcess.
Result<std::string> ReadProcessOutput(std::vector<std::string> command,
                                      std::optional<std::vector<std::string>> environment);

// Returns a phrase such as "exited with code 1" for a status from waitpid.
std::string DescribeExit(int wait_status);

}  // namespace codedlm
