#pragma once

#include <span>
#include <string_view>

#include "base/json.h"
#include "coordinator/control/log/request_log.h"

// The JSON forms of a request that need no tokenizer, and so suit a request of any model.

namespace codedlm::api {

std::string_view GetRequestStateName(coordinator::RequestState state);
std::string_view GetAuditStateName(const coordinator::RequestRecord& request);

// Returns null for Phase::kNone.
Json FormatProgress(const coordinator::RequestProgress& progress);

Json FormatRequestSummary(const coordinator::ListedRequest& listed);

// Returns the body of GET /v1/requests, from `requests` in the order of RequestLog::ListRequests.
Json FormatRequestList(std::span<const coordinator::ListedRequest> requests);

}  // namespace codedlm::api
