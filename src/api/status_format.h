#pragma once

#include <array>
#include <string>
#include <string_view>

#include "api/api_options.h"
#include "coordinator/health/station_health.h"
#include "coordinator/log/records.h"
#include "model/text/json_input.h"

namespace codedlm {

// Indexed by DeviceState and CoordinatorState.
inline constexpr std::array<std::string_view, 4> kDeviceStateNames = {"unavailable", "rebuilding",
                                                                      "ready", "excluded"};
inline constexpr std::array<std::string_view, 6> kCoordinatorStateNames = {
    "unavailable", "recovering", "paused", "ready", "other_model", "impaired"};

// Returns the base URL of a coordinator's API.
std::string GetCoordinatorUrl(const CoordinatorConfig& config, uint32_t coordinator_id);

StationHealth AssessHealth(const CoordinatorConfig& config, const StationStatus& status);

// Returns what this coordinator tells peer stations.
proto::HealthSummary SummarizeStation(const CoordinatorConfig& config,
                                      const std::string& model_name, const StationStatus& status);

Json FormatHealthReasons(const std::vector<HealthReason>& reasons);
// Returns the members "health", "health_reasons" and "margin".
Json FormatHealth(const StationHealth& health);

// Returns the body of GET /v1/status.
Json FormatStatus(const ApiOptions& options, const StationStatus& status);

// Returns the body of GET /metrics, in the Prometheus text format.
std::string FormatMetrics(const StationStatus& status, const StationHealth& health, bool is_ready);

}  // namespace codedlm
