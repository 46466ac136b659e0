#pragma once

#include <map>
#include <span>
#include <string>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Measures each request's *stalled time*: the time since its furthest position advanced, while it
// had its turn. A request has its turn unless it waits behind other requests of a working station,
// runs at a peer station, or is held for maintenance.
//
// Every replica runs one, and the assigner stores its checkpoints, so that the measurement survives
// any change of owner and any restart.
class ProgressClock {
 public:
  explicit ProgressClock(const RequestLogOptions& options) : options_(options) {}

  void AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                   Duration elapsed);

  // Whether the stalled time requires the request's refusal.
  bool HasTimedOut(const std::string& id) const;
  // The time for which FindMaintenanceReason has applied.
  Duration GetMaintenanceTime(const std::string& id) const;
  // Returns what the store should have. It changes after each quarter of the refusal timeout that
  // the request stalls or prefills, so a request that decodes causes no write.
  ProgressCheckpoint GetCheckpoint(const RequestEntry& entry) const;

 private:
  struct Clock {
    // Returns whether `position` is a new furthest position, which restarts the clock.
    bool RecordPosition(uint32_t position);
    void ApplyCheckpoint(const ProgressCheckpoint& stored);

    uint32_t furthest_position = 0;
    Duration stalled_time{};
    // Since furthest_position advanced.
    uint32_t recomputed_row_count = 0;
    uint32_t reported_row_count = UINT32_MAX;  // The last JobProgress::pass_row_count.
    Duration maintenance_time{};
    ProgressCheckpoint checkpoint;    // The last stored one.
    Duration unsaved_prefill_time{};  // With its turn, since `checkpoint` changed.
  };

  Duration GetCheckpointInterval() const { return options_.refusal_timeout / 4; }
  void DeductRecomputation(const JobProgress& job, Clock& clock) const;

  const RequestLogOptions& options_;
  std::map<std::string, Clock> clocks_;    // By request id.
  bool has_any_request_advanced_ = false;  // In the last call of AdvanceTime.
};

}  // namespace codedlm::coordinator
