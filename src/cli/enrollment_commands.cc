#include <fmt/format.h>

#include <ctime>
#include <memory>

#include "admin/board_history.h"
#include "admin/spec_client.h"
#include "admin/update_check.h"
#include "cli/layout_options.h"
#include "client/station_client.h"
#include "station/cooperative_registry.h"
#include "station/enrollment.h"

namespace codedlm::cli {
namespace {

struct NodeSelection {
  std::filesystem::path directory;
  std::optional<station::NodeName> node;
  bool replaces_api_key = false;      // Only for `replace`.
  bool allows_unsafe_layout = false;  // Only for `enroll`.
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

Status CheckFaultTolerance(const station::BoardLayout& layout, size_t coordinator_count) {
  std::vector<std::string> risks;
  if (coordinator_count < station::kDefaultCoordinatorCount) {
    risks.push_back(fmt::format(
        "--coordinator names {} of the {} hosts that fault tolerance needs, so the failure of one "
        "coordinator stops the station and can lose its requests and keys",
        coordinator_count, station::kDefaultCoordinatorCount));
  }
  if (layout.max_faulty_count == 0) risks.emplace_back("-f 0 tolerates no lying device");
  if (risks.empty()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "{}; to create such a station anyway, add --allow-unsafe-layout",
                   fmt::join(risks, ", and "));
}

CommandRegistration::Action DefineInit(CLI::App& command) {
  struct Arguments {
    std::filesystem::path directory;
    std::vector<std::string> hosts;
    station::LayoutRequest layout;
    station::InitOptions options;
    bool allows_unsafe_layout = false;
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
  command.add_flag("--allow-unsafe-layout", arguments->allows_unsafe_layout,
                   "Accept fewer than three coordinators, or -f 0");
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
    if (!arguments->allows_unsafe_layout) {
      CODEDLM_RETURN_IF_ERROR(CheckFaultTolerance(layout, arguments->hosts.size()));
    }
    for (const std::string& host : arguments->hosts) {
      arguments->options.spec.coordinators.push_back({.host = host});
    }
    return PrintReport(station::InitializeStation(station::StationDirectory(arguments->directory),
                                                  arguments->options));
  };
}

// Without `selected_node`, this skips boards, which get their certificates at their approval.
Status CheckGenerations(const station::StationDirectory& directory, const Json& boards,
                        std::optional<station::NodeName> selected_node) {
  for (const Json& entry : boards.at("nodes")) {
    const station::NodeName node{
        entry.at("role") == "device" ? net::NodeRole::kDevice : net::NodeRole::kCoordinator,
        entry.at("id")};
    if (selected_node ? *selected_node != node : !entry.at("serial").is_null()) continue;
    CODEDLM_ASSIGN_OR_RETURN(const uint32_t generation, directory.ReadIssuedGeneration(node));
    // A reinstated device keeps its certificate. Version 0.5.0 does not report this number.
    const uint32_t valid_generation = entry.value("certificate_generation", uint32_t{0});
    if (generation >= valid_generation) continue;
    return MakeError(StatusCode::kConflict,
                     "the station has generation {} of {}, and this directory has the revoked "
                     "generation {}. Use its current copy, or run `codedlm replace --{} {}`",
                     valid_generation, station::FormatNodeName(node), generation,
                     net::GetRoleName(node.role), node.id);
  }
  return {};
}

// A station that does not answer later ignores the files of an outdated directory.
Status CheckEditedSpec(const station::StationDirectory& directory, const NodeSelection& selection) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadSpec());
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec enrolled_spec, directory.ReadEnrolledSpec());
  CODEDLM_RETURN_IF_ERROR(admin::CheckVoterCount(enrolled_spec, spec));
  if (!selection.allows_unsafe_layout)
    CODEDLM_RETURN_IF_ERROR(admin::CheckLiarTolerance(enrolled_spec, spec));
  CODEDLM_RETURN_IF_ERROR(station::CheckAddressesAreCurrent(directory, enrolled_spec, spec));
  const Result<std::optional<admin::SpecReply>> reply = admin::FetchSpec(directory);
  if (!reply.IsOk() || !*reply) return {};
  CODEDLM_RETURN_IF_ERROR(admin::CheckDirectoryIsCurrent(directory, (*reply)->record));
  if (!(*reply)->has_store) return {};
  const Result<Json> boards = (*reply)->client.FetchJsonOnce({.path = "/v1/boards"});
  return boards.IsOk() ? CheckGenerations(directory, *boards, selection.node) : Status();
}

CommandRegistration::Action DefineEnroll(CLI::App& command) {
  const auto selection = DefineNodeSelection(command, /*is_node_required=*/false);
  command.add_flag("--allow-unsafe-layout", selection->allows_unsafe_layout,
                   "Accept a change of max_faulty_count to 0");
  return [selection] {
    const station::StationDirectory directory(selection->directory);
    CODEDLM_RETURN_IF_ERROR(CheckEditedSpec(directory, *selection));
    return PrintReport(station::EnrollNodes(directory, selection->node));
  };
}

// Records the node's next generation in the store before any certificate has it, so that no
// approval can take it.
Result<uint32_t> ReserveGeneration(const station::StationDirectory& directory,
                                   const station::NodeName& node) {
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({directory.GetPath()}));
  client.SignCalls(directory);
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t own_generation, directory.ReadIssuedGeneration(node));
  const uint32_t generation =
      std::max(own_generation, admin::GetIssuedGeneration(boards, node)) + 1;
  const Json body = {{std::string(net::GetRoleName(node.role)), node.id},
                     {"generation", generation}};
  CODEDLM_RETURN_IF_ERROR(
      client.FetchJson({"POST", "/v1/boards/generations", {}, FormatJson(body)}).GetStatus());
  return generation;
}

Status ReplaceSelectedNode(const NodeSelection& selection) {
  const station::StationDirectory directory(selection.directory);
  const station::NodeName& node = *selection.node;
  const bool is_coordinator = node.role == net::NodeRole::kCoordinator;
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadEnrolledSpec());
  CODEDLM_RETURN_IF_ERROR(directory.CheckNodeExists(spec, node));
  if (is_coordinator) {
    CODEDLM_RETURN_IF_ERROR(admin::PrepareCoordinatorFiles(directory, selection.replaces_api_key));
  }
  const Result<uint32_t> generation = ReserveGeneration(directory, node);
  if (generation.IsOk()) {
    return PrintReport(station::EnrollReplacement(directory, node, *generation - 1));
  }
  // The voters refuse a coordinator whose generation is below that of an admitted host, so this
  // uses the time, as an approval without the store does.
  if (is_coordinator) {
    return PrintReport(
        station::EnrollReplacement(directory, node, static_cast<uint32_t>(std::time(nullptr))));
  }
  if (directory.CheckCooperativeMembership().IsOk()) {
    return generation.GetStatus().AddContext(
        "the station must record the device's new generation, or an approval could repeat it");
  }
  CODEDLM_RETURN_IF_ERROR(PrintReport(station::EnrollReplacement(directory, node)));
  fmt::print(stderr,
             "warning: the generation comes from this directory alone. If the station has already "
             "used it, the new board logs that it is revoked or excluded; then repeat this command "
             "where the station can be reached. The station was not asked: {}\n",
             generation.GetStatus().GetMessage());
  return {};
}

CommandRegistration::Action DefineReplace(CLI::App& command) {
  const auto selection = DefineNodeSelection(command, /*is_node_required=*/true);
  command
      .add_flag("--new-api-key", selection->replaces_api_key,
                "Replace the administrator's key, which a cooperative's station requires if no "
                "coordinator answers")
      ->needs("--coordinator");
  return [selection] { return ReplaceSelectedNode(*selection); };
}

const CommandRegistration kInit("init", "Create a station's certificates and configuration",
                                DefineInit);
const CommandRegistration kEnroll(
    "enroll", "Write the directory of one node, or of all nodes, from station.toml", DefineEnroll);
const CommandRegistration kReplace("replace", "Issue new credentials for a swapped board",
                                   DefineReplace);

}  // namespace
}  // namespace codedlm::cli
