#pragma once

#include <array>
#include <string>
#include <string_view>

#include "api/admission_policy.h"
#include "api/api_options.h"
#include "base/json.h"
#include "coordinator/control/state/records.h"
#include "coordinator/control/state/station_state.h"
#include "coordinator/health/station_health.h"
#include "net/http/http_message.h"

namespace codedlm::api {

// Indexed by DeviceState and CoordinatorState.
inline constexpr std::array<std::string_view, 5> kDeviceStateNames = {
    "unavailable", "rebuilding", "ready", "excluded", "probation"};
inline constexpr std::array<std::string_view, 6> kCoordinatorStateNames = {
    "unavailable", "recovering", "paused", "ready", "other_model", "impaired"};

// Returns the base URL of a coordinator's API.
std::string GetCoordinatorUrl(const station::CoordinatorConfig& config, uint32_t coordinator_id);

// Fails while users are refused because too few devices have confirmed the store's start.
Status CheckStoreConfirmation(const ApiOptions& options, const coordinator::StationStatus& status);

coordinator::StationHealth AssessHealth(const ApiOptions& options,
                                        const coordinator::StationStatus& status);

// Returns what this coordinator tells peer stations.
proto::HealthSummary SummarizeStation(const ApiOptions& options, const std::string& model_name,
                                      const coordinator::StationStatus& status);

Json FormatHealthReasons(const std::vector<coordinator::HealthReason>& reasons);
// Returns the members "health", "health_reasons" and "margin". Certificates are also judged by the
// time in the header X-Client-Time of `request`.
Json FormatHealth(coordinator::StationHealth health, const net::HttpRequest& request);

// Returns the body of GET /v1/status.
Json FormatStatus(const ApiOptions& options, const AdmissionPolicy& policy,
                  const coordinator::StationState& state, const net::HttpRequest& request);

// Returns the body of GET /metrics, in the Prometheus text format.
std::string FormatMetrics(const coordinator::StationStatus& status,
                          const coordinator::StationHealth& health, bool is_ready);

}  // namespace codedlm::api
