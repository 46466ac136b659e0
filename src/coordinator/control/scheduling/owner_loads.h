#pragma once

#include <span>
#include <vector>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/log_options.h"

namespace codedlm::coordinator {

// What each coordinator's requests occupy, and whether it has room for another.
class OwnerLoads {
 public:
  // Counts no request yet. `views` and `options` must outlive it.
  OwnerLoads(std::span<const CoordinatorView> views, const RequestLogOptions& options);

  // Both ignore an `owner_id` that the station does not have.
  void AddRequest(uint32_t owner_id, const RequestRecord& request);
  void RemoveRequest(uint32_t owner_id, const RequestRecord& request);

  // Includes the jobs that run at peer stations.
  int64_t GetJobCount(uint32_t owner_id) const { return job_counts_[owner_id]; }
  // Whether `request` counts towards a limit of its owner.
  bool IsLimited(uint32_t owner_id, const RequestRecord& request) const;
  // Whether `request`, which is not counted, fits the owner's limit of jobs and its part of the
  // memory, and those of the whole station.
  bool HasRoom(uint32_t owner_id, const RequestRecord& request) const;
  // Whether the owner is within its limits or, where a failover had taken it beyond one, has no
  // more than in `earlier`.
  bool IsWithinLimits(uint32_t owner_id, const OwnerLoads& earlier) const;

 private:
  struct Load {
    Load& operator+=(const Load& other);
    // Whether every count is at most that of `limit` or of `earlier`.
    bool IsWithin(const Load& limit, const Load& earlier) const;

    int64_t job_count = 0;  // Of those that satisfy IsLimited.
    // Without the jobs that run at peer stations.
    int64_t session_count = 0;
    int64_t block_count = 0;
  };

  void ChangeLoad(uint32_t owner_id, const RequestRecord& request, int64_t sign);
  int64_t GetJobLimit(const CoordinatorView& owner) const;

  std::span<const CoordinatorView> views_;
  int64_t max_job_count_;
  std::vector<Load> loads_;  // These two are by coordinator id.
  std::vector<int64_t> job_counts_;
  Load total_;
};

}  // namespace codedlm::coordinator
