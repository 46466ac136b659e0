#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "coding/code.h"
#include "coordinator/control/state/records.h"

namespace codedlm::coordinator {

enum class HealthLevel { kOk, kDegraded, kPaused };

// Indexed by HealthLevel.
inline constexpr std::array<std::string_view, 3> kHealthLevelNames = {"ok", "degraded", "paused"};

struct HealthReason {
  std::string code;     // Stable, for programs; docs/guide/monitoring.md lists the codes.
  std::string node;     // Such as "device-3"; empty for the whole station.
  std::string message;  // For people. It names the node, and has no text from a device.
};

struct StationHealth {
  HealthLevel level = HealthLevel::kOk;
  // Empty exactly if `level` is kOk. Those of the whole station are first, then failed nodes, then
  // measurements. No two have the same code and node.
  std::vector<HealthReason> reasons;
  // How many more may fail before the station cannot answer by itself; if negative, how many must
  // return.
  int32_t device_margin = 0;
  int32_t coordinator_margin = 0;
  // In Unix seconds, by coordinator id. 0 if the certificate does not expire, or has its reason.
  std::vector<int64_t> certificate_expiry_times;
};

// `code` is the configured one. `shared_board_count` boards run both a coordinator and a device.
StationHealth AssessHealth(const StationStatus& status, const coding::Code& code,
                           uint32_t shared_board_count = 0);

// Adds a reason for each certificate that expires within 30 days of `unix_seconds`. Any clock can
// lag, so each holder of `health` calls this with the times that it knows.
void CheckCertificateExpiry(int64_t unix_seconds, StationHealth& health);

}  // namespace codedlm::coordinator
