#include "admin/update_check.h"

#include <future>
#include <map>

#include "admin/restart_check.h"
#include "station/config_parser.h"
#include "store/key_value_store.h"

namespace codedlm::admin {
namespace {

bool ChangesCode(const StationChange& change) {
  const auto get_code = [](const station::StationSpec& spec) {
    return std::tie(spec.device_count, spec.data_shard_count, spec.max_faulty_count);
  };
  return get_code(change.former_spec) != get_code(change.spec);
}

// The store's members are known by their addresses, so none can take over another's at once.
Status CheckHostIsFree(const StationChange& change, uint32_t id) {
  const std::string& host = change.spec.coordinators[id].host;
  const auto& former = change.former_spec.coordinators;
  if (id < former.size() && former[id].host == host) return {};
  const station::NodeName name{net::NodeRole::kCoordinator, id};
  const bool is_used = std::ranges::count(former, host, &station::CoordinatorAddress::host) > 0 ||
                       std::ranges::any_of(change.boards, [&](const auto& board) {
                         return board.address == host && board.nodes[0].name != name;
                       });
  if (!is_used) return {};
  return MakeError(StatusCode::kConflict,
                   "coordinator {} cannot have the host {}, which another board has now", id, host);
}

Status CheckRunningNodes(const StationChange& change) {
  uint32_t device_count = change.spec.device_count;
  for (const station::NodeName& node : change.missing_nodes) {
    if (node.role == net::NodeRole::kDevice) {
      // A device that was installed by hand has no agent, and needs no new file for another code.
      const bool is_known = node.id < GetMember(change.status, "devices").size();
      if (!is_known || !StatusNode{false, node.id}.IsInContact(change.status)) --device_count;
    } else if (node.id < change.former_spec.coordinators.size()) {
      return MakeError(StatusCode::kUnavailable,
                       "this change needs every coordinator, but no board with the join file runs "
                       "coordinator {}",
                       node.id);
    }
  }
  const uint32_t required_count = change.spec.data_shard_count + change.spec.max_faulty_count;
  if (!ChangesCode(change) || device_count >= required_count) return {};
  return MakeError(StatusCode::kUnavailable,
                   "the new code needs k + f = {} devices, but {} run; raise device_count and "
                   "approve boards first",
                   required_count, device_count);
}

std::filesystem::path NormalizeDirectoryPath(const std::filesystem::path& path) {
  return (path / "").lexically_normal();
}

std::filesystem::path GetOptionPath(const station::StationSpec& spec, net::NodeRole role,
                                    const char* key) {
  const toml::table& options =
      role == net::NodeRole::kDevice ? spec.device_options : spec.coordinator_options;
  return NormalizeDirectoryPath(options[key].value_or("/"));
}

Status CheckDataDirectories(const StationChange& change, bool is_all_at_once) {
  if (is_all_at_once && ChangesStoreDirectory(change.former_spec, change.spec)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "with --all-at-once, another data_directory would start every coordinator "
                     "with an empty store; change it in an update without that option");
  }
  for (const station::ReportingBoard& board : change.boards) {
    if (board.keeps_relative_directories) continue;
    for (const station::ReportedNode& node : board.nodes) {
      for (const char* key : {"data_directory", "model_directory"}) {
        if (GetOptionPath(change.former_spec, node.name.role, key).is_absolute() &&
            GetOptionPath(change.spec, node.name.role, key).is_absolute()) {
          continue;
        }
        return MakeError(StatusCode::kConflict,
                         "board {} has version 0.3.0 or earlier, in which an update deletes a "
                         "relative {}; run `codedlm upgrade` first",
                         board.serial, key);
      }
    }
  }
  return {};
}

}  // namespace

bool ChangesAddresses(const StationChange& change) {
  const auto is_same = [](const station::CoordinatorAddress& former,
                          station::CoordinatorAddress address) {
    address.fleet_host = former.fleet_host;  // Only other stations use these two.
    address.fleet_port = former.fleet_port;
    return address == former;
  };
  const auto [former, address] =
      std::ranges::mismatch(change.former_spec.coordinators, change.spec.coordinators, is_same);
  return former != change.former_spec.coordinators.end() &&
         address != change.spec.coordinators.end();
}

bool ChangesStoreDirectory(const station::StationSpec& former_spec,
                           const station::StationSpec& spec) {
  return GetOptionPath(former_spec, net::NodeRole::kCoordinator, "data_directory") !=
         GetOptionPath(spec, net::NodeRole::kCoordinator, "data_directory");
}

Status CheckReportedStoreDirectories(
    const StationChange& change,
    const std::function<bool(const station::ReportingBoard&)>& is_former_spec_verified) {
  bool has_unreported_directory = false;
  bool are_all_voters_verified = true;
  std::map<uint32_t, std::string> reported_directories;  // By the voter's id.
  for (const station::ReportingBoard& board : change.boards) {
    const station::NodeName& node = board.nodes[0].name;
    if (node.role != net::NodeRole::kCoordinator ||
        node.id >= store::GetVoterCount(change.spec.coordinators.size())) {
      continue;
    }
    has_unreported_directory |= board.coordinator_data_directory.empty();
    are_all_voters_verified &= is_former_spec_verified(board);
    if (board.coordinator_data_directory.empty()) continue;
    reported_directories[node.id] = board.coordinator_data_directory;
  }
  // An interrupted or missed move leaves the voters with different values.
  if (!are_all_voters_verified && has_unreported_directory) {
    return MakeError(StatusCode::kConflict,
                     "a voter has other files than this directory, and some voters do not report "
                     "their data_directory, so --all-at-once could start them with empty or "
                     "outdated stores; if they have version 0.3.0 or earlier, first install this "
                     "version's package on each voter's board, one at a time");
  }
  for (const auto& [id, directory] : reported_directories) {
    const auto& [first_id, first_directory] = *reported_directories.begin();
    if (NormalizeDirectoryPath(directory) == NormalizeDirectoryPath(first_directory)) continue;
    return MakeError(
        StatusCode::kConflict,
        "the voters have different values of data_directory ({} on coordinator {}, {} on "
        "coordinator {}), so --all-at-once would start one with an outdated or empty store; change "
        "that in an update without that option. If a coordinator refuses the key, switch off the "
        "voter that differs from the other two, repeat the command with their value, and approve "
        "a blank board in its place",
        FormatJson(first_directory), first_id, FormatJson(directory), id);
  }
  for (const auto& [id, directory] : reported_directories) {
    if (NormalizeDirectoryPath(directory) !=
        GetOptionPath(change.spec, net::NodeRole::kCoordinator, "data_directory")) {
      return MakeError(
          StatusCode::kConflict,
          "coordinator {} has data_directory = {}, and station.toml has another, so --all-at-once "
          "would start it with an outdated or empty store. Write that value into station.toml, and "
          "change it only in an update without that option",
          id, FormatJson(directory));
    }
  }
  return {};
}

Status CheckVoterCount(const station::StationSpec& former_spec, const station::StationSpec& spec) {
  const uint32_t former_count = store::GetVoterCount(former_spec.coordinators.size());
  const uint32_t count = store::GetVoterCount(spec.coordinators.size());
  if (count == former_count) return {};
  return MakeError(
      StatusCode::kInvalidArgument,
      "with {} [[coordinators]] tables instead of {}, the store's number of voters would "
      "change from {} to {}, which needs a new station from `codedlm init`",
      spec.coordinators.size(), former_spec.coordinators.size(), former_count, count);
}

Status CheckDefaultKeyFile(const station::StationSpec& spec) {
  const auto path = spec.coordinator_options["api_key_file"].value<std::string>();
  if (!path || std::filesystem::path(*path).lexically_normal() == station::kApiKeyFileName)
    return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "with api_key_file = {}, the coordinators would ignore the key of "
                   "--new-api-key; remove that option from station.toml",
                   FormatJson(*path));
}

std::vector<Status> ProbeCoordinators(client::StationClient client) {
  std::vector<std::future<Status>> calls;
  for (size_t index = 0; index < client.GetUrlCount(); ++index) {
    calls.push_back(std::async(std::launch::async, [client] {
      return client.StartCall({.path = "/v1/status"}).GetStatus();
    }));
    client.SelectNextCoordinator();
  }
  std::vector<Status> replies;
  std::ranges::transform(calls, std::back_inserter(replies), &std::future<Status>::get);
  return replies;
}

bool IsKeyRefusal(const Status& reply) {
  // An untrusted certificate has the same StatusCode.
  return reply.GetMessage().find("(HTTP 401 ") != std::string::npos;
}

Status CheckStationChange(const station::StationDirectory& directory, const StationChange& change,
                          bool is_all_at_once, client::StationClient& client) {
  CODEDLM_RETURN_IF_ERROR(directory.ValidateSpec(change.spec));
  CODEDLM_RETURN_IF_ERROR(CheckVoterCount(change.former_spec, change.spec));
  CODEDLM_RETURN_IF_ERROR(CheckDataDirectories(change, is_all_at_once));
  for (uint32_t id = 0; id < change.spec.coordinators.size(); ++id) {
    CODEDLM_RETURN_IF_ERROR(CheckHostIsFree(change, id));
  }
  if (ChangesCode(change) || ChangesAddresses(change)) {
    if (!is_all_at_once) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a change of {} needs --all-at-once, which pauses the station",
                       ChangesCode(change) ? "n, k or f" : "a coordinator's host or ports");
    }
    CODEDLM_RETURN_IF_ERROR(CheckRunningNodes(change));
  }
  if (change.status.is_null()) {
    if (is_all_at_once) return {};
    return MakeError(StatusCode::kUnavailable,
                     "no coordinator answers, so the update needs --all-at-once");
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const std::string config,
      directory.FormatNodeConfig(change.spec, {net::NodeRole::kCoordinator, 0}));
  const Status status =
      client
          .FetchJson(
              {"POST", "/v1/maintenance/config-checks", {}, FormatJson({{"config", config}})})
          .GetStatus();
  // Version 0.2.0 lacks the route.
  return status.GetCode() == StatusCode::kNotFound ? Status() : status;
}

}  // namespace codedlm::admin
