#pragma once

#include <cstddef>
#include <cstdint>

#include "kernels/tile_list.h"

// ComputeAttentionScores and AccumulateValueSums for AVX2, AVX-512 and the dot product of NEON,
// with checked arguments. Each returns false, and does nothing, with another instruction set.
// Internal to this module.

namespace codedlm::kernels::internal {

bool TryComputeScores(const TileList& keys, const int8_t* queries, size_t query_count,
                      int32_t* scores, size_t score_stride);
bool TryAccumulateValueSums(const TileList& values, const uint16_t* weights, size_t weight_stride,
                            size_t query_count, int32_t* sums);

}  // namespace codedlm::kernels::internal
