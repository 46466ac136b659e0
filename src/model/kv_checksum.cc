#include "model/kv_checksum.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "kernels/checksum.h"

namespace codedlm::model {
namespace {

// Added for each position, so that one that was never stored fails the check.
constexpr uint64_t kStoredPositionTerm = 0x9e3779b97f4a7c15;
constexpr size_t kScaleWordCount = 2 * kBlockPositions / sizeof(uint32_t);

// The weights of a head's scales, as words, come after those of the tiles.
const uint32_t* GetScaleWeights() {
  return kernels::internal::GetChecksumWeights() + kernels::internal::kChecksumWeightCount -
         kScaleWordCount;
}

// `index` is into the [key, value][position] scales of one head.
uint64_t WeighScale(uint8_t scale, size_t index) {
  return (uint64_t{scale} << 8 * (index % sizeof(uint32_t))) *
         GetScaleWeights()[index / sizeof(uint32_t)];
}

uint64_t ComputeScaleChecksum(const KvLayerView& block, size_t kv_head, size_t position_count) {
  const uint8_t* scales = block.scales + kv_head * 2 * kBlockPositions;
  std::array<uint8_t, 2 * kBlockPositions> stored_scales{};
  if (position_count < kBlockPositions) {
    std::copy_n(scales, position_count, stored_scales.data());
    std::copy_n(scales + kBlockPositions, position_count, &stored_scales[kBlockPositions]);
    scales = stored_scales.data();
  }
  return position_count * kStoredPositionTerm +
         kernels::internal::SumWeightedWords(scales, GetScaleWeights(), kScaleWordCount);
}

uint64_t ComputeTileChecksum(const KvLayout& layout, const KvLayerView& block, size_t kv_head,
                             size_t position_count) {
  const int8_t* keys = block.values + layout.GetKeyTileOffset(kv_head);
  const int8_t* values = block.values + layout.GetValueTileOffset(kv_head);
  if (layout.IsNarrow()) return kernels::ComputeNarrowChecksum(keys, values, layout.GetHeadSize());
  return kernels::ComputeKeyTileChecksum(keys, layout.GetHeadSize(), position_count) +
         kernels::ComputeValueTileChecksum(values, layout.GetHeadSize(), position_count);
}

uint64_t ComputeNarrowScaleChecksum(const KvLayout& layout, const KvLayerView& block,
                                    size_t kv_head) {
  return kStoredPositionTerm +
         kernels::internal::SumWeightedWords(block.scales + layout.GetKeyScaleOffset(kv_head),
                                             kernels::internal::GetChecksumWeights(),
                                             layout.GetHeadScaleSize() / sizeof(uint32_t));
}

uint64_t SumFirstChecksums(const KvLayerView& block, size_t kv_head, size_t position_count) {
  const uint64_t* checksums = block.position_checksums + kv_head * kBlockPositions;
  return std::accumulate(checksums, checksums + position_count, uint64_t{0});
}

}  // namespace

uint64_t ComputePositionChecksum(std::span<const int8_t> key, std::span<const int8_t> value,
                                 uint8_t key_scale, uint8_t value_scale, size_t position) {
  return kStoredPositionTerm + kernels::ComputeKeyChecksum(key, position) +
         kernels::ComputeValueChecksum(value, position) + WeighScale(key_scale, position) +
         WeighScale(value_scale, kBlockPositions + position);
}

KvHeadChecksums SumPositionChecksums(const KvLayerView& block, size_t kv_head) {
  const uint64_t scales = ComputeScaleChecksum(block, kv_head, kBlockPositions);
  return {.tiles = SumFirstChecksums(block, kv_head, kBlockPositions) - scales, .scales = scales};
}

KvHeadChecksums ComputeNarrowChecksums(const KvLayout& layout, const KvLayerView& block,
                                       size_t kv_head) {
  return {.tiles = ComputeTileChecksum(layout, block, kv_head, kBlockPositions),
          .scales = ComputeNarrowScaleChecksum(layout, block, kv_head)};
}

bool IsHeadIntact(const KvLayout& layout, const KvLayerView& block, size_t kv_head,
                  size_t position_count, const uint64_t* tile_checksum) {
  const uint64_t scales = layout.IsNarrow() ? ComputeNarrowScaleChecksum(layout, block, kv_head)
                                            : ComputeScaleChecksum(block, kv_head, position_count);
  if (block.values == nullptr) return scales == block.head_checksums[kv_head].scales;
  const uint64_t tiles = tile_checksum != nullptr
                             ? *tile_checksum
                             : ComputeTileChecksum(layout, block, kv_head, position_count);
  if (block.head_checksums == nullptr) {
    return scales + tiles == SumFirstChecksums(block, kv_head, position_count);
  }
  const KvHeadChecksums& expected = block.head_checksums[kv_head];
  return scales == expected.scales && tiles == expected.tiles;
}

bool IsLayerIntact(const KvLayout& layout, const KvLayerView& block, size_t position_count) {
  for (size_t kv_head = 0; kv_head < layout.GetKvHeadCount(); ++kv_head) {
    if (!IsHeadIntact(layout, block, kv_head, position_count)) return false;
  }
  return true;
}

void VerifyContext(const KvLayout& layout, std::span<const KvLayerView> blocks, size_t kv_head,
                   size_t position_count, std::span<const uint64_t> tile_checksums) {
  size_t resident_count = 0;
  for (size_t begin = 0; begin < position_count; begin += kBlockPositions) {
    const KvLayerView& block = blocks[begin / kBlockPositions];
    const size_t count = std::min<size_t>(kBlockPositions, position_count - begin);
    const uint64_t* tile_checksum = nullptr;
    if (block.values != nullptr && count == kBlockPositions && !tile_checksums.empty()) {
      tile_checksum = &tile_checksums[resident_count++];
    }
    if (block.is_damaged == nullptr) continue;
    if (!IsHeadIntact(layout, block, kv_head, count, tile_checksum)) *block.is_damaged = true;
  }
}

}  // namespace codedlm::model
