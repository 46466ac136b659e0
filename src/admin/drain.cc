#include "admin/drain.h"

#include <algorithm>
#include <set>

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

// A coordinator of 0.5.0 reports neither the tokens that a drain waits for nor those of its audits.
// Beside one, any token counts as progress, and so does a pending audit unless the station is
// paused.
std::string DescribeDrainProgress(const client::StationClient& client, const Json& token_count) {
  const Result<Json> status = client.FetchJsonOnce({.path = "/v1/status"});
  if (!status.IsOk() || GetClusterVersion(*status) > coordinator::kClusterVersion5)
    return FormatTokenProgress(token_count);
  uint64_t total_count = token_count.is_number() ? token_count.get<uint64_t>() : 0;
  for (const Json& entry : status->at("coordinators")) {
    for (const char* key : {"generated_tokens", "prefilled_tokens"})
      total_count += entry.value(key, uint64_t{0});
  }
  const Json& seconds = GetMember(GetMember(*status, "audits"), "longest_wait_seconds");
  const bool has_audit = seconds > 0 && GetMember(*status, "health") != "paused";
  return FormatTokenProgress(total_count) +
         (has_audit ? fmt::format("; an audit has been pending for {} s", seconds.dump()) : "");
}

// As the `poll` of WaitForCompletion. Coordinator `id` is the current one of `client`.
Result<std::string> AdvanceCoordinatorDrain(const client::StationClient& client, size_t id) {
  CODEDLM_ASSIGN_OR_RETURN(const Json state,
                           client.SendCoordinatorCommand({"POST", kCoordinatorDrainPath}));
  // Held requests wait for the end of the station's drain, which permits any restart.
  const int64_t client_count =
      state.at("open_answers").get<int64_t>() -
      (state.value("is_station_drained", false) ? state.value("open_held_answers", 0) : 0);
  if (state.at("owned_requests") != 0 || client_count > 0) {
    return fmt::format("draining coordinator {}: it owns {} requests, and {} clients wait on it{}",
                       id, state.at("owned_requests").dump(), state.at("open_answers").dump(),
                       DescribeDrainProgress(client, GetMember(state, "awaited_tokens")));
  }
  return std::string();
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
    return FindRestartObstacle(status, nodes);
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
  CODEDLM_RETURN_IF_ERROR(SelectCoordinatorById(client, id));
  const bool was_drained = ReadDrainFlag(client, "is_coordinator_drained");
  Status status = WaitForCompletion(timeout, [&] { return AdvanceCoordinatorDrain(client, id); });
  if (!status.IsOk() && !was_drained) EndCoordinatorDrain(client, id);
  return status;
}

void EndCoordinatorDrain(client::StationClient client, size_t id) {
  if (!SelectCoordinatorById(client, id).IsOk()) return;
  static_cast<void>(client.SendCoordinatorCommand({"DELETE", kCoordinatorDrainPath}));
}

Status DrainStation(client::StationClient& client, Duration timeout, bool is_for_upgrade) {
  CODEDLM_RETURN_IF_ERROR(FetchBestStatus(client).GetStatus());
  const bool was_drained = ReadDrainFlag(client, "is_station_drained");
  const auto describe_drain = [&client](const Json& state) {
    const Json& count = state.at("running_requests");
    return count == 0
               ? std::string()
               : fmt::format("draining the station: {} requests run{}", count.dump(),
                             DescribeDrainProgress(client, GetMember(state, "running_tokens")));
  };
  // Each POST writes to the store, so only the first and the last poll send one.
  bool has_started = false;
  const std::string body = is_for_upgrade ? FormatJson({{"is_upgrade_drain", true}}) : "";
  const auto check_drain = [&]() -> Result<std::string> {
    if (has_started) {
      CODEDLM_ASSIGN_OR_RETURN(const Json state, client.FetchJson({.path = kMaintenancePath}));
      std::string text = describe_drain(state);
      if (!text.empty() && state.at("is_station_drained") == true) return text;
    }
    CODEDLM_ASSIGN_OR_RETURN(const Json state,
                             client.SendCommand({"POST", kStationDrainPath, {}, body}));
    has_started = true;
    return describe_drain(state);
  };
  Status status = WaitForCompletion(timeout, check_drain);
  if (status.IsOk()) return {};
  if (!was_drained) static_cast<void>(client.SendCommand({"DELETE", kStationDrainPath}));
  return status;
}

Status ResumeStation(client::StationClient& client,
                     const std::function<bool(size_t)>& selects_coordinator) {
  CODEDLM_ASSIGN_OR_RETURN(const Json best_status, FetchBestStatus(client));
  std::set<size_t> pending_ids;
  for (size_t id = 0; id < best_status.at("coordinators").size(); ++id) {
    if (!selects_coordinator || selects_coordinator(id)) pending_ids.insert(id);
  }
  VisitCoordinators(client, [&](const Json& status) {
    const size_t id = status.at("coordinator_id");
    if (pending_ids.contains(id) &&
        client.SendCoordinatorCommand({"DELETE", kCoordinatorDrainPath}).IsOk()) {
      pending_ids.erase(id);
    }
  });
  // This is no error, because a coordinator that is switched off has no drain.
  for (const size_t id : pending_ids) {
    PrintProgress(
        fmt::format("coordinator {} does not answer; if it is drained and does not restart, run "
                    "'codedlm resume' again",
                    id));
  }
  return client.SendCommand({"DELETE", kStationDrainPath}).GetStatus();
}

}  // namespace codedlm::admin
