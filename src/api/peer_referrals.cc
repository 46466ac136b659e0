#include "api/peer_referrals.h"

#include <algorithm>

#include "api/status_format.h"
#include "cooperative/member_key.h"
#include "net/http/http_client.h"

namespace codedlm::api {
namespace {

// Shows that the station `station_name` knows `api_key`, so that a client discloses nothing by
// sending it there. A station cannot derive its proof from that of another.
std::string ComputeKeyProof(const std::string& station_name, std::string_view api_key) {
  Hasher hasher;
  hasher.AddText("codedlm key proof").AddInteger(station_name.size()).AddText(station_name);
  return std::string(ViewText(hasher.AddText(api_key).FinishDigest()));
}

Json ListValidUrls(const proto::HealthSummary& summary) {
  Json urls = Json::array();
  for (const std::string& text : summary.coordinator_urls()) {
    if (const auto url = net::ParseServerUrl(text); url.IsOk())
      urls.push_back(net::FormatServerUrl(*url));
  }
  return urls;
}

}  // namespace

void DescribeClientAccess(const station::CoordinatorConfig& config, const std::string& station_name,
                          proto::HealthSummary& summary) {
  for (uint32_t id = 0; id < config.coordinators.size(); ++id)
    summary.add_coordinator_urls(GetCoordinatorUrl(config, id));
  // The stations of a cooperative have member keys in common instead.
  if (!config.fleet_file.empty())
    summary.set_administrator_key_proof(ComputeKeyProof(station_name, config.api_key));
}

Json FormatReferrals(const ReferralInput& input) {
  using State = coordinator::PeerStationState;
  Json body = {{"peers", Json::array()}, {"read_only_peers", Json::array()}};
  const auto own = std::ranges::find_if(input.members, &coordinator::FleetMember::is_local);
  for (const coordinator::FleetMember& member : input.members) {
    const auto report =
        std::ranges::find(input.reports, member.name, &coordinator::PeerStationReport::name);
    const State state = report == input.reports.end() ? State::kUnreachable : report->state;
    Json urls = ListValidUrls(member.summary);
    // `state` compares the engines' models only, and only while the peer is connected.
    const bool has_same_model = member.summary.model_digest() == own->summary.model_digest();
    if (member.is_local || urls.empty()) continue;
    const bool accepts_member_keys = input.is_in_cooperative(member.name);
    const bool accepts_key = input.api_key.starts_with(cooperative::kMemberKeyPrefix)
                                 ? accepts_member_keys
                                 : member.summary.administrator_key_proof() ==
                                       ComputeKeyProof(member.name, input.api_key);
    const bool is_read_only = !has_same_model || !input.may_get_prompts(member.name);
    body[is_read_only ? "read_only_peers" : "peers"].push_back(
        {{"name", member.name},
         {"urls", std::move(urls)},
         {"is_ready", state == State::kReady},
         {"accepts_key", accepts_key},
         {"accepts_member_keys", accepts_member_keys}});
  }
  return body;
}

}  // namespace codedlm::api
