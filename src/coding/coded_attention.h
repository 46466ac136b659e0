#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "coding/cache_segment_layout.h"

// The two linear maps of attention over coded segments, which are stored as packed integers.

namespace codedlm::coding {

// `key_parts` has one validated key part for each block, and `queries` is [row][head][head_size].
// Returns [row][head][block][key_positions].
Buffer<int32_t> ComputeCodedScores(const CacheSegmentLayout& layout,
                                   std::span<const ByteView> key_parts,
                                   std::span<const int8_t> queries);

// `value_parts` has one validated value part for each block, and `weights` is
// [row][head][block][64]. Returns [row][head][value_channels], exact for any weights.
Buffer<int64_t> ComputeCodedValueSums(const CacheSegmentLayout& layout,
                                      std::span<const ByteView> value_parts,
                                      std::span<const uint16_t> weights);

}  // namespace codedlm::coding
