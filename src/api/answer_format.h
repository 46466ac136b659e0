#pragma once

#include <optional>
#include <string>

#include "api/json_response.h"
#include "coordinator/control/state/records.h"
#include "coordinator/models/model_catalog.h"
#include "request/completion_request.h"

// The JSON forms of a request's answer. All are pure functions of the committed record, so every
// replica produces the same bytes.

namespace codedlm::api {

// Returns the error that ended `record`, if it was cancelled or refused, or failed its audit.
std::optional<ApiError> FindOutcomeError(const coordinator::RequestRecord& record);

// Returns the stream chunk that has `choice`, from ChoiceFormatter::FormatDelta.
Json FormatChunk(const coordinator::ServedModel& model, const coordinator::RequestRecord& record,
                 Json choice);
// Returns a chunk without tokens. It has no role, because clients concatenate repeated roles.
Json FormatEmptyChunk(const coordinator::ServedModel& model,
                      const coordinator::RequestRecord& record);
Json FormatUsageChunk(const coordinator::ServedModel& model,
                      const coordinator::RequestRecord& record);

// Returns the non-streaming response for a complete answer.
Json FormatCompletion(const coordinator::ServedModel& model,
                      const coordinator::RequestRecord& record);

// Returns the body of GET /v1/requests/{id}.
Json FormatRequestState(const coordinator::ServedModel& model,
                        const coordinator::RequestRecord& record);

}  // namespace codedlm::api
