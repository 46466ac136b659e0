#include "coding/cache_segment_layout.h"

#include <algorithm>
#include <array>

#include "coding/attention_weights.h"
#include "coding/packed_integers.h"
#include "coding/simd.h"
#include "kernels/attention.h"
#include "model/kv_block.h"

namespace codedlm::coding {
namespace {

// [position][channel]
using PlainTile = std::array<int8_t, kernels::GetTileSize(kernels::kMaxHeadSize)>;

// These two call `visit(index in the plain tile, index in the segments, count)` for each run that
// is contiguous in both.

template <typename Visitor>
void ForEachKeyRun(const CacheSegmentLayout& layout, size_t kv_head, Visitor visit) {
  const size_t tile_size = kernels::GetTileSize(layout.config.head_size);
  const size_t run_length = layout.key_positions * layout.config.head_size;
  size_t segment_index = kv_head * run_length;
  for (size_t begin = 0; begin < tile_size; begin += run_length) {
    visit(begin, segment_index, std::min(run_length, tile_size - begin));
    segment_index += layout.GetSegmentLength();
  }
}

template <typename Visitor>
void ForEachValueRun(const CacheSegmentLayout& layout, size_t kv_head, Visitor visit) {
  const size_t head_size = layout.config.head_size;
  const size_t channel_count = layout.value_channels;
  size_t segment_index = layout.key_part_length + kv_head * model::kBlockPositions * channel_count;
  for (size_t channel = 0; channel < head_size; channel += channel_count) {
    const size_t count = std::min(channel_count, head_size - channel);
    for (size_t position = 0; position < model::kBlockPositions; ++position) {
      visit(position * head_size + channel, segment_index + position * channel_count, count);
    }
    segment_index += layout.GetSegmentLength();
  }
}

std::span<int8_t> GetSegmentBuffer(const CacheSegmentLayout& layout) {
  thread_local Buffer<int8_t> segments;
  segments.resize(layout.segment_count * layout.GetSegmentLength());
  return segments;
}

}  // namespace

CacheSegmentLayout::CacheSegmentLayout(const Code& code, const model::ModelConfig& model_config)
    : config(model_config),
      segment_count(code.GetDataShardCount()),
      key_positions(code.GetSegmentLength(model::kBlockPositions)),
      value_channels(code.GetSegmentLength(config.head_size)),
      key_part_length(RoundUp(key_positions * config.GetKeySize(), kGroupValueCount)),
      value_part_length(RoundUp(value_channels * model::kBlockPositions * config.kv_head_count,
                                kGroupValueCount)) {}

std::span<const int8_t> CacheSegmentLayout::SplitLayer(uint32_t block_index,
                                                       ByteView layer_values) const {
  const model::KvLayout kv_layout = GetBlockLayout(block_index);
  CODEDLM_CHECK(layer_values.size() == kv_layout.GetLayerValueSize());
  const std::span<int8_t> segments = GetSegmentBuffer(*this);
  if (segments.size() != 2 * config.GetKeySize() * model::kBlockPositions)
    std::ranges::fill(segments, 0);
  const int8_t* tiles = ViewElements<int8_t>(layer_values).data();
  alignas(64) PlainTile storage;
  const std::span tile(storage.data(), kernels::GetTileSize(config.head_size));
  const auto copy_run = [tile, segments](size_t tile_index, size_t segment_index, size_t count) {
    CopyShortRun(&tile[tile_index], count, &segments[segment_index]);
  };
  for (size_t kv_head = 0; kv_head < config.kv_head_count; ++kv_head) {
    kv_layout.UnpackKeys(tiles, kv_head, tile);
    ForEachKeyRun(*this, kv_head, copy_run);
    kv_layout.UnpackValues(tiles, kv_head, tile);
    kernels::RunVectorized([&] { ForEachValueRun(*this, kv_head, copy_run); });
  }
  return segments;
}

void CacheSegmentLayout::JoinLayer(uint32_t block_index, std::span<const int32_t> wide_segments,
                                   std::span<uint8_t> layer_values) const {
  const model::KvLayout kv_layout = GetBlockLayout(block_index);
  CODEDLM_CHECK(layer_values.size() == kv_layout.GetLayerValueSize());
  const std::span<int8_t> segments = GetSegmentBuffer(*this);
  CODEDLM_CHECK(wide_segments.size() == segments.size());
  ConvertValues(wide_segments.data(), segments.size(), segments.data());
  auto* tiles = reinterpret_cast<int8_t*>(layer_values.data());
  alignas(64) PlainTile storage;
  const std::span tile(storage.data(), kernels::GetTileSize(config.head_size));
  const auto copy_run = [tile, segments](size_t tile_index, size_t segment_index, size_t count) {
    CopyShortRun(&segments[segment_index], count, &tile[tile_index]);
  };
  for (size_t kv_head = 0; kv_head < config.kv_head_count; ++kv_head) {
    ForEachKeyRun(*this, kv_head, copy_run);
    kv_layout.PackKeys(tile, kv_head, tiles);
    kernels::RunVectorized([&] { ForEachValueRun(*this, kv_head, copy_run); });
    kv_layout.PackValues(tile, kv_head, tiles);
  }
}

// Devices of release 0.4.0, which run no model with a narrow cache, read plain weights.
Bytes CacheSegmentLayout::EncodeWeights(std::span<const uint16_t> weights, size_t row_count) const {
  return config.has_narrow_cache ? EncodeAttentionWeights(weights, row_count)
                                 : CopyBytes(ViewBytes(weights));
}

std::optional<std::span<const uint16_t>> CacheSegmentLayout::DecodeWeights(
    ByteView input, size_t row_count, size_t block_count) const {
  const size_t count = row_count * config.head_count * block_count * model::kBlockPositions;
  if (!config.has_narrow_cache) {
    if (input.size() != count * sizeof(uint16_t)) return std::nullopt;
    return ViewElements<uint16_t>(input);
  }
  if (count > kMaxRoundWeightCount || !AreAttentionWeightsValid(input, row_count, count))
    return std::nullopt;
  thread_local Buffer<uint16_t> weights;
  weights.resize(count);
  DecodeAttentionWeights(input, row_count, weights);
  return weights;
}

}  // namespace codedlm::coding
