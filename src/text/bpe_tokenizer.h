#pragma once

#include <functional>
#include <memory>

#include "text/text_bundle.h"
#include "text/tokenizer.h"

namespace codedlm::text {

// Returns whether the added token `name` delimits the turns of a chat.
using TurnMarkerTest = std::function<bool(std::string_view name)>;

// Builds the tokenizer that `bundle` describes, and refuses unsupported
// parts by name. The tokenizer never returns an id of `vocabulary_size` or more. May throw
// Json::exception.
Result<std::shared_ptr<const Tokenizer>> CreateBpeTokenizer(const TextBundle& bundle,
                                                            uint32_t vocabulary_size,
                                                            const TurnMarkerTest& is_turn_marker);

}  // namespace codedlm::text
