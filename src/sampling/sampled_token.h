#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/token_id.h"

namespace codedlm::sampling {

enum class FinishReason {
  kStop,    // A stop token or a stop string.
  kLength,  // max_token_count.
  kError,   // The answer cannot satisfy its grammar, and is not a result.
};

struct TokenLogprob {
  TokenId token = 0;
  int32_t logprob = 0;  // In units of 2^-16 nats; at most 0.

  bool operator==(const TokenLogprob&) const = default;
};

// The sampled token, then the most probable tokens in decreasing order.
using TokenLogprobs = std::vector<TokenLogprob>;

// Tokens that the model writes without a mask, so that the sampler can compare whole values before
// it chooses the token of one position. None of them becomes a part of the answer.
struct Lookahead {
  // The tokens that follow the answer in the next pass.
  const std::vector<TokenId>& GetTokens() const { return branches.back(); }

  std::vector<int32_t> logits;  // For that position.
  // The first starts with the model's own token, and each further one with a replacement.
  std::vector<std::vector<TokenId>> branches;

  bool operator==(const Lookahead&) const = default;
};

struct SampledToken {
  TokenId token = 0;
  std::optional<FinishReason> finish_reason;  // Set for the last token of the answer.
  TokenLogprobs logprobs;                     // Empty unless the parameters ask for them.
  std::string error;                          // For kError: the cause, written for users.
  // If set, no token is chosen yet; see TokenSampler::ResolveLookahead.
  std::optional<Lookahead> lookahead;

  bool operator==(const SampledToken&) const = default;
};

}  // namespace codedlm::sampling
