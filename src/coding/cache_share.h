#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "coding/cache_segment_layout.h"
#include "coding/code.h"
#include "coding/tile_layout.h"
#include "model/model_config.h"

// Erasure coding of full cache blocks: keys across positions, values across channels. A slot's
// *block share* holds its coded piece of every layer of one block. cache_sketch.h has the checks.

namespace codedlm::coding {

// The rounds over one layer of a list of blocks. S is the round's segment length.
enum class CacheOperation : uint8_t {
  // Input: int8[row][head][head_size]. Result: int32[row][head][block][k * S], of which the first
  // 64 of each k * S are the scores and the rest are 0.
  kScores,
  // Input: CacheSegmentLayout::EncodeWeights, with a sum of at most 2^23 for each row and head.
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
  const CacheSegmentLayout& GetLayout() const { return layout_; }

  // Returns the block share of `slot`. `layer_values` has, for each layer, the `values` bytes of
  // the sealed block at `block_index` (kv_block.h). The bytes are the same on every machine.
  Bytes EncodeBlockShare(std::span<const ByteView> layer_values, uint32_t slot,
                         uint32_t block_index = 0) const;
  // Returns block shares by slot, empty outside `slots`. Faster than one call for each slot.
  std::vector<Bytes> EncodeBlockShares(std::span<const ByteView> layer_values, SlotMask slots,
                                       uint32_t block_index) const;

  // EncodeBlockShares in steps: StartBlockShares, and then AppendLayer for each layer in turn.
  std::vector<Bytes> StartBlockShares(SlotMask slots, uint32_t block_index) const;
  void AppendLayer(uint32_t block_index, uint32_t layer, ByteView layer_values,
                   std::span<Bytes> shares) const;
  // Returns, by slot, the ComputeLayerChecksum of what AppendLayer would append.
  std::vector<uint64_t> ComputeLayerChecksums(uint32_t block_index, uint32_t layer,
                                              ByteView layer_values) const;

  // Returns a size that no share of that block exceeds. Typical shares are about 8% smaller.
  size_t GetBlockShareSizeBound(uint32_t block_index) const {
    return share_size_bounds_[std::min(block_index, 1U)];
  }

  // Checks that the untrusted `block_share` is well formed, and is for this code, model shape and
  // `slot`. Failures are kCorruption.
  Status ValidateBlockShare(ByteView block_share, uint32_t slot) const;

  // Returns the checksum of the bytes of a well-formed `block_share` that rounds over `layer` read.
  static uint64_t ComputeLayerChecksum(ByteView block_share, uint32_t layer);

  RoundShape GetRoundShape(CacheOperation operation, uint32_t layer, uint32_t row_count,
                           uint32_t block_count) const;
  // Returns how the shares of such a round travel.
  TileLayout GetReplyLayout(CacheOperation operation, uint32_t layer, uint32_t row_count,
                            uint32_t block_count) const;

  // Returns one slot's packed share of a round, or nothing if the untrusted `input`, at an even
  // address, is malformed. `block_shares` is not empty, each has passed ValidateBlockShare, and
  // `layer` exists. `row_count` is positive, except for kFetch.
  Bytes ComputeCacheShare(CacheOperation operation, uint32_t layer, uint32_t row_count,
                          std::span<const ByteView> block_shares, ByteView input) const;

  // Writes the `values` bytes of one layer of block `block_index`, which is at `list_index` in the
  // block list of a kFetch round, from that round's accepted `result`.
  void RestoreLayer(std::span<const int32_t> result, size_t list_index, uint32_t block_index,
                    std::span<uint8_t> layer_values) const;

 private:
  uint32_t GetLayerRole(uint32_t layer, uint32_t slot) const;
  size_t GetHeaderSize() const;
  size_t ComputeShareSizeBound(uint32_t block_index) const;
  // Appends the layer's two parts to the `outputs` of `slots`, and returns their sizes by slot
  // between the parts.
  std::array<size_t, kMaxDeviceCount> EncodeLayer(uint32_t block_index, uint32_t layer,
                                                  ByteView layer_values, SlotMask slots,
                                                  std::span<Bytes> outputs) const;

  Code code_;
  CacheSegmentLayout layout_;
  std::array<size_t, 2> share_size_bounds_;  // Of the first block, and of any other.
};

}  // namespace codedlm::coding
