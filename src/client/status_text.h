#pragma once

#include <string>

#include "base/json.h"

namespace codedlm::client {

// Formats the body of GET /v1/status for a terminal.
std::string FormatStatusText(const Json& status);

// Formats the body of GET /v1/fleet for a terminal, with the stations in the worst health first.
std::string FormatFleetText(const Json& fleet);

}  // namespace codedlm::client
