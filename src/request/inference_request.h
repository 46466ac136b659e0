#pragma once

#include <span>
#include <vector>

#include "request/parameter_reader.h"
#include "sampling/inference_parameters.h"
#include "text/text_codec.h"

// Converts InferenceParameters from and to the members of a request body.

namespace codedlm::request {

// `value` is the array of the parameter `name`.
Result<std::vector<TokenId>> ParseTokenIds(std::string_view name, const Json& value,
                                           const text::TextCodec& codec);

// Reads all parameters except max_token_count, reasoning_start and answer_format, which depend on
// the prompt.
Result<sampling::InferenceParameters> ReadInferenceParameters(ParameterReader& reader,
                                                              const text::TextCodec& codec,
                                                              bool is_chat, uint64_t default_seed);

// For a completion; in a chat, the template decides.
Result<text::ReasoningStart> ReadReasoningStart(ParameterReader& reader);

// Returns a /v1/completions body that gives the same answer, whatever defaults its reader has.
Json FormatReplayRequest(const text::TextCodec& codec, std::span<const TokenId> prompt,
                         const sampling::InferenceParameters& parameters);

}  // namespace codedlm::request
