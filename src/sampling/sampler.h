#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "sampling/sampled_token.h"
#include "sampling/sampling_parameters.h"

namespace codedlm::sampling {

// The integer sampler of docs/reference/arithmetic.md. It holds only scratch memory: each result is
// a function of the arguments. All logits are narrow values.
class Sampler {
 public:
  // Returns `logits` after the biases and the penalties, valid until the next call of this
  // method. `tokens` is the prompt and the answer so far.
  std::span<const int32_t> AdjustLogits(std::span<const int32_t> logits,
                                        const SamplingParameters& sampling,
                                        std::span<const TokenId> tokens, size_t prompt_token_count);

  // `position` is that of the token to be generated.
  TokenId SampleToken(std::span<const int32_t> logits, const SamplingParameters& sampling,
                      uint32_t position);

  // Returns the log-probabilities of `token` and of the `top_count` most probable tokens.
  TokenLogprobs ComputeLogprobs(std::span<const int32_t> logits, TokenId token, uint32_t top_count);

 private:
  void ApplyPenalties(const SamplingParameters& sampling, std::span<const TokenId> tokens,
                      size_t prompt_token_count);
  // Returns the `rank`-th largest logit, counting from 1.
  int32_t FindRankedLogit(std::span<const int32_t> logits, size_t rank);

  Buffer<int32_t> adjusted_logits_;
  Buffer<int32_t> ranked_logits_;
  Buffer<uint32_t> weights_;
  std::vector<uint32_t> counts_;  // By token.
};

}  // namespace codedlm::sampling
