#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Returns an error text if the request exceeds the memory plan of every live coordinator that has
// its model; empty otherwise.
std::string FindMemoryError(const RequestRecord& request, std::span<const CoordinatorView> views);

// Returns why no verified round can finish for the active request; empty if one can, or if the
// request only waits for its turn or for a new owner.
std::string FindPauseReason(const RequestRecord& request, std::span<const CoordinatorView> views);

// Returns why the active request waits for a drain or a model change to end; empty if it does not.
std::string FindMaintenanceReason(const RequestRecord& request, const MaintenanceRecord& record);

// Measures how long each request has been paused since its last progress. Every replica runs one,
// so that a change of owner or assigner does not restart the measurement.
class PauseTracker {
 public:
  // A request's pauses are forgotten after a token, or after `recovery_time` without a pause.
  explicit PauseTracker(Duration recovery_time) : recovery_time_(recovery_time) {}

  // Adds `elapsed` to each paused request.
  void AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                   Duration elapsed);
  Duration GetPausedTime(const std::string& id) const;
  // The time for which FindMaintenanceReason has applied. It does not count as paused time.
  Duration GetMaintenanceTime(const std::string& id) const;

 private:
  struct Pause {
    Duration paused_time{};
    Duration resumed_time{};  // Since the last pause ended.
    size_t token_count = 0;
  };

  Duration recovery_time_;
  std::map<std::string, Pause> pauses_;
  std::map<std::string, Duration> maintenance_times_;
};

}  // namespace codedlm::coordinator
