#pragma once

#include <functional>

#include "admin/restart_check.h"
#include "client/station_client.h"

// `timeout` is that of WaitForCompletion. A drain that fails is undone, unless it was in effect
// before the call.

namespace codedlm::admin {

// Returns GET /v1/status, if possible of a coordinator that has the store and this version. That
// coordinator becomes the client's current one.
Result<Json> FetchBestStatus(client::StationClient& client);
uint32_t GetClusterVersion(const Json& status);
// Makes coordinator `id` the client's current one. Keeps the current one if `id` does not answer.
Status SelectCoordinatorById(client::StationClient& client, size_t id);

// Waits until the board of `node` is safe to restart, and returns its nodes. A coordinator among
// them is then drained.
Result<StatusNodes> DrainBoard(client::StationClient& client, StatusNode node, Duration timeout);
// Waits until the coordinator owns no request, and no client waits on it.
Status DrainCoordinator(client::StationClient client, size_t id, Duration timeout);
// Ignores a coordinator that does not answer, because its restart ends the drain too.
void EndCoordinatorDrain(client::StationClient client, size_t id);
// Waits until no answer runs. New requests are acknowledged, and wait. With `is_for_upgrade`, the
// store marks a drain that this call starts, until a call without it.
Status DrainStation(client::StationClient& client, Duration timeout, bool is_for_upgrade = false);
// Ends the drains of the station and of every reachable coordinator.
// `selects_coordinator`, if given, limits those by their ids.
Status ResumeStation(client::StationClient& client,
                     const std::function<bool(size_t)>& selects_coordinator = nullptr);

}  // namespace codedlm::admin
