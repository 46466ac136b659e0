#pragma once

#include "api/admission_policy.h"
#include "api/api_options.h"
#include "base/json.h"

namespace codedlm::api {

// Returns the member "remediation" of GET /v1/status: what the station has done by itself, and what
// it can still do. `device_margin` is that of its present code.
Json FormatRemediation(const ApiOptions& options, const AdmissionPolicy& policy,
                       int32_t device_margin);

}  // namespace codedlm::api
