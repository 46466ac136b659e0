#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/attention.h"

// One KV head of a narrow cache block (docs/reference/arithmetic.md): a tile of 5-bit key digits, a
// tile of 4-bit value digits, and their steps. The bytes are the same on every machine, and any
// bytes are safe to read as a block. All functions are single-threaded and thread-safe.

namespace codedlm::kernels {

inline constexpr int kNarrowKeyBits = 5;
inline constexpr int kNarrowValueBits = 4;

constexpr size_t GetNarrowKeyTileSize(size_t head_size) {
  return GetTileSize(head_size) * kNarrowKeyBits / 8;
}
constexpr size_t GetNarrowValueTileSize(size_t head_size) {
  return GetTileSize(head_size) * kNarrowValueBits / 8;
}

// A position's step is its scale times 2^(exponent - kNarrowExponentBias).
inline constexpr int kNarrowExponentBias = 23;

// The block's mean key follows in memory, as int8[head size].
struct NarrowSteps {
  const int8_t* GetMeanKey() const { return reinterpret_cast<const int8_t*>(this + 1); }
  int8_t* GetMeanKey() { return reinterpret_cast<int8_t*>(this + 1); }

  std::array<uint8_t, kTilePositions> key_scales;
  std::array<uint8_t, kTilePositions> value_scales;
  uint8_t mean_step;  // A step code from QuantizeHead.
  uint8_t key_exponent;
  uint8_t value_exponent;
  uint8_t padding;  // 0.
};

constexpr size_t GetNarrowStepsSize(size_t head_size) { return sizeof(NarrowSteps) + head_size; }

// Write or read a tile. The span has signed digits, shaped [kTilePositions][head size]. Packing
// keeps only the low bits of a digit.
void PackNarrowKeyTile(std::span<const int8_t> keys, int8_t* key_tile);
void PackNarrowValueTile(std::span<const int8_t> values, int8_t* value_tile);
void UnpackNarrowKeyTile(const int8_t* key_tile, std::span<int8_t> keys);
void UnpackNarrowValueTile(const int8_t* value_tile, std::span<int8_t> values);

// Convert 8-bit keys or values, shaped [kTilePositions][head size], to digits in place, and write
// their part of `steps`. `step_codes` has one code for each position.
void NarrowKeys(std::span<int8_t> keys, const uint8_t* step_codes, NarrowSteps& steps);
void NarrowValues(std::span<int8_t> values, const uint8_t* step_codes, NarrowSteps& steps);

// Returns the sum, modulo 2^32, of the checksums of both tiles. It detects every change of one or
// two bits or of one aligned 16-bit word, and misses random bytes with a probability of 2^-32.
uint32_t ComputeNarrowChecksum(const int8_t* key_tile, const int8_t* value_tile, size_t head_size);

namespace internal {

// A tile's checksum is the sum of its signed 16-bit words times these weights.
const int16_t* GetNarrowChecksumWeights(bool is_key);

// A key tile is [32 positions][16 channels] groups of 5 lines. Word 2 * i + j of kFiveBitFields is
// channels 4 * i to 4 * i + 3 of the group's positions 16 * j to 16 * j + 15.
inline constexpr size_t kNarrowKeyGroupPositions = 32;
// A value tile is the 8-bit value tile with each even line in the low nibbles, and the line after
// it in the high nibbles. Both tiles store digits plus these biases.
inline constexpr int kNarrowKeyBias = 1 << (kNarrowKeyBits - 1);
inline constexpr int kNarrowValueBias = 1 << (kNarrowValueBits - 1);

}  // namespace internal
}  // namespace codedlm::kernels
