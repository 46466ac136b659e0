#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "model/sampling_parameters.h"

namespace codedlm {

// The integer sampler of docs/arithmetic.md. It holds only scratch memory: a token is a function of
// the arguments.
class Sampler {
 public:
  // `logits` are narrow values, and `position` is that of the token to be generated.
  TokenId SampleToken(std::span<const int32_t> logits, const SamplingParameters& sampling,
                      uint32_t position);

 private:
  Buffer<uint32_t> weights_;
};

}  // namespace codedlm
