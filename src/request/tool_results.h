#pragma once

#include <vector>

#include "base/status.h"
#include "text/chat_format.h"

namespace codedlm::request {

// Most templates omit the ids, so only its position assigns a result to its call. Puts the results
// after the message that has their calls, in the order of those calls, and fails if a position
// would still indicate another call. A result is matched by its id, else by its function's name,
// else by its position.
//
// Llama's templates accept one call in a message, so with `splits_calls` each call gets a message.
Result<std::vector<text::ChatMessage>> OrderToolResults(std::vector<text::ChatMessage> messages,
                                                        bool splits_calls);

}  // namespace codedlm::request
