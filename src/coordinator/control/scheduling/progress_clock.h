#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Measures each request's *stalled time*: the time since its furthest position advanced, while it
// had its turn. A request has its turn unless it waits behind other requests of a working station,
// runs at a peer station, or is held for maintenance or for an expected recovery. Once a withheld
// request has its last token, its stalled time is the time since one of its auditors advanced any
// required audit.
//
// A withheld token is no progress for a client. A request's *withheld time* is therefore the time
// for which it has had withheld tokens and too few stable auditors without an interruption, since
// its last released token and since one of its auditors advanced any required audit. A pause
// discards a coordinator's replays, so an auditor is stable only 10 s after its last one.
//
// Every replica runs one, and the assigner stores its checkpoints, so that the measurement survives
// any change of owner and any restart.
class ProgressClock {
 public:
  explicit ProgressClock(const RequestLogOptions& options) : options_(options) {}

  void AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                   Duration elapsed);
  // While `is_expected`, a paused request is held as for maintenance.
  void SetRecoveryExpected(bool is_expected) { is_recovery_expected_ = is_expected; }

  // Whether the stalled time or the withheld time requires the request's refusal.
  bool HasTimedOut(const std::string& id) const;
  // Returns a pause reason if no request has advanced for 10 s, although one has had its turn for
  // 3 s; empty otherwise. Each recomputed row takes max_prefill_token_time off those 10 s, until
  // some are lost again. Withheld tokens are no advance while a request's withheld time runs.
  std::string DescribeStall() const;
  // The time for which the request has been held without an interruption.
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
    // The request is older than this process. Its prompt may have been beyond the last checkpoint,
    // so DescribeStall counts all rows of that prompt as recomputed.
    bool is_loaded = false;
    Duration stalled_time{};
    // Since furthest_position advanced.
    uint32_t recomputed_row_count = 0;
    uint32_t reported_position = 0;            // The last JobProgress::computed_token_count.
    uint32_t reported_row_count = UINT32_MAX;  // The last JobProgress::pass_row_count.
    // With its turn, since it advanced. Unlike `stalled_time`, it has no deductions and is not
    // stored.
    Duration turn_time{};
    Duration maintenance_time{};
    ProgressCheckpoint checkpoint;    // The last stored one.
    Duration unsaved_prefill_time{};  // With its turn, since `checkpoint` changed.
    Duration replay_time{};           // With enough auditors, since one of them advanced.
    Duration withheld_time{};
    bool is_withheld_time_running = false;
    size_t released_token_count = 0;
  };

  // Of the withheld foreground requests.
  struct AuditActivity {
    std::set<uint32_t> auditor_ids;  // Those with a new report since the last call of AdvanceTime.
    size_t max_token_count = 0;      // The prompt and the answer together.
  };

  Duration GetCheckpointInterval() const { return options_.refusal_timeout / 4; }
  bool IsHeld(const RequestRecord& request, const StationState& state,
              std::span<const CoordinatorView> views) const;
  // Returns whether the request has a new furthest position.
  bool RecordComputation(const RequestEntry& entry, std::span<const CoordinatorView> views,
                         Duration elapsed, Clock& clock);
  void RecordPauses(std::span<const CoordinatorView> views, Duration elapsed);
  bool HasStableAuditors(const RequestRecord& request,
                         std::span<const CoordinatorView> views) const;
  void AdvanceWithheldTime(const RequestEntry& entry, std::span<const CoordinatorView> views,
                           const AuditActivity& activity, bool is_held, Duration elapsed,
                           Clock& clock);
  void DeductRecomputation(const JobProgress& job, Clock& clock);
  AuditActivity RecordAuditReports(const StationState& state);
  void AdvanceAuditTime(const RequestRecord& request, std::span<const CoordinatorView> views,
                        const AuditActivity& activity, Duration elapsed, Clock& clock) const;

  const RequestLogOptions& options_;
  std::map<std::string, Clock> clocks_;  // By request id.
  bool is_first_call_ = true;            // Of AdvanceTime.
  bool is_recovery_expected_ = false;
  bool has_any_request_advanced_ = false;  // In the last call of AdvanceTime.
  Duration time_since_advance_{};          // Of any request; see DescribeStall.
  bool has_lost_recomputation_ = false;    // Since any request had a new furthest position.
  Duration time_since_visible_advance_{};  // A new prompt position, or a token that clients get.
  std::vector<Duration> unstable_times_;   // Until each coordinator is a stable auditor again.
  // Of the withheld foreground requests in that call, by request id and coordinator id.
  std::map<std::string, std::map<uint32_t, AuditReport>> audit_reports_;
};

}  // namespace codedlm::coordinator
