#include "cli/client_command.h"

namespace codedlm::cli {
namespace {

CommandRegistration::Action DefineBoardRelease(CLI::App& command) {
  const auto id = std::make_shared<uint32_t>();
  command.add_option("--coordinator", *id, "The coordinator's id")->required();
  return DefineClientAction(command, [id](client::StationClient& client) -> Status {
    CODEDLM_RETURN_IF_ERROR(
        client.SendCommand({"DELETE", fmt::format("/v1/coordinators/{}/quarantine", *id)})
            .GetStatus());
    fmt::print("Coordinator {} is not in quarantine.\n", *id);
    return {};
  });
}

const CommandRegistration kBoardReleaseCommand(
    "board release", "End the quarantine of a coordinator that an audit found faulty",
    DefineBoardRelease);

}  // namespace
}  // namespace codedlm::cli
