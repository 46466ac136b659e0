#pragma once

#include "api/admission_policy.h"
#include "api/api_options.h"
#include "base/json.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::api {

// Returns the latest actions by the coordinators' clocks, oldest first. Within one second, they
// have the order of their commits in `state`, and re-encodings come last.
Json ListAutomaticActions(const AdmissionPolicy& policy, const coordinator::StationState& state);

// Returns the member "remediation" of GET /v1/status: what the station has done by itself, and what
// it can still do. `device_margin` is that of its present code.
Json FormatRemediation(const ApiOptions& options, const AdmissionPolicy& policy,
                       const coordinator::StationState& state, int32_t device_margin);

}  // namespace codedlm::api
