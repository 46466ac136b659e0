#pragma once

#include <functional>
#include <string>

#include "base/event_loop.h"
#include "base/json.h"
#include "base/status.h"

namespace codedlm::admin {

// Prints one line of a maintenance command's progress to standard error.
void PrintProgress(std::string_view text);

// Returns the end of a drain's text, which changes with each token that the drain waits for.
// `token_count` is null if the coordinator has version 0.5.0.
std::string FormatTokenProgress(const Json& token_count);

// Calls `poll` until it returns an empty text, or an error other than kUnavailable. Any other text,
// or that error, says what is still awaited, and is printed at most every 2 s. Fails once it has
// not changed for `timeout`.
Status WaitForCompletion(Duration timeout, const std::function<Result<std::string>()>& poll);

}  // namespace codedlm::admin
