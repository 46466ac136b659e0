#pragma once

#include <optional>
#include <span>

#include "schema/token_matcher.h"
#include "text/text_codec.h"

namespace codedlm::sampling {

// Fails if the model writes a tool call from `model_token` on, in any spelling, and the answer
// would lack it after `replacement`, or if `replacement` would add an optional call after a start
// tag that the model leaves empty. `matcher` has accepted `answer`. Otherwise returns
// `replacement`, or the token whose lookahead must be longer. Unlike `read_lookahead`,
// `read_full_lookahead` does not end at the `max_token_count` of the answer.
Result<schema::TokenSelection> CheckDiscardedCall(
    const text::TextCodec& codec, schema::TokenMatcher& matcher, std::span<const TokenId> answer,
    TokenId model_token, TokenId replacement,
    const schema::TokenMatcher::LookaheadReader& read_lookahead,
    const schema::TokenMatcher::LookaheadReader& read_full_lookahead);

}  // namespace codedlm::sampling
