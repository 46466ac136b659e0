#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "coding/cache_segment_layout.h"
#include "coding/code.h"
#include "model/model_config.h"

// Erasure coding of full cache blocks: keys across positions, values across channels. A slot's
// *block share* holds its coded piece of every layer of one block. cache_sketch.h has the checks.

namespace codedlm::coding {

// The rounds over one layer of a list of blocks. S is the round's segment length.
enum class CacheOperation : uint8_t {
  // Input: int8[row][head][head_size]. Result: int32[row][head][block][k * S], of which the first
  // 64 of each k * S are the scores and the rest are 0.
  kScores,
  // Input: uint16[row][head][block][64], with a sum of at most 2^23 for each row and head.
  // Result: int32[row][head][k * S], of which the first head_size are the sums and the rest are 0.
  kValues,
  // No input, and the row count is ignored. Result: int32[block][k * S], for RestoreLayer. It is
  // four times the size of the plain layers, so rounds of a few blocks decode fastest.
  kFetch,
};

// The layout of block shares for one code and model. Immutable, thread-safe, and cheap to copy.
class CacheCodec {
 public:
  CacheCodec(const Code& code, const model::ModelConfig& config);

  const Code& GetCode() const { return code_; }

  // Returns the block share of `slot`. `layer_values` has, for each layer, the block's plain
  // `values` bytes (kv_block.h). The bytes are the same on every machine.
  Bytes EncodeBlockShare(std::span<const ByteView> layer_values, uint32_t slot) const;
  // Returns block shares by slot, empty outside `slots`. Faster than one call for each slot.
  std::vector<Bytes> EncodeBlockShares(std::span<const ByteView> layer_values,
                                       SlotMask slots) const;

  // Returns a size that no block share of any slot exceeds. Typical shares are about 8% smaller.
  size_t GetBlockShareSizeBound() const { return block_share_size_bound_; }

  // Checks that the untrusted `block_share` is well formed, and is for this code, model shape and
  // `slot`. Failures are kCorruption.
  Status ValidateBlockShare(ByteView block_share, uint32_t slot) const;

  // Returns the checksum of the bytes of a well-formed `block_share` that rounds over `layer` read.
  static uint64_t ComputeLayerChecksum(ByteView block_share, uint32_t layer);

  RoundShape GetRoundShape(CacheOperation operation, uint32_t layer, uint32_t row_count,
                           uint32_t block_count) const;
  // Returns the size in bytes of a round's input.
  size_t GetInputSize(CacheOperation operation, uint32_t row_count, uint32_t block_count) const;

  // Returns one slot's packed share of a round. `block_shares` is not empty, and each has passed
  // ValidateBlockShare. `layer` exists, and `input` has GetInputSize bytes at an even address.
  Bytes ComputeCacheShare(CacheOperation operation, uint32_t layer, uint32_t row_count,
                          std::span<const ByteView> block_shares, ByteView input) const;

  // Writes the plain `values` bytes of one layer of the block at `list_index` in the block list of
  // a kFetch round, from that round's accepted `result`.
  void RestoreLayer(std::span<const int32_t> result, size_t list_index,
                    std::span<uint8_t> layer_values) const;

 private:
  uint32_t GetLayerRole(uint32_t layer, uint32_t slot) const;
  size_t GetHeaderSize() const;

  Code code_;
  CacheSegmentLayout layout_;
  size_t block_share_size_bound_ = 0;
};

}  // namespace codedlm::coding
