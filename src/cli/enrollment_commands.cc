#include <fmt/format.h>

#include <ctime>
#include <memory>

#include "admin/directory_code.h"
#include "admin/directory_key.h"
#include "admin/drain.h"
#include "admin/issued_generations.h"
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
  bool replaces_api_key = false;  // Only for `replace`.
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

Status CheckEditedSpec(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadSpec());
  const Result<station::StationSpec> enrolled_spec = directory.ReadEnrolledSpec();
  if (!enrolled_spec.IsOk()) return {};
  CODEDLM_RETURN_IF_ERROR(admin::CheckVoterCount(*enrolled_spec, spec));
  return station::CheckAddressesAreCurrent(directory, *enrolled_spec, spec);
}

// Without `station setup`, the operator changes the key by editing it, and the hosts get it only
// after `enroll`. Other errors do not count, because `enroll` restores the files that a probe
// needs.
Status CheckKeyIsNotReplaced(const NodeSelection& selection) {
  const station::StationDirectory directory(selection.directory);
  if ((selection.node && selection.node->role == net::NodeRole::kDevice) ||
      !std::filesystem::exists(directory.GetFirstBoardsFile())) {
    return {};
  }
  const Result<bool> has_answer = admin::ProbeDirectoryKey(directory);
  if (has_answer.GetStatus().GetCode() == StatusCode::kPermissionDenied)
    return has_answer.GetStatus();
  // With a damaged CA file of coordinator 0, no coordinator seems to answer.
  if (has_answer.IsOk() && *has_answer) return {};
  const Status status = admin::ProbeAuthorityKey(directory).GetStatus();
  if (status.GetCode() != StatusCode::kPermissionDenied) return {};
  return MakeError(
      StatusCode::kPermissionDenied,
      "{}. If no copy has the present key, run this command disconnected from the "
      "station's network, and then `codedlm station update --new-api-key --all-at-once`",
      status.GetMessage());
}

CommandRegistration::Action DefineEnroll(CLI::App& command) {
  return [selection = DefineNodeSelection(command, /*is_node_required=*/false)] {
    CODEDLM_RETURN_IF_ERROR(CheckEditedSpec(station::StationDirectory(selection->directory)));
    CODEDLM_RETURN_IF_ERROR(CheckKeyIsNotReplaced(*selection));
    return PrintReport(
        station::EnrollNodes(station::StationDirectory(selection->directory), selection->node));
  };
}

// Returns the body of GET /v1/boards. Version 0.1.0 lacks that route, and has only the devices'
// generations. `best_status` is the result of FetchBestStatus, which selects the coordinator.
Result<Json> FetchNodeGenerations(client::StationClient& client, const Result<Json>& best_status) {
  CODEDLM_RETURN_IF_ERROR(best_status.GetStatus());
  Result<Json> boards = client.FetchJson({.path = "/v1/boards"});
  if (boards.IsOk() || boards.GetStatus().GetCode() != StatusCode::kNotFound) return boards;
  // This route waits until the coordinator's mirror of the store is current.
  CODEDLM_RETURN_IF_ERROR(client.FetchJson({.path = "/v1/keys"}).GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(Json status, client.FetchJson({.path = "/v1/status"}));
  for (Json& device : status.at("devices")) device["role"] = "device";
  return Json{{"nodes", status.at("devices")}};
}

// While the store runs, a key that only one new coordinator gets would replace nothing. Also checks
// the code of `spec`, so that this refusal precedes the change of the key.
Status CheckStoreIsDown(const station::StationDirectory& directory,
                        const station::StationSpec& spec) {
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({directory.GetPath()}));
  const Result<Json> status = admin::FetchBestStatus(client);
  if (status.IsOk()) CODEDLM_RETURN_IF_ERROR(admin::CheckDirectoryCode(directory, spec, *status));
  const Status reply = FetchNodeGenerations(client, status).GetStatus();
  if (reply.GetCode() == StatusCode::kUnavailable) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "{}, so omit --new-api-key; `codedlm station update --new-api-key` replaces the "
                   "key",
                   reply.IsOk() ? "the station's store runs"
                                : fmt::format("a coordinator answers ({})", reply.GetMessage()));
}

Status ReplaceSelectedNode(const NodeSelection& selection) {
  const station::StationDirectory directory(selection.directory);
  CODEDLM_RETURN_IF_ERROR(CheckEditedSpec(directory));
  const station::NodeName& node = *selection.node;
  if (selection.replaces_api_key) {
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadSpec());
    CODEDLM_RETURN_IF_ERROR(directory.CheckNodeExists(spec, node));
    CODEDLM_RETURN_IF_ERROR(directory.CheckCooperativeMembership());
    CODEDLM_RETURN_IF_ERROR(admin::CheckDefaultKeyFile(spec));
    CODEDLM_RETURN_IF_ERROR(CheckStoreIsDown(directory, spec));
    CODEDLM_RETURN_IF_ERROR(admin::ReplaceDirectoryKey(directory).GetStatus());
  } else if (node.role == net::NodeRole::kCoordinator) {
    CODEDLM_RETURN_IF_ERROR(admin::VerifyDirectoryKey(directory));
  }
  Result<client::StationClient> client = client::StationClient::Create({selection.directory});
  const Result<Json> status = client.IsOk() ? admin::FetchBestStatus(*client) : client.GetStatus();
  if (status.IsOk() && node.role == net::NodeRole::kCoordinator) {
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadSpec());
    CODEDLM_RETURN_IF_ERROR(admin::CheckDirectoryCode(directory, spec, *status));
  }
  Result<Json> boards = client.IsOk() ? FetchNodeGenerations(*client, status) : status;
  // The voters refuse a coordinator whose generation is below that of an approved board, so this
  // uses the time, as an approval without the store does.
  const bool uses_time = !boards.IsOk() && node.role == net::NodeRole::kCoordinator &&
                         directory.CheckCooperativeMembership().IsOk();
  uint32_t stored_generation = uses_time ? static_cast<uint32_t>(std::time(nullptr)) : 0;
  if (boards.IsOk()) stored_generation = admin::GetIssuedGeneration(*boards, node);
  CODEDLM_RETURN_IF_ERROR(
      PrintReport(station::EnrollReplacement(directory, node, stored_generation)));
  if (boards.IsOk()) {
    return admin::ReportIssuedGenerations(*client, directory, *boards)
        .AddContext("the station has not recorded the new generation, so repeat this command");
  }
  if (!uses_time) {
    fmt::print(
        stderr,
        "warning: the generation comes from this directory alone. If the station has already "
        "used it, the new board logs that it is revoked or excluded; then repeat this command "
        "where the station can be reached. The station was not asked: {}\n",
        boards.GetStatus().GetMessage());
  }
  return {};
}

CommandRegistration::Action DefineReplace(CLI::App& command) {
  const auto selection = DefineNodeSelection(command, /*is_node_required=*/true);
  command
      .add_flag("--new-api-key", selection->replaces_api_key,
                "Replace the administrator's key of a cooperative's station, which is required if "
                "no coordinator answers")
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
