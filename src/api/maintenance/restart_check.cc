#include "api/maintenance/restart_check.h"

#include <algorithm>

#include "store/key_value_store.h"

namespace codedlm::api {
namespace {

bool CanAnswer(const Json& coordinator) {
  return coordinator.at("state") == "ready" || coordinator.at("state") == "impaired";
}

std::string FindCoordinatorObstacle(const Json& status, size_t id) {
  const Json& coordinators = status.at("coordinators");
  if (id == 0 && store::GetVoterCount(coordinators.size()) == 1)
    return "it holds the only copy of the store";
  if (std::string obstacle = FindStoreObstacle(status, id); !obstacle.empty()) return obstacle;
  const bool has_successor = std::ranges::any_of(
      coordinators, [&](const Json& other) { return other.at("id") != id && CanAnswer(other); });
  return has_successor || !CanAnswer(coordinators.at(id)) ? "" : "no other coordinator can answer";
}

// In a station of mixed versions, each coordinator can use only the devices of its own protocol.
int64_t CountRemainingDevices(const Json& status, const Json& coordinator, size_t stopped_id) {
  const Json& usable_ids = GetMember(coordinator, "ready_devices");
  return std::ranges::count_if(status.at("devices"), [&](const Json& device) {
    return device.at("id") != stopped_id && device.at("state") == "ready" &&
           (usable_ids.is_null() ||
            std::count(usable_ids.begin(), usable_ids.end(), device.at("id")) > 0);
  });
}

std::string FindDeviceObstacle(const Json& status, size_t id) {
  const int64_t excluded_count = std::ranges::count_if(
      status.at("devices"), [](const Json& device) { return device.at("state") == "excluded"; });
  const Json& code = status.at("code");
  const int64_t liar_count = std::max<int64_t>(0, code.at("f").get<int64_t>() - excluded_count);
  const int64_t required_count = code.at("k").get<int64_t>() + 2 * liar_count;
  int64_t remaining_count = 0;
  for (const Json& coordinator : status.at("coordinators")) {
    if (!CanAnswer(coordinator)) continue;
    remaining_count = std::max(remaining_count, CountRemainingDevices(status, coordinator, id));
  }
  if (remaining_count >= required_count) return {};
  return fmt::format("{} ready devices would remain, and answers beside {} liars need {}",
                     remaining_count, liar_count, required_count);
}

}  // namespace

std::string StatusNode::GetName() const {
  return fmt::format("{} {}", is_coordinator ? "coordinator" : "device", id);
}

std::vector<StatusNode> ListStatusNodes(const Json& status) {
  std::vector<StatusNode> nodes;
  for (const bool is_coordinator : {true, false}) {
    for (StatusNode node{is_coordinator}; node.id < status.at(node.GetListName()).size();
         ++node.id) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::string FindStoreObstacle(const Json& status, size_t coordinator_id) {
  const Json& coordinators = status.at("coordinators");
  const size_t voter_count = store::GetVoterCount(coordinators.size());
  for (size_t id = 0; coordinator_id < voter_count && id < voter_count; ++id) {
    const std::string state = coordinators.at(id).at("state");
    if (id != coordinator_id && (state == "unavailable" || state == "recovering")) {
      return fmt::format("the store would lose its majority, because coordinator {} is {}", id,
                         state);
    }
  }
  return {};
}

std::string FindRestartObstacle(const Json& status, StatusNode node) {
  const Json& state = node.GetEntry(status).at("state");
  if (state == "unavailable" || state == "excluded") return {};
  return node.is_coordinator ? FindCoordinatorObstacle(status, node.id)
                             : FindDeviceObstacle(status, node.id);
}

}  // namespace codedlm::api
