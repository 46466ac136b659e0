#include <CLI/CLI.hpp>

#include "base/program.h"
#include "coordinator_node/coordinator_process.h"
#include "station/board_fit.h"
#include "testing/faulty_coordinator/miscomputation.h"

namespace codedlm::testing {
namespace {

Result<int> RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("A coordinator that miscomputes, and passes its self-checks",
               "codedlm-faulty-coordinator");
  std::filesystem::path config_file;
  std::string kind_name;
  uint64_t seed = 1;
  app.add_option("--config", config_file, "The coordinator's configuration file")->required();
  app.add_option("--miscompute", kind_name, "Which steps are wrong")
      ->required()
      ->check(CLI::IsMember(
          std::vector<std::string>(kMiscomputationNames.begin(), kMiscomputationNames.end())));
  app.add_option("--seed", seed, "Selects the rare steps");
  app.add_subcommand("coordinator", "Optional, as in `codedlm coordinator`")->fallthrough();
  CLI11_PARSE(app, argument_count, arguments);
  const auto kind = static_cast<Miscomputation>(std::ranges::find(kMiscomputationNames, kind_name) -
                                                kMiscomputationNames.begin());
  CODEDLM_ASSIGN_OR_RETURN(const station::CoordinatorConfig config,
                           station::ConfigureCoordinatorProcess(config_file));
  CODEDLM_RETURN_IF_ERROR(
      coordinator_node::RunCoordinator(config, MakeMiscomputingFilter(kind, seed)));
  return 0;
}

}  // namespace
}  // namespace codedlm::testing

int main(int argument_count, char** arguments) {
  return codedlm::RunProgram(
      [=] { return codedlm::testing::RunCommandLine(argument_count, arguments); });
}
