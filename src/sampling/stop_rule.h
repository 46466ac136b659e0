#pragma once

#include <optional>
#include <span>

#include "sampling/inference_parameters.h"
#include "sampling/sampled_token.h"
#include "text/text_codec.h"

namespace codedlm::sampling {

// Returns why the answer ends with `token`, or nullopt if it continues. `answer` holds the tokens
// before it, none of which ended it. Only a stop string that may be inside the reasoning makes
// the cost grow with the answer's length.
std::optional<FinishReason> FindFinishReason(const text::TextCodec& codec,
                                             const InferenceParameters& parameters,
                                             std::span<const TokenId> answer, TokenId token);

}  // namespace codedlm::sampling
