#include "admin/restart_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "client/station_client.h"
#include "coordinator/control/state/cluster_version.h"
#include "coordinator/control/state/maintenance_record.h"
#include "store/key_value_store.h"

namespace codedlm::admin {
namespace {

bool HasNode(const StatusNodes& nodes, StatusNode node) {
  return std::ranges::count(nodes, node) > 0;
}

bool HasFullDisk(const Json& coordinator) {
  const Json& free_bytes = GetMember(coordinator, "disk_free_bytes");
  return free_bytes.is_number() && free_bytes < coordinator::kFullDiskBytes;
}

// A coordinator in quarantine is "impaired", but gets no work.
bool CanAnswer(const Json& status, StatusNode coordinator) {
  return coordinator.IsServing(status) &&
         GetMember(coordinator.GetEntry(status), "is_quarantined") != true;
}

bool HasDiskError(const Json& status, StatusNode device) {
  const std::string node_name = fmt::format("device-{}", device.id);
  return std::ranges::any_of(GetMember(status, "health_reasons"), [&](const Json& reason) {
    return reason.at("code") == "disk_error" && reason.at("node") == node_name;
  });
}

StatusNodes ListRemainingNodes(const Json& status, bool are_coordinators,
                               const StatusNodes& stopped_nodes) {
  StatusNodes nodes = ListStatusNodes(status);
  std::erase_if(nodes, [&](StatusNode node) {
    return node.is_coordinator != are_coordinators || HasNode(stopped_nodes, node);
  });
  return nodes;
}

std::string FindCoordinatorObstacle(const Json& status, StatusNode node,
                                    const StatusNodes& stopped_nodes) {
  const size_t voter_count = store::GetVoterCount(status.at("coordinators").size());
  if (node.id == 0 && voter_count == 1) return "it holds the only copy of the store";
  if (std::string obstacle = FindStoreObstacle(status, node.id); !obstacle.empty()) return obstacle;
  if (!std::ranges::all_of(stopped_nodes, [&](StatusNode other) {
        return other == node || !other.is_coordinator;
      })) {
    return "it runs several coordinators";
  }
  size_t successor_count = 0;
  for (const StatusNode other : ListRemainingNodes(status, true, stopped_nodes)) {
    if (other.IsDrained(status)) {
      return other.GetName() + " is drained; restart it first, or run 'codedlm resume'";
    }
    successor_count += CanAnswer(status, other) ? 1 : 0;
  }
  if (!CanAnswer(status, node)) return {};
  if (successor_count == 1 && GetMember(GetMember(status, "audits"), "are_required") == true)
    return "each answer needs two auditors, and only one other coordinator can audit";
  return successor_count > 0 ? "" : "no other coordinator can answer";
}

std::string FindDeviceObstacle(const Json& status, const StatusNodes& stopped_nodes) {
  const auto count_devices = [&](std::string_view state) -> int64_t {
    return std::ranges::count_if(status.at("devices"),
                                 [&](const Json& device) { return device.at("state") == state; });
  };
  const int64_t excluded_count = count_devices("probation") > 0 ? 0 : count_devices("excluded");
  const Json& code = status.at("code");
  const int64_t liar_count = std::max<int64_t>(0, code.at("f").get<int64_t>() - excluded_count);
  const int64_t required_count = code.at("k").get<int64_t>() + 2 * liar_count;
  int64_t remaining_count = 0;
  for (const StatusNode owner : ListRemainingNodes(status, true, stopped_nodes)) {
    if (!CanAnswer(status, owner)) continue;
    // A coordinator may have lost its link to a device that the others reach.
    const Json& usable_ids = GetMember(owner.GetEntry(status), "ready_devices");
    const int64_t count = std::ranges::count_if(
        ListRemainingNodes(status, false, stopped_nodes), [&](StatusNode device) {
          const std::string state = device.GetState(status);
          return (state == "ready" || state == "probation") &&
                 (usable_ids.is_null() ||
                  std::count(usable_ids.begin(), usable_ids.end(), device.id) > 0);
        });
    remaining_count = std::max(remaining_count, count);
  }
  if (remaining_count >= required_count) return {};
  return fmt::format("{} ready devices would remain, and answers beside {} liars need {}",
                     remaining_count, liar_count, required_count);
}

// Without one of its voters, the store acknowledges a request only after n - k + 1 devices have.
std::string FindWitnessObstacle(const Json& status, const StatusNodes& stopped_nodes) {
  const auto count_usable_nodes = [&](bool are_coordinators, size_t id_limit) {
    return std::ranges::count_if(ListRemainingNodes(status, are_coordinators, stopped_nodes),
                                 [&](StatusNode node) {
                                   return node.id < id_limit && node.IsInContact(status) &&
                                          (are_coordinators || !HasDiskError(status, node));
                                 });
  };
  const int64_t voter_count = store::GetVoterCount(status.at("coordinators").size());
  const int64_t device_count = status.at("code").at("n");
  // A re-encoding leaves the witness quorums as they are. Version 0.4.0 has no configured_k.
  const Json& configured_count = GetMember(GetMember(status, "remediation"), "configured_k");
  const int64_t data_shard_count =
      configured_count.is_null() ? status.at("code").at("k") : configured_count;
  int64_t required_count = device_count - data_shard_count + 1;
  // With a lower k, the voters may have started without k + f devices, and then use no witness.
  if (status.at("code").at("k") != data_shard_count)
    required_count =
        std::max(required_count, data_shard_count + status.at("code").at("f").get<int64_t>());
  const int64_t witness_count = count_usable_nodes(false, device_count);
  // Without a model, the station has no connection to its devices and acknowledges nothing.
  if (count_usable_nodes(true, voter_count) == voter_count || witness_count >= required_count ||
      client::GetText(status.at("model"), "digest").empty()) {
    return {};
  }
  return fmt::format("with a coordinator down, {} devices must confirm a request, but {} would",
                     required_count, witness_count);
}

}  // namespace

std::string StatusNode::GetName() const {
  return fmt::format("{} {}", is_coordinator ? "coordinator" : "device", id);
}

bool StatusNode::IsInContact(const Json& status) const {
  const Json& seconds = GetMember(GetEntry(status), "last_contact_seconds");
  return GetState(status) != "unavailable" ||
         (!is_coordinator && seconds.is_number() && seconds < 1);
}

bool StatusNode::IsServing(const Json& status) const {
  const std::string state = GetState(status);
  return state == "ready" || state == "impaired" || state == "rebuilding" || state == "probation";
}

bool StatusNode::NeedsUpgrade(const Json& status) const {
  return GetState(status) == "recovering" &&
         client::GetText(GetEntry(status), "reason").ends_with(coordinator::kUpgradeAdvice);
}

bool StatusNode::IsDrained(const Json& status) const {
  return GetMember(GetEntry(status), "is_drained") == true;
}

StatusNodes ListStatusNodes(const Json& status) {
  StatusNodes nodes;
  for (const bool is_coordinator : {true, false}) {
    for (StatusNode node{is_coordinator}; node.id < status.at(node.GetListName()).size();
         ++node.id) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

StatusNodes ListBoardNodes(const Json& status, StatusNode node) {
  // The address also finds nodes that share a host without the layout saying so. Loopback addresses
  // are those of `codedlm up`, whose nodes stand for separate boards.
  const auto has_same = [&](StatusNode other, const char* key) {
    const std::string text = client::GetText(node.GetEntry(status), key);
    return !text.empty() && !net::IsLoopbackHost(text) &&
           client::GetText(other.GetEntry(status), key) == text;
  };
  StatusNodes nodes = ListStatusNodes(status);
  std::erase_if(nodes, [&](StatusNode other) {
    return other != node && !has_same(other, "board") && !has_same(other, "address");
  });
  return nodes;
}

std::string JoinNodeNames(const StatusNodes& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const StatusNode node : nodes) names.push_back(node.GetName());
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string FindStoreObstacle(const Json& status, size_t coordinator_id) {
  const Json& coordinators = status.at("coordinators");
  const size_t voter_count = store::GetVoterCount(coordinators.size());
  for (size_t id = 0; coordinator_id < voter_count && id < voter_count; ++id) {
    const std::string state = coordinators.at(id).at("state");
    // Both members vote, and neither coordinator leaves this state without a restart.
    const bool do_both_need_upgrade = StatusNode{true, id}.NeedsUpgrade(status) &&
                                      StatusNode{true, coordinator_id}.NeedsUpgrade(status);
    if (id != coordinator_id && !do_both_need_upgrade &&
        (state == "unavailable" || state == "recovering")) {
      return fmt::format("the store would lose its majority, because coordinator {} is {}", id,
                         state);
    }
    if (HasFullDisk(coordinators.at(id)) && !HasFullDisk(coordinators.at(coordinator_id))) {
      return fmt::format(
          "the store would refuse new requests, because coordinator {} has a full disk", id);
    }
  }
  return {};
}

std::string FindRestartObstacle(const Json& status, const StatusNodes& nodes) {
  for (const StatusNode node : nodes) {
    const std::string state = node.GetState(status);
    if (state == "unavailable") continue;
    std::string obstacle = node.is_coordinator   ? FindCoordinatorObstacle(status, node, nodes)
                           : state == "excluded" ? ""
                                                 : FindDeviceObstacle(status, nodes);
    if (obstacle.empty()) obstacle = FindWitnessObstacle(status, nodes);
    if (obstacle.empty()) continue;
    return fmt::format("the board of {} is not safe to restart: {}", JoinNodeNames(nodes),
                       obstacle);
  }
  return {};
}

}  // namespace codedlm::admin
