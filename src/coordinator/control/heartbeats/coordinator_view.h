#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/records.h"
#include "sampling/response_options.h"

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
  // Version 0.2.0, which has mask version 1, takes a request with a later parameter for one of an
  // unknown model. It answers 410 for such a request, and refuses it as the assigner. So does
  // version 0.3.0, which has mask version 2.
  bool CanDecode(const sampling::InferenceParameters& parameters) const {
    if (!supports_extended_parameters) return !sampling::HasExtendedParameters(parameters);
    if (parameters.searches_leading_whitespace) return mask_version > 2;
    return mask_version > 1 || ((parameters.grammar.empty() || parameters.mask_version == 1) &&
                                parameters.reasoning_start == text::ReasoningStart::kNone);
  }
  // Up to version 0.3.0, a stream has each call at its closing tag. A stream that is resumed across
  // versions would lose or repeat a held call.
  bool CanServe(const RequestSpec& spec) const {
    // Version 0.2.0 takes no request while its devices are upgraded. The others therefore accept
    // what they would beside version 0.3.0, if it cannot refuse that as the assigner.
    const bool is_tolerated = is_barred_from_assigning && supports_extended_parameters &&
                              !spec.parameters.searches_leading_whitespace;
    return (is_tolerated || CanDecode(spec.parameters)) &&
           (mask_version > 2 ||
            !sampling::DecodeResponseOptions(spec.api_options).holds_tool_calls);
  }
  bool HasRulesFor(const sampling::InferenceParameters& parameters) const {
    return CanDecode(parameters) &&
           (parameters.grammar.empty() || parameters.mask_version == mask_version);
  }
  bool CanRun(const RequestRecord& request) const {
    return HasModel(request.model_digest) && HasRulesFor(request.spec.parameters) &&
           request.GetMaxTotalTokenCount() <= capacity.max_request_token_count;
  }
  bool MayHaveReader(uint32_t request_hash) const {
    return !read_request_hashes || std::ranges::binary_search(*read_request_hashes, request_hash);
  }

  CoordinatorReport report;
  CacheCapacity capacity;
  // In ascending order; nullopt for a coordinator that does not report its readers.
  std::optional<std::vector<uint32_t>> read_request_hashes{std::in_place};
  // These two keep their values during a silence of up to the refusal timeout.
  bool supports_extended_parameters = true;
  uint32_t mask_version = sampling::InferenceParameters::kMaskVersion;
  uint32_t max_cluster_version = kClusterVersion4;  // Of its last heartbeat, however old.
  bool can_assign = false;
  // It has an earlier version, and always hears of a coordinator that precedes it as the assigner.
  bool is_barred_from_assigning = false;
  // Ready now or a moment ago, so that a short interruption moves no request.
  bool is_usable = false;
  // In its state, ready or impaired, for longer than such a moment, so that the first to recover
  // does not take all requests.
  bool is_stable = false;
};

}  // namespace codedlm::coordinator
