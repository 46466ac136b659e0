#include <ctime>
#include <memory>

#include "api/client/station_client.h"
#include "api/maintenance/drain.h"
#include "api/maintenance/update_check.h"
#include "cli/layout_options.h"
#include "station/enrollment.h"

namespace codedlm::cli {
namespace {

struct NodeSelection {
  std::filesystem::path directory;
  std::optional<station::NodeName> node;
};

Status PrintReport(const Result<std::string>& report) {
  if (report.IsOk()) fmt::print("{}", *report);
  return report.GetStatus();
}

std::shared_ptr<NodeSelection> DefineNodeSelection(CLI::App& command, bool is_node_required) {
  auto selection = std::make_shared<NodeSelection>();
  command.add_option("--directory", selection->directory, "The station's directory")->required();
  CLI::Option_group* group = command.add_option_group("node");
  for (const net::NodeRole role : {net::NodeRole::kDevice, net::NodeRole::kCoordinator}) {
    group->add_option_function<uint32_t>(
        fmt::format("--{}", net::GetRoleName(role)),
        [selection, role](uint32_t id) {
          selection->node = {role, id};
        },
        fmt::format("The id of a {}", net::GetRoleName(role)));
  }
  group->require_option(is_node_required ? 1 : 0, 1);
  return selection;
}

CommandRegistration::Action DefineInit(CLI::App& command) {
  struct Arguments {
    std::filesystem::path directory;
    std::vector<std::string> hosts;
    station::LayoutRequest layout;
    station::InitOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("--directory", arguments->directory, "Directory to create")->required();
  command
      .add_option("--coordinator", arguments->hosts,
                  "DNS name or address of a coordinator; give three to survive the loss of one")
      ->type_name("HOST")
      ->delimiter(',')
      ->required();
  DefineBoardOptions(command, arguments->layout);
  command
      .add_option("--coordinator-option", arguments->options.coordinator_options,
                  "Set a key in every coordinator's configuration")
      ->type_name("KEY=VALUE");
  command
      .add_option("--device-option", arguments->options.device_options,
                  "Set a key in every device's configuration")
      ->type_name("KEY=VALUE");
  return [arguments]() -> Status {
    station::BoardLayout& layout = arguments->options.spec;
    CODEDLM_ASSIGN_OR_RETURN(layout,
                             station::ChooseBoardLayout(AddDefaultBoardCount(arguments->layout),
                                                        arguments->hosts.size()));
    for (const std::string& host : arguments->hosts) {
      arguments->options.spec.coordinators.push_back({.host = host});
    }
    return PrintReport(station::InitializeStation(station::StationDirectory(arguments->directory),
                                                  arguments->options));
  };
}

Status CheckEditedSpec(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadSpec());
  const Result<station::StationSpec> enrolled_spec = directory.ReadEnrolledSpec();
  return enrolled_spec.IsOk() ? api::CheckVoterCount(*enrolled_spec, spec) : Status();
}

CommandRegistration::Action DefineEnroll(CLI::App& command) {
  return [selection = DefineNodeSelection(command, /*is_node_required=*/false)] {
    CODEDLM_RETURN_IF_ERROR(CheckEditedSpec(station::StationDirectory(selection->directory)));
    return PrintReport(
        station::EnrollNodes(station::StationDirectory(selection->directory), selection->node));
  };
}

Result<uint32_t> FetchSlotGeneration(const std::filesystem::path& directory, uint32_t slot) {
  CODEDLM_ASSIGN_OR_RETURN(api::StationClient client, api::StationClient::Create({directory}));
  // In every version, this route waits until the coordinator's mirror of the store is current.
  CODEDLM_RETURN_IF_ERROR(client.FetchJson({.path = "/v1/keys"}).GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(const Json status, client.FetchJson({.path = "/v1/status"}));
  const Json& devices = status.at("devices");
  return slot < devices.size() ? devices[slot].at("generation").get<uint32_t>() : 0;
}

// The voters refuse a coordinator whose generation is below that of an approved board.
Result<uint32_t> FetchCoordinatorGeneration(const std::filesystem::path& directory, uint32_t id) {
  if (!station::StationDirectory(directory).CheckCooperativeMembership().IsOk()) return 0;
  CODEDLM_ASSIGN_OR_RETURN(api::StationClient client, api::StationClient::Create({directory}));
  const Result<Json> status = api::FetchBestStatus(client);
  const Result<Json> boards = status.IsOk() ? client.FetchJsonOnce({.path = "/v1/boards"}) : status;
  // As in an approval without the store.
  if (!boards.IsOk()) return static_cast<uint32_t>(std::time(nullptr));
  for (const Json& node : boards->at("nodes")) {
    if (node.at("role") == "coordinator" && node.at("id") == id)
      return node.at("generation").get<uint32_t>();
  }
  return 0;
}

Status ReplaceSelectedNode(const NodeSelection& selection) {
  CODEDLM_RETURN_IF_ERROR(CheckEditedSpec(station::StationDirectory(selection.directory)));
  const station::NodeName& node = *selection.node;
  const Result<uint32_t> stored_generation =
      node.role == net::NodeRole::kDevice
          ? FetchSlotGeneration(selection.directory, node.id)
          : FetchCoordinatorGeneration(selection.directory, node.id);
  CODEDLM_RETURN_IF_ERROR(
      PrintReport(station::EnrollReplacement(station::StationDirectory(selection.directory), node,
                                             stored_generation.IsOk() ? *stored_generation : 0)));
  if (!stored_generation.IsOk()) {
    fmt::print(
        stderr,
        "warning: the generation comes from this directory alone. If the station has already "
        "used it, the new board logs that it is revoked or excluded; then repeat this command "
        "where the station can be reached. The station was not asked: {}\n",
        stored_generation.GetStatus().GetMessage());
  }
  return {};
}

CommandRegistration::Action DefineReplace(CLI::App& command) {
  return [selection = DefineNodeSelection(command, /*is_node_required=*/true)] {
    return ReplaceSelectedNode(*selection);
  };
}

const CommandRegistration kInit("init", "Create a station's certificates and configuration",
                                DefineInit);
const CommandRegistration kEnroll(
    "enroll", "Write the directory of one node, or of all nodes, from station.toml", DefineEnroll);
const CommandRegistration kReplace("replace", "Issue new credentials for a swapped board",
                                   DefineReplace);

}  // namespace
}  // namespace codedlm::cli
