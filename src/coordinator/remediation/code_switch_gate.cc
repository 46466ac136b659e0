#include "coordinator/remediation/code_switch_gate.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// A device whose memory does not hold both codes stages nothing, and so causes this timeout.
constexpr Duration kStagingTimeout = std::chrono::seconds(30);
constexpr Duration kMaxSwitchDelay = std::chrono::minutes(30);

}  // namespace

bool IsServingOutdatedCode(const StationStatus& status) {
  return status.maintenance.is_reencoding && status.coordinators[status.coordinator_id].CanAnswer();
}

bool CodeSwitchGate::MaySwitch(const StationStatus& status, TimePoint time) {
  if (!IsServingOutdatedCode(status) || time - start_time_ >= kMaxSwitchDelay) return true;
  const auto first_mover = std::find_if(
      status.coordinators.rbegin(), status.coordinators.rend(), [](const auto& report) {
        return report.CanAnswer() || report.state == CoordinatorState::kPaused;
      });
  const CoordinatorReport& own = status.coordinators[status.coordinator_id];
  if (&*first_mover == &own) return true;

  // Reports are untrusted, so each device counts with at most all shards.
  const std::vector<DeviceReport>& staging_reports = first_mover->generator.devices;
  uint64_t staged_count = 0;
  uint64_t required_count = 0;
  for (size_t slot = 0; slot < std::min(own.generator.devices.size(), staging_reports.size());
       ++slot) {
    if (own.generator.devices[slot].state != DeviceState::kReady) continue;
    staged_count += std::min(staging_reports[slot].loaded_shard_count, status.shard_count);
    required_count += status.shard_count;
  }
  if (first_mover->CanAnswer()) {  // It is still deriving its keys.
    progress_time_ = time;
    return false;
  }
  if (staged_count > max_staged_count_) progress_time_ = time;
  max_staged_count_ = std::max(max_staged_count_, staged_count);
  return (required_count > 0 && staged_count == required_count) ||
         time - progress_time_ >= kStagingTimeout;
}

}  // namespace codedlm::coordinator
