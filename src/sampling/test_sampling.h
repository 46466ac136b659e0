#pragma once

#include <vector>

#include "sampling/token_sampler.h"

namespace codedlm::sampling {

// Returns the token after `tokens`, and runs any lookahead. `compute_logits(tokens)` is the model.
template <typename Model>
SampledToken SampleFinalToken(TokenSampler& sampler, std::vector<TokenId> tokens,
                              const Model& compute_logits) {
  const size_t token_count = tokens.size();
  SampledToken sampled = sampler.SampleToken(compute_logits(tokens), tokens);
  while (sampled.lookahead) {
    tokens.resize(token_count);
    for (const TokenId token : sampled.lookahead->GetTokens()) tokens.push_back(token);
    sampled = sampler.ResolveLookahead(*sampled.lookahead, compute_logits(tokens), tokens);
  }
  return sampled;
}

}  // namespace codedlm::sampling
