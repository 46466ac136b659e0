#pragma once

#include <algorithm>
#include <optional>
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
    const model::InferenceParameters& parameters = request.spec.parameters;
    // An owner ends a request of an older mask version with an error.
    return HasModel(request.model_digest) &&
           (parameters.grammar.empty() || parameters.mask_version <= mask_version) &&
           request.GetMaxTotalTokenCount() <= capacity.max_request_token_count &&
           (supports_extended_parameters || !model::HasExtendedParameters(parameters));
  }
  bool MayHaveReader(uint32_t request_hash) const {
    return !read_request_hashes || std::ranges::binary_search(*read_request_hashes, request_hash);
  }

  CoordinatorReport report;
  CacheCapacity capacity;
  uint64_t process_id = 0;  // 0 while it is not alive, and for version 0.2.0 or earlier.
  // In ascending order; nullopt for a coordinator that does not report its readers.
  std::optional<std::vector<uint32_t>> read_request_hashes{std::in_place};
  bool supports_extended_parameters = true;
  uint32_t mask_version = model::InferenceParameters::kMaskVersion;
  bool can_assign = false;
  // Ready now or a moment ago, so that a short interruption moves no request.
  bool is_usable = false;
  // In its state, ready or impaired, for longer than such a moment, so that the first to recover
  // does not take all requests.
  bool is_stable = false;
};

}  // namespace codedlm::coordinator
