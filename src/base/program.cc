#include "base/program.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>

namespace codedlm {
namespace {

// std::cout writes through stdout, so this also finds its errors.
Status FlushStandardOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return MakeError(StatusCode::kIoError,
                   "the output is incomplete, because a write to standard output failed");
}

}  // namespace

Status CheckStandardInput() {
  if (std::ferror(stdin) == 0) return {};
  return MakeError(StatusCode::kIoError,
                   "the input is incomplete, because a read of standard input failed or would have "
                   "blocked; use a file or a pipe without O_NONBLOCK");
}

int RunProgram(const std::function<Result<int>()>& run) {
  try {
    std::signal(SIGPIPE, SIG_IGN);
    spdlog::set_default_logger(spdlog::stderr_color_mt("codedlm"));
    spdlog::cfg::load_env_levels();
    const Result<int> exit_code = run();
    const Status status = exit_code.IsOk() ? FlushStandardOutput() : exit_code.GetStatus();
    if (status.IsOk()) return *exit_code;
    fmt::print(stderr, "error: {}\n", status.GetMessage());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
  }
  return 1;
}

}  // namespace codedlm
