#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// The two linear maps of attention, over tiles of int8 keys or values of one KV head.
//
// A tile is GetTileSize(head_size) bytes in a layout that is the same on every machine; keys and
// values have different layouts. All-zero bytes are a tile of zeros. Tiles need no alignment, but
// a multiple of 64 is fastest. All functions are single-threaded and thread-safe.

namespace codedlm::kernels {

inline constexpr size_t kTilePositions = 64;
inline constexpr size_t kHeadSizeMultiple = 16;
inline constexpr size_t kMaxHeadSize = 256;

constexpr bool IsSupportedHeadSize(size_t head_size) {
  return head_size > 0 && head_size <= kMaxHeadSize && head_size % kHeadSizeMultiple == 0;
}

constexpr size_t GetTileSize(size_t head_size) { return kTilePositions * head_size; }

// Write or read one position, below kTilePositions. The head size is the size of the span.
void StoreKey(std::span<const int8_t> key, size_t position, int8_t* key_tile);
void StoreValue(std::span<const int8_t> value, size_t position, int8_t* value_tile);
void LoadKey(const int8_t* key_tile, size_t position, std::span<int8_t> key);
void LoadValue(const int8_t* value_tile, size_t position, std::span<int8_t> value);

// Write or read a whole tile, faster than position by position. The span is shaped
// [kTilePositions][head size].
void PackKeyTile(std::span<const int8_t> keys, int8_t* key_tile);
void PackValueTile(std::span<const int8_t> values, int8_t* value_tile);
void UnpackKeyTile(const int8_t* key_tile, std::span<int8_t> keys);
void UnpackValueTile(const int8_t* value_tile, std::span<int8_t> values);

// The checksum of a tile's first `position_count` positions is the sum, modulo 2^64, of their own
// checksums, so it can be maintained without reading the tile. It detects what ComputeChecksum
// does, and the bytes of later positions do not affect it.
uint64_t ComputeKeyChecksum(std::span<const int8_t> key, size_t position);
uint64_t ComputeValueChecksum(std::span<const int8_t> value, size_t position);
uint64_t ComputeKeyTileChecksum(const int8_t* key_tile, size_t head_size, size_t position_count);
uint64_t ComputeValueTileChecksum(const int8_t* value_tile, size_t head_size,
                                  size_t position_count);

// Work that is cheapest while a product reads its tiles.
struct TileReadOptions {
  // One element for each of the first tiles. After its last read of such a tile, a product with at
  // least one query adds the checksum of all kTilePositions positions to that element.
  std::span<uint64_t> checksums;
  // If not null, a tile that the caller reads next. It is prefetched.
  const int8_t* next_tile = nullptr;
  // From this position on, the last tile's scores are unspecified, and its weights must be 0. A
  // tile with a checksum is read whole.
  size_t last_position_count = kTilePositions;
};

// For `queries` shaped [query][head_size], and every position p of every tile t:
//
//   scores[q * score_stride + t * kTilePositions + p] = key(t, p) . queries[q]
//
// Positions that were never stored get the score of whatever bytes the tile holds there. Passing
// many tiles and queries in one call is much faster than one call for each.
void ComputeAttentionScores(std::span<const int8_t* const> key_tiles, size_t head_size,
                            std::span<const int8_t> queries, std::span<int32_t> scores,
                            size_t score_stride, const TileReadOptions& options = {});

// For `sums` shaped [query][head_size], adds modulo 2^32, over every position p of every tile t:
//
//   sums[q][c] += weights[q * weight_stride + t * kTilePositions + p] * value(t, p)[c]
//
// Positions that were never stored must have weight 0.
void AccumulateValueSums(std::span<const int8_t* const> value_tiles, size_t head_size,
                         std::span<const uint16_t> weights, size_t weight_stride,
                         std::span<int32_t> sums, const TileReadOptions& options = {});

}  // namespace codedlm::kernels
