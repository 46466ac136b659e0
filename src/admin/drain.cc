#include "admin/drain.h"

#include <algorithm>

#include "admin/progress_wait.h"
#include "base/version.h"
#include "coordinator/control/state/cluster_version.h"

namespace codedlm::admin {
namespace {

constexpr const char* kMaintenancePath = "/v1/maintenance";
constexpr const char* kStationDrainPath = "/v1/maintenance/drains/station";
constexpr const char* kCoordinatorDrainPath = "/v1/maintenance/drains/coordinator";

// Selects the first coordinator whose status satisfies `is_suitable`, and returns that status.
std::optional<Json> FindCoordinator(client::StationClient& client,
                                    const std::function<bool(const Json&)>& is_suitable) {
  for (size_t attempt = 0; attempt < client.GetUrlCount(); ++attempt) {
    Result<Json> status = client.FetchJsonOnce({.path = "/v1/status"});
    if (status.IsOk() && is_suitable(*status)) return *std::move(status);
    client.SelectNextCoordinator();
  }
  return std::nullopt;
}

const Json& GetOwnEntry(const Json& status) {
  return status.at("coordinators").at(status.at("coordinator_id").get<size_t>());
}

bool HasThisVersion(const Json& coordinator) {
  return client::GetText(coordinator, "version") == GetVersion();
}

// Only release 0.4.0 can run the masked requests that it acknowledges, until the cluster version
// is raised.
bool CanRunMaskedRequests(const Json& status, size_t id) {
  const Json& coordinator = status.at("coordinators").at(id);
  return GetClusterVersion(status) < coordinator::kClusterVersion5 &&
         client::GetText(coordinator, "version") == "0.4.0";
}

// Calls `visit` with the status of each coordinator that answers, while that one is selected.
void VisitCoordinators(client::StationClient& client,
                       const std::function<void(const Json&)>& visit) {
  FindCoordinator(client, [&](const Json& status) {
    visit(status);
    return false;
  });
}

// Of the client's current coordinator.
bool ReadDrainFlag(const client::StationClient& client, const char* key) {
  const Result<Json> state = client.FetchJsonOnce({.path = kMaintenancePath});
  return state.IsOk() && state->value(key, false);
}

std::string DescribeMaskedRequests(const Json& state) {
  const int64_t count = state.value("former_mask_requests", 0);
  return count == 0 ? "" : fmt::format("finishing {} masked requests of version 0.4.0", count);
}

// Returns which requests an upgrade of coordinator `id` would strand; empty if none. `status` is
// from FetchBestStatus on `client`.
Result<std::string> FindMaskObstacle(const client::StationClient& client, const Json& status,
                                     size_t id) {
  const bool has_successor = std::ranges::any_of(ListStatusNodes(status), [&](StatusNode node) {
    return node.is_coordinator && node.id != id && CanRunMaskedRequests(status, node.id) &&
           node.GetState(status) != "recovering" && !node.IsDrained(status);
  });
  if (has_successor) return std::string();
  // This route waits until the coordinator's mirror of the store is current.
  CODEDLM_RETURN_IF_ERROR(client.FetchJsonOnce({.path = "/v1/boards"}).GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(const Json state, client.FetchJsonOnce({.path = kMaintenancePath}));
  if (HasThisVersion(GetOwnEntry(status))) return DescribeMaskedRequests(state);
  // Release 0.4.0 does not tell which requests are masked, and its drain holds those too.
  CODEDLM_ASSIGN_OR_RETURN(const Json current, client.FetchJsonOnce({.path = "/v1/status"}));
  const Json& counts = current.at("requests");
  const int64_t count = counts.value("queued", 0) + counts.value("running", 0);
  if (count == 0) return std::string();
  return fmt::format("finishing {} requests that may need version 0.4.0{}", count,
                     state.value("is_station_drained", false) ? "; run 'codedlm resume'" : "");
}

// A coordinator that is down cannot be drained, but its upgrade would strand the requests that wait
// for its version. Returns an empty string if there are none.
Result<std::string> DescribeStrandedRequests(const client::StationClient& client,
                                             const Json& status, StatusNode node) {
  if (!node.is_coordinator || node.IsInContact(status) ||
      GetClusterVersion(status) >= coordinator::kClusterVersion5) {
    return std::string();
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, FindMaskObstacle(client, status, node.id));
  if (text.empty()) return text;
  return fmt::format("{}; {} is down, so start it without an upgrade", text, node.GetName());
}

// As the `poll` of WaitForCompletion. Coordinator `id` is the current one of `client`.
Result<std::string> AdvanceCoordinatorDrain(const client::StationClient& client, size_t id,
                                            client::StationClient& station_client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json state,
                           client.SendCoordinatorCommand({"POST", kCoordinatorDrainPath}));
  // Held requests wait for the end of the station's drain, which permits any restart.
  const int64_t client_count =
      state.at("open_answers").get<int64_t>() -
      (state.value("is_station_drained", false) ? state.value("open_held_answers", 0) : 0);
  if (state.at("owned_requests") != 0 || client_count > 0) {
    return fmt::format("draining coordinator {}: it owns {} requests, and {} clients wait on it",
                       id, state.at("owned_requests").dump(), state.at("open_answers").dump());
  }
  CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchBestStatus(station_client));
  if (!CanRunMaskedRequests(status, id)) return std::string();
  return FindMaskObstacle(station_client, status, id);
}

// As the `poll` of WaitForCompletion. Coordinator `id` is the current one of `client`.
Result<std::string> DescribeUnreplicatedModels(const client::StationClient& client, size_t id) {
  const Result<Json> state = client.FetchJsonOnce({.path = kMaintenancePath});
  if (!state.IsOk() || state->value("unreplicated_models", 0) == 0) return std::string();
  return fmt::format("only coordinator {} can decode the retained answers of {} former models", id,
                     state->at("unreplicated_models").dump());
}

}  // namespace

Result<Json> FetchBestStatus(client::StationClient& client) {
  if (client.GetUrlCount() == 1) CODEDLM_RETURN_IF_ERROR(client.DiscoverCoordinators());
  std::optional<std::pair<Json, net::ServerUrl>> best;
  FindCoordinator(client, [&](const Json& candidate) {
    const Json& own = GetOwnEntry(candidate);
    if (own.at("state") == "recovering") return false;
    if (!best || HasThisVersion(own)) best.emplace(candidate, client.GetCurrentUrl());
    return HasThisVersion(own);
  });
  if (!best) return client.FetchJson({.path = "/v1/status"});
  client.SelectCoordinator(best->second);
  return std::move(best->first);
}

uint32_t GetClusterVersion(const Json& status) {
  return status.value("cluster_version", coordinator::kClusterVersion4);
}

Status SelectCoordinatorById(client::StationClient& client, size_t id) {
  if (FindCoordinator(client,
                      [&](const Json& status) { return status.at("coordinator_id") == id; })) {
    return {};
  }
  return MakeError(StatusCode::kUnavailable, "coordinator {} does not answer", id);
}

Result<StatusNodes> DrainBoard(client::StationClient& client, StatusNode node, Duration timeout) {
  CODEDLM_ASSIGN_OR_RETURN(const Json first_status, FetchBestStatus(client));
  if (const size_t count = first_status.at(node.GetListName()).size(); node.id >= count) {
    return MakeError(StatusCode::kInvalidArgument, "there is no {}; the ids are 0 to {}",
                     node.GetName(), count - 1);
  }
  const StatusNodes nodes = ListBoardNodes(first_status, node);
  Json status;
  const auto check_restart = [&]() -> Result<std::string> {
    CODEDLM_ASSIGN_OR_RETURN(status, FetchBestStatus(client));
    CODEDLM_ASSIGN_OR_RETURN(const std::string text,
                             DescribeStrandedRequests(client, status, nodes[0]));
    return text.empty() ? FindRestartObstacle(status, nodes) : text;
  };
  CODEDLM_RETURN_IF_ERROR(WaitForCompletion(timeout, check_restart));
  if (!nodes[0].is_coordinator || !nodes[0].IsInContact(status)) return nodes;
  const size_t id = nodes[0].id;
  client::StationClient coordinator = client;
  CODEDLM_RETURN_IF_ERROR(SelectCoordinatorById(coordinator, id));
  CODEDLM_RETURN_IF_ERROR(
      WaitForCompletion(timeout, [&] { return DescribeUnreplicatedModels(coordinator, id); }));
  const bool was_drained = ReadDrainFlag(coordinator, "is_coordinator_drained");
  CODEDLM_RETURN_IF_ERROR(DrainCoordinator(coordinator, id, timeout));
  // Another node may have failed meanwhile.
  const Status second_check = WaitForCompletion(timeout, check_restart);
  if (second_check.IsOk()) return nodes;
  if (!was_drained) EndCoordinatorDrain(coordinator, id);
  return second_check;
}

Status DrainCoordinator(client::StationClient client, size_t id, Duration timeout) {
  client::StationClient station_client = client;
  CODEDLM_RETURN_IF_ERROR(SelectCoordinatorById(client, id));
  const bool was_drained = ReadDrainFlag(client, "is_coordinator_drained");
  Status status = WaitForCompletion(
      timeout, [&] { return AdvanceCoordinatorDrain(client, id, station_client); });
  if (!status.IsOk() && !was_drained) EndCoordinatorDrain(client, id);
  return status;
}

void EndCoordinatorDrain(client::StationClient client, size_t id) {
  if (!SelectCoordinatorById(client, id).IsOk()) return;
  static_cast<void>(client.SendCoordinatorCommand({"DELETE", kCoordinatorDrainPath}));
}

Status DrainStation(client::StationClient& client, Duration timeout) {
  CODEDLM_ASSIGN_OR_RETURN(const Json best_status, FetchBestStatus(client));
  const bool was_drained = ReadDrainFlag(client, "is_station_drained");
  // In a partly upgraded station, masked requests run in spite of the drain, so none may follow.
  std::vector<size_t> drained_ids;
  VisitCoordinators(client, [&](const Json& status) {
    const size_t id = status.at("coordinator_id");
    if (!HasThisVersion(GetOwnEntry(best_status)) || !CanRunMaskedRequests(best_status, id)) return;
    if (!ReadDrainFlag(client, "is_coordinator_drained")) drained_ids.push_back(id);
    static_cast<void>(client.SendCoordinatorCommand({"POST", kCoordinatorDrainPath}));
  });
  const auto describe_drain = [](const Json& state) {
    const Json& count = state.at("running_requests");
    return count == 0 ? DescribeMaskedRequests(state)
                      : fmt::format("draining the station: {} requests run", count.dump());
  };
  // Each POST writes to the store, so only the first and the last poll send one.
  bool has_started = false;
  const auto check_drain = [&]() -> Result<std::string> {
    if (has_started) {
      CODEDLM_ASSIGN_OR_RETURN(const Json state, client.FetchJson({.path = kMaintenancePath}));
      std::string text = describe_drain(state);
      if (!text.empty() && state.at("is_station_drained") == true) return text;
    }
    CODEDLM_ASSIGN_OR_RETURN(const Json state, client.SendCommand({"POST", kStationDrainPath}));
    has_started = true;
    return describe_drain(state);
  };
  Status status = WaitForCompletion(timeout, check_drain);
  if (status.IsOk()) return {};
  for (const size_t id : drained_ids) EndCoordinatorDrain(client, id);
  if (!was_drained) static_cast<void>(client.SendCommand({"DELETE", kStationDrainPath}));
  return status;
}

Status ResumeStation(client::StationClient& client,
                     const std::function<bool(size_t)>& selects_coordinator) {
  CODEDLM_RETURN_IF_ERROR(FetchBestStatus(client).GetStatus());
  VisitCoordinators(client, [&](const Json& status) {
    if (selects_coordinator && !selects_coordinator(status.at("coordinator_id"))) return;
    static_cast<void>(client.SendCoordinatorCommand({"DELETE", kCoordinatorDrainPath}));
  });
  return client.SendCommand({"DELETE", kStationDrainPath}).GetStatus();
}

}  // namespace codedlm::admin
