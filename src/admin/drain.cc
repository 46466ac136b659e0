#include "admin/drain.h"

#include <algorithm>
#include <set>

#include "admin/progress_wait.h"
#include "base/version.h"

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

bool IsUpgraded(const Json& coordinator) {
  return client::GetText(coordinator, "version") == GetVersion();
}

bool HasThisVersion(const Json& status) { return IsUpgraded(GetOwnEntry(status)); }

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

// Returns the state from an upgraded coordinator. It is at least as recent as any commit before the
// call.
Result<Json> FetchCurrentMaintenance(client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchBestStatus(client));
  if (!HasThisVersion(status)) {
    return MakeError(StatusCode::kUnavailable, "no coordinator of version {} has the store",
                     GetVersion());
  }
  // This route waits until the coordinator's mirror of the store is current.
  CODEDLM_RETURN_IF_ERROR(client.FetchJsonOnce({.path = "/v1/boards"}).GetStatus());
  return client.FetchJsonOnce({.path = kMaintenancePath});
}

std::string DescribeFormerRequests(const Json& state) {
  const int64_t count = state.value("former_mask_requests", 0);
  return count == 0 ? ""
                    : fmt::format("finishing {} constrained requests of the former version", count);
}

// With `skips_paused_station`, replaces the kUnavailable of a paused station with a completed poll.
Result<std::string> FilterDrainResult(Result<std::string> result, client::StationClient& client,
                                      bool skips_paused_station) {
  if (!skips_paused_station || result.GetStatus().GetCode() != StatusCode::kUnavailable)
    return result;
  const Result<Json> status = FetchBestStatus(client);
  if (status.IsOk() && client::GetText(*status, "health") == "paused") return std::string();
  return result;
}

// Only the coordinators of an earlier version can continue the constrained requests that they have
// acknowledged. They therefore stop taking requests, and finish those while they have devices.
// Adds the coordinators that it drains to `drained_ids`.
Status FinishFormerRequests(client::StationClient& client, Duration timeout,
                            bool skips_paused_station, std::vector<size_t>& drained_ids) {
  if (!FindCoordinator(client, HasThisVersion)) return {};
  VisitCoordinators(client, [&](const Json& status) {
    if (HasThisVersion(status)) return;
    if (!ReadDrainFlag(client, "is_coordinator_drained")) {
      drained_ids.push_back(status.at("coordinator_id"));
    }
    // Version 0.1.0 cannot drain, and has no constrained requests.
    static_cast<void>(client.SendCoordinatorCommand({"POST", kCoordinatorDrainPath}));
  });
  return WaitForCompletion(timeout, [&]() -> Result<std::string> {
    const Result<Json> state = FetchCurrentMaintenance(client);
    if (state.IsOk()) return DescribeFormerRequests(*state);
    return FilterDrainResult(state.GetStatus(), client, skips_paused_station);
  });
}

bool HasOtherFormerCoordinator(const Json& status, size_t id) {
  return std::ranges::any_of(ListStatusNodes(status), [&](StatusNode node) {
    return node.is_coordinator && node.id != id && node.IsServing(status) &&
           !node.IsDrained(status) && !IsUpgraded(node.GetEntry(status));
  });
}

// A coordinator that is down cannot be drained, but its upgrade would end the answers that wait for
// its version. Returns an empty string if there are none.
Result<std::string> DescribeStrandedRequests(const client::StationClient& client,
                                             const Json& status, StatusNode node) {
  if (!node.is_coordinator || node.IsInContact(status) ||
      HasOtherFormerCoordinator(status, node.id)) {
    return std::string();
  }
  const Result<Json> state = client.FetchJsonOnce({.path = kMaintenancePath});
  // An earlier version does not count such requests, and 0.1.0 lacks the route.
  if (!state.IsOk() && !HasThisVersion(status)) return std::string();
  CODEDLM_RETURN_IF_ERROR(state.GetStatus());
  const std::string text = DescribeFormerRequests(*state);
  if (text.empty()) return text;
  return fmt::format("{}; {} is down, so start it without an upgrade", text, node.GetName());
}

using RequestIds = std::set<std::string>;

// An earlier version reports how many clients wait on it, but not for which requests. Returns
// whether only held requests remain of `awaited_ids`, which the first call sets to all unfinished
// ones. A drained coordinator takes no later request, and a busy station always has some.
Result<bool> HasOnlyHeldRequests(const client::StationClient& client, const RequestIds& held_ids,
                                 std::optional<RequestIds>& awaited_ids) {
  CODEDLM_ASSIGN_OR_RETURN(const Json requests, client.FetchJsonOnce({.path = "/v1/requests"}));
  RequestIds unfinished_ids;
  bool is_any_running = false;
  for (const Json& request : requests.at("data")) {
    const std::string id = client::GetText(request, "id");
    const std::string state = client::GetText(request, "state");
    if (awaited_ids && !awaited_ids->contains(id)) continue;
    if (state == "queued" || state == "running") unfinished_ids.insert(id);
    is_any_running |= state == "running";
  }
  awaited_ids = std::move(unfinished_ids);
  return !is_any_running && std::ranges::includes(held_ids, *awaited_ids);
}

// As the `poll` of WaitForCompletion. Coordinator `id` is the current one of `client`.
Result<std::string> AdvanceCoordinatorDrain(const client::StationClient& client, size_t id,
                                            client::StationClient& station_client,
                                            std::optional<RequestIds>& awaited_ids) {
  CODEDLM_ASSIGN_OR_RETURN(const Json state,
                           client.SendCoordinatorCommand({"POST", kCoordinatorDrainPath}));
  CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchBestStatus(station_client));
  RequestIds held_ids;
  const Json& coordinators = status.at("coordinators");
  if (std::ranges::any_of(coordinators, IsUpgraded) && !IsUpgraded(coordinators.at(id))) {
    CODEDLM_ASSIGN_OR_RETURN(const Json station, FetchCurrentMaintenance(station_client));
    const std::string text = DescribeFormerRequests(station);
    if (!text.empty() && !HasOtherFormerCoordinator(status, id)) return text;
    // These requests may be waiting for the upgrade of this coordinator.
    held_ids = station.value("held_request_ids", RequestIds());
  } else if (state.value("is_station_drained", false)) {
    // These requests wait for the end of the station's drain, which permits any restart.
    held_ids = state.value("held_request_ids", RequestIds());
  }
  if (state.at("owned_requests") == 0 && state.at("open_answers") == 0) return std::string();
  // Up to version 0.3.0, a coordinator does not report which of its clients wait for held requests.
  const bool has_other_clients =
      state.value("open_held_answers", state.at("open_answers")) != state.at("open_answers");
  if (state.at("owned_requests") == 0 && !held_ids.empty() && !has_other_clients) {
    CODEDLM_ASSIGN_OR_RETURN(const bool is_drained,
                             HasOnlyHeldRequests(station_client, held_ids, awaited_ids));
    if (is_drained) return std::string();
  }
  return fmt::format("draining coordinator {}: it owns {} requests, and {} clients wait on it", id,
                     state.at("owned_requests").dump(), state.at("open_answers").dump());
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
  // An earlier version reports a coordinator as ready if only a peer station computes for it.
  FindCoordinator(client, [&](const Json& candidate) {
    const Json& own = GetOwnEntry(candidate);
    if (!own.contains("version") || own.at("state") == "recovering") return false;
    if (!best || IsUpgraded(own)) best.emplace(candidate, client.GetCurrentUrl());
    return IsUpgraded(own);
  });
  if (!best) return client.FetchJson({.path = "/v1/status"});
  client.SelectCoordinator(best->second);
  return std::move(best->first);
}

Status SelectCoordinatorById(client::StationClient& client, size_t id) {
  if (FindCoordinator(client,
                      [&](const Json& status) { return status.at("coordinator_id") == id; })) {
    return {};
  }
  return MakeError(StatusCode::kUnavailable, "coordinator {} does not answer", id);
}

Result<StatusNodes> DrainBoard(client::StationClient& client, StatusNode node, Duration timeout,
                               bool may_upgrade) {
  CODEDLM_ASSIGN_OR_RETURN(const Json first_status, FetchBestStatus(client));
  if (const size_t count = first_status.at(node.GetListName()).size(); node.id >= count) {
    return MakeError(StatusCode::kInvalidArgument, "there is no {}; the ids are 0 to {}",
                     node.GetName(), count - 1);
  }
  const StatusNodes nodes = ListBoardNodes(first_status, node);
  Json status;
  const auto check_restart = [&]() -> Result<std::string> {
    CODEDLM_ASSIGN_OR_RETURN(status, FetchBestStatus(client));
    if (!may_upgrade) return FindRestartObstacle(status, nodes);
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
  std::optional<RequestIds> awaited_ids;
  Status status = WaitForCompletion(
      timeout, [&] { return AdvanceCoordinatorDrain(client, id, station_client, awaited_ids); });
  if (status.GetCode() == StatusCode::kNotFound) {
    PrintProgress(fmt::format(
        "coordinator {} has version 0.1.0, which cannot drain; its clients must reconnect", id));
    return {};
  }
  if (!status.IsOk() && !was_drained) EndCoordinatorDrain(client, id);
  return status;
}

bool IsCoordinatorDrained(client::StationClient client, size_t id) {
  return SelectCoordinatorById(client, id).IsOk() &&
         ReadDrainFlag(client, "is_coordinator_drained");
}

void EndCoordinatorDrain(client::StationClient client, size_t id) {
  if (!SelectCoordinatorById(client, id).IsOk()) return;
  static_cast<void>(client.SendCoordinatorCommand({"DELETE", kCoordinatorDrainPath}));
}

Status DrainStation(client::StationClient& client, Duration timeout, bool skips_paused_station) {
  CODEDLM_RETURN_IF_ERROR(FetchBestStatus(client).GetStatus());
  const bool was_drained = ReadDrainFlag(client, "is_station_drained");
  const auto describe_drain = [](const Json& state) {
    const Json& count = state.at("running_requests");
    return count == 0 ? DescribeFormerRequests(state)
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
  std::vector<size_t> drained_ids;
  Status status = FinishFormerRequests(client, timeout, skips_paused_station, drained_ids);
  if (status.IsOk()) {
    status = WaitForCompletion(
        timeout, [&] { return FilterDrainResult(check_drain(), client, skips_paused_station); });
  }
  if (status.IsOk()) return {};
  for (const size_t id : drained_ids) EndCoordinatorDrain(client, id);
  if (!was_drained) static_cast<void>(client.SendCommand({"DELETE", kStationDrainPath}));
  return status;
}

Status RenewStationDrain(client::StationClient& client) {
  CODEDLM_RETURN_IF_ERROR(FetchBestStatus(client).GetStatus());
  return client.SendCommand({"POST", kStationDrainPath}).GetStatus();
}

Status ResumeStation(client::StationClient& client,
                     const std::function<bool(size_t)>& selects_coordinator) {
  CODEDLM_ASSIGN_OR_RETURN(const Json best_status, FetchBestStatus(client));
  VisitCoordinators(client, [&](const Json& status) {
    // A coordinator of an earlier version that has lost its devices must take no further request.
    const StatusNode node{/*is_coordinator=*/true, status.at("coordinator_id")};
    if (HasThisVersion(best_status) && !HasThisVersion(status) &&
        node.GetState(best_status) == "paused") {
      return;
    }
    if (selects_coordinator && !selects_coordinator(node.id)) return;
    static_cast<void>(client.SendCoordinatorCommand({"DELETE", kCoordinatorDrainPath}));
  });
  return client.SendCommand({"DELETE", kStationDrainPath}).GetStatus();
}

}  // namespace codedlm::admin
