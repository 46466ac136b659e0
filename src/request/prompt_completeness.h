#pragma once

#include <vector>

#include "text/chat_format.h"

namespace codedlm::request {

// Chat templates silently leave out what they have no place for. This finds each omitted text,
// name, call and tool, and moves a text or a name into a message that the template does write.
// Fails, and names the part, if that is not possible.
Status MoveOmittedParts(const text::ChatFormat& format, const text::ChatOptions& options,
                        std::vector<text::ChatMessage>& messages);

}  // namespace codedlm::request
