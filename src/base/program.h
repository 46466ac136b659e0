#pragma once

#include <functional>

#include "base/status.h"

namespace codedlm {

// The body of a main function: logs to stderr at the level in SPDLOG_LEVEL, ignores SIGPIPE, and
// returns the exit code from `run`. An error, an exception or a failed write to standard output is
// printed and gives exit code 1.
int RunProgram(const std::function<Result<int>()>& run);

// Fails if a read of standard input has failed, which std::cin reports as the end of the input.
Status CheckStandardInput();

}  // namespace codedlm
