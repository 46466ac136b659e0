#pragma once

#include <span>
#include <string_view>

#include "coordinator/log/request_log.h"
#include "model/text/json_input.h"

// The JSON forms of a request that need no tokenizer, and so suit a request of any model.

namespace codedlm {

std::string_view GetRequestStateName(RequestState state);

// Returns null for Phase::kNone.
Json FormatProgress(const RequestProgress& progress);

Json FormatRequestSummary(const ListedRequest& listed);

// Returns the body of GET /v1/requests, from `requests` in the order of RequestLog::ListRequests.
Json FormatRequestList(std::span<const ListedRequest> requests);

}  // namespace codedlm
