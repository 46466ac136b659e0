#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/json.h"
#include "base/status.h"

namespace codedlm {

// Returns kInvalidArgument with the message "'`name`' `problem`".
Status MakeParameterError(std::string_view name, std::string_view problem);
// Returns kInvalidArgument with the message "'`name`' must be `expected`, got `actual`".
Status MakeParameterError(std::string_view name, std::string_view expected, const Json& actual);
Status MakeUnknownParameterError(std::string_view name);
// Returns the `name` of an error from MakeParameterError, or nullopt for another error.
std::optional<std::string> GetParameterName(const Status& error);

}  // namespace codedlm
