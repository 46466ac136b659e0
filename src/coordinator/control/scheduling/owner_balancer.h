#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/control/scheduling/owner_loads.h"
#include "coordinator/control/scheduling/owner_speeds.h"
#include "coordinator/control/scheduling/queue_order.h"
#include "coordinator/control/scheduling/recent_prompts.h"
#include "coordinator/control/state/log_options.h"

namespace codedlm::coordinator {

// Evens out the token gaps by moving running answers, one at a time, to their standbys. An answer's
// *token deficit* is the number of tokens by which it trails an answer that, since the same
// submission, has advanced at the station's mean rate. Every replica runs one, and the assigner's
// moves apply.
class OwnerBalancer {
 public:
  explicit OwnerBalancer(const RequestLogOptions& options);

  void AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                   Duration elapsed);
  // Call right after AdvanceTime, with the same arguments. Returns a new owner for one request, or
  // the new standby that prepares such a move.
  std::optional<PlannedAssignment> PlanMove(const StationState& state,
                                            std::span<const CoordinatorView> views) const;

  double GetPassTimeRatio(uint32_t id) const { return speeds_.GetPassTimeRatio(id); }
  // Returns the request's previous standby, while the present one may still lack its cache state.
  std::optional<uint32_t> FindPreviousStandby(const std::string& request_id) const;
  // The largest token deficit of the owner's answers, in steps that are worth a move.
  int GetDeficitLevel(uint32_t id) const;
  const RecentPrompts& GetRecentPrompts() const { return recent_prompts_; }

 private:
  struct TrackedRequest {
    Assignment assignment;
    Duration assignment_age{};
    std::optional<uint32_t> previous_standby_id;  // Under the same owner.
    size_t token_count = 0;
    double token_deficit = 0;
    Duration cooldown{};  // Until it may move again.
    uint32_t move_count = 0;
    bool has_crashes = false;
  };
  struct Owner {
    int64_t job_count = 0;  // Without those that run at peer stations.
    int64_t delegated_job_count = 0;
    double max_token_deficit = 0;
  };
  struct Readiness {
    Duration age{};      // For how long the coordinator has been ready.
    Duration min_age{};  // Before it takes an answer.
  };
  struct Imbalance {
    uint32_t source_id = 0;
    uint32_t target_id = 0;
    // The loads differ by one job only, and the answers of the fuller owner trail.
    bool is_rotation = false;
  };

  void TrackRequests(const StationState& state, Duration elapsed);
  void TrackReadiness(std::span<const CoordinatorView> views, Duration elapsed);
  void MeasureOwners(std::span<const CoordinatorView> views);
  bool IsMovable(const std::string& request_id) const;
  // Whether `job` computes a prompt, and is neither paused nor the recomputation of an answer.
  bool IsRunningPrompt(const JobProgress& job) const;
  bool CanTakeRequests(uint32_t id, const CoordinatorView& view) const;
  OwnerLoads MeasureLoad(uint32_t id, std::span<const PlannedAssignment> plans,
                         std::span<const CoordinatorView> views) const;
  // The most uneven pair first.
  std::vector<Imbalance> ListImbalances(std::span<const CoordinatorView> views) const;
  std::optional<PlannedAssignment> PlanPairMove(const Imbalance& imbalance,
                                                std::span<const PlannedAssignment> plans,
                                                std::span<const CoordinatorView> views) const;

  const RequestLogOptions& options_;
  OwnerSpeeds speeds_;
  RecentPrompts recent_prompts_{options_.coordinator_count};
  std::map<std::string, TrackedRequest> requests_;
  std::vector<Owner> owners_;         // By coordinator id.
  std::vector<Readiness> readiness_;  // By coordinator id.
  Duration imbalance_age_{};
  Duration last_move_age_{};
};

}  // namespace codedlm::coordinator
