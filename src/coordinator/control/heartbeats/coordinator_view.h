#pragma once

#include <algorithm>
#include <vector>

#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/records.h"

namespace codedlm::coordinator {

// One coordinator, as its last heartbeat describes it.
struct CoordinatorView {
  bool IsAlive() const { return report.state != CoordinatorState::kUnavailable; }
  bool IsReady() const { return report.state == CoordinatorState::kReady; }
  bool IsImpaired() const { return report.state == CoordinatorState::kImpaired; }
  bool IsPaused() const { return report.state == CoordinatorState::kPaused; }
  // Whether it answers through peer stations only.
  bool IsDelegating() const { return IsPaused() && report.generator.HasWorkingPeer(); }
  bool HasModel(const Digest& digest) const { return IsAlive() && report.model_digest == digest; }
  bool CanRun(const RequestRecord& request) const {
    return HasModel(request.model_digest) && !report.is_quarantined &&
           request.GetMaxTotalTokenCount() <= capacity.GetMaxRunningTokenCount();
  }
  bool HasReader(uint32_t request_hash) const {
    return std::ranges::binary_search(read_request_hashes, request_hash);
  }

  CoordinatorReport report;
  CacheCapacity capacity;
  std::vector<uint32_t> read_request_hashes;  // In ascending order.
  uint32_t max_cluster_version = 0;           // Of its last heartbeat, however old.
  bool can_assign = false;
  // Ready now or a moment ago, so that a short interruption moves no request.
  bool is_usable = false;
  // In its state, ready or impaired, for longer than such a moment, so that the first to recover
  // does not take all requests.
  bool is_stable = false;
};

}  // namespace codedlm::coordinator
