#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/narrow_attention.h"

namespace codedlm::kernels {

// The attention logits of a key bias that the stored keys lack: bias_logits of
// docs/reference/arithmetic.md, for one KV head. The cost is proportional to the number of RoPE
// pairs whose bias is not zero.
class KeyBiasLogits {
 public:
  // `bias` is a head of any int32 values, and `frequencies` is as for ComputeRopeFactors.
  void Assign(std::span<const int32_t> bias, std::span<const uint64_t> frequencies);

  // Returns whether the bias is all zeros.
  bool IsEmpty() const { return pairs_.empty(); }

  // `query` is a narrow head before RoPE. Writes a logit for each position of the block.
  void ComputeLogits(std::span<const int32_t> query, size_t query_position, size_t block_index,
                     std::span<int32_t, kTilePositions> logits) const;

 private:
  struct Pair {
    BlockVector<int32_t> cosines;  // Of the angles from the block's first position.
    BlockVector<int32_t> sines;
    size_t channel;
    int64_t first_bias;
    int64_t second_bias;
    uint64_t frequency;
  };

  std::vector<Pair> pairs_;
};

}  // namespace codedlm::kernels
