#include "launcher/local_spec.h"

#include <set>

#include "base/thread_pool.h"
#include "launcher/namespace_network.h"
#include "station/config_parser.h"
#include "station/cooperative_directory.h"

namespace codedlm::launcher {
namespace {

// For nodes that each have a core of their own.
constexpr int64_t kPinnedBusyPollMicroseconds = 3000;

std::string GetCoordinatorHost(const LocalStationOptions& options, uint32_t id) {
  return options.uses_namespaces ? NamespaceNetwork::GetAddress({net::NodeRole::kCoordinator, id})
                                 : kLoopbackAddress;
}

Result<station::StationSpec> MakeNewSpec(const LocalStationOptions& options) {
  const uint32_t coordinator_count =
      options.coordinator_count.value_or(station::kDefaultCoordinatorCount);
  CODEDLM_ASSIGN_OR_RETURN(const station::BoardLayout layout,
                           station::ChooseBoardLayout(options.layout, coordinator_count));
  station::StationSpec spec{layout};
  for (uint32_t id = 0; id < coordinator_count; ++id) {
    spec.coordinators.push_back({.host = GetCoordinatorHost(options, id)});
  }
  return spec;
}

Result<station::StationSpec> ReadExistingSpec(const LocalStationOptions& options,
                                              const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(station::StationSpec spec, directory.ReadSpec());
  const auto check_unchanged = [&](std::string_view flag, std::optional<uint32_t> requested,
                                   size_t stored) -> Status {
    if (!requested || *requested == stored) return {};
    return MakeError(StatusCode::kConflict,
                     "the station in {} was created with {} {}, not {}; use a new --directory",
                     directory.GetPath().string(), flag, stored, *requested);
  };
  CODEDLM_RETURN_IF_ERROR(
      check_unchanged("--coordinators", options.coordinator_count, spec.coordinators.size()));
  const station::LayoutRequest& layout = options.layout;
  CODEDLM_RETURN_IF_ERROR(
      check_unchanged("--boards", layout.board_count, spec.ListBoards().size()));
  CODEDLM_RETURN_IF_ERROR(check_unchanged("--devices", layout.device_count, spec.device_count));
  CODEDLM_RETURN_IF_ERROR(check_unchanged("-k", layout.data_shard_count, spec.data_shard_count));
  CODEDLM_RETURN_IF_ERROR(check_unchanged("-f", layout.max_faulty_count, spec.max_faulty_count));
  if (layout.board_memory_bytes) spec.board_memory_bytes = layout.board_memory_bytes;
  for (uint32_t id = 0; id < spec.coordinators.size(); ++id) {
    if (spec.coordinators[id].host == GetCoordinatorHost(options, id)) continue;
    return MakeError(StatusCode::kConflict,
                     "coordinator {} of the station in {} has the host {}, so it was not created "
                     "by `codedlm up` {} --namespaces; use a new --directory",
                     id, directory.GetPath().string(), spec.coordinators[id].host,
                     options.uses_namespaces ? "with" : "without");
  }
  return spec;
}

Status AssignPorts(const LocalStationOptions& options, bool is_existing, station::StationSpec& spec,
                   PortReservation& ports) {
  for (uint32_t id = 0; id < spec.coordinators.size(); ++id) {
    for (const station::PortKey& key : station::kPortKeys) {
      uint16_t& port = spec.coordinators[id].*key.member;
      if (options.api_port && key.member == &station::CoordinatorAddress::api_port) {
        port = *options.api_port + id;
        CODEDLM_RETURN_IF_ERROR(ports.ReservePort(port).AddContext("--api-port"));
      } else if (is_existing) {
        CODEDLM_RETURN_IF_ERROR(ports.ReservePort(port).AddContext(fmt::format(
            "{} of coordinator {} (is a node of this station still running?)", key.name, id)));
      } else {
        CODEDLM_ASSIGN_OR_RETURN(port, ports.ReserveFreePort());
      }
    }
  }
  return {};
}

Status AssignFleetPorts(station::StationSpec& spec, PortReservation& ports) {
  for (station::CoordinatorAddress& address : spec.coordinators) {
    if (address.fleet_port == station::CoordinatorAddress().fleet_port) {
      CODEDLM_ASSIGN_OR_RETURN(address.fleet_port, ports.ReserveFreePort());
    } else {
      CODEDLM_RETURN_IF_ERROR(ports.ReservePort(address.fleet_port).AddContext("fleet_port"));
    }
  }
  return {};
}

Status SetNodeOptions(const LocalStationOptions& options, const std::vector<uint32_t>& cores,
                      station::StationSpec& spec) {
  spec.device_options = toml::table{{"data_directory", "data"}};
  // A pinned node finds its single core by itself.
  if (cores.empty()) {
    const size_t thread_count = GetAvailableCpuCount() / spec.ListNodes().size();
    spec.device_options.insert("thread_count", std::max<int64_t>(1, thread_count));
  }
  const size_t node_count = spec.ListNodes().size();
  if (cores.size() >= node_count &&
      std::set(cores.begin(), cores.begin() + node_count).size() == node_count) {
    spec.device_options.insert("busy_poll_microseconds", kPinnedBusyPollMicroseconds);
  }
  spec.coordinator_options = spec.device_options;
  spec.coordinator_options.insert("model_directory",
                                  std::filesystem::absolute(options.model_directory).string());
  spec.coordinator_options.insert("link_mbit_per_s", int64_t{options.link_mbit_per_s.value_or(0)});
  if (options.uses_namespaces) {
    spec.coordinator_options.insert("use_https", false);  // Clients connect through loopback.
  } else {
    spec.coordinator_options.insert("listen_address", kLoopbackAddress);
  }
  CODEDLM_RETURN_IF_ERROR(
      station::ApplyOptionAssignments(options.coordinator_options, spec.coordinator_options));
  return station::ApplyOptionAssignments(options.device_options, spec.device_options);
}

}  // namespace

Result<station::StationSpec> PlanLocalStation(const LocalStationOptions& options,
                                              const std::vector<uint32_t>& cores,
                                              const station::StationDirectory& directory,
                                              PortReservation& ports) {
  const bool is_existing = directory.HasStation();
  CODEDLM_ASSIGN_OR_RETURN(station::StationSpec spec, is_existing
                                                          ? ReadExistingSpec(options, directory)
                                                          : MakeNewSpec(options));
  CODEDLM_RETURN_IF_ERROR(AssignPorts(options, is_existing, spec, ports));
  if (station::CooperativeDirectory::FindForStation(directory)) {
    CODEDLM_RETURN_IF_ERROR(AssignFleetPorts(spec, ports));
  }
  CODEDLM_RETURN_IF_ERROR(SetNodeOptions(options, cores, spec));
  CODEDLM_RETURN_IF_ERROR(directory.ValidateSpec(spec));
  return spec;
}

}  // namespace codedlm::launcher
