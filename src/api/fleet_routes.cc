#include "api/json_response.h"
#include "api/peer_referrals.h"
#include "api/route.h"
#include "api/status_format.h"
#include "coordinator/registry/registry_replica.h"
#include "net/http/http_client.h"

namespace codedlm::api {
namespace {

Json FormatFleetMember(const coordinator::FleetMember& member, const net::HttpRequest& request) {
  const proto::HealthSummary& summary = member.summary;
  const Result<net::ServerUrl> url =
      net::ParseServerUrl(summary.url());  // The fleet page links to it.
  Json body = {
      {"name", member.name},
      {"is_local", member.is_local},
      {"url", url.IsOk() ? Json(net::FormatServerUrl(*url)) : Json()},
      {"last_contact_seconds", FormatInUnit(member.silence_time, std::chrono::seconds(1))}};
  if (!member.is_reachable) {
    body["health"] = "unreachable";
    body["health_reasons"] =
        FormatHealthReasons({{"unreachable", "", "the station or the link to it is down"}});
    return body;
  }
  body.update(FormatHealth(coordinator::ReadStationHealth(summary), request));
  body["devices"] = {{"ready", summary.ready_device_count()}, {"total", summary.device_count()}};
  body["requests"] = {{"running", summary.running_request_count()},
                      {"queued", summary.queued_request_count()}};
  body["model"] = summary.model_name();
  body["versions"] = summary.versions();
  return body;
}

// A client would take an empty list for the removal of all peers.
Status CheckPeersKnown(const ApiContext& context) {
  if (!context.options.models->GetCurrentModel())
    return {StatusCode::kUnavailable, "the coordinator has no model yet"};
  coordinator::RegistryReplica* registry = context.options.registry;
  return registry != nullptr ? registry->CheckPeersKnown() : Status();
}

Json ListPeers(const ApiContext& context, const net::HttpRequest& request) {
  const coordinator::RegistryReplica* registry = context.options.registry;
  const coordinator::StationStatus status = context.log.GetStationStatus();
  const std::vector<coordinator::FleetMember> members = context.options.list_fleet_members();
  const auto is_in_cooperative = [&](const std::string& name) {
    return registry != nullptr && registry->IsMemberStation(name);
  };
  const auto may_get_prompts = [&](const std::string& name) {
    return !context.options.config.keep_prompts_local &&
           !status.audits.quarantined_peers.contains(name);
  };
  return FormatReferrals(
      {members, status.peer_stations, is_in_cooperative, GetBearerToken(request), may_get_prompts});
}

}  // namespace

void AddFleetRoutes(const ApiContext& context, std::vector<Route>& routes) {
  routes.push_back({"GET", "/v1/peers", Access::kUser, [&](const RouteCall& call) {
                      const Status status = CheckPeersKnown(context);
                      call.responder->SendResponse(
                          status.IsOk() ? MakeJsonResponse(ListPeers(context, call.request))
                                        : MakeErrorResponse(status));
                    }});
  routes.push_back({"GET", "/v1/fleet", Access::kUser, [&](const RouteCall& call) {
                      Json stations = Json::array();
                      for (const coordinator::FleetMember& member :
                           context.options.list_fleet_members()) {
                        stations.push_back(FormatFleetMember(member, call.request));
                      }
                      call.responder->SendResponse(MakeJsonResponse({{"stations", stations}}));
                    }});
}

}  // namespace codedlm::api
