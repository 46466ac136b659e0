#pragma once

#include <cstdint>
#include <span>

#include "model/grammar/token_matcher.h"
#include "model/sampling/generation_parameters.h"
#include "model/sampling/sampled_token.h"
#include "model/text/text_codec.h"

namespace codedlm {

// Chooses the tokens of one answer, for the engine and the reference alike. Each result is a
// function of the constructor's and the call's arguments alone, so a new sampler continues a
// partial answer identically. Any thread may call it, one call at a time.
class TokenSampler {
 public:
  // `parameters` passed CheckGenerationParameters. Construction is cheap.
  TokenSampler(TextCodec codec, GenerationParameters parameters, uint32_t prompt_token_count);

  // `tokens` is the prompt and the unfinished answer, and `logits` follow its last token. Each
  // call's `tokens` start with those of the previous call.
  SampledToken SampleToken(std::span<const int32_t> logits, std::span<const TokenId> tokens);

  // Returns whether the sampler's copies of the constructor's arguments equal these.
  bool HasArguments(const GenerationParameters& parameters, uint32_t prompt_token_count) const {
    return parameters_ == parameters && prompt_token_count_ == prompt_token_count;
  }

 private:
  // Returns the tokens that the grammar allows after `answer`, or nothing if there is no grammar.
  std::span<const uint64_t> ComputeMask(std::span<const TokenId> answer);

  TextCodec codec_;
  GenerationParameters parameters_;
  uint32_t prompt_token_count_;
  std::unique_ptr<TokenMatcher> matcher_;  // Created by the first call that needs it.
  size_t matched_token_count_ = 0;
};

// Checks parameters from an untrusted source against the limits of the sampler.
Status CheckGenerationParameters(const TextCodec& codec, const GenerationParameters& parameters);

}  // namespace codedlm
