#pragma once

#include <span>

#include "sampling/inference_parameters.h"
#include "schema/token_matcher.h"
#include "text/text_codec.h"

namespace codedlm::sampling {

// Validates the calls and the content that AnswerParser delivers for the finished `answer`. They
// can differ from what the mask read: a stop string cuts the content, and a call has many
// spellings. With `is_truncated`, the answer reached its length limit, so its content may be
// incomplete.
Status CheckDelivery(const text::TextCodec& codec, const InferenceParameters& parameters,
                     const schema::TokenMatcher& matcher, std::span<const TokenId> answer,
                     bool is_truncated);

// A request of release 0.3.0 or earlier does not hold its calls. Fails if `last_token`, which
// follows `answer`, would release an invalid call of such a request.
Status CheckReleasedCalls(const text::TextCodec& codec, const InferenceParameters& parameters,
                          const schema::TokenMatcher& matcher, std::span<const TokenId> answer,
                          TokenId last_token);

}  // namespace codedlm::sampling
