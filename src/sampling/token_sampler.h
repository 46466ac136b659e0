#pragma once

#include <cstdint>
#include <span>

#include "sampling/inference_parameters.h"
#include "sampling/sampled_token.h"
#include "text/text_codec.h"

namespace codedlm::sampling {

// Chooses the tokens of one answer, for the engine and the reference alike. Each result is a
// function of the constructor's and the call's arguments alone, so a new sampler continues a
// partial answer identically. Any thread may call it, one call at a time.
class TokenSampler {
 public:
  // `parameters` passed CheckInferenceParameters. Construction is cheap.
  TokenSampler(text::TextCodec codec, InferenceParameters parameters, uint32_t prompt_token_count);

  // `tokens` is the prompt and the unfinished answer, and `logits` follow its last token. An answer
  // that is not valid for its answer_format ends with FinishReason::kError.
  SampledToken SampleToken(std::span<const int32_t> logits, std::span<const TokenId> tokens) const;

  // Returns whether the sampler's copies of the constructor's arguments equal these.
  bool HasArguments(const InferenceParameters& parameters, uint32_t prompt_token_count) const {
    return parameters_ == parameters && prompt_token_count_ == prompt_token_count;
  }

 private:
  text::TextCodec codec_;
  InferenceParameters parameters_;
  uint32_t prompt_token_count_;
};

// Checks parameters from an untrusted source against the limits of the sampler. Compiling a schema
// is slow, so an unusable answer_format passes, and makes the answer invalid.
Status CheckInferenceParameters(const text::TextCodec& codec,
                                const InferenceParameters& parameters);

}  // namespace codedlm::sampling
