#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/attention.h"
#include "kernels/checksum.h"

// What the attention kernels of all instruction sets share. Internal to this module.

namespace codedlm::kernels::internal {

// The tiles of one product; at least one.
struct TileList {
  // Returns the tile to prefetch while tile `index` is read.
  const int8_t* GetNextTile(size_t index) const {
    if (index + 1 < tiles.size()) return tiles[index + 1];
    return options.next_tile != nullptr ? options.next_tile : tiles.back();
  }

  // Returns how many positions of tile `index` a product must cover.
  size_t GetPositionCount(size_t index) const {
    const bool is_partial = index + 1 == tiles.size() && index >= options.checksums.size();
    return is_partial ? options.last_position_count : kTilePositions;
  }

  std::span<const int8_t* const> tiles;
  size_t head_size;
  TileReadOptions options;
};

// Returns the checksum weights of the words of a key tile or a value tile.
inline const uint32_t* GetTileChecksumWeights(bool is_key) {
  constexpr size_t kMaxTileWordCount = GetTileSize(kMaxHeadSize) / sizeof(uint32_t);
  static_assert(2 * kMaxTileWordCount <= kChecksumWeightCount);
  return GetChecksumWeights() + (is_key ? 0 : kMaxTileWordCount);
}

// With a prefetch to L1, one core reads scattered tiles at half the rate
// (journal/owner-kernels.md).
inline void PrefetchToL2Cache(const void* address) { __builtin_prefetch(address, 0, 2); }

}  // namespace codedlm::kernels::internal
