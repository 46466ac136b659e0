#pragma once

#include <span>

#include "model/grammar/token_matcher.h"
#include "model/sampling/inference_parameters.h"
#include "model/text/text_codec.h"

namespace codedlm::model {

// Validates the calls and the content that AnswerParser delivers for the finished `answer`. They
// can differ from what the mask read: a stop string cuts the content, and a call has many
// spellings. With `is_truncated`, the answer reached its length limit, so its content may be
// incomplete.
Status CheckDelivery(const TextCodec& codec, const InferenceParameters& parameters,
                     const TokenMatcher& matcher, std::span<const TokenId> answer,
                     bool is_truncated);

}  // namespace codedlm::model
