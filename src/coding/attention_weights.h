#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"

// The code in which the softmax's weights travel to the devices for a model with a narrow cache.
// docs/design/coding.md specifies the bytes. Any weights can be encoded, but the code is short for
// groups of 64 that have 8 significant bits, as those of a narrow block do.

namespace codedlm::coding {

// `weights` has `row_count` rows, each of whole groups. The encoded rows have equal sizes, so one
// of them is a valid encoding by itself.
Bytes EncodeAttentionWeights(std::span<const uint16_t> weights, size_t row_count);

// Returns whether the untrusted `bytes` encode `row_count` rows of `weight_count` weights in all.
bool AreAttentionWeightsValid(ByteView bytes, size_t row_count, size_t weight_count);

// `bytes` is valid for `row_count` and the size of `weights`.
void DecodeAttentionWeights(ByteView bytes, size_t row_count, std::span<uint16_t> weights);

}  // namespace codedlm::coding
