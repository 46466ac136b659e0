#include "cli/command.h"
#include "coordinator_node/coordinator_process.h"
#include "station/board_fit.h"

namespace codedlm::cli {
namespace {

CommandRegistration::Action DefineCoordinator(CLI::App& command) {
  const auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "The coordinator's configuration file")
      ->type_name("FILE")
      ->required();
  return [config_path]() -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const station::CoordinatorConfig config,
                             station::ConfigureCoordinatorProcess(*config_path));
    return coordinator_node::RunCoordinator(config);
  };
}

const CommandRegistration kCoordinatorCommand("coordinator", "Run one coordinator",
                                              DefineCoordinator);

}  // namespace
}  // namespace codedlm::cli
