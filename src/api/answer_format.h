#pragma once

#include <optional>
#include <string>

#include "api/json_response.h"
#include "coordinator/log/records.h"
#include "coordinator/models/model_catalog.h"
#include "model/request/completion_request.h"

// The JSON forms of a request's answer. All are pure functions of the committed record, so every
// replica produces the same bytes.

namespace codedlm {

// Returns the error that ended `record`, if it was cancelled or refused.
std::optional<ApiError> FindOutcomeError(const RequestRecord& record);

// Returns the stream chunk that has `choice`, from ChoiceFormatter::FormatDelta.
Json FormatChunk(const ServedModel& model, const RequestRecord& record, Json choice);
Json FormatUsageChunk(const ServedModel& model, const RequestRecord& record);

// Returns the non-streaming response for a complete answer.
Json FormatCompletion(const ServedModel& model, const RequestRecord& record);

// Returns the body of GET /v1/requests/{id}.
Json FormatRequestState(const ServedModel& model, const RequestRecord& record);

}  // namespace codedlm
