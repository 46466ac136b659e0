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
  kError,   // The answer failed its validation, and is not a result.
};

struct TokenLogprob {
  TokenId token = 0;
  int32_t logprob = 0;  // In units of 2^-16 nats; at most 0.

  bool operator==(const TokenLogprob&) const = default;
};

// The sampled token, then the most probable tokens in decreasing order.
using TokenLogprobs = std::vector<TokenLogprob>;

struct SampledToken {
  TokenId token = 0;
  std::optional<FinishReason> finish_reason;  // Set for the last token of the answer.
  TokenLogprobs logprobs;                     // Empty unless the parameters ask for them.
  std::string error;                          // For kError: the cause, written for users.

  bool operator==(const SampledToken&) const = default;
};

}  // namespace codedlm::sampling
