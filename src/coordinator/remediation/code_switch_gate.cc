#include "coordinator/remediation/code_switch_gate.h"

#include <algorithm>
#include <span>

namespace codedlm::coordinator {
namespace {

// A device whose memory does not hold both codes stages nothing, and so causes this timeout.
constexpr Duration kStagingTimeout = std::chrono::seconds(30);
constexpr Duration kMaxSwitchDelay = std::chrono::minutes(30);
// Without the store for longer, a coordinator leaves the first move to the next one.
constexpr Duration kStoreLossTimeout = std::chrono::seconds(5);

bool LacksStore(const CoordinatorReport& report) {
  return report.state == CoordinatorState::kRecovering;
}

}  // namespace

bool IsServingOutdatedCode(const StationStatus& status) {
  const CoordinatorReport& own = status.coordinators[status.coordinator_id];
  return status.maintenance.is_reencoding && (own.CanAnswer() || LacksStore(own));
}

bool CodeSwitchGate::MaySwitch(const StationStatus& status, TimePoint time) {
  if (!IsServingOutdatedCode(status) || time - start_time_ >= kMaxSwitchDelay) return true;
  const CoordinatorReport& own = status.coordinators[status.coordinator_id];
  const bool has_store_loss = std::ranges::any_of(
      std::span(status.coordinators).subspan(status.coordinator_id), LacksStore);
  if (!has_store_loss || LacksStore(own)) store_loss_time_ = time;
  if (has_store_loss && time - store_loss_time_ < kStoreLossTimeout) return false;

  const auto first_mover = std::find_if(
      status.coordinators.rbegin(), status.coordinators.rend(), [](const auto& report) {
        return report.CanAnswer() || report.state == CoordinatorState::kPaused;
      });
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
