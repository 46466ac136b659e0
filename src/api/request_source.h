#pragma once

#include <memory>
#include <optional>
#include <string>

#include "coordinator/generator/replay.h"
#include "request/completion_request.h"

// Lets an auditor repeat the parsing of a request.

namespace codedlm::api {

// Returns null if the body is too large for the store.
std::shared_ptr<const coordinator::RequestSource> MakeRequestSource(
    const std::string& body, const request::RequestParserOptions& options, uint32_t coordinator_id);

// Parses the source of `job` with the operator's settings in `options`. Returns nullopt if the
// source was parsed with other settings, or by another release.
std::optional<coordinator::TokenizedRequest> TokenizeSource(const coordinator::ReplayJob& job,
                                                            const text::TextCodec& codec,
                                                            request::RequestParserOptions options);

}  // namespace codedlm::api
