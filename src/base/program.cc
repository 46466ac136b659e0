#include "base/program.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>

namespace codedlm {

int RunProgram(const std::function<Result<int>()>& run) {
  try {
    std::signal(SIGPIPE, SIG_IGN);
    spdlog::set_default_logger(spdlog::stderr_color_mt("codedlm"));
    spdlog::cfg::load_env_levels();
    const Result<int> exit_code = run();
    if (exit_code.IsOk()) return *exit_code;
    fmt::print(stderr, "error: {}\n", exit_code.GetStatus().GetMessage());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
  }
  return 1;
}

}  // namespace codedlm
