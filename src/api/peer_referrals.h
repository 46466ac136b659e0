#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/json.h"
#include "coordinator/health/health_summary.h"
#include "station/config.h"

// Tells clients which other stations they may turn to, and with which keys.

namespace codedlm::api {

// Adds what other stations need in order to refer their clients to the station `station_name`.
void DescribeClientAccess(const station::CoordinatorConfig& config, const std::string& station_name,
                          proto::HealthSummary& summary);

struct ReferralInput {
  std::span<const coordinator::FleetMember> members;  // Including the local one.
  std::span<const coordinator::PeerStationReport> reports;
  // Whether the station with this name belongs to this station's cooperative.
  std::function<bool(const std::string& name)> is_in_cooperative;
  std::string_view api_key;  // The caller's, which this station has accepted.
  std::function<bool(const std::string& name)> may_get_prompts = [](const auto&) { return true; };
};

// Returns the body of GET /v1/peers. Earlier clients send prompts to every entry of "peers", so the
// stations that must get none are in "read_only_peers".
Json FormatReferrals(const ReferralInput& input);

}  // namespace codedlm::api
