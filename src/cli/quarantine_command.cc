#include "cli/client_command.h"

namespace codedlm::cli {
namespace {

struct ReleaseOptions {
  uint32_t coordinator_id = 0;
  std::optional<std::string> peer_name;
};

Status EndQuarantine(client::StationClient& client, const ReleaseOptions& options) {
  const std::string name = options.peer_name.value_or(std::to_string(options.coordinator_id));
  const std::string path =
      fmt::format("/v1/{}/{}/quarantine", options.peer_name ? "peers" : "coordinators", name);
  CODEDLM_RETURN_IF_ERROR(client.SendCommand({"DELETE", path}).GetStatus());
  if (options.peer_name) {
    fmt::print(
        "Peer station {} is not in quarantine. Its cache stays wrong unless its operator has "
        "replaced the faulty coordinator, or has run 'codedlm board release --coordinator' for "
        "it.\n",
        name);
  } else {
    fmt::print("Coordinator {} is not in quarantine, and its earlier cache data is discarded.\n",
               name);
  }
  return {};
}

CommandRegistration::Action DefineBoardRelease(CLI::App& command) {
  const auto options = std::make_shared<ReleaseOptions>();
  CLI::App& selection = *command.add_option_group("In quarantine")->require_option(1);
  selection.add_option("--coordinator", options->coordinator_id, "The coordinator's id");
  selection.add_option("--peer", options->peer_name, "The peer station's name");
  return DefineClientAction(command, [options](client::StationClient& client) {
    return EndQuarantine(client, *options);
  });
}

const CommandRegistration kBoardReleaseCommand(
    "board release", "End the quarantine of a coordinator or peer that an audit found faulty",
    DefineBoardRelease);

}  // namespace
}  // namespace codedlm::cli
