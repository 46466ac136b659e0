#include "admin/update_check.h"

#include "admin/restart_check.h"
#include "station/config_parser.h"
#include "store/key_value_store.h"

namespace codedlm::admin {
namespace {

// The store's members are known by their addresses, so none can take over another's at once.
Status CheckHostIsFree(const StationChange& change, uint32_t id) {
  const std::string& host = change.spec.coordinators[id].host;
  const auto& previous = change.previous_spec.coordinators;
  if (id < previous.size() && previous[id].host == host) return {};
  const station::NodeName name{net::NodeRole::kCoordinator, id};
  const bool is_used = std::ranges::count(previous, host, &station::CoordinatorAddress::host) > 0 ||
                       std::ranges::any_of(change.boards, [&](const auto& board) {
                         return board.address == host && board.nodes[0].name != name;
                       });
  if (!is_used) return {};
  return MakeError(StatusCode::kConflict,
                   "coordinator {} cannot have the host {}, which another board has now", id, host);
}

Status CheckRunningNodes(const StationChange& change) {
  uint32_t device_count = change.spec.device_count;
  for (const station::NodeName& node : change.spec.ListNodes()) {
    if (std::ranges::any_of(change.boards, [&](const station::ReportingBoard& board) {
          return std::ranges::count(board.nodes, node, &station::ReportedNode::name) > 0;
        })) {
      continue;
    }
    if (node.role == net::NodeRole::kDevice) {
      // A device that was installed by hand has no agent, and needs no new file for another code.
      const bool is_known = node.id < GetMember(change.status, "devices").size();
      if (!is_known || !StatusNode{false, node.id}.IsInContact(change.status)) --device_count;
    } else if (node.id < change.previous_spec.coordinators.size()) {
      return MakeError(StatusCode::kConflict,
                       "this change needs every coordinator, but no board with the join file runs "
                       "coordinator {}",
                       node.id);
    }
  }
  const uint32_t required_count = change.spec.data_shard_count + change.spec.max_faulty_count;
  if (!ChangesCode(change.previous_spec, change.spec) || device_count >= required_count) return {};
  return MakeError(StatusCode::kConflict,
                   "the new code needs k + f = {} devices, but {} run; raise device_count and "
                   "approve boards first",
                   required_count, device_count);
}

std::string GetStoreDirectory(const station::StationSpec& spec) {
  return spec.coordinator_options["data_directory"].value_or("");
}

// A voter with another data_directory copies the store from the others, which must be running.
Status CheckStoreDirectories(const StationChange& change) {
  std::vector<std::string> directories = {GetStoreDirectory(change.previous_spec)};
  for (const station::ReportingBoard& board : change.boards) {
    const station::NodeName& node = board.nodes[0].name;
    if (node.role == net::NodeRole::kCoordinator &&
        node.id < store::GetVoterCount(change.spec.coordinators.size())) {
      directories.push_back(board.coordinator_data_directory);
    }
  }
  const auto normalize = [](const std::filesystem::path& path) {
    return (path / "").lexically_normal();
  };
  for (const std::string& directory : directories) {
    if (normalize(directory) == normalize(GetStoreDirectory(change.spec))) continue;
    return MakeError(StatusCode::kConflict,
                     "a voter has data_directory = {}, and station.toml has another, so "
                     "--all-at-once would start it with an outdated or empty store; change it in "
                     "an update without that option",
                     FormatJson(directory));
  }
  const std::string rollback_directory =
      GetStoreDirectory(change.rollback_spec.value_or(change.spec));
  if (normalize(rollback_directory) == normalize(GetStoreDirectory(change.spec))) return {};
  return MakeError(StatusCode::kConflict,
                   "the running update has moved the store from data_directory = {}, so a rollback "
                   "with --all-at-once would start all voters with an outdated store; wait until "
                   "that update has ended",
                   FormatJson(rollback_directory));
}

}  // namespace

bool ChangesCode(const station::StationSpec& previous, const station::StationSpec& spec) {
  return std::tie(previous.device_count, previous.data_shard_count, previous.max_faulty_count) !=
         std::tie(spec.device_count, spec.data_shard_count, spec.max_faulty_count);
}

bool ChangesAddresses(const station::StationSpec& previous, const station::StationSpec& spec) {
  const auto is_same = [](const station::CoordinatorAddress& previous_address,
                          station::CoordinatorAddress address) {
    address.fleet_host = previous_address.fleet_host;  // Only other stations use these two.
    address.fleet_port = previous_address.fleet_port;
    return address == previous_address;
  };
  const auto [previous_address, address] =
      std::ranges::mismatch(previous.coordinators, spec.coordinators, is_same);
  return previous_address != previous.coordinators.end() && address != spec.coordinators.end();
}

std::string MakeRollbackToml(const std::string& previous_toml, const std::string& next_toml) {
  toml::table previous = *station::ParseToml(previous_toml, station::kSpecFileName);
  const toml::table table = *station::ParseToml(next_toml, station::kSpecFileName);
  for (size_t id = 0; previous["coordinators"][id] && table["coordinators"][id]; ++id) {
    *previous["coordinators"][id].as_table() = *table["coordinators"][id].as_table();
  }
  return previous == table ? "" : station::FormatToml(previous);
}

Status CheckVoterCount(const station::StationSpec& previous, const station::StationSpec& spec) {
  const uint32_t previous_count = store::GetVoterCount(previous.coordinators.size());
  const uint32_t count = store::GetVoterCount(spec.coordinators.size());
  if (count == previous_count) return {};
  return MakeError(
      StatusCode::kInvalidArgument,
      "with {} [[coordinators]] tables instead of {}, the store's number of voters would "
      "change from {} to {}, which needs a new station from `codedlm init`",
      spec.coordinators.size(), previous.coordinators.size(), previous_count, count);
}

Status CheckLiarTolerance(const station::StationSpec& previous, const station::StationSpec& spec) {
  if (spec.max_faulty_count > 0 || previous.max_faulty_count == 0) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "station.toml lowers max_faulty_count from {} to 0, which tolerates no lying "
                   "device; to apply it anyway, add --allow-unsafe-layout",
                   previous.max_faulty_count);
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

Status CheckStationChange(const StationChange& change) {
  CODEDLM_RETURN_IF_ERROR(CheckVoterCount(change.previous_spec, change.spec));
  if (change.is_all_at_once) CODEDLM_RETURN_IF_ERROR(CheckStoreDirectories(change));
  for (uint32_t id = 0; id < change.spec.coordinators.size(); ++id) {
    CODEDLM_RETURN_IF_ERROR(CheckHostIsFree(change, id));
  }
  const bool changes_code = ChangesCode(change.previous_spec, change.spec);
  if (!changes_code && !ChangesAddresses(change.previous_spec, change.spec)) return {};
  if (change.is_all_at_once) return CheckRunningNodes(change);
  return MakeError(StatusCode::kInvalidArgument,
                   "a change of {} needs --all-at-once, which pauses the station",
                   changes_code ? "n, k or f" : "a coordinator's host or ports");
}

}  // namespace codedlm::admin
