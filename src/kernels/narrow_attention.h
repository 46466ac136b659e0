#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/fixed_point_softmax.h"
#include "kernels/narrow_block.h"

// Attention of several queries to one narrow block (docs/reference/arithmetic.md). Each block of a
// context gets ComputeNarrowScores and WeighNarrowBlock. ComputeAttentionWeights then combines
// their summaries, and each block gets RoundNarrowWeights and AccumulateNarrowValueSums.
//
// All spans of one call have one element for each query. All functions are single-threaded and
// thread-safe.

namespace codedlm::kernels {

struct alignas(64) NarrowQuery {
  // `step_code` is from QuantizeHead.
  void Assign(std::span<const int8_t> query, uint8_t step_code);

  std::array<int8_t, kMaxHeadSize> values;
  std::array<int16_t, kMaxHeadSize> widened_values;  // Zeros follow the head.
  int32_t score_offset;   // What the half step of each digit adds to K q.
  int32_t biased_offset;  // The same for the digits as they are stored.
  uint8_t step;
};

// One value for each position of a block.
template <typename T>
struct alignas(64) BlockVector : std::array<T, kTilePositions> {};

// The weight of position i is bytes[i] << shift, below 2^16.
struct NarrowWeights {
  uint32_t GetSum() const {
    return static_cast<uint32_t>(bias_correction / -internal::kNarrowValueBias) << shift;
  }

  BlockVector<uint8_t> bytes;
  int32_t shift;
  int32_t bias_correction;  // The sum of `bytes`, times -kNarrowValueBias.
};

struct NarrowTileRead {
  const int8_t* tile;
  size_t head_size;
  // Readable memory of the same size, which the caller reads next. It is prefetched.
  const int8_t* next_tile;
};

// Writes K q + score_offset. Returns the tile's checksum, from the registers that it
// multiplies.
uint32_t ComputeNarrowScores(const NarrowTileRead& keys, std::span<const NarrowQuery> queries,
                             std::span<BlockVector<int32_t>> scores);

// Call it before ComputeNarrowScores, for the steps that WeighNarrowBlock then reads.
void PrefetchNarrowSteps(const NarrowSteps& steps, size_t head_size);

// The softmax within the block. It writes exponentials times value scales to `relative_weights`,
// and summaries[query * summary_stride]. `scores` is used as scratch memory. `bias_logits` is
// empty, or from KeyBiasLogits.
void WeighNarrowBlock(const NarrowSteps& steps, size_t head_size,
                      std::span<const NarrowQuery> queries, std::span<BlockVector<int32_t>> scores,
                      std::span<BlockVector<int16_t>> relative_weights,
                      NarrowBlockSummary* summaries, size_t summary_stride,
                      std::span<const BlockVector<int32_t>> bias_logits = {});

// WeighNarrowBlock for one query whose window starts at `first_position` of the block, which is
// below kTilePositions. Earlier positions get the weight 0, whatever their scores are.
void WeighNarrowBlockSuffix(const NarrowSteps& steps, size_t head_size, const NarrowQuery& query,
                            size_t first_position, BlockVector<int32_t>& scores,
                            BlockVector<int16_t>& relative_weights, NarrowBlockSummary& summary);

// Applies the shifts that ComputeAttentionWeights wrote to the summaries.
void RoundNarrowWeights(std::span<const BlockVector<int16_t>> relative_weights,
                        const NarrowBlockSummary* summaries, size_t summary_stride,
                        std::span<NarrowWeights> weights);

// Adds p V, modulo 2^32, to `sums`, which is shaped [query][head size]. Returns the tile's
// checksum.
uint32_t AccumulateNarrowValueSums(const NarrowTileRead& values,
                                   std::span<const NarrowWeights> weights, std::span<int32_t> sums);

}  // namespace codedlm::kernels
