#pragma once

#include <optional>
#include <string>

#include "api/route.h"

namespace codedlm::api {

// Returns the value of the header X-Expected-Revision, or nullopt if `request` has none.
Result<std::optional<store::Revision>> ParseExpectedRevision(const net::HttpRequest& request);

// Returns the command on `resource` that the headers X-Expected-Revision and Idempotency-Key of
// `call` describe.
Result<coordinator::Command> ParseCommand(const RouteCall& call, std::string resource);

// Commits `mutation` as that command. `on_done` gets an error in the headers from inside this call.
void RunCommand(coordinator::RequestLog& log, const RouteCall& call, std::string resource,
                coordinator::Mutation mutation, coordinator::RequestLog::StatusCallback on_done);

}  // namespace codedlm::api
