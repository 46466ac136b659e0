#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "coding/code.h"
#include "model/model_config.h"

namespace codedlm::coding {

// How one layer of a cache block is cut into k segments. Segment j is a key part, then a value
// part, each padded with zeros to whole packed groups:
//
//   keys:   [KV head][positions j * key_positions ...][head_size]
//   values: [KV head][64 positions][channels j * value_channels ...]
//
// Positions and channels past the end are zero. A coded segment has the same layout.
struct CacheSegmentLayout {
  CacheSegmentLayout(const Code& code, const model::ModelConfig& model_config);

  size_t GetSegmentLength() const { return key_part_length + value_part_length; }

  // Convert between a layer's plain `values` bytes and [segment_count][GetSegmentLength()].
  void SplitLayer(ByteView layer_values, std::span<int8_t> segments) const;
  void JoinLayer(std::span<const int8_t> segments, std::span<uint8_t> layer_values) const;

  model::ModelConfig config;
  size_t segment_count;
  size_t key_positions;
  size_t value_channels;
  size_t key_part_length;
  size_t value_part_length;
};

}  // namespace codedlm::coding
