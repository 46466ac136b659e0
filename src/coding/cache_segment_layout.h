#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "coding/code.h"
#include "model/kv_block.h"
#include "model/model_config.h"

namespace codedlm::coding {

// The most weights of one values round. It bounds what a short input can expand to.
inline constexpr size_t kMaxRoundWeightCount = 32 << 20;

// How one layer of a cache block is cut into k segments. Segment j is a key part, then a value
// part, each padded with zeros to whole packed groups:
//
//   keys:   [KV head][positions j * key_positions ...][head_size]
//   values: [KV head][64 positions][channels j * value_channels ...]
//
// Positions and channels past the end are zero. A coded segment has the same layout. The segments
// of a narrow block hold its digits, so only their magnitude differs.
struct CacheSegmentLayout {
  CacheSegmentLayout(const Code& code, const model::ModelConfig& model_config);

  size_t GetSegmentLength() const { return key_part_length + value_part_length; }

  model::KvLayout GetBlockLayout(uint32_t block_index) const {
    return model::KvLayout(config).GetSealedLayout(block_index);
  }

  // Convert between the `values` bytes of one layer of the sealed block at `block_index`, and
  // [segment_count][GetSegmentLength()]. The returned span is valid until the thread's next call.
  std::span<const int8_t> SplitLayer(uint32_t block_index, ByteView layer_values) const;
  void JoinLayer(uint32_t block_index, std::span<const int32_t> wide_segments,
                 std::span<uint8_t> layer_values) const;

  // Convert between the weights of a values round, uint16[row][head][block][64], and its input.
  Bytes EncodeWeights(std::span<const uint16_t> weights, size_t row_count) const;
  // Returns nullopt if the untrusted `input` is malformed. The span is valid until the thread's
  // next call, and as long as `input`, which is at an even address.
  std::optional<std::span<const uint16_t>> DecodeWeights(ByteView input, size_t row_count,
                                                         size_t block_count) const;

  model::ModelConfig config;
  size_t segment_count;
  size_t key_positions;
  size_t value_channels;
  size_t key_part_length;
  size_t value_part_length;
};

}  // namespace codedlm::coding
